package recipe

import "math"

// widestOuterTaper bounds the tapers at the two edges of an input channel, in
// cycles a sample. Together they give up under 0.2% of its band.
const widestOuterTaper = 1.0 / 512

// Passband is the frequencies from Low to High, in cycles a sample, of an input channel.
type Passband struct{ Low, High float64 }

// WholeBand is the passband of a whole input channel.
var WholeBand = Passband{Low: -0.5, High: 0.5}

// Window is the amplitude response of one fine channel. Its power is a half at the
// cuts Low and High, and each taper is centred on its cut. Apart from their scales,
// the squares of neighbouring windows add up to 1.
type Window struct {
	Passband
	LowTaper, HighTaper float64
}

// Passband returns the share of an input channel that one of the channels made
// from it is labelled with, and that its weights are about.
func (d *Detection) Passband(fine int) Passband {
	width := 1 / float64(d.Frame)
	return Passband{float64(fine)*width - 0.5, float64(fine+1)*width - 0.5}
}

// Window returns the window of one of the channels made from an input channel. The
// outer tapers end at the input channel's edges, where the chirp has its step. If
// Frame is 1 there is no window, and both tapers are 0.
func (d *Detection) Window(fine int) Window {
	if d.Frame == 1 {
		return Window{Passband: WholeBand}
	}
	inner := 1 / float64(4*d.Frame)
	outer := min(inner, widestOuterTaper)
	w := Window{d.Passband(fine), inner, inner}
	if fine == 0 {
		w.Low, w.LowTaper = w.Low+outer/2, outer
	}
	if fine == d.Frame-1 {
		w.High, w.HighTaper = w.High-outer/2, outer
	}
	return w
}

// Support returns the frequencies outside which the window is 0.
func (w Window) Support() Passband { return Passband{w.Low - w.LowTaper/2, w.High + w.HighTaper/2} }

// At returns the response at u cycles a sample, scaled so that noise keeps its level.
func (w Window) At(u float64) float64 {
	below, above := Ramp((w.Low-u)/w.LowTaper), Ramp((u-w.High)/w.HighTaper)
	return math.Sin(math.Pi/2*below) * math.Sin(math.Pi/2*above) / math.Sqrt(w.High-w.Low)
}

// Ramp falls from 1 at x = -1/2 to 0 at 1/2, and Ramp(x) + Ramp(-x) is 1. It is the
// integral of the Kaiser window I0(14 sqrt(1 - 4 x^2)) - 1, normalised.
func Ramp(x float64) float64 {
	switch {
	case x <= -0.5:
		return 1
	case x >= 0.5:
		return 0
	}
	return 0.5 - 0.5*kaiserIntegral(2*x)/halfKaiser
}

var halfKaiser = kaiserIntegral(1)

// kaiserIntegral integrates I0(14 sqrt(1 - t^2)) - 1 from 0 to g. Term k of that
// function's series is 49^k (1 - t^2)^k / k!^2, and is integrated by parts.
func kaiserIntegral(g float64) (sum float64) {
	const terms = 32 // the next is under 1e-22 of the sum
	coefficient, power, integral := 1.0, g, g
	for k := 1.0; k <= terms; k++ {
		coefficient *= 49 / (k * k)
		power *= 1 - g*g
		integral = (power + 2*k*integral) / (2*k + 1)
		sum += coefficient * integral
	}
	return sum
}
