package recipe

import (
	"math"
	"math/bits"
)

// DispersionConstant is K, in s MHz^2: frequency f arrives K DM / f^2 seconds
// late. Published DMs go with this conventional value, not the physical one.
const DispersionConstant = 1 / 2.41e-4

// At returns the response at bin k, 0 <= k < length, of a transform in natural
// order. The Nyquist bin counts as negative.
func (c Chirp) At(k, length int64) complex128 {
	u := float64(k) / float64(length)
	if 2*k >= length {
		u = float64(k-length) / float64(length)
	}
	own := c.A * u * u / (1 + c.B*u)
	hi, lo := bits.Mul64(uint64(k), uint64(c.Shift%length+length))
	shifted := float64(bits.Rem64(hi, lo, uint64(length))) / float64(length)
	sin, cos := math.Sincos(2 * math.Pi * (own - math.Round(own) + c.Phase + c.Delay*u + shifted))
	return complex(cos, sin)
}

// Lag returns how many samples ahead the chirp reads at u cycles a sample,
// without Shift. It is the derivative of the turns.
func (c Chirp) Lag(u float64) float64 {
	bu := float64(c.B * u)
	return c.A*u*(2+bu)/((1+bu)*(1+bu)) + c.Delay
}

// reach returns how many samples before and after its own an output sample depends
// on in some frequencies, without Shift. One is negative if they all lie on one side.
func (c Chirp) reach(band Passband) (head, tail int64) {
	// A reference at the very edge of the band pollutes nothing on that side.
	// Rounding must not make that one sample.
	const slack = 1e-5
	low, high := c.Lag(band.Low), c.Lag(band.High)
	return int64(math.Ceil(-min(low, high) - slack)), int64(math.Ceil(max(low, high) - slack))
}
