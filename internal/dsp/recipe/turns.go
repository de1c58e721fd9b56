package recipe

import (
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// MaxTurns bounds --turns.
	MaxTurns = 1 << 30
	// MaxTurnSubints bounds the sub-integrations of whole turns in all a job's results, since every node lists their edges.
	MaxTurnSubints = 1 << 23
)

// SubintOf returns the sub-integration of a frame.
func (f *Fold) SubintOf(frame int64) int64 {
	if f.edges == nil {
		return min(frame/f.Subint, f.subints-1)
	}
	after, _ := slices.BinarySearch(f.edges, frame+1)
	return int64(after - 1)
}

// FirstFrame returns the frame at which a sub-integration begins. Those beyond the last begin where it ends.
func (f *Fold) FirstFrame(subint int64) int64 {
	switch {
	case subint >= f.subints:
		return f.frames
	case f.edges == nil:
		return subint * f.Subint
	}
	return f.edges[subint]
}

// MostTurnSubints bounds the sub-integrations of whole turns that a request makes, before it is checked. A period that has yet to be predicted may be one sample.
func (a Args) MostTurnSubints(input signal.Meta) float64 {
	if a.Turns <= 0 {
		return 0
	}
	samples := 1.0 // in a turn
	if len(a.OtherPulsars) == 0 && a.Period*input.Rate > samples {
		samples = a.Period * input.Rate
	}
	return float64(input.Samples) / samples / float64(a.Turns) * float64(max(1, len(a.Canonical().DMs))*(1+len(a.OtherPulsars)))
}

// checkTurns refuses a --turns that can't be met, given the frames in a turn.
func (r *Recipe) checkTurns(frames float64) error {
	a := r.Args
	subints := float64(r.Results[0].Meta.Samples) / frames / float64(a.Turns) * float64(len(r.Results)*max(1, len(r.pulsars)))
	switch {
	case a.Turns == 0:
	case a.Turns < 0 || a.Turns > MaxTurns:
		return errs.Invalid.Errorf("--turns is %d: give 1 to %d", a.Turns, MaxTurns)
	case a.Subint != 0:
		return errs.Invalid.Errorf("--turns and --subint both say how long a sub-integration is: give one")
	case subints > MaxTurnSubints:
		return errs.Invalid.Errorf("--turns %d makes %.3g sub-integrations in all, and the limit is %d: give more turns, or select a part with --from and --duration", a.Turns, subints, MaxTurnSubints)
	}
	return nil
}

// cutByTurns begins a sub-integration at the first frame of every so many turns, counting from that of frame 0. It returns the
// turns from that one's start to the last frame. Turns are counted as the phase wraps, so blocks need not number them alike.
// Invariant: the edges increase, even where the phase steps back between two blocks.
func (f *Fold) cutByTurns(turns int64) (last float64, _ error) {
	var turn int64      // of the frame at hand
	var expected uint64 // its phase, by the piece before
	f.edges = []int64{0}
	for frame := int64(0); frame < f.frames; {
		phase, step, end := f.Piece(frame)
		if jump := int64(phase - expected); frame > 0 && jump > 0 && phase < expected {
			turn++
		} else if frame > 0 && jump < 0 && phase > expected {
			turn--
		}
		end = min(end, f.frames)
		wraps, final := Advance(phase, step, end-1-frame)
		f.edges = slices.Grow(f.edges, max(0, int(min((turn+wraps)/turns+1, 2*MaxTurnSubints))-len(f.edges)))
		for next := int64(len(f.edges)) * turns; next <= turn+wraps; next += turns {
			if len(f.edges) > 2*MaxTurnSubints {
				return 0, errs.Invalid.Errorf("the predictions give far more turns than their own frequency does: check them")
			}
			edge := frame
			if next > turn {
				edge += StepsToWrap(phase, step, next-turn)
			}
			f.edges = append(f.edges, edge)
		}
		last = float64(turn+wraps) + float64(final)/(1<<64)
		wraps, expected = Advance(phase, step, end-frame)
		frame, turn = end, turn+wraps
	}
	f.subints, f.Subint, f.Longest = int64(len(f.edges)), f.frames, 0
	for i := range f.subints {
		length := f.FirstFrame(i+1) - f.FirstFrame(i)
		if f.Longest = max(f.Longest, length); i > 0 && i < f.subints-1 {
			f.Subint = min(f.Subint, max(1, length))
		}
	}
	f.Subint = min(f.Subint, f.Longest)
	return last, nil
}

