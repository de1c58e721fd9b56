package recipe

import (
	"math"
	"math/bits"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// DispersionConstant is K, in s MHz^2: frequency f arrives K DM / f^2 seconds
// late. Published DMs go with this conventional value, not the physical one.
const DispersionConstant = 1 / 2.41e-4

const (
	// maxTurns bounds a channel's own phase, which methods work out in
	// float64: past it, rounding alone would use up the promised accuracy.
	maxTurns = 1 << 30
	// maxShift keeps a channel's shift exact in a float64.
	maxShift = 1 << 50
)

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

// lag returns how many samples ahead the chirp reads at u cycles a sample,
// without Shift. It is the derivative of the turns.
func (c Chirp) lag(u float64) float64 {
	bu := float64(c.B * u)
	return c.A*u*(2+bu)/((1+bu)*(1+bu)) + c.Delay
}

// reach returns how many samples before and after its own an output sample
// depends on, if the chirp is followed by a shift. Neither is negative.
func (c Chirp) reach(shift int64) (head, tail int64) {
	// A reference at the very edge of the band pollutes nothing on that side.
	// Rounding must not make that one sample.
	const slack = 1e-5
	low, high := c.lag(-0.5), c.lag(0.5)
	head = int64(math.Ceil(-min(low, high)-slack)) - shift
	tail = int64(math.Ceil(max(low, high)-slack)) + shift
	return max(head, 0), max(tail, 0)
}

// terms are the parts of a Chirp that are linear in the DM.
type terms struct{ a, phase, lag wide }

// channelTerms expands -s 1e6 K DM f (1/fr - 1/f)^2 about a channel's centre,
// where f = centre + width*u and s is the sign of width.
func channelTerms(d signal.Dedispersion, centre, width wide) terms {
	scale := exact(math.Copysign(1e12, -width.hi)).div(exact(241)).mul(exact(d.DM))
	square := centre.mul(centre)
	t := terms{a: scale.mul(width).mul(width).div(square.mul(centre))}
	if d.ReferenceMHz != 0 {
		reference := exact(d.ReferenceMHz)
		offset := centre.sub(reference)
		scale = scale.mul(offset).div(reference.mul(reference))
		t.phase = scale.mul(offset).div(centre)
		t.lag = scale.mul(centre.add(reference)).mul(width).div(square)
	}
	return t
}

// chirps returns the responses that bring each channel of a signal, sampled as
// complex numbers at rate, from its present state to the wanted one.
func chirps(m signal.Meta, rate float64, want signal.Dedispersion) ([]Chirp, error) {
	width := exact(math.Copysign(rate, m.BWMHz)).div(exact(1e6))
	spacing := exact(m.BWMHz).div(exact(float64(m.NChan)))
	out := make([]Chirp, m.NChan)
	for i := range out {
		centre := exact(m.FreqMHz).add(spacing.mul(exact(float64(2*i+1-m.NChan) / 2)))
		t := channelTerms(want, centre, width)
		if m.Dedispersed != nil {
			done := channelTerms(*m.Dedispersed, centre, width)
			t = terms{t.a.sub(done.a), t.phase.sub(done.phase), t.lag.sub(done.lag)}
		}
		c := Chirp{A: t.a.hi, B: width.div(centre).hi}
		if turns := math.Abs(c.A) / (4 - 2*math.Abs(c.B)); !(turns <= maxTurns) {
			return nil, errs.Invalid.Errorf("at DM %g the sweep across the channel at %g MHz is %.3g samples, longer than can be removed accurately (%.3g turns of phase; the limit is %d): check the DM and the frequency, or use narrower channels",
				want.DM, centre.hi, math.Abs(c.lag(0.5)-c.lag(-0.5)), turns, maxTurns)
		}
		shift, delay := t.lag.split()
		if !(math.Abs(shift) <= maxShift) {
			return nil, errs.Invalid.Errorf("at DM %g the channel at %g MHz is %.3g samples from the reference frequency: choose a reference nearer the band", want.DM, centre.hi, shift)
		}
		c.Shift, c.Delay = int64(shift), delay
		_, c.Phase = t.phase.split()
		c.Head, c.Tail = c.reach(0)
		out[i] = c
	}
	return out, nil
}

// polluted returns how many samples at each end of a circular convolution are
// spoilt in at least one channel.
func polluted(chirps []Chirp) (head, tail int64) {
	for _, c := range chirps {
		h, t := c.reach(c.Shift)
		head, tail = max(head, h), max(tail, t)
	}
	return head, tail
}
