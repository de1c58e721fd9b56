package blocks

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// The range of cuts that are tried.
const (
	minFactor, maxFactor = fft.Lanes, 1 << 14
	maxBlock             = 1 << 27
	// maxTabulated is the most samples of chirps that are quicker read than computed.
	maxTabulated = 1 << 20
)

// Arithmetic, in seconds on a core with 512-bit vectors.
const (
	checkSeconds    = 0.5e-9  // a sample, for the sums around one transform
	chirpSeconds    = 0.7e-9  // a sample
	tableSeconds    = 0.25e-9 // a sample, to multiply by a tabulated chirp
	keepSeconds     = 0.5e-9  // a stored sample, to copy and hash it
	decimateSeconds = 0.7e-9  // a sample
	seriesSeconds   = 15e-9   // a sample of the edge series, in each stage that handles it
)

// Rough prices for what is not arithmetic. They only rank the cuts of one job;
// the planner prices the winner for the real cluster.
const (
	byteSeconds    = 3e-9   // to read, fetch or store
	requestSeconds = 100e-6 // for each stored box or tile touched
	taskSeconds    = 1e-3
	stageSeconds   = 3e-3
	tasksPerCore   = 2 // the fewest that a Shape asks for
)

// bestCut returns the quickest cut whose block tasks fit in memory, leaving out
// what detection needs.
func (j *job) bestCut(memory int64) (*cut, error) {
	var best cut
	quickest := math.Inf(1)
	try := func(c cut) {
		if c.fit(memory) {
			if seconds := c.seconds(); seconds < quickest {
				best, quickest = c, seconds
			}
		}
	}
	for channels := 1; channels < 2*j.Input.NChan; channels *= 2 {
		groups := j.group(channels)
		if j.Length <= maxBlock {
			try(cut{job: j, grouping: groups, block: j.Length, advance: j.Length, blocks: 1, segment: j.Length, segments: 1})
		}
		for factor := int64(minFactor); factor <= maxFactor && j.Length%(2*factor) == 0; factor *= 2 {
			for block := 128 * factor; block < min(j.Length, maxBlock); block *= 2 {
				try(j.newCut(groups, block, factor))
				try(j.newCut(groups, block/2*3, factor))
			}
		}
	}
	switch {
	case best.job != nil:
		return &best, nil
	case j.Length%(2*minFactor) != 0:
		return nil, refuse("a stream of %d samples is too long for a task's %d MiB, and only multiples of %d can be cut up", j.Length, j.TaskMemory>>20, 2*minFactor)
	}
	return nil, refuse("with a sweep of %d samples in a stream of %d, no block fits a task's %d MiB", j.head+j.tail, j.Length, j.TaskMemory>>20)
}

func (j *job) newCut(groups *grouping, block, factor int64) cut {
	c := cut{job: j, grouping: groups, block: block, factor: factor}
	c.lead = fft.CeilDiv(j.head+ringing*factor, c.align()) * c.align()
	c.advance = floorTo(block-c.lead-c.trail()-j.frame+1, c.align())
	return c
}

// fit sizes the tasks of a cut whose block is settled, and reports whether any
// size fits.
func (c *cut) fit(memory int64) bool {
	if c.whole() {
		return c.blockMemory() <= memory
	}
	if c.advance < c.block/2 || 8*c.block > memory { // past half, the halo costs more than it saves
		return false
	}
	// Rounding to frames and to the alignment, and drift, stretch a channel's
	// share of a segment.
	slack, groups := c.align()+c.frame+c.drift, int64(len(c.groups))
	all := fft.CeilDiv(c.span+slack, c.advance)
	for c.blocks = min(all, max(all*groups/int64(c.Tasks), fft.CeilDiv(2*slack, c.advance))); ; c.blocks = c.blocks * 2 / 3 {
		if c.segment = c.blocks*c.advance - slack; c.segment < min(slack, c.span) {
			return false
		}
		if c.blockMemory() <= memory {
			break
		}
	}
	c.segments = int(fft.CeilDiv(c.span, c.segment))
	// Every edge task fetches from every decimate task, so there are few.
	c.groupsPerBand = int(fft.CeilDiv(groups, int64(max(1, c.Tasks/8/len(c.Results)))))
	for c.edgeMemory() > c.TaskMemory {
		if c.groupsPerBand /= 2; c.groupsPerBand == 0 {
			return false
		}
	}
	return true
}

