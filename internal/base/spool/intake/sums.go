package intake

import (
	"encoding/binary"
	"hash/crc32"
)

// A part's checksums are a series of entries. Each has the offsets in the part at which a run of bytes begins and ends, and its CRC-32C,
// as little-endian words of 32 bits. No run crosses a multiple of blockBytes, which is where a write that is cut short ends.
// An entry vouches for its run only by matching it, so one that is damaged or missing spoils no other.
const (
	blockBytes = 4096
	entryBytes = 12
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendSums adds the entries for the bytes at some offset of a part.
func appendSums(sums, data []byte, at int64) []byte {
	for len(data) > 0 {
		n := min(int64(len(data)), blockBytes-at%blockBytes)
		for _, word := range [...]uint32{uint32(at), uint32(at + n), crc32.Checksum(data[:n], castagnoli)} { //nolint:gosec // A part is small.
			sums = binary.LittleEndian.AppendUint32(sums, word)
		}
		data, at = data[n:], at+n
	}
	return sums
}

// vouchedFor returns which of the bytes at some offset of a part have an entry that matches them.
func vouchedFor(sums, data []byte, at int64) (sound Stretches) {
	word := binary.LittleEndian.Uint32
	for ; len(sums) >= entryBytes; sums = sums[entryBytes:] {
		run := Stretch{int64(word(sums)), int64(word(sums[4:]))}
		inside := at <= run.From && run.From < run.To && run.To <= at+int64(len(data))
		if inside && crc32.Checksum(data[run.From-at:run.To-at], castagnoli) == word(sums[8:]) {
			sound.Add(run)
		}
	}
	return sound
}
