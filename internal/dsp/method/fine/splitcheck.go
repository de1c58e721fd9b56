package fine

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// splitCheck holds the weights that check a split, which is linear. A randomly weighted sum of
// a batch of all the series equals a sum of its samples, with weights that the adjoint makes.
// A series' weights are the same for every series but for a sign, so one kernel gives each
// tile's sum with its energy.
type splitCheck struct {
	frames  []fft.Vec // a tile's weights
	signs   []float32 // by series
	samples []float32 // a weight for each value that a batch reads
}

func newSplitCheck(b *bank.Bank, coding signal.Coding, seed uint64) *splitCheck {
	c, random := &splitCheck{frames: fft.Aligned[fft.Vec](bank.BatchVecs)}, proof.Rand(seed, b.Bands)
	bySeries, byFrame := make([]complex128, b.Bands), [bank.Batch]complex128{}
	for s := range bySeries {
		c.signs = append(c.signs, float32(1-2*random.IntN(2)))
		bySeries[s] = complex(float64(c.signs[s]), 0)
	}
	for t := range byFrame {
		w := complex64(bank.Phasor(random.Float64()))
		c.frames[t/fft.Lanes].Set(t%fft.Lanes, w)
		byFrame[t] = complex128(w)
	}
	c.samples = proof.SampleWeights(b, coding, bySeries, &byFrame)
	return c
}