// streams returns the most streams in a block task.
func (c *cut) streams() int64 { return int64(c.groups[0].channels * c.Input.NPol) }

// reach returns the most time that a block task needs.
func (c *cut) reach() int64 {
	if c.whole() {
		return c.Length
	}
	return min(c.span, c.segment) + 2*c.frame + c.spread + c.lead + c.trail() + 2*c.align()
}

// direct reports whether a task's voltages are stored straight from its block.
func (c *cut) direct() bool { return c.blocks == 1 && c.streams() == 1 }

// chirpUses returns how many times a task applies each chirp.
func (c *cut) chirpUses() int64 { return c.blocks * int64(c.Input.NPol) }

// tabulated reports whether a task keeps its chirps from one block to the next.
func (c *cut) tabulated() bool {
	return c.chirpUses() > 2 && c.block*int64(len(c.Results)) <= maxTabulated
}

// output returns the most bytes of voltages that a block task makes.
func (c *cut) output() int64 {
	if c.detected() {
		return 0
	}
	return 8 * c.streams() * int64(len(c.Results)) * min(c.segment, c.span)
}

// input returns the most bytes that a block task reads and fetches.
func (c *cut) input() int64 {
	return c.streams()*c.sampleBytes*min(c.reach(), c.Input.Samples) + int64(len(c.Results))*c.seriesTile(c.streams(), c.reach())
}

// seriesTile returns the size of the tile in which a block task gets its part
// of one result's edge series.
func (c *cut) seriesTile(streams, times int64) int64 {
	if c.whole() {
		return 0
	}
	return proof.SealBytes + 8*streams*(times/c.factor)
}

// decimated returns the length of a stream's part of the sliver in a piece.
func (c *cut) decimated(piece signal.Box) int64 { return spanning(piece, c.factor) + fft.Taps - 1 }

// spectra returns how many a block task holds at once.
func (c *cut) spectra() int {
	if len(c.Results) == 1 {
		return 1
	}
	return c.together() + 1
}

// spectrumBytes remembers its answers, because the search asks again and again.
func (j *job) spectrumBytes(n int64) int64 {
	if j.spectrumSizes[n] == 0 {
		j.spectrumSizes[n] = int64(fft.RowSize(int(n))) * fft.VecBytes
	}
	return j.spectrumSizes[n]
}

func (c *cut) blockMemory() int64 {
	together := c.together()
	memory := c.input() + c.block*(c.sampleBytes+8*int64(together)) + int64(c.spectra())*c.spectrumBytes(c.block)
	if c.tabulated() {
		memory += int64(len(c.Results)) * c.spectrumBytes(c.block)
	}
	if !c.direct() {
		memory += c.output()
	}
	if !c.whole() {
		memory += 16*c.block/c.factor + c.spectrumBytes(c.block/c.factor)
	}
	return memory
}

// sliverBytes returns the most that an edge task fetches.
func (c *cut) sliverBytes() int64 {
	pieces := int64(len(c.pieces))
	return pieces*proof.SealBytes + 8*int64(c.groupsPerBand)*c.streams()*(c.Input.Samples/c.factor+pieces*(fft.Taps+1))
}

func (c *cut) edgeMemory() int64 {
	series := c.Length / c.factor
	if series > maxBlock {
		return math.MaxInt64
	}
	kept := int64(c.groupsPerBand*c.segments) * c.seriesTile(c.streams(), c.reach())
	return c.sliverBytes() + kept + 8*series + c.spectrumBytes(series)
}

// filterSeconds prices one forward transform, and a chirp and an inverse for each
// of some results.
func filterSeconds(n int64, results int) float64 {
	return float64(1+results)*(fft.Seconds(int(n))+checkSeconds*float64(n)) + float64(results)*chirpSeconds*float64(n)
}

