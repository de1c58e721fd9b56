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

// terms are the parts of a Chirp that are linear in the DM.
type terms struct{ a, phase, lag wide }

// channelTerms expands -s 1e6 K DM f (1/fr - 1/f)^2 about a channel's centre,
// where f = centre + width*u and s is the sign of width. The reference fr is own
// unless d has one.
func channelTerms(d signal.Dedispersion, centre, width, own wide) terms {
	scale := exact(math.Copysign(1e12, -width.hi)).div(exact(241)).mul(exact(d.DM))
	square := centre.mul(centre)
	t := terms{a: scale.mul(width).mul(width).div(square.mul(centre))}
	reference := own
	if d.ReferenceMHz != 0 {
		reference = exact(d.ReferenceMHz)
	}
	offset := centre.sub(reference)
	scale = scale.mul(offset).div(reference.mul(reference))
	t.phase = scale.mul(offset).div(centre)
	t.lag = scale.mul(centre.add(reference)).mul(width).div(square)
	return t
}

// dedispersion brings a signal, sampled as complex numbers at rate, from its
// present state to the wanted one.
type dedispersion struct {
	input *signal.Meta
	rate  float64
	done  *signal.Dedispersion
	want  signal.Dedispersion
}

// centre returns the frequency of channel i, if the band is cut into count.
func (d *dedispersion) centre(i, count int) wide {
	spacing := exact(d.input.BWMHz).div(exact(float64(count)))
	return exact(d.input.FreqMHz).add(spacing.mul(exact(float64(2*i+1-count) / 2)))
}

// chirp returns the response of an input channel. Unless a reference frequency is
// wanted, own takes its place.
func (d *dedispersion) chirp(channel int, own wide) (Chirp, error) {
	width := exact(math.Copysign(d.rate, d.input.BWMHz)).div(exact(1e6))
	centre := d.centre(channel, d.input.NChan)
	t := channelTerms(d.want, centre, width, own)
	if d.done != nil {
		done := channelTerms(*d.done, centre, width, centre)
		t = terms{t.a.sub(done.a), t.phase.sub(done.phase), t.lag.sub(done.lag)}
	}
	c := Chirp{A: t.a.hi, B: width.div(centre).hi}
	if turns := math.Abs(c.A) / (4 - 2*math.Abs(c.B)); !(turns <= maxTurns) {
		return c, errs.Invalid.Errorf("at DM %g the sweep across the channel at %g MHz is %.3g samples, longer than can be removed accurately (%.3g turns of phase; the limit is %d): check the DM and the frequency, or use narrower channels",
			d.want.DM, centre.hi, math.Abs(c.Lag(0.5)-c.Lag(-0.5)), turns, maxTurns)
	}
	shift, delay := t.lag.split()
	if !(math.Abs(shift) <= maxShift) {
		return c, errs.Invalid.Errorf("at DM %g the channel at %g MHz is %.3g samples from the reference frequency: choose a reference nearer the band", d.want.DM, centre.hi, shift)
	}
	c.Shift, c.Delay = int64(shift), delay
	_, c.Phase = t.phase.split()
	head, tail := c.reach(WholeBand)
	c.Head, c.Tail = max(head, 0), max(tail, 0)
	return c, nil
}

// chirps returns the response of every input channel, where each group of them
// makes one channel of the result.
func (d *dedispersion) chirps(group int) (_ []Chirp, err error) {
	out := make([]Chirp, d.input.NChan)
	for i := range out {
		if out[i], err = d.chirp(i, d.centre(i/group, len(out)/group)); err != nil {
			return nil, err
		}
	}
	return out, nil
}

// longestSweep returns the samples by which the wanted DM sweeps the lowest channel.
func (d *dedispersion) longestSweep() int64 {
	m, span := d.input, d.rate/1e6
	lowest := min(m.ChannelFreq(0), m.ChannelFreq(m.NChan-1))
	low, high := lowest-span/2, lowest+span/2
	return int64(d.rate*DispersionConstant*math.Abs(d.want.DM)*(1/float64(low*low)-1/float64(high*high))) + 2
}

// Reach returns how many samples before and after its own a sample depends on,
// through any of some chirps. Neither is negative.
func Reach(chirps []Chirp) (head, tail int64) {
	for _, c := range chirps {
		h, t := c.reach(WholeBand)
		head, tail = max(head, h-c.Shift), max(tail, t+c.Shift)
	}
	return head, tail
}
