package blocks

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Times in this package are indices of the input, taken as padded to Length and
// then repeated for ever. Let z be that input filtered without its channel's
// Shift. Sample n of a result is z at time n + First + Shift.

// job holds what is the same for every cut of a recipe.
type job struct {
	*recipe.Recipe
	flow.Shape
	sampleBytes int64
	head, tail  int64        // the longest of any chirp
	frame       int64        // results are cut at multiples of this
	pieces      []signal.Box // of the input, one for each decimate task
	atData      bool         // the pieces lie within stored boxes

	spectrumSizes map[int64]int64 // by length; used only until the program is built
}

func newJob(recipe *recipe.Recipe, shape flow.Shape) *job {
	j := &job{Recipe: recipe, Shape: shape, sampleBytes: recipe.Input.Coding.Plain().Bytes(1), frame: 1}
	j.Tasks = max(j.Tasks, 1)
	j.spectrumSizes = map[int64]int64{}
	for _, result := range recipe.Results {
		for _, chirp := range result.Chirps {
			j.head, j.tail = max(j.head, chirp.Head), max(j.tail, chirp.Tail)
		}
	}
	if j.detected() {
		j.frame = int64(recipe.Results[0].Detection.Frame)
	}

	// Strided boxes are too finely cut to be filtered one by one.
	j.atData = len(shape.Stored) > 0 && len(shape.Stored[0]) > 0 &&
		!slices.ContainsFunc(shape.Stored[0], func(b signal.Box) bool { return b.Stride != 0 })
	boxes, most := []signal.Box{j.Input.Range(0, j.Input.Samples)}, min(shape.TaskMemory/2, 16<<20)
	if j.atData {
		boxes, most = shape.Stored[0], shape.TaskMemory/2
	}
	for _, box := range boxes {
		step := max(most/(int64(box.Streams)*j.sampleBytes), 2*minFactor)
		for from := box.From; from < box.To; from += step {
			j.pieces = append(j.pieces, box.Clip(from, from+step))
		}
	}
	return j
}

func (j *job) detected() bool { return j.Results[0].Detection != nil }

// together returns how many polarisations go through a block together.
func (j *job) together() int {
	if j.detected() {
		return j.Input.NPol
	}
	return 1
}

// group is some neighbouring channels, which share their tasks.
type group struct {
	channel, channels int
	// origins has, for each result, the time of sample 0 in the middle channel.
	// Tasks are cut by that time, so that all results can share their blocks.
	origins       []int64
	before, after int64 // how much earlier or later any channel can be than that
	from, to      int64 // the middle channel's times that any result needs
}

// grouping deals all the channels into groups.
type grouping struct {
	groups []group
	span   int64 // the longest to - from
	spread int64 // the greatest before + after
	drift  int64 // the most by which results differ in one channel's lag
}

// lag returns how much later a channel is than the middle one of its group.
func (j *job) lag(g *group, result, channel int) int64 {
	chirps := j.Results[result].Chirps
	return chirps[channel].Shift - chirps[g.channel+g.channels/2].Shift
}

func (j *job) group(channels int) *grouping {
	count := int(fft.CeilDiv(int64(j.Input.NChan), int64(channels)))
	all, origins := &grouping{groups: make([]group, count)}, make([]int64, count*len(j.Results))
	for i := range all.groups {
		g := &all.groups[i]
		g.channel, g.channels = i*channels, min(channels, j.Input.NChan-i*channels)
		g.origins, g.from, g.to = origins[i*len(j.Results):][:len(j.Results)], math.MaxInt64, math.MinInt64
		for r := range j.Results {
			result := &j.Results[r]
			g.origins[r] = result.First + result.Chirps[g.channel+g.channels/2].Shift
			g.origins[r] -= floorTo(g.origins[r]-g.origins[0]+j.Length/2, j.Length) // the repeat nearest to the first result's
			g.from, g.to = min(g.from, g.origins[r]), max(g.to, g.origins[r]+result.Samples)
		}
		for channel := g.channel; channel < g.channel+g.channels; channel++ {
			least, most := int64(math.MaxInt64), int64(math.MinInt64)
			for r := range j.Results {
				least, most = min(least, j.lag(g, r, channel)), max(most, j.lag(g, r, channel))
			}
			g.before, g.after, all.drift = max(g.before, -least), max(g.after, most), max(all.drift, most-least)
		}
		all.span, all.spread = max(all.span, g.to-g.from), max(all.spread, g.before+g.after)
	}
	return all
}

