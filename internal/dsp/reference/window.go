package reference

import (
	"context"
	"math"
	"sync"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/integrate/quad"
	"gonum.org/v1/gonum/interp"
)

// rise is the integral of the Kaiser window I0(14 sqrt(1 - 4 x^2)) - 1 from x = -1/2,
// scaled to reach 1 at 1/2. Beyond those it is constant.
var rise = sync.OnceValue(func() *interp.PiecewiseCubic {
	const knots, angles = 4097, 32
	kaiser := func(x float64) (sum float64) {
		for i := range angles { // I0(y) is the mean of exp(y cos(angle))
			sum += math.Exp(14 * math.Sqrt(max(0, 1-4*x*x)) * math.Cos(math.Pi*(float64(i)+0.5)/angles))
		}
		return sum/angles - 1
	}
	xs, ys, slopes := floats.Span(make([]float64, knots), -0.5, 0.5), make([]float64, knots), make([]float64, knots)
	for i := 1; i < knots; i++ {
		ys[i], slopes[i] = ys[i-1]+quad.Fixed(kaiser, xs[i-1], xs[i], 2, nil, 0), kaiser(xs[i])
	}
	floats.Scale(1/ys[knots-1], slopes)
	floats.Scale(1/ys[knots-1], ys)
	var curve interp.PiecewiseCubic
	curve.FitWithDerivatives(xs, ys, slopes)
	return &curve
})

// taper is one side of a window. It rises from 0 to 1 between two frequencies.
type taper struct{ zero, one float64 }

func (t taper) middle() float64 { return (t.zero + t.one) / 2 }

func (t taper) at(u float64) float64 {
	x := (u - t.middle()) / (t.one - t.zero)
	if x >= 0.5 {
		return 1
	}
	return math.Sin(math.Pi / 2 * rise().Predict(x))
}

// tapers returns the two sides of the window of one of count fine channels.
func tapers(fine, count int) (low, high taper) {
	edge := func(eighths int) float64 { return float64(8*fine+eighths)/float64(8*count) - 0.5 }
	low, high = taper{edge(-1), edge(1)}, taper{edge(9), edge(7)}
	outer := 1 / float64(max(4*count, 512))
	if fine == 0 {
		low = taper{-0.5, outer - 0.5}
	}
	if fine == count-1 {
		high = taper{0.5, 0.5 - outer}
	}
	return low, high
}

// fineVoltages returns, from a stream's spectrum, a fine channel's voltages a quarter
// and three quarters through each frame that counts, up to a phase that the
// polarisations share. The series repeats, and the caller closes it.
func (j *job) fineVoltages(ctx context.Context, spectrum *series, stream, fine int) (*series, error) {
	first, end := j.result.Frames(stream/j.recipe.Input.NPol, fine)
	return j.throughWindow(ctx, spectrum, j.filter(stream, fine), fine, j.result.First+first*int64(j.result.Detection.Frame), end-first)
}

// throughWindow is fineVoltages for any spectrum and filter h, and for some frames from sample start on.
func (j *job) throughWindow(ctx context.Context, spectrum *series, h source, fine int, start, frames int64) (*series, error) {
	n, frame := spectrum.n, j.result.Detection.Frame
	low, high := tapers(fine, frame)
	firstBin := int64(math.Floor(low.zero*float64(n))) + 1
	bins := max(0, int64(math.Ceil(high.zero*float64(n)))-firstBin)
	step := int64(frame / 2)
	twiceStart := modulo(2*start+step-1, 2*n)

	scale := 1 / math.Sqrt(high.middle()-low.middle())
	divides := n%step == 0
	if divides {
		scale /= float64(step) // the inverse below is that much shorter than n
	}
	window := func(_ context.Context, from int64, dst []complex128) error {
		for i := range dst {
			k := firstBin + from + int64(i)
			u := float64(k) / float64(n)
			dst[i] = complex(scale*low.at(u)*high.at(u), 0) * phasor(ratio(modulo(k, 2*n), twiceStart, 2*n))
		}
		return nil
	}
	filtered := j.times(periodic(j.times(spectrum.read, h), n, firstBin), window)
	if divides {
		return j.transformed(ctx, n/step, padded(filtered, bins), inverse)
	}
	return j.chirpZ(ctx, filtered, bins, max(1, 2*frames), step, n, inverse)
}
