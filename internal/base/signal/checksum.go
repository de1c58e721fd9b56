package signal

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// RowChecksum binds the XXH3 of a row's bytes to its place in the signal. Rows
// count from the box's first stream. A version's checksum is the sum of its rows'.
func (b Box) RowChecksum(row int, hash uint64) uint64 {
	id := binary.LittleEndian.AppendUint64(make([]byte, 0, 56), hash)
	for _, n := range [...]int64{int64(b.Stream + row), b.From, b.To, b.Stride, b.Offset, b.Run} {
		id = binary.LittleEndian.AppendUint64(id, uint64(n))
	}
	return xxh3.Hash(id)
}
