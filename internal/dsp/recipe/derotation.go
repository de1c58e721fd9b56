package recipe

import (
	"context"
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
)

// Polarimetry asks to undo Faraday rotation, and before that the differences between the two feeds.
// Each list has one value for all the stored signal's channels, or one for each.
type Polarimetry struct {
	RM        float64   `json:"rm,omitempty" for:"dedisperse filter" help:"undo Faraday rotation by this rotation [measure], in rad/m^2"`
	FeedGain  []float64 `json:"feed_gain,omitempty" for:"dedisperse filter" help:"first divide the second polarisation's voltages by these [gains]: one, or one for each recorded channel"`
	FeedPhase []float64 `json:"feed_phase,omitempty" for:"dedisperse filter" help:"first take these [degrees] from the second polarisation's phase on the sky"`
	FeedDelay []float64 `json:"feed_delay,omitempty" for:"dedisperse filter" help:"first undo a delay of the second polarisation by these [nanoseconds]"`
}

// Derotation is a filter that mixes each channel's two polarisations before a job does anything else.
//
// Its taps are the inverse transform of Response at the Block bins, times Taper. The stored samples are zero beyond their
// ends. The response has a step at a channel's edges, so the taper makes the filter short at the price of a sliver of the band there.
type Derotation struct {
	Polarimetry
	Stored, Meta signal.Meta // the second is the first in floats
	// Lag bounds the filter's delays, in samples. Block is a power of two.
	Lag, Block int64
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
	return storedBox(bothPols(box), from, to, d.Stored, d.FollowsPower)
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
	if p.RM == 0 && len(p.FeedGain)+len(p.FeedPhase)+len(p.FeedDelay) == 0 {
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
	if d.Meta.Coding = (signal.Coding{Bits: 32, Complex: in.Coding.Complex}); p.RM != 0 {
		d.Meta.Header = withKey(in.Header, signal.RemovedRMKey, strconv.FormatFloat(in.RemovedRM()+p.RM, 'g', -1, 64))
	}
	r.Derotation, r.Input = d, d.Meta
	return nil
}

// Gaps returns a reader of the filtered signal's gaps, given one of the stored signal's. A gap in one polarisation spoils both.
func (d *Derotation) Gaps(stored signal.GapReader) signal.GapReader {
	return func(ctx context.Context, box signal.Box) ([]signal.Gap, error) {
		gaps, err := stored(ctx, bothPols(box))
		for i, g := range gaps {
			both := bothPols(g.Box())
			gaps[i].Stream, gaps[i].Streams = both.Stream, both.Streams
		}
		return signal.MergeGaps(signal.ClipGaps(nil, gaps, box)), err
	}
}

func bothPols(box signal.Box) signal.Box {
	end := (box.Stream + box.Streams + 1) / 2 * 2
	box.Stream = box.Stream / 2 * 2
	box.Streams = end - box.Stream
	return box
}