// Advance returns how often a phase wraps in some steps, and what it then is.
func Advance(phase, step uint64, steps int64) (wraps int64, then uint64) {
	high, low := bits.Mul64(step, uint64(steps))
	then, carry := bits.Add64(phase, low, 0)
	return int64(high + carry), then
}

// StepsToWrap returns the fewest steps in which a phase wraps so many times, which must be once at least.
func StepsToWrap(phase, step uint64, wraps int64) int64 {
	tooFew, _ := bits.Div64(uint64(wraps-1), ^phase, step)
	return int64(tooFew) + 1
}

// foldByTurns cuts a fold by turns, and describes its profile, whose Meta so far counts frames. That starts
// when the turn of frame 0 did, and has the mean period. The middle of frame 0 is some seconds after the old start.
func (f *Fold) foldByTurns(m *signal.Meta, turns int64, middle float64) error {
	last, err := f.cutByTurns(turns)
	phase, step, _ := f.Piece(0)
	if err != nil {
		return err
	} else if step < 1<<16 {
		return errs.Invalid.Errorf("the period is too long for its turns to be counted: check it")
	}
	early, period := float64(phase)/float64(step)*f.seconds, (1<<64)/float64(step)*f.seconds
	if last > 1 {
		period = (early + float64(float64(f.frames-1)*f.seconds)) / last
	}
	f.Mean, f.Early = float64(turns)*period/f.seconds, int64(phase/step)
	m.Start, m.Samples, m.Rate = m.Start.AddSeconds(middle-early), f.subints*int64(f.Bins), float64(f.Bins)/(float64(turns)*period)
	m.Folded = min(early-middle+float64(float64(f.frames)*f.seconds), float64(m.Samples)/m.Rate)
	return nil
}

// Turn returns the number of the turn with which a sub-integration of whole turns begins, and when it does, in
// seconds after the profile's start. Predictions have their own numbers, and a constant period counts from its phase 0.
func (t *Timing) Turn(subint int64) (number int64, seconds float64) {
	whole, fraction := t.phaseAt(0)
	later := subint * int64(t.Args.Turns)
	return whole + int64(math.Round(fraction)) + later, t.secondsAfter(float64(later))
}

// secondsAfter returns how long some turns last, from the start of a profile of whole turns.
func (t *Timing) secondsAfter(turns float64) float64 {
	period := float64(t.profile.Bins) / t.profile.Rate / float64(t.Args.Turns)
	first, start := t.phaseAt(0)
	seconds := turns * period
	for range 4 { // the period differs from its mean by under 1e-3, so each step gains three digits
		whole, fraction := t.phaseAt(seconds)
		seconds -= (float64(whole-first) + fraction - start - turns) * period
	}
	return seconds
}

// phaseAt returns the phase some seconds after the profile's start, as the first block numbers the turns.
func (t *Timing) phaseAt(seconds float64) (whole int64, fraction float64) {
	if t.blocks == nil {
		turns := (t.profile.Start.Sub(t.phaseZero) + seconds) / t.Args.Period
		return int64(math.Floor(turns)), turns - math.Floor(turns)
	}
	b := t.blockAt(seconds)
	whole, fraction = b.Phase(b.offset + seconds)
	return whole - b.ahead, fraction
}

// numberTurns finds by how many whole turns each block's phase is ahead of the first block's.
func (t *Timing) numberTurns() {
	for i := 1; i < len(t.blocks); i++ {
		a, b := &t.blocks[i-1], &t.blocks[i]
		seconds := float64(a.end) / t.profile.Rate
		wholeA, fractionA := a.Phase(a.offset + seconds)
		wholeB, fractionB := b.Phase(b.offset + seconds)
		b.ahead = a.ahead + wholeB - wholeA + int64(math.Round(fractionB-fractionA))
	}
}
