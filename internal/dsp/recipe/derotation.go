package recipe

import (
	"math"
	"math/cmplx"
	"slices"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// lightSpeed is in metres times MHz.
	lightSpeed = 299.792458
	// DerotationTaper is the samples over which a Derotation's taps fall to 0, on each side.
	DerotationTaper = 512
	// maxDerotationLag bounds the samples by which a Derotation moves any part of a signal.
	maxDerotationLag = 1 << 15
	mostFeedGain     = 1000
	// A delay of harmlessLag samples takes under 1% of the power of the one beside a gap.
	harmlessLag = 0.05
)

// Derotation is a filter that mixes each channel's two polarisations before a job does anything else.
//
// Its taps are the inverse transform of Response at the Block bins, times Taper. The stored samples are zero beyond their
// ends. The response has a step at a channel's edges, so the taper makes the filter short at the price of a sliver of the band there.
type Derotation struct {
	Polarimetry
	Stored, Meta signal.Meta // the second is the first in floats
	// Lag bounds the filter's delays, in samples. Block is a power of two.
	Lag, Block int64
	// Spoilt is how many samples beside a gap or an end take one polarisation from it, and so are lost too.
	Spoilt int64
	// Lost finds the gaps of the filtered signal, which is zero in those that are not swept. It is nil if the filter widens none.
	Lost signal.GapReader
	// FollowsPower says that the stored samples first take levels that follow their power.
	FollowsPower bool

	circular bool    // the feeds are
	hand     float64 // -1 if they are swapped
}

// Halo returns how many taps lie on each side of the middle one.
func (d *Derotation) Halo() int64 { return d.Lag + DerotationTaper }

// Hop returns how many samples a block gives.
func (d *Derotation) Hop() int64 { return d.Block - 2*d.Halo() }

// Taper returns the share that is kept of the tap so many samples from the middle.
func (d *Derotation) Taper(distance int64) float64 {
	return Ramp(float64(distance-d.Lag)/DerotationTaper - 0.5)
}

// Source returns the stored samples of the blocks that give a box.
func (d *Derotation) Source(box signal.Box) signal.Box {
	from, to := box.From/d.Hop()*d.Hop()-d.Halo(), ((box.To-1)/d.Hop()+1)*d.Hop()+d.Halo()
	return storedBox(wholeChannels(box, 2), from, to, d.Stored, d.FollowsPower)
}

func forChannel(values []float64, channel int, usual float64) float64 {
	if len(values) == 0 {
		return usual
	}
	return values[channel%len(values)]
}

// Response returns the matrix that multiplies a channel's two polarisations at u cycles a sample.
func (d *Derotation) Response(channel int, u float64) [2][2]complex128 {
	m := &d.Stored
	// sky is -1 where the samples are the conjugates of the sky's voltages.
	sky, centre := math.Copysign(1, m.BWMHz), m.ChannelFreq(channel)
	mhz := centre + sky*u*m.Rate/1e6
	if !m.Coding.Complex {
		mhz, sky = centre+sky*(math.Abs(u)-0.25)*m.Rate/1e6, sky*math.Copysign(1, u)
	}
	if len(d.FeedPhase) <= 1 {
		centre = m.FreqMHz
	}
	turns := forChannel(d.FeedPhase, channel, 0)/360 - (mhz-centre)*forChannel(d.FeedDelay, channel, 0)/1e3
	feed := cmplx.Rect(1/forChannel(d.FeedGain, channel, 1), -sky*2*math.Pi*turns)
	sin, cos := math.Sincos(d.hand * d.RM * lightSpeed * lightSpeed / (mhz * mhz))
	if d.circular {
		return [2][2]complex128{{complex(cos, sky*sin), 0}, {0, complex(cos, -sky*sin) * feed}}
	}
	return [2][2]complex128{{complex(cos, 0), complex(sin, 0) * feed}, {complex(-sin, 0), complex(cos, 0) * feed}}
}

