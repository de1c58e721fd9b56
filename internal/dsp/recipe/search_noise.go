package recipe

import (
	"math"
	"sync"
)

// Noise describes one sample of one channel of a filterbank, if the input is white and Gaussian.
type Noise struct {
	// Shape is its squared mean over its variance, which is the shape of its gamma distribution.
	Shape float64
	// Correlation is r, such that a sum of n samples has n + 2r(n-1) times the variance of one. It includes what
	// neighbouring channels share under their tapers.
	Correlation float64
}

// noise returns that of the recipe's filterbank.
func (r *Recipe) noise() Noise {
	d := r.Results[0].Detection
	// A sample is the mean of some powers, of which two that are lag apart have the correlation of(lag).
	filled := min(1, math.Abs(r.Input.ChannelBW())*1e6/r.rate())
	powers, of := d.Average, func(lag int) float64 {
		x := math.Pi * filled * float64(lag)
		return math.Pow(math.Sin(x)/x, 2)
	}
	if d.Frame > 1 {
		powers, of = 2*d.Average, func(lag int) float64 { return fineCorrelations()[lag] }
	}
	variance := 1.0
	for lag := 1; lag < min(powers, correlatedLags); lag++ {
		variance += 2 * (1 - float64(lag)/float64(powers)) * of(lag)
	}
	// However the band is divided, a long sum has the variance that its time and bandwidth give it.
	shape, independent := float64(powers)/variance, filled*float64(d.Average)
	return Noise{
		Shape:       significant(shape*float64(d.Group*r.Input.NPol), 6),
		Correlation: max(0, significant(shape/independent, 6)-1) / 2,
	}
}

// correlatedLags is how far apart two powers must be to count as independent.
const correlatedLags = 64

// fineCorrelations returns the correlations of a fine channel's powers, by their lag in half frames.
// They are the squared transform of its squared window.
var fineCorrelations = sync.OnceValue(func() *[correlatedLags]float64 {
	const frame, steps = 4, 512
	window := (&Detection{Frame: frame}).Window(1)
	support := window.Support()
	step, centre := (support.High-support.Low)/steps, (support.High+support.Low)/2
	var all [correlatedLags]float64
	for i := range steps {
		u := support.Low + (float64(i)+0.5)*step
		power := math.Pow(window.At(u), 2) * step
		for lag := range all {
			all[lag] += power * math.Cos(math.Pi*(u-centre)*frame*float64(lag))
		}
	}
	for lag := range all {
		all[lag] *= all[lag]
	}
	return &all
})
