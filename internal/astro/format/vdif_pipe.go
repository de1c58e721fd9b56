package format

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file judges the frames of a pipe, which can't be sorted as a file's are. The reader's clock is the time that most frames have reached,
// in each of the latest vdifPipeSlack chunks. So neither a lone frame nor a short run of them moves it. A frame that is behind what has been delivered,
// or far ahead of the clock, is left out.

// clock returns how far the pipe has come.
func (v *vdifReader) clock() stamp {
	if len(v.chunks) == 0 {
		return noStamp
	}
	return v.chunks[len(v.chunks)-1].clock
}

// clockAfter returns the clock once one more chunk is added.
func (v *vdifReader) clockAfter(c *vdifChunk) stamp {
	if len(v.chunks) < vdifPipeSlack-1 {
		return v.clock()
	}
	least := c.median
	for _, before := range v.chunks[len(v.chunks)-(vdifPipeSlack-1):] {
		least = min(least, before.median)
	}
	return max(v.clock(), least)
}

// slackSteps returns how far a sound frame may be ahead of the clock, once the slack has followed it.
func (v *vdifReader) slackSteps() int64 {
	return 2 * vdifPipeSlack * v.chunkBytes() / v.model.frameBytes()
}

// vdifRun is the latest chunks of a spooled pipe, if each has had one fault, which began at some byte.
type vdifRun struct {
	chunks int
	from   int64
	// reshaped says that junk has proved to be frames of another shape.
	reshaped bool
}

// bytesOf returns where one of a chunk's frames lies in its input.
func (c *vdifChunk) bytesOf(f vdifFrame) (from, to int64) {
	return c.offset + f.at, c.offset + f.at + int64(len(f.header)+len(f.payload))
}

// eachFrame visits a pipe's valid frames that begin in a chunk, and says whether each is left out.
func (v *vdifReader) eachFrame(c *vdifChunk, visit func(index int, f vdifFrame, out bool)) {
	_ = v.withFrames(c, func(found vdifFrames) error { // the chunk holds its bytes, so nothing can fail
		for i, f := range found.valid {
			_, out := slices.BinarySearch(c.misdated, i)
			visit(i, f, out)
		}
		return nil
	})
}

// account takes note of a pipe's chunk that has just been searched: its median, and the bytes that no batch will have.
func (v *vdifReader) account(c *vdifChunk, found vdifFrames) {
	stamps := make([]stamp, len(found.valid))
	for i, f := range found.valid {
		stamps[i] = f.stamp
	}
	slices.Sort(stamps)
	if len(stamps) > 0 {
		c.median = stamps[len(stamps)/2]
	}
	if !c.spooled {
		return
	}
	barren := len(found.valid) == 0 && len(found.others) == 0
	for _, junk := range found.junk {
		from, to := max(c.offset+junk.From, v.framedTo), c.offset+junk.To
		if to-from > c.spacing.least() { // which is a packet's header
			c.leaveOut(from, to)
			barren = false
		}
	}
	if found.framed > 0 {
		v.framedTo = max(v.framedTo, c.offset+found.end)
	}
	v.noteUnframed(c, found.framed == 0 && !barren)
	v.noteBarren(c, barren)
	v.markStrays(c, found)
	for _, h := range found.others {
		v.noteOtherThread(h.thread())
	}
}

// noteUnframed looks, once a run of junk is as long as the slack, whether the recorder has gone on with frames of another shape.
func (v *vdifReader) noteUnframed(c *vdifChunk, junk bool) {
	if !junk {
		v.unframed = vdifRun{}
		return
	}
	v.unframed.chunks, v.unframed.from = v.unframed.chunks+1, v.framedTo
	for at := 0; v.unframed.chunks == vdifPipeSlack && at < len(c.held) && !v.unframed.reshaped; at++ {
		v.unframed.reshaped = beginsFrames(c.held[at:], 3)
	}
}

// noteBarren lets the spool delete a run of chunks without samples, though no batch has followed. The frames on each side need a margin of it.
func (v *vdifReader) noteBarren(c *vdifChunk, barren bool) {
	switch {
	case !barren:
		v.barrenFrom = 0
	case v.barrenFrom == 0:
		v.barrenFrom = c.offset + c.size
	default:
		c.passed.Barren.Add(intake.Stretch{From: v.barrenFrom + v.margin(), To: c.offset - v.margin()})
	}
}

func (v *vdifReader) noteOtherThread(thread int) {
	passed := &v.inputs[0].passed
	if !slices.Contains(passed.OtherThreads, thread) {
		passed.OtherThreads = append(passed.OtherThreads, thread)
	}
}

