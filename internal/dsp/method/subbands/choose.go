package subbands

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// The range of cuts that are tried.
const (
	minStep, maxStep   = 64, 1 << 13
	minBlock, maxBlock = 256, 1 << 16
	maxWhole           = 1 << 24

	// The most samples that a task should make, over its streams and results, so that it is soon
	// taken over or done again. One that splits for itself pays more for its ends, and may be longer.
	mostExchanged, mostOwn = 1 << 23, 1 << 23
)

// Rough prices for what is not arithmetic. They only rank the cuts of one job;
// the planner prices the winner for the real cluster.
const (
	byteSeconds    = 1.5e-9 // to read or store
	tileSeconds    = 0.4e-9 // for each byte of series that is fetched
	wireSeconds    = 5e-9   // more for each byte of a tile that crosses the wire
	requestSeconds = 100e-6 // for each stored box touched
	sliverSeconds  = 200e-6 // and for its holder, if that is touched in only some streams
	taskSeconds    = 1e-3
	stageSeconds   = 3e-3
	tasksPerCore   = 2 // the fewest that a Shape asks for
	tasksPerNode   = 8
)

// bestCut returns the quickest cut whose tasks fit in memory, leaving out what detection needs.
func (j *job) bestCut(memory int64) (*cut, error) {
	var best cut
	quickest, tooMany := math.Inf(1), false
	try := func(c cut, exchanged bool) {
		if !c.fit(exchanged, memory) {
			return
		}
		if c.voltageTasks() > c.mostTasks(exchanged) {
			tooMany = true
		} else if seconds := c.seconds(); seconds < quickest {
			best, quickest = c, seconds
		}
	}
	for channels := 1; channels < 2*j.Input.NChan; channels *= 2 {
		groups := j.group(channels)
		if j.Length <= maxWhole && j.recorded == 1 && fft.Smooth(j.Length) {
			try(cut{job: j, grouping: groups}, false)
		}
		// A short job's search would take longer than its transforms, and no cut of three stages can win.
		for step := int64(minStep); step <= maxStep && quickest > 3*(stageSeconds+taskSeconds); step *= 2 {
			c := cut{job: j, grouping: groups, step: step}
			overlap := c.overlap(bank.Ringing)
			// A block that is mostly overlap is wasted, and one that has very little only leaves the cache.
			for c.block = smoothAbove(max(minBlock, 3*overlap/2+batch), 128); c.block <= min(maxBlock, 32*overlap); c.block = smoothAbove(c.block+1, 128) {
				if try(c, false); channels == 1 {
					try(c, true)
				}
			}
		}
	}
	if best.job == nil && tooMany {
		return nil, flow.ErrSearchTooLarge
	}
	if best.job == nil {
		return nil, refuse("with a sweep of %d samples in a stream of %d, no block fits a task's %d MiB", j.head+j.tail, j.Length, j.TaskMemory>>20)
	}
	return &best, nil
}

// mostTasks bounds the tasks that make voltages.
func (j *job) mostTasks(exchanged bool) int {
	if exchanged {
		return flow.MostTasks(len(j.Results), 1)
	}
	return flow.MostTasks(len(j.Results), len(j.Results))
}

// fit sizes the tasks of a cut whose step and block are settled, and reports whether any size fits.
func (c *cut) fit(exchanged bool, memory int64) bool {
	if c.whole() {
		c.segments = 1
		return c.voltageMemory() <= memory
	}
	c.hop = floorTo(c.block-c.overlap(bank.Ringing), batch)
	round, groups := c.hop*c.step, int64(len(c.groups))
	all, most := fft.CeilDiv(c.span, round), mostOwn/int64(len(c.Results))
	if exchanged {
		most, groups = mostExchanged, groups*int64(len(c.Results))
		c.splits = 1 // for now
	}
	// A task that reads many channels can't be short, since it reads their spread too.
	most = max(most/c.streams(), 4*c.spread) / round
	most = max(most, fft.CeilDiv(all, max(1, min(all, int64(c.mostTasks(exchanged))/groups))))
	for c.rounds = max(1, min(all, all*groups/int64(c.Tasks), most)); ; c.rounds = c.rounds * 2 / 3 {
		if c.rounds == 0 {
			return false
		}
		c.rounds = fft.CeilDiv(all, fft.CeilDiv(all, c.rounds))
		if c.chooseFactor(); c.voltageMemory() <= memory {
			break
		}
	}
	c.segments = int(fft.CeilDiv(all, c.rounds))
	if exchanged {
		frames := fft.CeilDiv(c.splitSpan(), c.step) + granule
		each := min(frames*int64(len(c.groups))/int64(c.Tasks), mostExchanged/c.streams()/c.step, memory/32/c.streams()/c.step)
		c.splitFrames = ceilTo(fft.CeilDiv(frames, fft.CeilDiv(frames, max(each, 2*granule))), granule)
		if c.splits = int(fft.CeilDiv(frames, c.splitFrames)); c.splitMemory() > c.TaskMemory {
			return false
		}
	}
	// Every edge task fetches from every decimate task, so there are few.
	c.groupsPerBand = fft.CeilDiv(len(c.groups), max(1, c.Tasks/4/len(c.Results)))
	for c.edgeMemory() > c.TaskMemory {
		if c.groupsPerBand /= 2; c.groupsPerBand == 0 {
			return false
		}
	}
	return c.decimateMemory() <= c.TaskMemory
}

