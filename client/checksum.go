package client

import (
	"context"
	"errors"
	"hash/crc32"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// errSpoilt says that sending some samples again would not help.
var errSpoilt = errs.Corrupt.Errorf("some samples changed in this machine's memory after they were read, so they were not stored: test its memory")

// checked is samples, and the checksum that they had when they were read. Each disk that stores them compares it with what it has written.
type checked struct {
	samples []byte
	crc     uint32
}

func withChecksum(samples []byte) checked { return checked{samples, crc32.ChecksumIEEE(samples)} }

// sendChecked makes one attempt to post some samples, after the line that describes them.
func (c *Client) sendChecked(ctx context.Context, node int, path string, line []byte, s checked, usual time.Duration) error {
	r := post(path, nil).with("line_crc32", crc32.ChecksumIEEE(line)).with("crc32", s.crc)
	err := c.hedged(ctx, node, usual, exchange{r.method, r.path, [][]byte{line, s.samples}, discard})
	if errors.Is(err, errs.Unavailable) && crc32.ChecksumIEEE(s.samples) != s.crc {
		return errSpoilt
	}
	return err
}
