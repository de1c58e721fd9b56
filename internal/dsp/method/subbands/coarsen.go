package subbands

import (
	"math"
	"os"
	"slices"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

var seriesBits, _ = strconv.Atoi(os.Getenv("SERIES_BITS"))

// coarsen rounds fetched series as if they had crossed the wire with fewer bits a number.
func coarsen(vecs []fft.Vec) {
	if seriesBits == 0 {
		return
	}
	for block := range slices.Chunk(signal.As[float32](fft.Bytes(vecs)), 2*bank.Batch) {
		step := math.Ldexp(float64(max(slices.Max(block), -slices.Min(block))), 1-seriesBits)
		for i := 0; i < len(block) && step > 0; i++ {
			block[i] = float32(math.Round(float64(block[i])/step) * step)
		}
	}
}
