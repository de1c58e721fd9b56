package format

import (
	"fmt"
	"math"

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

// fromOffsetKeepingZero is like fromOffsetBinary, but code 0 marks lost data and
// stays 0.
func fromOffsetKeepingZero(bits int) recoding {
	low := ^fromOffsetBinary(bits)(0)
	return func(w uint64) uint64 { return w ^ (w&low+low|w)&^low }
}

// widenHalves turns IEEE half-precision floats into float32.
func widenHalves(dst []float32, src []uint16) {
	const exponent = 0x7c00
	for i, half := range src {
		dst[i] = math.Float32frombits(uint32(half&0x8000)<<16|uint32(half&0x7fff)<<13) * 0x1p112
		if half&exponent == exponent {
			dst[i] = float32(math.NaN())
		}
	}
}

// integersToFloat32 converts integers, and fails at one that it would round.
func integersToFloat32[T int32 | int64](dst []float32, src []byte) error {
	for i, v := range signal.As[T](src) {
		if dst[i] = float32(v); dst[i] == 0x1p63 || int64(dst[i]) != int64(v) {
			return fmt.Errorf("the integer %d would be rounded to %.0f, as samples are stored as float32", v, dst[i])
		}
	}
	return nil
}
