package format

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// A recoding turns 8 recorded bytes into the same values in a signal's coding.
type recoding func(uint64) uint64

// recodeWords applies a recoding to each whole 8 bytes.
func recodeWords(data []byte, recode recoding) {
	words := signal.As[uint64](data)
	for i, word := range words {
		words[i] = recode(word)
	}
}

// swapFields exchanges each pair of neighbouring fields of some bits.
func swapFields(w uint64, bits uint, low uint64) uint64 { return w&low<<bits | w>>bits&low }

func swapNibbles(w uint64) uint64 { return swapFields(w, 4, 0x0f0f0f0f0f0f0f0f) }

// reversePairs puts the 2-bit values of each byte in the opposite order.
func reversePairs(w uint64) uint64 { return swapFields(swapNibbles(w), 2, 0x3333333333333333) }

func swapBytes16(w uint64) uint64 { return swapFields(w, 8, 0x00ff00ff00ff00ff) }

func swapHalves32(w uint64) uint64 { return swapFields(w, 16, 0x0000ffff0000ffff) }

func swapBytes32(w uint64) uint64 { return swapHalves32(swapBytes16(w)) }

// fromOffsetBinary returns the recoding from offset binary to two's complement.
func fromOffsetBinary(bits int) recoding {
	signs := ^uint64(0) / (1<<bits - 1) << (bits - 1)
	return func(w uint64) uint64 { return w ^ signs }
}

// twoBitLevels are the values of 2-bit offset-binary codes that keep the most
// of a Gaussian signal.
var twoBitLevels = []float32{-3.316505, -1, 1, 3.316505}

// fromUWB flips the top bit of each 16-bit value but 0, which marks lost data.
func fromUWB(w uint64) uint64 {
	const low = 0x7fff7fff7fff7fff
	return w ^ (w&low+low|w)&^low
}
