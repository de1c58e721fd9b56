package blocks

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// The sliver is the part of the band within d = 1/(4 factor) cycles a sample of
// its edge. A series with one sample in every factor holds twice that width.
// In this file, frequencies are distances from the edge in cycles for each sample
// of the series, so the sliver ends at 1/4.

// ringing is how long the tapers ring, in samples of the series. Their transforms
// fall as exp(-(pi t / 32)^2), which is 2e-10 by then.
const ringing = 48

// taper falls from 1 to 0 between 1/8 below the centre and 1/8 above, to within 1e-8.
func taper(f, centre float64) float64 { return math.Erfc((math.Abs(f)-centre)*32) / 2 }

// edgeTaper is the share of the response that the edge series carries.
func edgeTaper(f float64) float64 { return taper(f, 1.0/8) }

// blockTaper is what a block needs for one bin of the series' band.
type blockTaper struct {
	own float32 // the share of the response that is the block's
	// series weighs the transform of the block's part of the series. It is whole
	// over the sliver and then tapers, so that the ends of that part ring briefly.
	series float32
}

func newBlockTapers(bins int) []blockTaper {
	tapers := make([]blockTaper, bins)
	for i := range tapers {
		f := float64(i)/float64(bins) - 0.5
		tapers[i] = blockTaper{float32(1 - edgeTaper(f)), float32(taper(f, 3.0/8) / float64(bins))}
	}
	return tapers
}

// The sliver is filtered out with a Kaiser-Bessel window, fft.Taps samples of the
// series long. That is not flat, but its gain is known and is divided out in the
// edge stage. What matters is that its main lobe ends at 3/4, the nearest
// frequency that folds into the sliver: aliases are then under 1e-7.
const (
	beta = math.Pi * fft.Taps * 3 / 4
	// early is how far a piece's series starts before the piece does.
	early = fft.Taps/2 - 1
)

// window returns the weight at t samples of the series from its centre.
func window(t float64) float64 {
	quarterSquare := beta * beta / 4 * (1 - 4*t*t/(fft.Taps*fft.Taps))
	sum, term := 1.0, 1.0
	for k := 1.0; term > 1e-12*sum; k++ { // the Bessel function I0
		term *= quarterSquare / (k * k)
		sum += term
	}
	return sum / windowArea
}

// windowGain is the transform of window, for |f| < 3/4.
func windowGain(f float64) float64 {
	x := math.Sqrt(beta*beta - math.Pi*math.Pi*fft.Taps*fft.Taps*f*f)
	return fft.Taps * math.Sinh(x) / x / windowArea
}

var windowArea = fft.Taps * math.Sinh(beta) / beta
