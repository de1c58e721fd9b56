package recipe

import (
	"math"
	"slices"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// Timing ties the phase bins of a stored profile to the time of day.
type Timing struct {
	Args Args // that folded it

	profile   signal.Meta
	phaseZero signal.Time // for a constant period
	blocks    []foldBlock // which count the profile's samples
}

// NewTiming returns the timing of a whole profile, given the arguments in its record. A constant period
// also needs the start of the job's input.
func NewTiming(args Args, profile signal.Meta, inputStart signal.Time) (*Timing, error) {
	t := &Timing{Args: args, profile: profile, phaseZero: inputStart}
	if profile.Kind != signal.Profile || args.Output != signal.Profile {
		return nil, errs.Invalid.Errorf("only a profile that a job folded has phases with known times")
	} else if _, err := args.settleDefinition(); err != nil {
		return nil, err
	}
	if !args.predicted() {
		return t, nil
	}
	blocks, err := args.allBlocks(profile) // the record has only those that the job chose
	t.blocks = schedule(blocks, profile, 0)
	t.numberTurns()
	return t, err
}

// Blocks returns those of the polyco or predictor that folded the profile, or none for a constant period.
func (t *Timing) Blocks() []polyco.Block { return plainBlocks(t.blocks) }

// BlocksAt returns blocks that have phase 0 at the epochs for a sky frequency. A polyco's are moved in time, to
// predict arrivals there as the job did. A predictor's range of frequencies is centred there.
func (t *Timing) BlocksAt(mhz float64) []polyco.Block {
	if !t.Aligned() {
		mhz = t.profile.FreqMHz // whose phase folded every channel
	}
	blocks := t.Blocks()
	for i, b := range blocks {
		if b.Chebyshev {
			blocks[i].Text = b.CentredOn(mhz)
			continue
		}
		later := delayTo(t.profile, mhz) - delayTo(t.profile, b.FreqMHz)/(1+b.Doppler)
		blocks[i].Mid, blocks[i].FreqMHz = b.Mid.AddSeconds(later), mhz
	}
	return blocks
}

// Aligned reports whether all channels are referred to one frequency.
func (t *Timing) Aligned() bool {
	return t.profile.Dedispersed != nil && t.profile.Dedispersed.ReferenceMHz != 0
}

// Epoch returns the instant at which bin 0 begins, in the turn that is nearest to the middle of a
// sub-integration, and the apparent period then. The instant is that at a sky frequency, if the
// channels are aligned. Otherwise it is the same in all of them. A turn is passed over if it begins in a
// leap second, which an MJD can't express, or outside its block, where PSRCHIVE predicts nothing.
func (t *Timing) Epoch(subint int64, mhz float64) (epoch signal.Time, period float64) {
	m := t.profile
	middle := (m.SecondsBefore(subint*int64(m.Bins)) + m.SecondsBefore((subint+1)*int64(m.Bins))) / 2
	if turns := float64(t.Args.Turns); turns > 0 { // the turn that holds the middle, whatever the period has done
		middle = t.secondsAfter(math.Floor(middle*m.Rate/float64(m.Bins)*turns + 0.25))
	}
	if epoch, period = t.turnNear(middle, mhz); epoch.Leap {
		return t.turnNear(middle-float64(epoch.Picos)/1e12-period, mhz)
	}
	return epoch, period
}

// TurnsSince returns the part of a turn by which the phase gains in some seconds before an Epoch for a sky frequency.
// That is not those seconds over the period then, if an orbit changes the period.
func (t *Timing) TurnsSince(seconds float64, epoch signal.Time, mhz float64) float64 {
	if t.blocks == nil {
		return seconds / t.Args.Period
	}
	phase := func(at float64) float64 {
		b := t.blockAt(at)
		_, fraction := b.Phase(b.offset + at)
		return fraction
	}
	end := epoch.Sub(t.profile.Start) - delayTo(t.profile, mhz)
	return phase(end) - phase(end-seconds)
}

// Shared returns the timing whose epochs, for a sky frequency, fall at the same phase in every band that the same
// predictions or period folded. They come some turns earlier than t's, so the profiles must be delayed by as many.
func (t *Timing) Shared(mhz float64) (_ *Timing, turns float64) {
	middle := t.profile.Seconds() / 2
	epoch, period := t.turnNear(middle, mhz)
	turns = epoch.Sub(t.phaseZero) / period
	if t.blocks != nil {
		own := t.blockAt(middle).AtOwnFrequency()
		_, turns = own.Phase(epoch.Sub(own.Mid))
	}
	if turns = math.Remainder(turns, 1); math.Abs(turns) < 1e-6 { // which is only rounding
		return t, 0
	}
	shared := *t
	shared.phaseZero, shared.blocks = t.phaseZero.AddSeconds(-turns*period), slices.Clone(t.blocks)
	for i := range shared.blocks {
		shared.blocks[i].Advance(turns)
	}
	return &shared, turns
}

// blockAt returns the block that folded some seconds after the profile's start.
func (t *Timing) blockAt(seconds float64) *foldBlock {
	return &t.blocks[sort.Search(len(t.blocks)-1, func(i int) bool { return float64(t.blocks[i].end) > seconds*t.profile.Rate })]
}

// turnNear is Epoch for some seconds after the profile's start, with no regard to leap seconds.
func (t *Timing) turnNear(seconds, mhz float64) (epoch signal.Time, period float64) {
	m := t.profile
	if t.blocks == nil {
		since := m.Start.Sub(t.phaseZero)
		period = t.Args.Period
		seconds = math.Round((since+seconds)/period)*period - since
	} else {
		b := t.blockAt(seconds)
		seconds, period = b.NearestTurn(b.offset + seconds)
		const margin = 1e-3 // for readers that round the block's times
		if reach := b.Span/2 - margin; math.Abs(seconds) > reach && period < reach {
			seconds, period = b.NearestTurn(math.Copysign(reach-period/2, seconds))
		}
		seconds -= b.offset
	}
	if t.Aligned() {
		seconds += delayTo(m, mhz)
	}
	return m.Start.AddSamples(int64(math.Round(seconds*1e12)), 1e12), period
}
