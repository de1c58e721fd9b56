package format

import "slices"

// This file decides which frames' times to believe.

// stampRange is the earliest and latest of some frames.
type stampRange struct {
	first, last stamp
	frames      int64
}

// noStamp stands for a frame that is not there.
const noStamp stamp = -1

// loneFrame is a frame that is far in time from its neighbours in its chunk. It may lie beside a pause.
// Or its stamp may be damaged, and taking that at its word would stretch the signal by a long gap.
type loneFrame struct {
	index  int // among the chunk's frames
	header vdifHeader
	// before and after are the nearest frames on each side that are not lone, if the chunk has any.
	before, after stamp
}

func secondsApart(a, b stamp) int64 { return max(a.second()-b.second(), b.second()-a.second()) }

func near(a, b stamp) bool { return b != noStamp && secondsApart(a, b) <= vdifFarSeconds }

// loneFrames returns those of a chunk, in order.
func loneFrames(frames []vdifFrame) (lone []loneFrame) {
	before, waiting := noStamp, 0
	for i, frame := range frames {
		if (i == 0 || !near(frame.stamp, frames[i-1].stamp)) && (i+1 == len(frames) || !near(frame.stamp, frames[i+1].stamp)) {
			lone = append(lone, loneFrame{i, parseVDIF(frame.header), before, noStamp})
			continue
		}
		for before = frame.stamp; waiting < len(lone); waiting++ {
			lone[waiting].after = frame.stamp
		}
	}
	return lone
}

// judgeLone counts a chunk's lone frames in, or marks them as misdated. It is given the
// frames that lie before and after the chunk, and for one at a file's end, the ends of the other files.
func (v *vdifReader) judgeLone(c *vdifChunk, before, after stamp, otherEnds func() []stamp) {
	for _, frame := range c.lone {
		if frame.before == noStamp {
			frame.before = before
		}
		if frame.after == noStamp {
			frame.after = after
		}
		at := v.stampOf(frame.header)
		atEnd := frame.before == noStamp || frame.after == noStamp
		if v.believable(at, frame.before, frame.after) || atEnd && slices.ContainsFunc(otherEnds(), func(end stamp) bool { return near(at, end) }) {
			v.count(c, at, frame.header)
		} else {
			c.misdated = append(c.misdated, frame.index)
			v.tally.misdated++
		}
	}
	c.lone = nil
	slices.Sort(c.misdated)
}

// believable reports whether a frame's time fits those on each side of it.
func (v *vdifReader) believable(at, before, after stamp) bool {
	// At an end nothing bears a pause out, and a recorder may begin with a stale frame. So only a short one is believed.
	const longestPause = 600
	short := func(other stamp) bool {
		seconds := secondsApart(at, other)
		return seconds <= longestPause && seconds*(v.tally.topNumber+1)*v.model.frameBytes() <= maxLostBytes
	}
	switch {
	case near(at, before) || near(at, after) || before == noStamp && after == noStamp:
		return true
	case before == noStamp:
		return at < after && short(after)
	case after == noStamp:
		return at > before && short(before)
	}
	return before < at && at < after
}

// withInvalid moves the time of the first valid frame back, or with a direction of 1 that of
// the last one on, over the invalid frames that adjoin it. They are a gap like any others.
func (v *vdifReader) withInvalid(end stamp, direction int64) stamp {
	for second, valid := end.second(), end.second(); ; second += direction {
		r, beyond := v.tally.invalidTimes[second], end
		if r.frames > 0 && direction < 0 {
			beyond = min(end, r.first)
		} else if r.frames > 0 {
			beyond = max(end, r.last)
		}
		// Their headers may be junk, so there must be about as many frames as they would add.
		switch added := direction * (v.step(beyond) - v.step(end)); {
		case added > 0 && added <= 2*r.frames && r.last.number() < v.perSecond:
			end = beyond
		case second != valid:
			return end
		}
	}
}

// findClockErrors handles recorders that stamp some threads with the wrong
// second. Frames with one number that lie together in a file were taken at one
// time, so if most such pairs are far apart, the threads are moved to the first frame's clock.
func (v *vdifReader) findClockErrors(headers []vdifHeader) {
	type vote struct {
		thread int
		error  int64
	}
	var seen [maxVDIFThreads]int
	votes := map[vote]int{}
	for i, h := range headers {
		seen[h.thread()]++
		nearest := -1
		for j, other := range headers {
			if other.thread() == v.model.thread() && other.number() == h.number() && (nearest < 0 || max(i-j, j-i) < max(i-nearest, nearest-i)) {
				nearest = j
			}
		}
		if nearest >= 0 {
			votes[vote{h.thread(), h.second() - headers[nearest].second()}]++
		}
	}
	for vote, count := range votes {
		if 2*count > seen[vote.thread] && max(vote.error, -vote.error) > vdifFarSeconds {
			v.clockError[vote.thread] = vote.error
		}
	}
}

// checkClocks refuses threads whose clocks disagree, since nothing shows which is right.
func (v *vdifReader) checkClocks() error {
	for thread, seconds := range v.clockError {
		if seconds != 0 && v.slots[thread] != 0 {
			return v.inputs[0].errorf("the first sample is at %v by the clock of thread %d, but at %v by that of thread %d; give the right time with --start",
				v.Meta.Start, v.model.thread(), v.Meta.Start.AddSamples(seconds, 1), thread)
		}
	}
	return nil
}
