// Package detect turns a job's voltages into filterbanks and folded profiles,
// so that they are never stored or sent.
//
// There are two ways. Fine channels each have their own time, and go to a Collector.
// Other power is that of single samples, and goes to a Detector: a task that has made
// voltages adds them to an Accumulator, and keeps its partial sums as tiles. A last
// stage adds the tiles, in the order of the tasks that kept them, and stores the means.
//
// The unit of those is a cell: one output sample of one group of input channels. It
// holds every product. In a profile, or if there are gaps, it then has how many
// samples have been added; and if there are gaps, the sum of their weights.
package detect

import (
	"iter"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// leastReduceBytes is the least that is worth a task, and a file, of its own.
	leastReduceBytes = 4 << 20
	// Times on one core, from this package's benchmarks.
	secondsPerSample = 0.4e-9
	secondsPerValue  = 2e-9 // for each value of a tile, on each side
)

// Part is what one task hands to its Accumulator: the same samples of some
// consecutive input channels. Over all tasks, parts cover each result once.
type Part struct {
	Channel, Channels int
	// Boxes has one entry for each of some results, from Result on. Their streams are
	// ignored. They count the samples of Recipe.Voltages, from its y[First] on.
	Result int
	Boxes  []signal.Box
}

// All yields the part's results, with the box of each.
func (p Part) All() iter.Seq2[int, signal.Box] {
	return func(yield func(int, signal.Box) bool) {
		for i, box := range p.Boxes {
			if !yield(p.Result+i, box) {
				return
			}
		}
	}
}

// Box returns the part's box of a result. It is empty if the part has none.
func (p Part) Box(result int) signal.Box {
	if result < p.Result || result >= p.Result+len(p.Boxes) {
		return signal.Box{}
	}
	return p.Boxes[result-p.Result]
}

// Detector is the part of a flow.Program that makes detected results.
type Detector struct {
	recipe *recipe.Recipe
	seed   uint64
	stage  int // of the tasks that make voltages
	part   func(task int) Part
	// firstResults has the first result that is made from each of Recipe.Voltages, and then the number of results.
	firstResults []int

	// ProofBytes is the length of an Accumulator's proof.
	ProofBytes int

	recipe.Detection      // of the first result; only Fold differs in the others
	width            int  // values in a cell
	weighted         bool // cells hold weights

	// Each result is cut into groupCuts x sampleCuts regions, one for each
	// task of the last stage.
	groupCuts, sampleCuts int
	routes                func() routes
	cost, reduce          flow.Stage
}

// region is a rectangle of cells.
type region struct {
	groups, samples span
}

func (r region) clip(o region) region {
	return region{r.groups.clip(o.groups), r.samples.clip(o.samples)}
}

func (r region) cells() int64 { return r.groups.len() * r.samples.len() }

// New plans the detection of a recipe that has no finer channels than its input. The
// voltages come from the tasks of one stage, and part says which from each.
func New(recipe *recipe.Recipe, shape flow.Shape, stage, tasks int, part func(task int) Part) *Detector {
	recipe, _ = recipe.Whole()
	d := &Detector{recipe: recipe, seed: shape.Seed, stage: stage, ProofBytes: tallyBytes, Detection: *recipe.Results[0].Detection}
	for result := 0; result < len(recipe.Results); result = recipe.Sharing(result) {
		d.firstResults = append(d.firstResults, result)
	}
	d.firstResults = append(d.firstResults, len(recipe.Results))
	d.part = func(task int) Part { return d.forResults(part(task)) }
	d.width = d.Products
	if d.weighted = recipe.Weighted(); d.weighted {
		d.width += 2
	} else if d.Fold != nil {
		d.width++
	}
	d.routes = sync.OnceValue(func() routes { return d.findRoutes(tasks) })

	var cells, mostCells, stored, mostStored int64
	cellsOf := make([]int64, len(recipe.Results)) // pulsars' may differ greatly
	for task := range tasks {
		p, n := d.part(task), int64(0)
		for result := range p.All() {
			own := d.groupsOf(p).len() * d.mostSamples(result, d.covered(result, p))
			n, cellsOf[result] = n+own, cellsOf[result]+own
		}
		cells, mostCells = cells+n, max(mostCells, n)
	}
	for _, r := range recipe.Results {
		own := 4 * r.Meta.Samples * int64(r.Meta.Streams())
		if d.storesWeights() { // a filterbank's may turn out to be fewer
			own += 4 * r.Meta.Samples * int64(r.Meta.NChan)
		}
		stored, mostStored = stored+own, max(mostStored, own)
	}
	values := cells * int64(d.width)
	// However small its region, a task of the last stage holds the seals and a cell.
	fixed := int64(tasks)*proof.SealBytes + 12*int64(d.width)
	// Every result is cut alike, so each counts as the largest.
	memory := reduceMemory(mostStored, 4*slices.Max(cellsOf)*int64(d.width)) * int64(len(cellsOf))
	d.cut(shape, max(stored, values), memory, fixed)
	seals := int64(d.reducers()) * proof.SealBytes
	d.cost = flow.Stage{
		KeepBytes: 4 * values,
		Seconds:   float64(d.keptSamples())*secondsPerSample + float64(values)*secondsPerValue,
		Memory:    (8+4)*mostCells*int64(d.width) + seals,
	}
	d.reduce.Name, d.reduce.Tasks = "reduce", d.reducers()
	d.reduce.FetchBytes, d.reduce.StoreBytes = 4*values, stored
	d.reduce.Seconds = float64(values+stored/4) * secondsPerValue
	d.reduce.Memory = memory/int64(d.reducers()) + fixed
	return d
}

