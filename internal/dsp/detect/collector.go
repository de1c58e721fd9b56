package detect

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// fanIn is how many neighbours in time a merging task adds up.
	fanIn = 4
	// leastMerging is the fewest tasks in a merging stage. With fewer, processors
	// would stand idle for longer than the bytes that are saved take to send.
	leastMerging = 16
	// leastRow is the fewest samples in a stored row, unless the result is shorter.
	leastRow = 1024
	// mostRegionBytes bounds what one task of the last stage stores.
	mostRegionBytes = 32 << 20
	// leastTileBytes is the least that it should fetch from each task. A profile's come from every
	// node, so more and smaller regions would mostly add requests.
	leastTileBytes = 16 << 10
)

// Stretches says how a program's first stage shares out the making of fine channels.
// Its tasks are keyed by the time of their input, so within one task each channel
// has different frames: stretch i has the Step frames from Offset + i*Step on.
type Stretches struct {
	Count int
	Step  int64
	// Offset is given a result, an input channel, and one of the channels made from that.
	Offset func(result, channel, fine int) int64
	// Least and Most bound each result's offsets.
	Least, Most []int64
	// Each stretch has a task for every so many Results and output channels. Those are
	// all that some input channels make, or a divisor of that for one.
	Results, Outputs int
}

// Collector is the part of a flow.Program that turns the frames of fine channels
// into filterbanks or profiles.
//
// A task of stage 0 adds its frames to Sums, which it keeps as tiles. Where that
// makes them smaller, merging stages add up the tiles of neighbours in time, which
// mostly share a node. Each task of the last stage then stores the means of one
// region: some channels, at some times, of one result. All add in a fixed order.
//
// Here a cell is one output sample of one output channel. It holds the sum of each
// product and then, unless every cell has the same, the sum of the frames' weights.
type Collector struct {
	recipe.Detection // of the first result; only Fold differs in the others
	recipe           *recipe.Recipe
	seed             uint64
	cut              Stretches

	binsAFrame []float64 // of each profile, at most

	width  int  // values in a cell
	wide   bool // a task adds to a cell so often that it needs float64
	groups int  // tasks for each stretch
	merges int  // stages between the first and the last

	regionChannels int64 // output channels in a region
	regionSamples  int64
	channelCuts    int
	timeCuts       int

	stages []flow.Stage
}

// NewCollector plans the sums of a recipe whose results have fine channels.
func NewCollector(r *recipe.Recipe, shape flow.Shape, cut Stretches) *Collector {
	c := &Collector{Detection: *r.Results[0].Detection, recipe: r, seed: shape.Seed, cut: cut}
	if c.width = c.Products; c.Fold != nil || r.Weighted() {
		c.width++
	}
	for result := 0; result < len(r.Results) && c.Fold != nil; result++ {
		const drift = 1.01 // of a polyco's period
		_, step, _ := c.fold(result).Piece(0)
		c.binsAFrame = append(c.binsAFrame, drift*float64(step)/(1<<64)*float64(c.fold(result).Bins))
	}
	c.wide = c.mostAdds() > mostNarrowAdds
	c.groups = fft.CeilDiv(len(r.Results), cut.Results) * c.channelGroups()
	for c.tasks(c.merges+1) >= max(leastMerging, shape.Tasks/(2*fanIn)) && 2*c.keptBytes(c.merges+1) <= c.keptBytes(c.merges) {
		c.merges++
	}
	c.cutRegions(shape)
	c.describe()
	return c
}

// Stages describes the program's stages. The first has only the costs of its sums.
func (c *Collector) Stages() []flow.Stage { return c.stages }

func (c *Collector) channelGroups() int {
	return fft.CeilDiv(c.recipe.Input.NChan*c.Frame, c.cut.Outputs)
}

// stretchesEach returns how many stretches a task of a stage before the last covers.
func stretchesEach(stage int) int64 { return int64(math.Pow(fanIn, float64(stage))) }

// tasks returns the number of tasks in a stage before the last.
func (c *Collector) tasks(stage int) int {
	return int(fft.CeilDiv(int64(c.cut.Count), stretchesEach(stage))) * c.groups
}

// Share is what one task covers. Each pair is a range [from, to).
type Share struct {
	Stretches [2]int64
	Results   [2]int
	Outputs   [2]int // output channels
	Channels  [2]int // the input channels that make them
}

// Share returns what a task of a stage before the last covers.
func (c *Collector) Share(task flow.Task) Share {
	time, group, each := int64(task.Index/c.groups), task.Index%c.groups, stretchesEach(task.Stage)
	result, output := group/c.channelGroups()*c.cut.Results, group%c.channelGroups()*c.cut.Outputs
	end := min(output+c.cut.Outputs, c.recipe.Input.NChan*c.Frame)
	return Share{
		Stretches: [2]int64{time * each, min((time+1)*each, int64(c.cut.Count))},
		Results:   [2]int{result, min(result+c.cut.Results, len(c.recipe.Results))},
		Outputs:   [2]int{output, end},
		Channels:  [2]int{output / c.Frame, fft.CeilDiv(end, c.Frame)},
	}
}

