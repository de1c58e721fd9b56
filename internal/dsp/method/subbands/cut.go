package subbands

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Times in this package count the recipe's complex samples, along the input taken as
// padded to Length and then repeated for ever. Let z be that input filtered without
// its channel's Shift. Sample n of a result is z at time n + First + Shift.
//
// A frame is one sample of every series. Frame t of a split is made from the times
// t*step to (t+windowFrames)*step.

// job holds what is the same for every cut of a recipe.
type job struct {
	*recipe.Recipe
	flow.Shape
	coding signal.Coding // in which the input is read
	// recorded is 2 for real input and otherwise 1. It is the number of recorded samples in each unit of time.
	recorded    int64
	head, tail  int64   // the longest of any chirp
	spreading   float64 // the most that any chirp's lag changes for each cycle a sample
	longestEdge int64   // the most samples of an edge series that fit a task

	// Each decimate task reads one piece of the input: a few stored boxes, or else a stretch of time.
	pieces       int
	stored       []signal.Box
	pieceRows    int64 // the streams of all the pieces
	largestPiece int64 // in samples, over its streams
}

const (
	// pieceSamples is the usual size of a piece that is not a stored box, over all streams.
	pieceSamples = 1 << 23
	// mostPieces bounds what an edge task fetches, which is a little from each.
	mostPieces = 1 << 17
	// mostBoxes is the most stored boxes in a piece. One takes less time to decimate than a wide job's driver takes to order it.
	mostBoxes = 4
)

func newJob(recipe *recipe.Recipe, shape flow.Shape) *job {
	recipe = recipe.Voltages()
	j := &job{Recipe: recipe, Shape: shape, coding: recipe.Input.Coding.Plain(), recorded: 1, longestEdge: shape.TaskMemory / 128}
	j.Tasks = max(j.Tasks, 1)
	if recipe.Halved() {
		j.recorded = 2
	}
	for _, result := range recipe.Results {
		c := result.Chirps
		j.head, j.tail, j.spreading = max(j.head, c.Head), max(j.tail, c.Tail), max(j.spreading, c.Spreading)
	}
	// Strided boxes are too finely cut to be filtered one by one.
	if len(shape.Stored) > 0 && len(shape.Stored[0]) > 0 && len(shape.Stored[0]) <= mostPieces &&
		!slices.ContainsFunc(shape.Stored[0], func(b signal.Box) bool { return b.Stride != 0 }) {
		boxes := shape.Stored[0]
		fit := int(2 * pieceSamples / max(1, int64(boxes[0].Streams)*boxes[len(boxes)/2].Len()))
		if slices.ContainsFunc(boxes, func(b signal.Box) bool { return b.From%j.recorded != 0 }) {
			fit = 1 // each box has its own digest, so a pair of real samples must not be read across two
		}
		j.stored = joinBoxes(boxes, shape.PairedRuns, min(fit, mostBoxes, mostBoxes*len(boxes)/j.Tasks))
		j.pieces = len(j.stored)
		for _, box := range j.stored {
			j.pieceRows += int64(box.Streams)
			j.largestPiece = max(j.largestPiece, int64(box.Streams)*box.Len())
		}
		return j
	}
	j.pieces = int(fft.CeilDiv(j.Input.Samples, j.pieceLength()))
	j.pieceRows, j.largestPiece = int64(j.pieces*j.Input.Streams()), j.piece(0).Len()*int64(j.Input.Streams())
	return j
}

// joinBoxes joins boxes that follow each other in time, up to so many together, within each of some
// equal runs. Invariant: the result covers the same samples, in the same order.
func joinBoxes(boxes []signal.Box, runs, most int) (joined []signal.Box) {
	if most <= 1 || runs == 0 {
		return boxes
	}
	groups := runs * fft.CeilDiv(len(boxes), runs*most)
	group := func(i int) int { return i * groups / len(boxes) }
	for i, box := range boxes {
		last := len(joined) - 1
		if i > 0 && group(i) == group(i-1) && joined[last].To == box.From && joined[last].Stream == box.Stream && joined[last].Streams == box.Streams {
			joined[last].To = box.To
		} else {
			joined = append(joined, box)
		}
	}
	return joined
}

func (j *job) pieceLength() int64 {
	usual := min(pieceSamples, j.TaskMemory/2/j.coding.Bytes(1))
	return max(usual/int64(j.Input.Streams()), fft.CeilDiv(j.Input.Samples, mostPieces))
}

func (j *job) piece(i int) signal.Box {
	if j.stored != nil {
		return j.stored[i]
	}
	from := int64(i) * j.pieceLength()
	return j.Input.Range(from, min(from+j.pieceLength(), j.Input.Samples))
}

