package search

import "encoding/binary"

// Nearly all levels cross the network, and nearly all fit in a byte, which holds eight deviations. So a tile
// whose levels all do is kept at half its size. Each eight share a word: four in its even bytes, and four in its odd ones.

const (
	lowBytes = 0x00ff_00ff_00ff_00ff
	lowSigns = 0x0080_0080_0080_0080
)

// keptSize returns how many bytes are needed to keep some levels, which are given as bytes.
func keptSize(levels []byte) int {
	var changes uint64 // the bits that differ from the one below
	rest := levels
	for ; len(rest) >= 16; rest = rest[16:] {
		a, b := binary.NativeEndian.Uint64(rest), binary.NativeEndian.Uint64(rest[8:])
		changes |= (a ^ a<<1) | (b ^ b<<1)
	}
	if len(rest) > 0 || changes&^lowBytes != 0 {
		return len(levels)
	}
	return len(levels) / 2
}

// narrow fills a tile of the keptSize of some levels.
func narrow(tile, levels []byte) {
	if len(tile) == len(levels) {
		copy(tile, levels)
		return
	}
	for ; len(levels) >= 16 && len(tile) >= 8; tile, levels = tile[8:], levels[16:] {
		a, b := binary.NativeEndian.Uint64(levels), binary.NativeEndian.Uint64(levels[8:])
		binary.NativeEndian.PutUint64(tile, a&lowBytes|b&lowBytes<<8)
	}
}

// widen is the inverse of narrow.
func widen(levels, tile []byte) {
	if len(tile) == len(levels) {
		copy(levels, tile)
		return
	}
	extend := func(word uint64) uint64 { return word&lowBytes | word&lowSigns*0x1fe }
	for ; len(levels) >= 16 && len(tile) >= 8; tile, levels = tile[8:], levels[16:] {
		word := binary.NativeEndian.Uint64(tile)
		binary.NativeEndian.PutUint64(levels, extend(word))
		binary.NativeEndian.PutUint64(levels[8:], extend(word>>8))
	}
}