// cut is one way to divide a job. A block task takes one segment of time in one
// group of channels. An edge task takes all of time in one band of groups, for one
// result; its index is band*len(Results) + result.
type cut struct {
	*job
	*grouping
	block  int64 // the length of a block's transform
	factor int64 // by which the edge series is decimated; 0 if streams are whole

	// A block's output is exact from lead on. It has the frames that start in
	// the next advance samples. Both are multiples of align.
	lead, advance int64
	blocks        int64 // in each stream of a task, at most
	segment       int64 // of time
	segments      int
	groupsPerBand int
}

func (c *cut) whole() bool { return c.factor == 0 }

// align returns the time of which a block's start must be a multiple, to meet an
// even sample of the edge series.
func (c *cut) align() int64 { return 2 * c.factor }

// trail returns how many samples after its own an exact output needs.
func (c *cut) trail() int64 { return c.tail + ringing*c.factor }

func (c *cut) bands() int { return int(fft.CeilDiv(int64(len(c.groups)), int64(c.groupsPerBand))) }

// bandStreams returns the streams of a band, as a box with no samples.
func (c *cut) bandStreams(band int) signal.Box {
	each := c.groupsPerBand * c.groups[0].channels * c.Input.NPol
	return signal.Box{Stream: band * each, Streams: min(each, c.Input.Streams()-band*each)}
}

// part is the work of one block task. Its Boxes are what it makes of each result.
type part struct {
	detect.Part
	*group
	stream, streams int
	from, to        int64 // the times that it needs; equal if it makes nothing
}

func (c *cut) part(task int) part {
	g, segment := &c.groups[task/c.segments], int64(task%c.segments)
	p := part{
		Part:  detect.Part{Channel: g.channel, Channels: g.channels, Boxes: make([]signal.Box, len(c.Results))},
		group: g, stream: g.channel * c.Input.NPol, streams: g.channels * c.Input.NPol,
	}
	from, to := int64(math.MaxInt64), int64(math.MinInt64)
	for r := range c.Results {
		box := signal.Box{Stream: p.stream, Streams: p.streams, To: c.Results[r].Samples}
		if !c.whole() {
			start := g.from + segment*c.segment - g.origins[r]
			edge := func(n int64) int64 { return min(max(floorTo(n+c.frame-1, c.frame), 0), c.Results[r].Samples) }
			box.From, box.To = edge(start), edge(start+c.segment)
		}
		if p.Boxes[r] = box; box.Len() > 0 {
			from, to = min(from, box.From+g.origins[r]), max(to, box.To+g.origins[r])
		}
	}
	switch {
	case c.whole():
		p.to = c.Length
	case from < to:
		p.from, p.to = floorTo(from-g.before, c.align())-c.lead, -floorTo(-to-g.after-c.trail(), c.align())
	}
	return p
}

// origin returns the time of a result's sample 0 in a channel. Whole streams
// take their Shift as a phase, and so not here.
func (c *cut) origin(g *group, result, channel int) int64 {
	if c.whole() {
		return c.Results[result].First
	}
	return g.origins[result] + c.lag(g, result, channel)
}

// inputBoxes returns the stored samples at the times that a part needs.
func (c *cut) inputBoxes(p part) []signal.Box {
	all := signal.Box{Stream: p.stream, Streams: p.streams, To: c.Input.Samples}
	if p.to-p.from >= c.Length {
		return []signal.Box{all}
	}
	period := floorTo(p.from, c.Length)
	from, to := p.from-period, p.to-period
	return slices.DeleteFunc([]signal.Box{all.Clip(from, to), all.Clip(0, to-c.Length)}, func(b signal.Box) bool { return b.Len() == 0 })
}

// floorTo returns the greatest multiple of unit that is at most a.
func floorTo(a, unit int64) int64 { return a - (a%unit+unit)%unit }

// spanning returns how many pieces of length unit, each starting at a multiple of it, meet a box.
func spanning(box signal.Box, unit int64) int64 { return fft.CeilDiv(box.To, unit) - box.From/unit }
