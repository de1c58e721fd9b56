package format

import (
	"math"
	"math/cmplx"

	"gonum.org/v1/gonum/dsp/fourier"
)

// rotation delays profiles by any fraction of a turn, by the shift theorem. It leaves the
// highest harmonic alone, as PSRCHIVE does, so that PSRCHIVE's rotation undoes it exactly.
type rotation struct {
	fft       *fourier.FFT
	bins      []float64
	harmonics []complex128
}

func newRotation(bins int) *rotation {
	return &rotation{fft: fourier.NewFFT(bins), bins: make([]float64, bins), harmonics: make([]complex128, bins/2+1)}
}

func (r *rotation) apply(profile []float32, turns float64) {
	if turns == 0 {
		return
	}
	for i, v := range profile {
		r.bins[i] = float64(v)
	}
	r.fft.Coefficients(r.harmonics, r.bins)
	step := cmplx.Rect(1, -2*math.Pi*turns)
	for k, factor := 1, step; k < len(profile)/2; k, factor = k+1, factor*step {
		r.harmonics[k] *= factor
	}
	for i, v := range r.fft.Sequence(r.bins, r.harmonics) {
		profile[i] = float32(v / float64(len(profile)))
	}
}
