package segment_test

import (
	"bytes"
	"errors"
	"hash/crc32"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// lent gives a segment its caller's own memory.
type lent struct{ *bytes.Buffer }

func (l lent) Lend(n int) ([]byte, error) { return l.Next(n), nil }

func TestNoFileIsMadeOfDataThatChangesAfterItsPagesAreSummed(t *testing.T) {
	for _, flip := range []byte{0, 4} {
		disk, data, name := segmenttest.NewDisk(), noise(100_000), segment.Name{Owner: 1, Serial: 1}
		s, sent := open(disk), segment.Checked{Reader: lent{bytes.NewBuffer(data)}, CRC: crc32.ChecksumIEEE(data)}
		right := data[5]
		disk.Intercept(func(op string) error {
			if op == "write" {
				data[5] = right ^ flip
			}
			return nil
		})
		err := s.Write(t.Context(), segment.Interactive, name, int64(len(data)), sent)
		if made := s.Check(name, int64(len(data))) == nil; made != (flip == 0) || errors.Is(err, segment.ErrChanged) == made {
			t.Errorf("with the bits %#x flipped, the write gave %v, and made a file: %t", flip, err, made)
		}
	}
}