// outputs returns the output channels of a share.
func (c *Collector) outputs(s Share) span {
	return span{int64(s.Outputs[0]), int64(s.Outputs[1])}
}

// Fines returns which of the channels that are made from an input channel a share has.
func (c *Collector) Fines(s Share) (from, to int) {
	from = s.Outputs[0] % c.Frame
	return from, from + min(c.cut.Outputs, c.Frame)
}

// timeline says which frames each stretch has of one output channel.
type timeline struct {
	offset, step int64
	counted      span
}

func (c *Collector) timeline(result int, output int64) timeline {
	channel, fine := int(output)/c.Frame, int(output)%c.Frame
	from, to := c.recipe.Results[result].Frames(channel, fine)
	return timeline{c.cut.Offset(result, channel, fine), c.cut.Step, span{from, to}}
}

func (t timeline) frames(stretches [2]int64) span {
	return span{t.offset + stretches[0]*t.step, t.offset + stretches[1]*t.step}.clip(t.counted)
}

func (c *Collector) fold(result int) *recipe.Fold { return c.recipe.Results[result].Detection.Fold }

// allFrames returns the number of frames in a result.
func (c *Collector) allFrames(result int) int64 {
	return c.recipe.Results[result].Samples / int64(c.Frame)
}

// unit returns how many frames make how many samples of a result: one sample of
// a filterbank, or a sub-integration.
func (c *Collector) unit(result int) (frames, samples int64) {
	if f := c.fold(result); f != nil {
		return f.Subint, int64(f.Bins)
	}
	return int64(c.Average), 1
}

// finestUnit returns the fewest frames, and the most samples, of any result's unit. The others' samples divide those.
func (c *Collector) finestUnit() (frames, samples int64) {
	frames, samples = c.unit(0)
	for result := range c.recipe.Results {
		f, s := c.unit(result)
		frames, samples = min(frames, f), max(samples, s)
	}
	return frames, samples
}

// bound returns a span of output samples that holds all that some frames touch.
func (c *Collector) bound(result int, frames span) span {
	if frames.len() == 0 {
		return span{}
	}
	if f := c.fold(result); f != nil {
		return subintSamples(f, frames)
	}
	return frames.cover(int64(c.Average))
}

// touched lists, in order and apart, the output samples within a window that are
// kept for some frames. Both ends of a tile work it out for themselves. It reuses the memory of out.
func (c *Collector) touched(out []span, result int, frames, window span) []span {
	window = window.clip(c.bound(result, frames))
	switch f := c.fold(result); {
	case window.len() == 0:
		return out[:0]
	case f == nil:
		return append(out[:0], window)
	default:
		return foldedSpans(out, f, frames, window)
	}
}

// mostCells bounds how many output samples of one channel some stretches touch, and
// how many lie from the first of those to the last.
func (c *Collector) mostCells(stretches int64) (touched, bound int64) {
	for result, r := range c.recipe.Results {
		each, samples := c.unit(result)
		all := min(r.Meta.Samples, (stretches*c.cut.Step/each+2)*samples)
		some := all
		if c.Fold != nil {
			some = min(all, int64(min(c.binsAFrame[result]*float64(stretches*c.cut.Step), float64(all)))+2*all/samples)
		}
		touched, bound = max(touched, some), max(bound, all)
	}
	return touched, bound
}

// keptBytes bounds the tiles that a stage before the last keeps.
func (c *Collector) keptBytes(stage int) int64 {
	cells, _ := c.mostCells(stretchesEach(stage))
	var times int64 // over all results, those in which a channel has frames
	for result := range c.recipe.Results {
		times += min(int64(c.tasks(stage)/c.groups), c.allFrames(result)/(stretchesEach(stage)*c.cut.Step)+2)
	}
	return times * int64(c.recipe.Input.NChan*c.Frame) * cells * 4 * int64(c.width)
}

// sampleBytes returns what is stored for one sample of one output channel.
func (c *Collector) sampleBytes() int64 { return 4 * int64(c.width) }

