package fine

import (
	"math"
	"math/cmplx"

	"gonum.org/v1/gonum/dsp/fourier"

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

// newSplitCheck works from the bank's definition, in float64, and not from its kernels.
// Each complex sample stands for one or two recorded ones.
func newSplitCheck(b *bank.Bank, each int, seed uint64) *splitCheck {
	c := &splitCheck{frames: fft.Aligned[fft.Vec](bank.BatchVecs), samples: fft.Aligned[float32](fft.CeilDiv(2*b.Reach(), 64) * 64)}
	random, period := proof.Rand(seed, b.Bands), each*b.Bands
	signs := make([]complex128, period)
	for s := range b.Bands {
		c.signs = append(c.signs, float32(1-2*random.IntN(2)))
		signs[s] = complex(float64(c.signs[s]), 0)
	}
	// Series s is at s + 1/2 cycles a period: from 0 for real samples, and from minus half their rate for others.
	sums, taps := fourier.NewCmplxFFT(period).Sequence(nil, signs), make([]complex128, each*(b.Len()-1)+1)
	for n := range taps {
		turns := float64(n) * (0.5/float64(period) + float64(each%2)/2)
		taps[n] = sums[n%period] * bank.Phasor(turns) * complex(float64(b.Window(float64(n)/float64(each))), 0)
	}
	weights := make([]complex128, each*b.Reach())
	for t := range bank.Batch {
		w := complex64(cmplx.Rect(1, 2*math.Pi*random.Float64()))
		c.frames[t/fft.Lanes].Set(t%fft.Lanes, w)
		for n, tap := range taps {
			weights[t*each*b.Step+n] += complex128(w) * tap
		}
	}
	for n, w := range weights {
		if c.samples[n*2/each] = float32(real(w)); each == 1 {
			c.samples[2*n+1] = float32(imag(w))
		}
	}
	return c
}
