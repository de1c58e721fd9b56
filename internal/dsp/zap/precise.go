package zap

import (
	"math"
	"math/cmplx"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A transform's rounding is in proportion to all that it is given, and stays when a carrier is taken out.
// So a filter whose input dwarfs the noise runs again, in float64.

const (
	// PrecisePower is the power, over the noise's, from which float32's rounding nears 1e-4 of the noise's amplitude.
	PrecisePower = 1e5
	// PreciseBytes is what a transform in float64 holds for each of its numbers, with its plan.
	PreciseBytes = 48
	// A carrier that is over a taper's width inside its stop band leaks deepShare as much as one at the edge.
	deepShare = 0.01
)

// Quietest returns the least mean square of any run of a filter's values, given those that it was made from.
// That stands for the noise, since a carrier that is cut rings through the others. Runs in gaps don't count.
func Quietest(kept, input []float32) float64 {
	const run = 256
	sums, least := make([]float64, len(kept)/run), math.Inf(1)
	fft.AddEnergies(sums, signal.As[byte](kept), signal.Float32, run)
	for i, sum := range sums {
		from, to := i*run*len(input)/len(kept), (i+1)*run*len(input)/len(kept)
		if input[from] != 0 && input[(from+to)/2] != 0 && input[to-1] != 0 {
			least = min(least, sum/run)
		}
	}
	return least
}

// refine filters one transform's floats, x, again in float64 if the rounding shows in their result, y. It is given their mean square.
func (f *reader) refine(y, x []float32, level float64) error {
	halo := int(f.halo * f.coding.Values())
	noise := func() float64 { return Quietest(y[halo:len(y)-halo], x[halo:len(y)-halo]) }
	if level <= PrecisePower*noise() {
		return nil
	}
	n := f.numbers()
	if f.precise == nil {
		f.precise, f.numbers64 = fourier.NewCmplxFFT(n), make([]complex128, n)
	}
	z := f.numbers64
	for i, v := range signal.As[complex64](x)[:n] {
		z[i] = complex128(v)
	}
	f.precise.Coefficients(z, z)
	f.cuts64 = f.cuts64[:0]
	var leaking float64
	for _, stop := range f.stops {
		f.eachBin(stop, func(k int, own, other complex128) {
			c := cut{(n + k) % n, own*z[(n+k)%n] + other*cmplx.Conj(z[(n-k)%n])}
			u, share := float64(k)/float64(f.length), 1.0
			if min(u-stop.Low, stop.High-u)*float64(f.block) > 1 {
				share = deepShare
			}
			f.cuts64, leaking = append(f.cuts64, c), leaking+share*real(c.value*cmplx.Conj(c.value))/float64(2*n*n)
		})
	}
	for _, c := range f.cuts64 {
		z[c.bin] -= c.value
	}
	for i, v := range f.precise.Sequence(z, z) {
		y[2*i], y[2*i+1] = float32(real(v)/float64(n)), float32(imag(v)/float64(n))
	}
	if f.refuses && !f.silences && level > recipe.DrowningCarrier*noise() { // a narrowed view has already rounded it
		return errs.Invalid.Errorf("a carrier within --band has over %g times the power of its noise, so its rounding would take the search past its tolerance: give a --band that does not hold it, or whole channels", recipe.DrowningCarrier)
	}
	if f.refuses && leaking > recipe.LeakingCarrier*noise() {
		return errs.Invalid.Errorf("a carrier has over %g times the power of its recorded channel's noise, so what leaks through its stop band would take the search past its tolerance: give a wider --zap-band, or one that covers that whole channel", recipe.LeakingCarrier)
	}
	return nil
}

// cut is what a notch takes from a bin.
type cut struct {
	bin   int
	value complex128
}

// preciseBytes bounds what refine holds.
func (f *filter) preciseBytes() int64 {
	const cutBytes = 24
	if !f.wide {
		return 0
	}
	return PreciseBytes*int64(f.numbers()) + cutBytes*f.length
}