// cutRegions chooses the regions. It cuts time before it cuts between channels, so
// that a filterbank's sums are stored, and freed, soon after they are made.
func (c *Collector) cutRegions(shape flow.Shape) {
	channels := int64(c.recipe.Input.NChan * c.Frame)
	var longest, stored int64
	for _, r := range c.recipe.Results {
		longest = max(longest, r.Meta.Samples)
		stored += r.Meta.Samples * channels * c.sampleBytes()
	}
	// A task holds what it stores and what it fetches, which at the ends of stretches is more.
	fetched := float64(c.keptBytes(c.merges)) / float64(stored)
	each, _ := c.finestUnit()
	sources := min(int64(c.tasks(c.merges)/c.groups), each/(stretchesEach(c.merges)*c.cut.Step)) // of one sub-integration
	worth := int64(leastReduceBytes)
	if c.Fold != nil && c.recipe.ChecksLeaks() { // which can take longer than all else in a small profile
		worth /= 8
	}
	least := float64(min(max(worth, sources*leastTileBytes), 4*leastReduceBytes))
	bytes := min(max(float64(stored)/float64(max(shape.Tasks, 1)), least/max(1, fetched)), mostRegionBytes)
	if shape.TaskMemory > 0 {
		bytes = min(bytes, float64(shape.TaskMemory)/(4+4*fetched))
	}
	cells := max(1, int64(bytes)/c.sampleBytes())
	_, samples := c.finestUnit()
	c.regionSamples = min(longest, fft.CeilDiv(max(cells/channels, min(leastRow, cells)), samples)*samples)
	c.timeCuts = int(fft.CeilDiv(longest, c.regionSamples))
	c.channelCuts = int(fft.CeilDiv(channels, max(1, cells/c.regionSamples)))
	c.regionChannels = fft.CeilDiv(channels, int64(c.channelCuts))
	c.channelCuts = int(fft.CeilDiv(channels, c.regionChannels))
}

// place names a region.
type place struct {
	result              int
	timeCut, channelCut int64
}

// placeOf returns the region that a task of the last stage stores.
func (c *Collector) placeOf(reducer int) place {
	results := len(c.recipe.Results)
	return place{reducer / c.channelCuts % results, int64(reducer / c.channelCuts / results), int64(reducer % c.channelCuts)}
}

// region returns the output channels and samples of a region.
func (c *Collector) region(p place) (channels, samples span) {
	m := &c.recipe.Results[p.result].Meta
	return span{p.channelCut * c.regionChannels, min((p.channelCut+1)*c.regionChannels, int64(m.NChan))},
		span{p.timeCut * c.regionSamples, min((p.timeCut+1)*c.regionSamples, m.Samples)}
}

// places lists the regions for which a task of a stage before the last keeps a tile.
func (c *Collector) places(s Share) (all []place) {
	cuts := c.outputs(s).cover(c.regionChannels)
	for result := s.Results[0]; result < s.Results[1]; result++ {
		for times := c.timeCutsOf(s, result); times.len() > 0; times.from++ {
			for cut := cuts.from; cut < cuts.to; cut++ {
				all = append(all, place{result, times.from, cut})
			}
		}
	}
	return all
}

// tileOf returns the index of a region in places, or -1.
func (c *Collector) tileOf(s Share, p place) int {
	cuts, times := c.outputs(s).cover(c.regionChannels), c.timeCutsOf(s, p.result)
	if p.result < s.Results[0] || p.result >= s.Results[1] || !cuts.has(p.channelCut) || !times.has(p.timeCut) {
		return -1
	}
	row := p.timeCut - times.from
	for result := s.Results[0]; result < p.result; result++ {
		row += c.timeCutsOf(s, result).len()
	}
	return int(row*cuts.len() + p.channelCut - cuts.from)
}

// timeCutsOf returns the cuts in time that a share may touch, in any channel of a result.
func (c *Collector) timeCutsOf(s Share, result int) span {
	frames := span{c.cut.Least[result] + s.Stretches[0]*c.cut.Step, c.cut.Most[result] + s.Stretches[1]*c.cut.Step}
	if samples := c.bound(result, frames.clip(span{0, c.allFrames(result)})); samples.len() > 0 {
		return samples.cover(c.regionSamples)
	}
	return span{}
}

// sources returns the times and groups of the tasks, in the stage before, whose tiles a task adds up.
func (c *Collector) sources(task flow.Task) (times, groups span) {
	all := span{0, int64(c.tasks(task.Stage-1) / c.groups)}
	if task.Stage <= c.merges {
		time, group := int64(task.Index/c.groups), int64(task.Index%c.groups)
		return span{time * fanIn, (time + 1) * fanIn}.clip(all), span{group, group + 1}
	}
	p := c.placeOf(task.Index)
	channels, samples := c.region(p)
	if samples.len() == 0 {
		return span{}, span{}
	}
	frames := framesBehind(c.recipe.Results[p.result].Detection, samples)
	times = span{max(0, frames.from-c.cut.Most[p.result]), max(0, frames.to-c.cut.Least[p.result])}
	groups, first := channels.cover(int64(c.cut.Outputs)), int64(p.result/c.cut.Results*c.channelGroups())
	return times.cover(stretchesEach(c.merges) * c.cut.Step).clip(all), span{first + groups.from, first + groups.to}
}