// markStrays leaves out the frames of a thread that began after the streams were settled, and those whose numbers no second has.
// But if those fill the first second, or come in each, they show a wrong rate, which checkIndex refuses.
func (v *vdifReader) markStrays(c *vdifChunk, found vdifFrames) {
	perSecond, chosen := v.perSecond, v.overrides.Threads
	if perSecond == 0 {
		perSecond = int64(math.Ceil(v.overrides.Rate / float64(v.length)))
	}
	var misnumbered []int
	var recurs bool
	for i, f := range found.valid {
		switch {
		case len(chosen) > 0 && !slices.Contains(chosen, f.thread):
			v.noteOtherThread(f.thread)
		case len(chosen) == 0 && v.threads > 0 && v.slots[f.thread] == 0:
			v.notef("thread %d began after the pipe's streams were settled, and is left out", f.thread)
			c.misdated = append(c.misdated, i)
		case perSecond > 0 && f.stamp.number() >= perSecond:
			misnumbered = append(misnumbered, i)
			if f.stamp.number() == perSecond {
				recurs, v.fullSecond = recurs || v.fullSecond == f.stamp.second()-1, f.stamp.second()
			}
		}
	}
	borneOut := v.perSecond > 0 && len(v.chunks) > 0 && v.step(v.chunks[len(v.chunks)-1].median) > v.perSecond
	if !recurs && (borneOut || 2*len(misnumbered) <= len(found.valid)) {
		c.misdated = append(c.misdated, misnumbered...)
		v.tally.misdated += int64(len(misnumbered))
	}
	slices.Sort(c.misdated)
	c.lone = slices.DeleteFunc(c.lone, func(f loneFrame) bool { return slices.Contains(c.misdated, f.index) })
}

// leaveOutUnplaced accounts for a judged chunk's frames that are misdated or too late.
func (v *vdifReader) leaveOutUnplaced(c *vdifChunk) {
	late := c.first < v.delivered
	if late {
		v.notef("some frames came too late on the pipe to be placed, and are left out")
	}
	if c.median >= v.delivered {
		v.late = vdifRun{}
	} else if c.spooled {
		v.late.chunks++
	}
	if !c.spooled || !late && len(c.misdated) == 0 {
		return
	}
	v.eachFrame(c, func(_ int, f vdifFrame, out bool) {
		if v.late.chunks > 0 && v.late.from == 0 && f.stamp < v.delivered {
			v.late.from = c.offset + f.at
		}
		wanted := len(v.overrides.Threads) == 0 || slices.Contains(v.overrides.Threads, f.thread)
		if wanted && (out || f.stamp < v.delivered) {
			c.leaveOut(c.bytesOf(f))
		}
	})
}

// judgeLastChunks judges those that no slack will follow, by the latest frame that is in order.
func (v *vdifReader) judgeLastChunks() {
	last := v.chunks[max(0, len(v.chunks)-vdifPipeSlack):]
	if len(last) == 0 || v.perSecond == 0 {
		return
	}
	clock, slack := max(v.clock(), v.tail, last[len(last)-1].median), v.slackSteps()
	for i := range last {
		v.leaveOutEarly(len(v.chunks)-len(last)+i, clock, slack)
	}
	if len(v.pipeSpacing.successor) == 0 { // its frames are out of order all through
		return
	}
	before := noStamp
	for i := range last {
		v.eachFrame(&last[i], func(_ int, f vdifFrame, out bool) {
			if !out && before != noStamp && v.adjoin(before, f.stamp) {
				clock = max(clock, f.stamp)
			}
			before = f.stamp
		})
	}
	for i := range last {
		v.leaveOutEarly(len(v.chunks)-len(last)+i, clock, vdifPipeSlack)
	}
}

// adjoin reports whether two frames are at most a step apart.
func (v *vdifReader) adjoin(a, b stamp) bool {
	apart := v.step(a) - v.step(b)
	return a != noStamp && b != noStamp && max(apart, -apart) <= 1
}

// leaveOutEarly marks as misdated the frames of a chunk that are still over some steps ahead of the clock, now that the pipe has gone on or ended.
func (v *vdifReader) leaveOutEarly(chunk int, clock stamp, steps int64) {
	c := &v.chunks[chunk]
	if c.last <= clock || v.perSecond == 0 {
		return
	}
	latest := v.stamp(max(v.step(clock), 0) + steps)
	if c.last <= latest {
		return
	}
	var early []int
	c.last = math.MinInt64
	v.eachFrame(c, func(i int, f vdifFrame, out bool) {
		switch {
		case out:
		case f.stamp > latest:
			early = append(early, i)
			c.leaveOut(c.bytesOf(f))
		default:
			c.last = max(c.last, f.stamp)
		}
	})
	c.misdated = append(c.misdated, early...)
	slices.Sort(c.misdated)
	v.tally.misdated, v.tally.frames = v.tally.misdated+int64(len(early)), v.tally.frames-int64(len(early))
	v.last = noStamp
	for i := range v.chunks {
		v.last = max(v.last, v.chunks[i].last)
		v.chunks[i].reached = v.last
	}
}

