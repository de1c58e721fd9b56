package recipe

import "math"

// ChirpOf returns the chirp of one of the channels that are made from an input
// channel. It is the input channel's, unless each channel of the result keeps its
// own delay: then its Phase, Delay and Shift differ. With no DM it does nothing.
func (r *Result) ChirpOf(channel, fine int) Chirp {
	c := r.chirpOf(r.Chirps, channel, fine)
	if !r.filtered || r.Chirps == nil {
		return c
	}
	done := r.Chirps.At(channel)
	whole := math.Round(c.Delay - done.Delay)
	return Chirp{Shift: c.Shift - done.Shift + int64(whole), Delay: c.Delay - done.Delay - whole}
}

// SweepOf is to Sweeps what ChirpOf is to Chirps.
func (r *Result) SweepOf(channel, fine int) Chirp {
	return r.chirpOf(r.Sweeps, channel, fine)
}

func (r *Result) chirpOf(chirps *Chirps, channel, fine int) Chirp {
	switch {
	case chirps == nil:
		return Chirp{}
	case !r.ownDelays():
		return chirps.At(channel)
	}
	return chirps.toOwn(channel, fine, r.Detection.Frame)
}

// ownDelays reports whether the result has fine channels that each keep their own delay.
func (r *Result) ownDelays() bool {
	return r.frame() > 1 && r.Chirps != nil && r.Chirps.referenceMHz == 0
}

// frame returns how many channels are made from each input channel.
func (r *Result) frame() int {
	if r.Detection == nil {
		return 1
	}
	return r.Detection.Frame
}

// group returns how many input channels make each channel.
func (r *Result) group() int {
	if r.Detection == nil {
		return 1
	}
	return r.Detection.Group
}

// reachOf returns how many samples before and after its own a sample of one
// channel depends on, apart from ringing. One of them may be negative.
func (r *Result) reachOf(channel, fine int) (head, tail int64) {
	c, band := r.chirpOf(r.Chirps, channel, fine), WholeBand
	if r.Detection != nil {
		band = r.Detection.Window(fine).Support()
	}
	head, tail = c.reach(band)
	return head - c.Shift, tail + c.Shift
}

// Frames returns the frames [from, to) that count in one of the channels made from
// an input channel. They are all of the result's, except in a trimmed profile, where
// they are those whose whole sweep in that channel lies within the input.
func (r *Result) Frames(channel, fine int) (from, to int64) {
	frame := int64(r.frame())
	if r.ragged.To == 0 {
		return 0, r.Samples / frame
	}
	if r.kept != nil {
		return r.kept[channel].From, r.kept[channel].To
	}
	head, tail := r.reachOf(channel, fine)
	from = (max(0, min(r.ragged.From+head-r.First, r.Samples)) + frame - 1) / frame
	return from, max(from, min(r.ragged.To-tail-r.First, r.Samples)/frame)
}

// tabulateFrames lists Frames for a trimmed profile with no finer channels. Planning asks for each many times.
func (r *Recipe) tabulateFrames() error {
	for i := range r.Results {
		if result := &r.Results[i]; result.ragged.To != 0 && result.frame() == 1 {
			kept := make([]Range[int64], r.Input.NChan)
			for channel := range kept {
				kept[channel].From, kept[channel].To = result.Frames(channel, 0)
			}
			result.kept = kept
		}
	}
	return nil
}

// ends holds the extremes of reachOf over a result's channels.
type ends struct {
	leastHead, mostHead int64
	leastTail, mostTail int64
	sweep               int64 // the longest within one channel
}

var noEnds = ends{math.MaxInt64, math.MinInt64, math.MaxInt64, math.MinInt64, 0}

func (e ends) with(o ends) ends {
	return ends{min(e.leastHead, o.leastHead), max(e.mostHead, o.mostHead), min(e.leastTail, o.leastTail), max(e.mostTail, o.mostTail), max(e.sweep, o.sweep)}
}

// trims returns the head and the tail that some ends give a result, and the samples by which its time is moved from the
// input's. If all of the band arrives after the reference frequency, or all before, that is the delay to the nearest edge.
func (r *Recipe) trims(e ends) (head, tail, moved int64) {
	if r.movesStart() {
		moved = min(e.mostHead, 0) - min(e.mostTail, 0)
	}
	return max(e.mostHead-moved, 0), max(e.mostTail+moved, 0), moved
}

func (r *Recipe) movesStart() bool {
	return r.Args.Edges != Wrap && r.Args.Definition >= faithfulDefinition
}

// Touched returns how many samples before and after its own hold all that some chirps take a sample from.
// Unlike those of Chirps.Reach, one is negative if the job moves its result's start.
func (r *Recipe) Touched(s *Chirps) (head, tail int64) {
	if s == nil || !r.movesStart() {
		return s.Reach()
	}
	return s.before, s.after
}

// endsAt returns the extremes over the results that some DMs would give.
func (r *Recipe) endsAt(dms []float64) (ends, error) {
	e := noEnds
	for _, dm := range dms {
		result, err := r.resultAt(dm)
		if err != nil {
			return e, err
		}
		e = e.with(result.ends())
	}
	return e, nil
}

func (r *Result) ends() ends {
	e := noEnds
	// Delays run one way across an input channel, but its outer windows are narrower.
	last := r.frame() - 1
	fines := []int{0, last, 1, last - 1}[:min(4, last+1)]
	channels := 1
	if r.Chirps != nil {
		channels = len(r.Chirps.unit)
	}
	for channel := range channels {
		for _, fine := range fines {
			head, tail := r.reachOf(channel, fine)
			e = e.with(ends{head, head, tail, tail, head + tail})
		}
	}
	return e
}

// Reach bounds how many samples before and after its own a sample of the result,
// or its weight, depends on in any channel. Neither is negative.
func (r *Result) Reach() (head, tail int64) {
	head, tail = r.Chirps.Reach()
	before, after := r.Sweeps.Reach()
	head, tail = max(head, before), max(tail, after)
	if r.ownDelays() {
		// A fine channel's reference lies within its input channel, so it moves the
		// delays by less than the whole sweep across that.
		sweep := r.Chirps.longestSweep()
		head, tail = head+sweep, tail+sweep
	}
	return head, tail
}