// boxesOf returns the stored boxes that a piece joins, or else the piece.
func (j *job) boxesOf(i int) (boxes []signal.Box) {
	piece := j.piece(i)
	if j.stored == nil || len(j.stored) == len(j.Shape.Stored[0]) {
		return []signal.Box{piece}
	}
	all := j.Shape.Stored[0]
	from, _ := slices.BinarySearchFunc(all, piece.From, func(b signal.Box, from int64) int { return cmp.Compare(b.From, from) })
	for ; from < len(all) && all[from].From < piece.To; from++ {
		if all[from].Stream == piece.Stream {
			boxes = append(boxes, all[from])
		}
	}
	return boxes
}

func (j *job) detected() bool { return j.Results[0].Detection != nil }

// together returns how many polarisations must be made side by side.
func (j *job) together() int {
	if j.detected() {
		return j.Input.NPol
	}
	return 1
}

// cut is one way to divide a job.
//
// A join task makes one segment of time in one group of channels, a round at a time. In
// a round, each series goes through one block of overlap-save. An edge task takes all
// of time in one band of groups, for one result; its index is band*len(Results) + result.
type cut struct {
	*job
	*grouping
	step   int64 // the time from one frame to the next; 0 if streams are whole
	block  int64 // frames in a series' transform
	hop    int64 // frames of result from a round, in whole batches
	rounds int64 // in a segment

	segments      int
	factor        int64 // the time from one sample of the edge series to the next
	groupsPerBand int

	// If there is a split stage, groups are single channels, and each has so many
	// split tasks of so many frames. Each result then has its own join tasks.
	splits      int
	splitFrames int64
}

func (c *cut) whole() bool { return c.step == 0 }

// exchanged reports whether series pass from split tasks to join tasks.
func (c *cut) exchanged() bool { return c.splits > 0 }

func (c *cut) segment() int64 { return c.rounds * c.hop * c.step }

// series returns how many the bank makes.
func (c *cut) series() int { return int(c.step * 5 / 4) }

// edgeRinging returns for how many frames each half of the series at the band's edge rings.
func (c *cut) edgeRinging() int64 { return max(bank.Ringing, taperRinging*c.factor/c.step) }

// halo returns how far beyond its chirp's own reach a sample of the result depends on the
// input, or on the frames that are fetched for it in whole Vecs.
func (c *cut) halo() int64 { return (windowFrames + fft.Lanes + 2 + c.edgeRinging()) * c.step }

// overlap returns the most frames that a series' block needs beyond those that it gives.
func (c *cut) overlap(ringing int64) int64 {
	return int64(c.spreading*2*bank.Support/float64(c.step*c.step)) + 2*ringing + windowFrames + fft.Lanes + 2
}

func (c *cut) bands() int { return fft.CeilDiv(len(c.groups), c.groupsPerBand) }

// bandStreams returns the streams of a band, as a box with no samples.
func (c *cut) bandStreams(band int) signal.Box {
	each := c.groupsPerBand * c.groups[0].channels * c.Input.NPol
	return signal.Box{Stream: band * each, Streams: min(each, c.Input.Streams()-band*each)}
}

// part is the work of one task that makes voltages.
type part struct {
	detect.Part
	*group
	band            int
	stream, streams int
	starts          []int64 // for each box: the sample, perhaps negative, at which the first round begins
	from, to        int64   // the times of the middle channel that it makes; equal if there are none
}

// voltageTasks returns the number of parts.
func (c *cut) voltageTasks() int {
	if c.exchanged() {
		return len(c.groups) * c.segments * len(c.Results)
	}
	return len(c.groups) * c.segments
}

// part returns a task's work. Tasks that read the input lie in order of time, as the stored
// rows do. Those that fetch series lie channel by channel, each beside its splits.
func (c *cut) part(task int) part {
	index, segment, first, results := task%len(c.groups), task/len(c.groups), 0, len(c.Results)
	if c.exchanged() {
		task, first, results = task/len(c.Results), task%len(c.Results), 1
		index, segment = task/c.segments, task%c.segments
	}
	g := &c.groups[index]
	p := part{
		Part:  detect.Part{Channel: g.channel, Channels: g.channels, Result: first, Boxes: make([]signal.Box, results)},
		group: g, stream: g.channel * c.Input.NPol, streams: g.channels * c.Input.NPol, starts: make([]int64, results),
	}
	from, to := int64(math.MaxInt64), int64(math.MinInt64)
	for i := range results {
		box, origin := signal.Box{Stream: p.stream, Streams: p.streams, To: c.Results[first+i].Samples}, c.middle(g, first+i)
		if !c.whole() {
			p.band = index / c.groupsPerBand
			p.starts[i] = ceilTo(g.from+int64(segment)*c.segment()-origin, batch*c.step)
			box.From, box.To = min(max(p.starts[i], 0), box.To), min(max(p.starts[i]+c.segment(), 0), box.To)
		}
		if p.Boxes[i] = box; box.Len() > 0 {
			from, to = min(from, box.From+origin), max(to, box.To+origin)
		}
	}
	if from < to {
		p.from, p.to = from, to
	}
	return p
}

