package ingest

import (
	"hash/crc32"
	"io"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A client takes the CRC-32 of a batch as soon as it has read it. Each disk checks what it has written against
// that, so a bit that flips in any memory on the way fails the write, and the client sends the batch again.

// crcOf returns the checksum that a body's samples were sent with, if any.
func crcOf(body io.Reader) *uint32 {
	if sent, ok := body.(segment.Checked); ok {
		return &sent.CRC
	}
	return nil
}

// intact refuses samples that have changed since they were sent.
func (b *saving) intact() error {
	if b.crc != nil && crc32.ChecksumIEEE(b.data) != *b.crc {
		return segment.ErrChanged
	}
	return nil
}

// vouch gives each part of a batch the checksum that its disks are to find. The whole is checked after
// any that are taken here, which shows that they were taken of the right samples.
func (b *saving) vouch(parts []placement.Placed) error {
	if len(parts) == 1 && b.crc != nil {
		parts[0].CRC = b.crc
		return nil
	}
	for i, part := range parts {
		parts[i].CRC = new(crc32.ChecksumIEEE(b.rows(part.Piece)))
	}
	return b.intact()
}
