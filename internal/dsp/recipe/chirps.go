package recipe

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// maxTurns bounds a channel's own phase, which methods work out in
	// float64: past it, rounding alone would use up the promised accuracy.
	maxTurns = 1 << 30
	// maxShift keeps a channel's shift exact in a float64.
	maxShift = 1 << 50
)

// terms are the parts of a Chirp that are linear in the DM.
type terms struct{ a, phase, lag wide }

func (t terms) times(dm float64) terms {
	return terms{t.a.mul(exact(dm)), t.phase.mul(exact(dm)), t.lag.mul(exact(dm))}
}

// unitTerms expands -s 1e6 K f (1/fr - 1/f)^2 about a channel's centre, where f = centre + width*u
// and s is the sign of width. The reference fr is own if referenceMHz is 0.
func unitTerms(referenceMHz float64, centre, width, own wide) terms {
	scale := exact(math.Copysign(1e12, -width.hi)).div(exact(241))
	square := centre.mul(centre)
	t := terms{a: scale.mul(width).mul(width).div(square.mul(centre))}
	reference := own
	if referenceMHz != 0 {
		reference = exact(referenceMHz)
	}
	offset := centre.sub(reference)
	scale = scale.mul(offset).div(reference.mul(reference))
	t.phase = scale.mul(offset).div(centre)
	t.lag = scale.mul(centre.add(reference)).mul(width).div(square)
	return t
}

// alignment brings some consecutive channels of a signal, sampled as complex numbers at rate,
// to one reference. It holds all that doesn't depend on the DM, so a job's results share it.
type alignment struct {
	input        signal.Meta
	rate         float64
	width        wide    // that rate in MHz, with the sign of the sideband
	referenceMHz float64 // 0 for the centre of each channel of the result

	first int       // the channel that the rest begin with
	unit  []terms   // for a DM of 1
	done  []terms   // of the dispersion that is removed already; nil if none is
	b     []float64 // Chirp.B
}

// newAlignment takes the channels [first, end), of which each group makes one channel of the result.
func newAlignment(input signal.Meta, rate float64, done *signal.Dedispersion, referenceMHz float64, group, first, end int) *alignment {
	a := &alignment{
		input: input, rate: rate, width: exact(math.Copysign(rate, input.BWMHz)).div(exact(1e6)), referenceMHz: referenceMHz,
		first: first, unit: make([]terms, end-first), b: make([]float64, end-first),
	}
	if done != nil {
		a.done = make([]terms, end-first)
	}
	for i := range a.unit {
		centre := a.centre(first+i, input.NChan)
		a.unit[i], a.b[i] = unitTerms(referenceMHz, centre, a.width, a.centre((first+i)/group, input.NChan/group)), a.width.div(centre).hi
		if done != nil {
			a.done[i] = unitTerms(done.ReferenceMHz, centre, a.width, centre).times(done.DM)
		}
	}
	return a
}

// centre returns the frequency of channel i, if the band is cut into count.
func (a *alignment) centre(i, count int) wide {
	spacing := exact(a.input.BWMHz).div(exact(float64(count)))
	return exact(a.input.FreqMHz).add(spacing.mul(exact(float64(2*i+1-count) / 2)))
}

// Chirps gives the chirp of each input channel at one DM. It works one out when asked, since a table
// for every channel and DM of a search would take gigabytes.
type Chirps struct {
	*alignment
	dm float64
	// shift, if set, stands for each channel's Shift.
	shift func(channel int, own int64) int64

	// Head and Tail are the greatest of any channel.
	Head, Tail int64
	// Spreading is the most that any channel's lag changes for each cycle a sample.
	Spreading     float64
	before, after int64 // see Reach
}