// Needs lists the tasks from which a task fetches.
func (c *Collector) Needs(task flow.Task) (needs []flow.Need) {
	if task.Stage == 0 {
		return nil
	}
	times, groups := c.sources(task)
	const mostRanges = 8
	for time, each := times.from, fft.CeilDiv(times.len(), mostRanges); time < times.to; time += each {
		from, to := int(time)*c.groups+int(groups.from), int(min(time+each, times.to)-1)*c.groups+int(groups.to)
		if last := len(needs) - 1; last >= 0 && needs[last].To == from {
			needs[last].To = to
		} else {
			needs = append(needs, flow.Need{Stage: task.Stage - 1, From: from, To: to})
		}
	}
	return needs
}

// describe works out the stages' costs.
func (c *Collector) describe() {
	const secondsPerByte = 0.4e-9 // of a tile, on each side
	var spread, stored int64
	var adding float64 // seconds
	channels := int64(c.recipe.Input.NChan * c.Frame)
	for i, r := range c.recipe.Results {
		spread = max(spread, c.cut.Most[i]-c.cut.Least[i])
		adding += float64(min(c.allFrames(i), int64(c.cut.Count)*c.cut.Step)*channels) * c.secondsPerFrame(i)
		stored += r.Meta.Samples * channels * c.sampleBytes()
	}
	taskChannels := int64(c.cut.Results * c.cut.Outputs)
	// A task's tiles are its cells, and a seal for each region that it may touch.
	tileBytes := func(stage int) int64 {
		cells, bound := c.mostCells(stretchesEach(stage))
		each, perUnit := c.finestUnit()
		times := min(int64(c.timeCuts), (bound+(spread/each+1)*perUnit)/c.regionSamples+2)
		places := int64(c.cut.Results) * times * (int64(c.cut.Outputs)/c.regionChannels + 2)
		return taskChannels*cells*c.sampleBytes() + places*proof.SealBytes
	}
	_, bound := c.mostCells(1)
	sums := (taskChannels*bound + 1) * c.sampleBytes()
	if c.wide {
		sums *= 2
	}
	if c.recipe.Weighted() {
		sums += int64(min(c.cut.Outputs, c.Frame)) * bound * 8
	}
	c.stages = []flow.Stage{{Name: "detect", Tasks: c.tasks(0), Along: true, KeepBytes: c.keptBytes(0), Memory: sums + tileBytes(0)}}
	c.stages[0].Seconds = adding + float64(c.keptBytes(0))*secondsPerByte

	row := 2 * c.regionSamples * c.sampleBytes() // of float64 sums
	for stage := 1; stage <= c.merges; stage++ {
		s := flow.Stage{Name: "merge", Tasks: c.tasks(stage), Along: true, FetchBytes: c.keptBytes(stage - 1), KeepBytes: c.keptBytes(stage)}
		s.Reach = float64(c.groups) / float64(s.Tasks)
		s.Seconds, s.Memory = float64(s.FetchBytes+s.KeepBytes)*secondsPerByte, fanIn*tileBytes(stage-1)+tileBytes(stage)+row
		c.stages = append(c.stages, s)
	}

	s := flow.Stage{Name: "reduce", Tasks: c.timeCuts * len(c.recipe.Results) * c.channelCuts, FetchBytes: c.keptBytes(c.merges), StoreBytes: stored}
	s.Seconds = float64(s.FetchBytes+2*stored) * secondsPerByte
	step := stretchesEach(c.merges) * c.cut.Step
	var regionFrames int64
	for result := range c.recipe.Results {
		each, samples := c.unit(result)
		if f := c.fold(result); f != nil {
			each = f.Longest
		}
		regionFrames = max(regionFrames, (c.regionSamples/samples+1)*each)
	}
	_, perUnit := c.finestUnit()
	cells, _ := c.mostCells(stretchesEach(c.merges))
	all := int64(c.tasks(c.merges) / c.groups)
	times := min(all, regionFrames/step+2)
	fetchedCells := min(times*cells, c.regionSamples+times*perUnit)
	seals := min(all, (regionFrames+spread)/step+2) * (c.regionChannels/int64(c.cut.Outputs) + 2) * proof.SealBytes
	s.Memory = c.regionChannels*(c.regionSamples+fetchedCells)*c.sampleBytes() + seals + row
	if axis := float64(c.cut.Count) * float64(c.cut.Step); c.timeCuts > 1 {
		offset := float64(c.cut.Least[0]+c.cut.Most[0]) / 2
		s.Along, s.Reach = true, min(1, float64(spread+regionFrames)/axis)
		s.Margins = [2]float64{min(max(0, -offset/axis), 0.5), min(max(0, 1-(float64(c.allFrames(0))-offset)/axis), 0.5)}
	}
	c.stages = append(c.stages, s)
}