// breakAtFirst returns a Break at the first frame that the reader holds and a test picks. If there is none, or it is the pipe's first, it returns the fault.
func (v *vdifReader) breakAtFirst(picks func(vdifFrame) bool, fault error) error {
	in, chunks := v.inputs[0], v.chunks
	if !in.mends(fault) {
		return fault
	}
	if v.unjudged != nil {
		chunks = append(slices.Clone(chunks), *v.unjudged)
	}
	at, run := int64(0), 0 // one header may be damaged, so it takes two in a row
	for i := 0; i < len(chunks) && run < 2; i++ {
		v.eachFrame(&chunks[i], func(_ int, f vdifFrame, out bool) {
			switch {
			case out || run >= 2 || v.slots[f.thread] == 0:
			case !picks(f):
				run = 0
			case run == 0:
				at, run = chunks[i].offset+f.at, 1
			default:
				run++
			}
		})
	}
	if run == 0 {
		return fault
	}
	return in.breakAt(at, fault)
}

func (v *vdifReader) changesSetup(f vdifFrame) bool {
	w := &v.tally.setups[f.thread]
	return w.settled && parseVDIF(f.header).setup() != w.first
}

// followsPause returns a test for the frames that lie after the longest pause in the chunks that are held.
func (v *vdifReader) followsPause() func(vdifFrame) bool {
	var longest int64
	before, middle := noStamp, stamp(math.MaxInt64)
	for i := range v.chunks {
		v.eachFrame(&v.chunks[i], func(_ int, f vdifFrame, out bool) {
			if out {
				return
			}
			if pause := v.step(f.stamp) - v.step(before); before != noStamp && pause > longest {
				longest, middle = pause, v.stamp(v.step(f.stamp)-pause/2)
			}
			before = max(before, f.stamp)
		})
	}
	if longest*int64(v.threads)*v.model.frameBytes() < maxLostBytes/maxLostRatio { // the frames are sparse all through
		middle = math.MaxInt64
	}
	return func(f vdifFrame) bool { return f.stamp >= middle }
}

// vdifClaim is a spooled frame that has been given a place in a batch.
type vdifClaim struct {
	from, to int64
	// inOrder says that a frame beside it in the pipe is also beside it in time.
	inOrder bool
}

// vdifClaims chooses between different frames that claim one place. If only one is in order it stays, and otherwise the place is a gap.
type vdifClaims struct {
	held     []vdifClaim // by place
	doubtful map[int64]bool
}

func (v *vdifReader) claimOf(c *vdifChunk, frames []vdifFrame, i int) vdifClaim {
	before, after := c.before, noStamp
	if i > 0 {
		before = frames[i-1].stamp
	}
	if i+1 < len(frames) {
		after = frames[i+1].stamp
	}
	from, to := c.bytesOf(frames[i])
	return vdifClaim{from, to, v.adjoin(before, frames[i].stamp) || v.adjoin(frames[i].stamp, after)}
}

// admit reports whether a frame takes its place, which may hold a different one.
func (cl *vdifClaims) admit(v *vdifReader, place int64, claim vdifClaim, conflict bool) bool {
	held := cl.held[place]
	if !conflict {
		claim.inOrder = claim.inOrder || held.inOrder
		cl.held[place] = claim
		return true
	}
	v.notef("some different frames have one thread and time; of those, any that may be misdated are left out")
	if claim.inOrder == held.inOrder {
		if cl.doubtful == nil {
			cl.doubtful = map[int64]bool{}
		}
		cl.doubtful[place] = true
	}
	wins := claim.inOrder && !held.inOrder
	if wins {
		cl.held[place], claim = claim, held
	}
	v.inputs[0].leaveOut(claim.from, claim.to)
	return wins
}

func (cl *vdifClaims) withdrawDoubtful(v *vdifReader, present []bool, masks map[int64]vdifMask) {
	for place := range cl.doubtful {
		v.inputs[0].leaveOut(cl.held[place].from, cl.held[place].to)
		present[place] = false
		delete(masks, place)
	}
}