// forResults turns a part of Recipe.Voltages into one of the results that are made from it.
func (d *Detector) forResults(p Part) Part {
	if len(d.firstResults) > len(d.recipe.Results) {
		return p
	}
	var boxes []signal.Box
	for voltages, box := range p.All() {
		for range d.firstResults[voltages+1] - d.firstResults[voltages] {
			boxes = append(boxes, box)
		}
	}
	p.Result, p.Boxes = d.firstResults[p.Result], boxes
	return p
}

// kept returns the frames that count in a channel of a result.
func (d *Detector) kept(result, channel int) (s span) {
	s.from, s.to = d.recipe.Results[result].Frames(channel, 0)
	return s
}

// keptSamples counts the voltages in those, over all streams and results.
func (d *Detector) keptSamples() int64 {
	type key struct{}
	return recipe.Derived(d.recipe, key{}, func() (samples int64) {
		for result := range d.recipe.Results {
			for channel := range d.recipe.Input.NChan {
				samples += d.kept(result, channel).len() * int64(d.recipe.Input.NPol)
			}
		}
		return samples
	})
}

// reduceMemory returns what the tasks of the last stage hold between them:
// float64 sums with their counts, the result and the tiles, doubled because
// regions are uneven.
func reduceMemory(stored, fetched int64) int64 { return 2 * (5*stored + fetched) }

// cut chooses the regions. It cuts between channels before it cuts time, so
// that stored rows are long. The tasks share some bytes of work and of memory, and each holds fixed bytes besides.
func (d *Detector) cut(shape flow.Shape, work, memory, fixed int64) {
	want := min(work/leastReduceBytes, int64(shape.Tasks))
	if shape.TaskMemory > 0 {
		room := shape.TaskMemory - min(fixed, shape.TaskMemory/2)
		if d.recipe.FeedsSearch() { // which keeps the means as tiles
			room /= 2
		}
		want = max(want, fft.CeilDiv(memory, room))
	}
	each := max(1, fft.CeilDiv(want, int64(len(d.recipe.Results))))
	d.groupCuts = int(min(each, d.groups()))
	if d.recipe.FeedsSearch() { // it stores no rows, and takes all channels together
		d.groupCuts = 1
	}
	cuts := fft.CeilDiv(each, int64(d.groupCuts))
	for _, r := range d.recipe.Results {
		cuts = min(cuts, r.Meta.Samples)
	}
	d.sampleCuts = int(cuts)
}

func (d *Detector) storesWeights() bool {
	return d.weighted || d.Fold != nil && d.recipe.StoresWeights()
}

func (d *Detector) groups() int64 { return int64(d.recipe.Input.NChan / d.Group) }

func (d *Detector) groupsOf(p Part) span {
	return span{int64(p.Channel / d.Group), fft.CeilDiv(int64(p.Channel+p.Channels), int64(d.Group))}
}

// regions returns how many tasks of the last stage each result has.
func (d *Detector) regions() int { return d.groupCuts * d.sampleCuts }

func (d *Detector) reducers() int { return len(d.recipe.Results) * d.regions() }

// share returns one of some equal parts of [0, n).
func share(n int64, i, parts int) span {
	return span{n * int64(i) / int64(parts), n * int64(i+1) / int64(parts)}
}

// region returns the cells that a task of the last stage stores.
func (d *Detector) region(reducer int) (result int, cells region) {
	result = reducer / d.regions()
	return result, region{
		share(d.groups(), reducer/d.sampleCuts%d.groupCuts, d.groupCuts),
		share(d.recipe.Results[result].Meta.Samples, reducer%d.sampleCuts, d.sampleCuts),
	}
}

// Cost returns what detection adds to the stage that makes the voltages.
func (d *Detector) Cost() flow.Stage { return d.cost }

// Stage describes the last stage, whose tasks Needs and Run take by index.
func (d *Detector) Stage() flow.Stage { return d.reduce }
