package zap

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A carrier beats with the noise and with an impulse, so under a strong one a block's power says little
// about either. Its cell is therefore searched again, by the power outside the steady bins.

// strongCarrier is the share of a polarisation's power that steady bins must have for that, which is four
// times the noise. Below it the first test is nearly as keen, and takes a sixteenth of the transforms.
const strongCarrier = 0.8

// impulsesBeside returns the stretches that have too much power outside some bands, with their margins.
// Windows begin every half block, since each hides its own ends, and lie within the blocks that are clean in every tested polarisation.
func (t *tester) impulsesBeside(c *cell, steady []band, margin int64) (found []span, _ error) {
	block := int64(len(t.hann))
	tested := slices.DeleteFunc(slices.Clone(c.pols), func(p polarisation) bool { return len(p.clean) < recipe.LeastBlocks })
	clean := cleanInAll(tested)
	if len(clean) < recipe.LeastBlocks {
		return nil, nil
	}
	var channel float64
	for _, p := range c.pols {
		channel += t.windowPower(p.level)
	}
	var starts []int64
	var whole []int // the windows that are blocks
	for i, b := range clean {
		whole, starts = append(whole, len(starts)), append(starts, int64(b)*block)
		if i+1 < len(clean) && clean[i+1] == b+1 {
			starts = append(starts, int64(b)*block+block/2)
		}
	}
	bins := t.binsOutside(steady)
	all, err := t.powersIn(c, starts, bins)
	if err != nil {
		return nil, err
	}
	limit := t.limitOf(t.powers, whole)
	// Rounding is in proportion to the carrier, and a noiseless one leaves nothing else.
	near := doubt * (limit + math.Sqrt(all*limit/float64(block)))
	if !(limit > leastBin*max(all, channel)) || slices.ContainsFunc(t.powers, func(p float64) bool { return !(math.Abs(p-limit) > near) }) {
		all = t.exactPowersIn(c, starts, bins)
		limit = max(t.limitOf(t.powers, whole), leastBin*max(all, channel))
	}
	for i, p := range t.powers {
		if from := starts[i] / block * block; p > limit {
			found = append(found, span{From: c.From + from - margin, To: c.From + fft.CeilDiv(starts[i], block)*block + block + margin})
		}
	}
	return found, nil
}

// binsOutside returns the bins that are in none of some bands, of one bin each, nor in their mirror images if samples are real.
func (t *tester) binsOutside(bands []band) (bins []int) {
	n := len(t.hann)
	inside := make([]bool, n)
	for _, b := range bands {
		k := int(math.Round((b.From + b.To) / 2 * float64(n)))
		if inside[(n+k)%n] = true; !t.coding.Complex {
			inside[(n-k)%n] = true
		}
	}
	for k := range n {
		if !inside[k] {
			bins = append(bins, k)
		}
	}
	return bins
}

// powersIn sets each window's power in some bins, over all polarisations. It returns the mean power in all bins.
func (t *tester) powersIn(c *cell, starts []int64, bins []int) (all float64, _ error) {
	t.setWindow(1)
	mask, spectrum := t.sums, t.spectrum[:len(t.sums)]
	var want float64
	clear(mask)
	for _, k := range bins {
		mask[t.places[k][0]].Re[t.places[k][1]] = 1
	}
	t.powers = append(t.powers[:0], make([]float64, len(starts))...)
	for pol := range t.npol {
		for i, start := range starts {
			want += t.transform(t.samplesAt(c, pol, start))
			all += fft.Energy(spectrum)
			fft.Piece{Data: spectrum}.Times(spectrum, mask)
			t.powers[i] += fft.Energy(spectrum)
		}
	}
	return all / float64(len(starts)), checkEnergy(all, want)
}

// exactPowersIn is powersIn in float64.
func (t *tester) exactPowersIn(c *cell, starts []int64, bins []int) (all float64) {
	plan, x := fourier.NewCmplxFFT(len(t.hann)), make([]complex128, len(t.hann))
	clear(t.powers)
	for pol := range t.npol {
		for i, start := range starts {
			t.windowed(x, t.samplesAt(c, pol, start))
			plan.Coefficients(x, x)
			for _, v := range x {
				all += real(v)*real(v) + imag(v)*imag(v)
			}
			for _, k := range bins {
				t.powers[i] += real(x[k])*real(x[k]) + imag(x[k])*imag(x[k])
			}
		}
	}
	return all / float64(len(starts))
}

// windowed fills x with a block of samples through the window.
func (t *tester) windowed(x []complex128, src []byte) {
	values := t.values(src)
	for k, w := range t.hann {
		if x[k] = complex(w*float64(values[k]), 0); t.coding.Complex {
			x[k] = complex128(signal.As[complex64](values)[k]) * complex(w, 0)
		}
	}
}