// chirps returns those of a DM, unless some channel's is past a limit.
func (a *alignment) chirps(dm float64) (*Chirps, error) {
	all := &Chirps{alignment: a, dm: dm, before: -signal.Far, after: -signal.Far}
	for channel := a.first; channel < a.first+len(a.unit); channel++ {
		c := all.At(channel)
		if turns := math.Abs(c.A) / (4 - 2*math.Abs(c.B)); !(turns <= maxTurns) {
			return nil, errs.Invalid.Errorf("at DM %g the sweep across the channel at %g MHz is %.3g samples, longer than can be removed accurately (%.3g turns of phase; the limit is %d): check the DM and the frequency, or use narrower channels",
				dm, a.input.ChannelFreq(channel), math.Abs(c.Lag(0.5)-c.Lag(-0.5)), turns, maxTurns)
		}
		if shift := all.lag(channel).hi; !(math.Abs(shift) <= maxShift) {
			return nil, errs.Invalid.Errorf("at DM %g the channel at %g MHz is %.3g samples from the reference frequency: choose a reference nearer the band", dm, a.input.ChannelFreq(channel), shift)
		}
		head, tail := c.reach(WholeBand)
		all.before, all.after = max(all.before, head-c.Shift), max(all.after, tail+c.Shift)
		lowest := 1 - math.Abs(c.B)/2
		all.Head, all.Tail, all.Spreading = max(all.Head, c.Head), max(all.Tail, c.Tail), max(all.Spreading, 2*math.Abs(c.A)/(lowest*lowest*lowest))
	}
	return all, nil
}

// At returns the chirp of an input channel.
func (s *Chirps) At(channel int) Chirp {
	c := s.chirp(channel, s.unit[channel-s.first])
	if s.shift != nil {
		c.Shift = s.shift(channel, c.Shift)
	}
	return c
}

// Shift returns At(channel).Shift, in a fraction of the time.
func (s *Chirps) Shift(channel int) int64 {
	shift, _ := s.lag(channel).split()
	if s.shift != nil {
		return s.shift(channel, int64(shift))
	}
	return int64(shift)
}

func (s *Chirps) lag(channel int) wide {
	lag := s.unit[channel-s.first].lag.mul(exact(s.dm))
	if s.done != nil {
		return lag.sub(s.done[channel-s.first].lag)
	}
	return lag
}

// toOwn returns the chirp of an input channel, referred to the centre of one of the frame channels that are made from it.
// The limits were checked for the input channel, within which that lies.
func (s *Chirps) toOwn(channel, fine, frame int) Chirp {
	n := s.input.NChan
	return s.chirp(channel, unitTerms(0, s.centre(channel, n), s.width, s.centre(channel*frame+fine, n*frame)))
}

func (s *Chirps) chirp(channel int, unit terms) Chirp {
	t := unit.times(s.dm)
	if s.done != nil {
		done := s.done[channel-s.first]
		t = terms{t.a.sub(done.a), t.phase.sub(done.phase), t.lag.sub(done.lag)}
	}
	shift, delay := t.lag.split()
	c := Chirp{A: t.a.hi, B: s.b[channel-s.first], Shift: int64(shift), Delay: delay}
	_, c.Phase = t.phase.split()
	head, tail := c.reach(WholeBand)
	c.Head, c.Tail = max(head, 0), max(tail, 0)
	return c
}

// Reach returns how many samples before and after its own a sample depends on, in any
// channel. Neither is negative, and both are 0 if there are no chirps.
func (s *Chirps) Reach() (head, tail int64) {
	if s == nil {
		return 0, 0
	}
	return max(s.before, 0), max(s.after, 0)
}

// longestSweep returns the samples by which the DM sweeps the lowest channel.
func (s *Chirps) longestSweep() int64 {
	m, span := s.input, s.rate/1e6
	lowest := min(m.ChannelFreq(0), m.ChannelFreq(m.NChan-1))
	low, high := lowest-span/2, lowest+span/2
	return int64(s.rate*DispersionConstant*math.Abs(s.dm)*(1/float64(low*low)-1/float64(high*high))) + 2
}
