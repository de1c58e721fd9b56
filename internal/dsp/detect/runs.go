package detect

import (
	"math"
	"slices"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

//go:generate go run ./gen

// MostRun is the most values whose sum SumRuns gives to within 1e-6.
const MostRun = 1024

var runMasks = append(slices.Repeat([]uint32{math.MaxUint32}, fft.Lanes), make([]uint32, fft.Lanes)...)

// SumRuns sets dst[i] to the sum of the values from the end before up to ends[i]. The ends
// must be in order. The capacity of dst must reach a multiple of fft.Lanes, and that of
// values must reach fft.Lanes past the last end.
func SumRuns(dst, values []float32, ends []int32) {
	dst, values = dst[:fft.CeilDiv(len(ends), fft.Lanes)*fft.Lanes], values[:ends[len(ends)-1]+fft.Lanes]
	sumRuns(unsafe.Pointer(&dst[0]), unsafe.Pointer(&values[0]), unsafe.Pointer(&runMasks[fft.Lanes]), ends)
}
