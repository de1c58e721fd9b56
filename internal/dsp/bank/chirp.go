package bank

import (
	"math"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// Shape is the size of a response, and the frequency of each bin, in a Convolver's order.
// It takes 12 bytes a bin, and serves all the series whose centres are the same modulo 1 cycle
// a frame: every fifth of Voltages, and every fourth of Channels.
type Shape struct {
	frequencies []float64
	gains       []float32
}

// NewShape tabulates a real gain, for a series whose centre is at some cycles a frame, which is
// Centre(series) * Step. The gain's argument is measured from there, and is at most 1/2 in size.
func (c *Convolver) NewShape(centre float64, gain func(f float64) float64) *Shape {
	s := &Shape{fft.Aligned[float64](c.length), fft.Aligned[float32](c.length)}
	centre -= math.Round(centre)
	scale := 1 / float64(c.length)
	c.eachBin(func(place, bin int) {
		f := float64(bin)*scale - centre
		if f >= 0.5 {
			f--
		}
		s.frequencies[fft.Float64Place(place)], s.gains[place] = f, float32(scale*gain(f))
	})
	return s
}

// Phase is a response's phase, in turns, at f cycles a frame from a series' centre:
//
//	Constant + Slope f + Curve f^2 / (1 + Skew f)
//
// Apart from Constant, it must stay under 2^18 turns. A Slope of d takes frame t of the result from frame t + d.
type Phase struct{ Constant, Slope, Curve, Skew float64 }

// Phase returns, for one series, the phase A u^2 / (1 + B u) + delay u, where u is in cycles a sample.
// It leaves out shift whole frames of delay, for the caller to apply: frame t of the result is
// frame t + shift of the filtered series.
func (b *Bank) Phase(series int, A, B, delay float64, shift int64) Phase { //nolint:revive // as in recipe.Chirp
	u, step := b.Centre(series), float64(b.Step)
	d := 1 + B*u
	own := A * u * u / d
	// The centre is hop*(series + offset - Bands/2)/parts cycles a frame, so its multiple is reduced exactly.
	den := int64(2 * b.parts)
	shifted := int64(b.hop*(2*series+int(2*b.offset())-b.Bands)) % den * (shift % den) % den
	return Phase{
		Constant: own - math.Round(own) + delay*u - float64(shifted)/float64(den),
		Slope:    (A*u*(1+d)/(d*d)+delay)/step - float64(shift),
		Curve:    A / (d * d * d * step * step),
		Skew:     B / (d * step),
	}
}

// Delay returns the slope of the phase: how many frames ahead the response reads, at a frequency.
func (p Phase) Delay(f float64) float64 {
	d := 1 + p.Skew*f
	return p.Slope + p.Curve*f*(1+d)/(d*d)
}

// fixedPoint, added to some turns, leaves their fraction in the low 32 bits.
const fixedPoint = 3 << 19

// A chirp is a Phase as a kernel takes it.
type chirp struct {
	kernel func(h, f, gains unsafe.Pointer, n int, terms *[7]float64)
	terms  [7]float64
}

func newChirp(p Phase) chirp {
	c := chirp{chirpBySeries, [7]float64{p.Constant - math.Round(p.Constant) + fixedPoint, p.Slope, p.Curve}}
	for i := 3; i < len(c.terms); i++ {
		c.terms[i] = -p.Skew * c.terms[i-1]
	}
	// Division is slow on older processors, and is needed only if the first term left out, at f = 1/2, is too large.
	if math.Abs(c.terms[6]*p.Skew)/(1<<7) > 2e-9 {
		c.kernel, c.terms[3] = chirpByDivision, p.Skew
	}
	return c
}

// multipliers fills h with the multipliers for a shape and a chirp, from Vec number at on.
func (s *Shape) multipliers(h []fft.Vec, at int, c *chirp) {
	gains := front(s.gains[at*fft.Lanes:], len(h)*fft.Lanes)
	c.kernel(address(h), address(s.frequencies[at*fft.Lanes:]), address(gains), len(h), &c.terms)
}
