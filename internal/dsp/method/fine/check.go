package fine

import (
	"math"
	"math/rand/v2"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// A transform keeps inner products, but for a factor of its length. So a randomly weighted sum of
// its input equals a sum of its output, whose weights are the transform of those. Every number
// of every pass counts in that sum, so it shows damage that keeps the energy too.

// checkPeriod is the number of values after which weights repeat, but for a factor, so that they stay in cache.
const checkPeriod = 2048

// A transformCheck holds the weights for the two ends of one kind of transform.
type transformCheck struct {
	period  []float32 // for the input's values
	factors []float32 // by period
	output  []float32 // laid out as the output is
}

// newTransformCheck weighs some values of input. It leaves output for the caller to set.
func newTransformCheck(random *rand.Rand, period []float32, values int) transformCheck {
	return transformCheck{period: period, factors: proof.Weights(random, fft.CeilDiv(values, len(period)))}
}

// input returns the weights of the first n values of the input, over the length of the transform.
func (c *transformCheck) input(n, length int) []float32 {
	weights := fft.Aligned[float32](n)
	for i, factor := range c.factors {
		at, factor := weights[i*len(c.period):], factor/float32(length)
		for j, w := range c.period[:min(len(at), len(c.period))] {
			at[j] = w * factor
		}
	}
	return weights
}

// weigh returns the weighted sum of an input, and its energy.
func (c *transformCheck) weigh(src []byte, coding signal.Coding) (sum, energy float64) {
	for i, size := 0, len(c.period)*coding.Bits/8; i*size < len(src); i++ {
		part, power := fft.Inner(c.period, src[i*size:min((i+1)*size, len(src))], coding)
		sum, energy = sum+float64(c.factors[i])*part, energy+power
	}
	return sum, energy
}

// sumsAgree compares the weighted sums of a transform's two ends, given its input's energy. The
// output's weights are uneven, and a tone that meets a large one has more rounding than noise.
func sumsAgree(before, after, energy float64) bool {
	return proof.Agree(complex(before, 0), complex(after, 0), 2*math.Sqrt(energy))
}

// newForwardCheck returns the check of the forward transform. A series is weighed as the
// check of the split weighs its tiles, so that those sums serve twice.
func (t *tables) newForwardCheck(random *rand.Rand) transformCheck {
	var period []float32
	if t.bands == 1 {
		period = proof.Weights(random, checkPeriod)
	} else {
		tile := fft.Aligned[complex64](bank.Batch)
		fft.Store(tile, t.split.Frames, fft.Lanes, fft.Lanes)
		period = signal.As[float32](tile)
	}
	l := t.forward
	c := newTransformCheck(random, period, 2*l.length)
	c.output = fft.Aligned[float32](lineBytes(l.length) / 4)
	l.begin(address(c.output), signal.As[byte](c.input(2*l.length, l.length)), signal.Complex64)
	l.finish(l.squaresAt(address(c.output), make([]byte, squaresBytes(l.length, lanes))))
	return c
}

// newInverseCheck returns the check of the inverse transform. Its output is in the order in which the detectors read rows.
func (t *tables) newInverseCheck(random *rand.Rand) transformCheck {
	l, values := t.inverse, 2*t.frames*5/4
	c, work := newTransformCheck(random, proof.Weights(random, checkPeriod), values), fft.Aligned[byte](lineBytes(l.length))
	t.invert(l.squaresAt(address(work), make([]byte, squaresBytes(l.length, lanes))), address(c.input(values, l.length)))
	c.output = fft.Aligned[float32](2 * l.length)
	for i, place := range l.places {
		copy(signal.As[byte](c.output)[i*rowBytes:], work[-place:][:rowBytes])
	}
	return c
}

// invert transforms the bins of one polarisation. dst is from squaresAt.
func (t *tables) invert(dst []unsafe.Pointer, bins unsafe.Pointer) {
	l := t.inverse
	fromBins(dst[0], l.first, -l.pitch, bins, -l.length)
	l.finish(dst)
}
