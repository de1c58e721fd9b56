package recipe

import (
	"maps"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// MaxNarrowing is how many times narrower than its channel a band may be.
	MaxNarrowing = 512

	narrowTaper   = 1.0 / 128         // of the narrow band, at each edge
	narrowRinging = 8.5 / narrowTaper // samples on each side
	narrowBlock   = 8192              // the fewest samples that a block makes
)

// NarrowWindow is the window of a narrowed band, in cycles a narrow sample. Its
// tapers end at the band's edges.
var NarrowWindow = Window{Passband{narrowTaper/2 - 0.5, 0.5 - narrowTaper/2}, narrowTaper, narrowTaper}

// Narrowing takes a part of one channel's band. The stored samples, which are zero
// beyond their ends, are mixed down by Centre/In cycles a sample and filtered by
// NarrowWindow. Narrow sample m is the result at time m In/Out, scaled so that
// noise keeps its level.
//
// A transform of In stored samples has the band in Out of its bins. The first and
// last Halo of the samples that they make are spoilt by the window's ringing.
type Narrowing struct {
	In, Out, Halo int64
	Centre        int64 // a bin of that transform, which may be negative
	// Gain multiplies those bins, beside the window, before an unscaled inverse.
	Gain float64
	// FollowsPower says that the stored samples first take levels that follow their power.
	FollowsPower bool
}

// Hop returns how many narrow samples a block gives.
func (n *Narrowing) Hop() int64 { return n.Out - 2*n.Halo }

// Block returns the stored samples [from, to) that give the narrow ones from i Hop on.
func (n *Narrowing) Block(i int64) (from, to int64) {
	from = i*(n.Hop()*n.In/n.Out) - n.Halo*n.In/n.Out
	return from, from + n.In
}

// narrow takes a part of the view's one channel, whose centre and width are given
// as shares of the channel.
func (v *View) narrow(centre, width float64) error {
	m, step := &v.Meta, 3-v.Stored.Coding.Values()
	span := math.Copysign(m.Rate/float64(step)/1e6, m.BWMHz)
	share := m.BWMHz / span
	switch {
	case m.Mirrored() || !(share > 0.5 && share < 1.02):
		return errs.Invalid.Errorf("the signal's sample rate of %g Hz doesn't fit its channel of %g MHz, so --band can't take a part of that: select whole channels", m.Rate, math.Abs(m.BWMHz))
	case width*share*MaxNarrowing < 1-1e-9:
		return errs.Invalid.Errorf("--band can take no less than 1/%d of a channel, %g MHz: store a wider band first, and take a part of that", MaxNarrowing, math.Abs(span)/MaxNarrowing)
	}
	p, q := smoothRatio(min(1, width*share))
	units := int64(2 * powerOfTwoWithin(float64(narrowBlock-1)/float64(p)))
	in, out := q*units, p*units
	bin := max((out-in)/2, min(int64(math.Round(centre*share*float64(in))), (in-out)/2))
	v.Narrowing = &Narrowing{
		In: step * in, Out: out, Halo: (narrowRinging + p - 1) / p * p,
		Centre: bin + (step-1)*in/2, Gain: 1 / math.Sqrt(float64(in*out)),
	}
	if d := m.Dedispersed; d != nil && d.ReferenceMHz == 0 {
		m.Dedispersed = &signal.Dedispersion{DM: d.DM, ReferenceMHz: m.FreqMHz, Constant: d.Constant}
	}
	m.Header = maps.Clone(m.Header)
	delete(m.Header, "OS_FACTOR") // the part's rate is its width
	m.FreqMHz, m.BWMHz = m.FreqMHz+span*float64(bin)/float64(in), span*float64(p)/float64(q)
	m.Coding, m.Rate, m.Samples = signal.Complex64, m.Rate*float64(p)/float64(step*q), (m.Samples*p+step*q-1)/(step*q)
	return nil
}

// smoothRatio returns the largest p/q up to x, for p up to 64, in which neither has
// a prime factor above 5.
func smoothRatio(x float64) (p, q int64) {
	q = 1
	for top := int64(1); top <= 64; top = transformLength(top+1, false) {
		if bottom := transformLength(int64(math.Ceil(float64(top)/x-1e-6)), false); top*q > p*bottom {
			p, q = top, bottom
		}
	}
	return p, q
}