// chooseFactor sets the width of the sliver. A narrower one gives a shorter edge series, for which
// all else waits, but rings for longer, so that each task needs more beyond its ends.
func (c *cut) chooseFactor() {
	// What a sample of the edge series costs: its stream's and result's task runs alone on a share of the cores.
	edge := (edgeSeconds + 2*8*wireSeconds) * max(1, float64(c.Tasks)/tasksPerCore/float64(len(c.groups)*len(c.Results)))
	// What each sample of the factor costs for each sample made.
	ringing := 2 * taperRinging * 2 / float64(c.series()) * 3 * filterSeconds / float64(c.hop*c.step)
	if !c.exchanged() {
		ringing += 2 * taperRinging * (splitSeconds + byteSeconds*float64(c.coding.Bytes(c.recorded))) / float64(c.segment())
	}
	best := math.Sqrt(edge / ringing)
	for c.factor = 2 * c.step; c.Length/c.factor > c.longestEdge || float64(c.factor)*math.Sqrt2 < best && c.Length/c.factor > 1<<10; {
		c.factor *= 2
	}
	// The nodes probably have the digests that serve any factor from digestFactor up, which spares a pass over the input.
	price := func(factor int64) float64 { return edge/float64(factor) + ringing*float64(factor) }
	if c.factor < digestFactor && c.stored != nil && worthDigesting(c.Shape.Stored[0][0].Len()/c.recorded) &&
		price(digestFactor) < price(c.factor)+decimateSeconds+byteSeconds {
		c.factor = digestFactor
	}
}

// slivers returns how many reads of a stored box it takes to read the input once, a group at a time.
func (c *cut) slivers() float64 {
	if c.stored == nil {
		return float64(c.pieces * len(c.groups))
	}
	usual := c.stored[len(c.stored)/2]
	return float64(len(c.Shape.Stored[0])) * float64(fft.CeilDiv(int64(usual.Streams), c.streams()))
}

// seconds estimates the job's time. A stage takes its work spread over the cores,
// and then the last task runs alone.
func (c *cut) seconds() (seconds float64) {
	for i, s := range c.outline() {
		tasks := float64(s.Tasks)
		work := s.Seconds + taskSeconds*tasks + byteSeconds*float64(s.StoreBytes)
		switch {
		case s.AtData:
			work += byteSeconds / 4 * float64(s.ReadBytes)
		case i == edgeStage:
			work += wireSeconds*float64(s.FetchBytes+s.KeepBytes) + requestSeconds/4*tasks*float64(c.pieces)
		default:
			boxes := tasks + c.slivers()*float64(s.ReadBytes)/float64(c.inputBytes())
			if c.Input.NChan > 1 && c.Holders > 0 && s.ReadBytes > 0 { // however many cores there are, the holders must serve every sliver
				seconds += (sliverSeconds*boxes + byteSeconds*float64(s.ReadBytes)) / float64(c.Holders)
			}
			// Of the series in a node's stretch, about a quarter of the sweep's worth leave it.
			sent := min(1, s.Reach*float64(c.Tasks)/tasksPerNode/4)
			work += byteSeconds*float64(s.ReadBytes) + (tileSeconds+sent*wireSeconds)*float64(s.FetchBytes) + requestSeconds*boxes
		}
		seconds += stageSeconds + work/tasks*(1+(tasks-1)*min(1, tasksPerCore/float64(c.Tasks)))
	}
	return seconds
}
