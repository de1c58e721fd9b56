package zap

import (
	"slices"

	"gonum.org/v1/gonum/dsp/fourier"
	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A cell's mean spectrum says how far its carriers ring (guard.go), and how much noise its stop bands take (depth.go).

// framesPerBin is how many blocks are measured for each bin that --sk stops, so that a wide stop band adds no more noise than a narrow one.
const framesPerBin = 16

// holds reports whether a frequency lies in a stop band or its tapers, which are each one of n bins wide.
func holds(stop band, u float64, n int) bool {
	taper := 1.001 / float64(n)
	return stop.From-taper < u && u < stop.To+taper
}

// frequencyOf returns that of one of n bins, which run upwards from -1/2.
func frequencyOf(bin, n int) float64 { return float64(bin)/float64(n) - 0.5 }

// spread returns at most so many of some blocks, evenly spaced.
func spread(blocks []int, most int) []int {
	some := make([]int, min(most, len(blocks)))
	for i := range some {
		some[i] = blocks[i*len(blocks)/len(some)]
	}
	return some
}

// meanSpectra returns one for each polarisation that has clean blocks, scaled so that its mean is a sample's power.
// They are in float64, since weights follow them, and float32's rounding is in proportion to a carrier.
func (t *tester) meanSpectra(c *cell) [][]float64 {
	n, frames := len(t.hann), 0
	if c.spectra != nil {
		return c.spectra
	}
	for bin := range n {
		if slices.ContainsFunc(c.found, func(b band) bool { return holds(b, frequencyOf(bin, n), n) }) {
			frames += framesPerBin
		}
	}
	plan, x := fourier.NewCmplxFFT(n), make([]complex128, n)
	for pol, p := range c.pols {
		blocks, powers := spread(p.clean, max(frames, mostFrames)), make([]float64, n)
		for _, i := range blocks {
			t.windowed(x, t.block(c, pol, i))
			for k, v := range plan.Coefficients(x, x) {
				powers[(k+n/2)%n] += real(v)*real(v) + imag(v)*imag(v)
			}
		}
		if len(blocks) > 0 {
			floats.Scale(float64(n)/t.windowPower(float64(len(blocks))), powers)
			floats.AddConst(leastBin*max(floats.Sum(powers), p.level*float64(n)), powers)
			c.spectra = append(c.spectra, powers)
		}
	}
	return c.spectra
}

// median returns that of some values, or 0 if there are none.
func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// unlisted returns those of a cell's stop bands that hold none of the listed ones.
func unlisted(stops, listed []band, r *recipe.Recipe) []band {
	listed = stopBands(listed, r)
	return slices.DeleteFunc(slices.Clone(stops), func(b band) bool {
		return slices.ContainsFunc(listed, func(l band) bool { return max(l.From, b.From) <= min(l.To, b.To) })
	})
}