// derotate makes the job's input that of its Derotation, if it asks for one.
func (r *Recipe) derotate() error {
	p, in := r.Args.Polarimetry, r.Input
	if err := in.CheckRemovals(); err != nil && !p.isEmpty() { // an earlier release took any text
		return err
	}
	p.ZeroRM = p.ZeroRM && p.RM == 0 && in.RemovedRM() != 0 && r.Args.Definition >= strictDefinition
	if p.isEmpty() {
		return nil
	}
	span := in.Rate / 1e6 / float64(3-in.Coding.Values())
	lowest := in.FreqMHz - (math.Abs(in.BWMHz)-math.Abs(in.ChannelBW())+span)/2
	misfits := func(values []float64) bool { return len(values) > 1 && len(values) != in.NChan }
	outside := func(values []float64, low, high float64) bool {
		return slices.ContainsFunc(values, func(v float64) bool { return !(low <= v && v <= high) })
	}
	switch {
	case r.Args.Op != Dedisperse && r.Args.Op != Filter:
		return errs.Invalid.Errorf("--rm and the feeds' options are for dedisperse and filter: leave them out")
	case in.Kind != signal.Voltage || in.FromDetected() || in.Mirrored() || in.NPol != 2:
		return errs.Invalid.Errorf("--rm and the feeds' options need voltages in two polarisations, as they were recorded: leave them out")
	case in.BWMHz == 0 || !positive(span) || !positive(lowest):
		return errs.Invalid.Errorf("--rm and the feeds' options need the signal's band, which must lie above 0 MHz: amend its --freq and --bw")
	case misfits(p.FeedGain) || misfits(p.FeedPhase) || misfits(p.FeedDelay):
		return errs.Invalid.Errorf("give each of --feed-gain, --feed-phase and --feed-delay one value, or one for each of the signal's %d channels", in.NChan)
	case outside(p.FeedGain, 1.0/mostFeedGain, mostFeedGain) || outside(p.FeedPhase, -1e6, 1e6):
		return errs.Invalid.Errorf("a feed's gain must be from %g to %d, and its phase within a million degrees", 1.0/mostFeedGain, mostFeedGain)
	}
	header := in.Header
	if r.Args.Definition >= strictDefinition {
		var err error
		if p, header, err = p.remaining(in); err != nil || p.isEmpty() {
			return err
		}
	} else if p.RM != 0 {
		header = withKey(header, signal.RemovedRMKey, strconv.FormatFloat(in.RemovedRM()+p.RM, 'g', -1, 64))
	}
	lag := 0.0
	for _, delay := range p.FeedDelay {
		lag = max(lag, math.Abs(delay)*1e-9*in.Rate)
	}
	if lag += math.Abs(p.RM) * lightSpeed * lightSpeed / (math.Pi * lowest * lowest * lowest) * in.Rate / 1e6; !(lag <= maxDerotationLag) {
		return errs.Invalid.Errorf("this --rm and --feed-delay move the polarisations by %.3g samples, and the limit is %d: check them", lag, maxDerotationLag)
	}
	d := &Derotation{Polarimetry: p, Stored: in, Meta: in, FollowsPower: r.FollowsPower(), circular: in.CircularFeeds(), hand: 1}
	if hand, _ := strconv.ParseFloat(in.Header["FD_HAND"], 64); hand < 0 { // it is 0 if there is none
		d.hand = -1
	}
	d.Lag = (int64(lag)/64 + 1) * 64
	d.Block = int64(powerOfTwoWithin(float64(12 * d.Halo())))
	d.Meta.Coding, d.Meta.Header = signal.Coding{Bits: 32, Complex: in.Coding.Complex}, header
	if r.Args.Definition >= strictDefinition {
		d.Spoilt = int64(math.Ceil(lag - harmlessLag))
	}
	r.Derotation, r.Input = d, d.Meta
	return nil
}