// partWindow returns what a part reads of the input.
func (c *cut) partWindow(p part) window {
	w := window{stream: p.stream, streams: p.streams}
	switch {
	case c.whole():
		w.to = c.Length
	case !c.exchanged() && p.from < p.to:
		w.from, w.to = p.from-p.before-c.head-c.halo(), p.to+p.after+c.tail+c.halo()
	}
	return w
}

// slack returns by how much the times of the frames that a join task fetches from one
// series can exceed those that it makes.
func (c *cut) slack() int64 { return (c.overlap(c.edgeRinging()) + 2*batch) * c.step }

// lapped reports whether the splits cover one period of the input, and enough of the next to
// finish any segment. A join task then finds each series in whichever period it begins.
// Otherwise they cover just the times that the results need, which are fewer, less any padding at their ends.
func (c *cut) lapped() bool { return c.span+c.head+c.tail+c.halo() > c.Length+c.segment() }

// splitSpan returns the time that a channel's splits must cover.
func (c *cut) splitSpan() int64 {
	if c.lapped() {
		return c.Length + c.segment() + c.slack()
	}
	return c.span + c.head + c.tail + 2*c.halo() + (2*batch+granule)*c.step - c.unsplit(0) - c.unsplit(1)
}

// unsplit returns how much time the splits leave out at their start or end, since its frames are all zero.
func (c *cut) unsplit(end int) int64 {
	p, rounding := c.padding[end], (windowFrames+2*batch+2*granule)*c.step
	if p.within <= rounding || p.beyond < c.halo()+rounding || c.padding[0].within+c.padding[1].within >= c.span+c.head+c.tail {
		return 0
	}
	return p.within + c.halo() - windowFrames*c.step
}

// splitOrigin returns the first frame of a channel's splits.
func (c *cut) splitOrigin(g *group) int64 {
	from := g.from
	if !c.lapped() {
		from -= c.head + c.halo() - c.unsplit(0)
	}
	return floorTo(from, granule*c.step) / c.step
}

// splitWindow returns what a split task reads of the input.
func (c *cut) splitWindow(task int) window {
	g := &c.groups[task/c.splits]
	first := c.splitOrigin(g) + int64(task%c.splits)*c.splitFrames
	return window{g.channel * c.Input.NPol, c.Input.NPol, first * c.step, (first + c.splitFrames + windowFrames) * c.step}
}

// lap returns the whole periods to take from a time, so that it falls in a channel's splits.
func (c *cut) lap(g *group, time int64) int64 {
	if !c.exchanged() || !c.lapped() {
		return 0
	}
	return floorTo(time-c.splitOrigin(g)*c.step, c.Length)
}

// joinNeeds lists the tasks from which a part fetches.
func (c *cut) joinNeeds(p part) (needs []flow.Need) {
	if p.from == p.to {
		return nil
	}
	edges := flow.Need{Stage: edgeStage, From: p.band * len(c.Results), To: (p.band + 1) * len(c.Results)}
	if !c.exchanged() {
		return []flow.Need{edges}
	}
	edges.From, edges.To = edges.From+p.Result, edges.From+p.Result+1

	// splits returns the tasks that have the frames from one time to another.
	origin := c.splitOrigin(p.group) * c.step
	splits := func(from, to int64) flow.Need {
		index := func(time int64) int {
			return p.channel*c.splits + min(max(int((time-origin)/c.step/c.splitFrames), 0), c.splits-1)
		}
		return flow.Need{Stage: splitStage, From: index(from), To: index(to) + 1}
	}
	chirp := c.Results[p.Result].Chirps.At(p.channel)
	from, to := p.from-chirp.Head-c.halo(), p.to+chirp.Tail+c.halo()
	early, late := c.lap(p.group, from), c.lap(p.group, p.from+chirp.Tail)
	if early == late {
		return []flow.Need{edges, splits(from-early, to-late)}
	}
	last := origin + c.splitSpan()
	start, end := splits(origin, to-late), splits(from-early, last)
	if late-early > c.Length || start.To >= end.From {
		return []flow.Need{edges, splits(origin, last)}
	}
	return []flow.Need{edges, start, end}
}

// floorTo returns the greatest multiple of unit that is at most a.
func floorTo(a, unit int64) int64 { return a - (a%unit+unit)%unit }

// ceilTo returns the least multiple of unit that is at least a.
func ceilTo(a, unit int64) int64 { return -floorTo(-a, unit) }