// blockSeconds prices one block of one stream.
func (c *cut) blockSeconds() float64 {
	seconds := filterSeconds(c.block, len(c.Results))
	if c.tabulated() {
		seconds -= (chirpSeconds - chirpSeconds/float64(c.chirpUses()) - tableSeconds) * float64(c.block) * float64(len(c.Results))
	}
	if !c.whole() {
		seconds += seriesSeconds * float64(c.block/c.factor) * float64(len(c.Results))
	}
	return seconds
}

// edgeSeconds prices the edge series of one stream and result.
func (c *cut) edgeSeconds() float64 {
	series := c.Length / c.factor
	return filterSeconds(series, 1) + seriesSeconds*float64(series)
}

// seconds estimates the job's time. A stage takes its work spread over the cores,
// and then the last task runs alone.
func (c *cut) seconds() float64 {
	stage := func(tasks int, each float64) float64 {
		return stageSeconds + (taskSeconds+each)*(1+float64(tasks-1)*min(1, tasksPerCore/float64(c.Tasks)))
	}
	pieces, streams := float64(len(c.pieces)), float64(c.streams())
	boxes := 1 + pieces*min(1, float64(c.reach())/float64(c.Input.Samples))
	seconds := stage(len(c.groups)*c.segments,
		streams*float64(c.blocks)*c.blockSeconds()+byteSeconds*float64(c.input()+c.output())+requestSeconds*boxes)
	if c.whole() {
		return seconds
	}
	// The edge series crosses one node's link twice, while other nodes wait.
	edges, moved := c.bands()*len(c.Results), 2*float64(c.sliverBytes())
	seconds += stage(edges, float64(c.groupsPerBand)*streams*c.edgeSeconds()+2*byteSeconds*moved+requestSeconds/4*pieces)
	samples := float64(c.Input.Streams()) * float64(c.Input.Samples) / pieces
	return seconds + stage(len(c.pieces), samples*(c.decimateSeconds()+byteSeconds/4*float64(c.sampleBytes)))
}

// decimateSeconds prices one input sample in the first stage.
func (c *cut) decimateSeconds() float64 { return decimateSeconds + 2*seriesSeconds/float64(c.factor) }

// stages describes the stages up to the blocks, without detection.
func (c *cut) stages() []flow.Stage {
	blocks := flow.Stage{Name: "blocks", Tasks: len(c.groups) * c.segments, Memory: c.blockMemory()}
	for task := range blocks.Tasks {
		p := c.part(task)
		for _, box := range c.inputBoxes(p) {
			blocks.ReadBytes += c.Input.Coding.BoxBytes(box)
		}
		blocks.FetchBytes += int64(len(c.Results)) * c.seriesTile(int64(p.streams), p.to-p.from)
		useful := p.to - p.from - p.before - p.after - c.lead - c.trail()
		if c.whole() {
			useful = c.advance
		}
		blocks.Seconds += float64(p.streams) * float64(min(c.blocks, fft.CeilDiv(max(useful, 0), c.advance))) * c.blockSeconds()
	}
	if !c.detected() {
		for _, result := range c.Results {
			blocks.StoreBytes += 8 * int64(c.Input.Streams()) * result.Samples
		}
		blocks.Seconds += keepSeconds * float64(blocks.StoreBytes/8)
	}
	if c.whole() {
		return []flow.Stage{blocks}
	}

	decimate := flow.Stage{Name: "decimate", Tasks: len(c.pieces), AtData: c.atData}
	for _, piece := range c.pieces {
		streams := int64(piece.Streams)
		kept := int64(c.bands())*proof.SealBytes + 8*streams*c.decimated(piece)
		decimate.ReadBytes += streams * c.Input.Coding.Bytes(piece.Len())
		decimate.KeepBytes += kept
		decimate.Seconds += float64(streams*piece.Len()) * c.decimateSeconds()
		decimate.Memory = max(decimate.Memory, kept+streams*piece.Len()*c.sampleBytes)
	}
	edge := flow.Stage{
		Name: "edge", Tasks: c.bands() * len(c.Results), FetchBytes: decimate.KeepBytes * int64(len(c.Results)),
		KeepBytes: blocks.FetchBytes,
		Seconds:   float64(c.Input.Streams()*len(c.Results)) * c.edgeSeconds(), Memory: c.edgeMemory(),
	}
	return []flow.Stage{decimate, edge, blocks}
}
