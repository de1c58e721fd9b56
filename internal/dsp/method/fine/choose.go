package fine

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// usualSamples is how many samples of each polarisation a task takes, for each result, if
	// the planner does not want more tasks: a few tenths of a second.
	usualSamples = 1 << 25
	// leastBlocks is the shortest stretch, unless there are too few input channels to share out.
	leastBlocks = 4
)

// A cut is a grid, and how its blocks are shared among tasks.
type cut struct {
	grid
	stretches, blocks int // the number of stretches, and the blocks in each
	results, inputs   int // in a task
	// stride is the frames from one stretch to the next. Its last block may reach further.
	stride int64
}

// choose returns the cheapest of some layouts' programs that fits in a task's memory.
func choose(r *recipe.Recipe, shape flow.Shape, layouts []layout) (*program, error) {
	if shape.Frugal {
		layouts = slices.Concat(layouts, shared(layouts))
	}
	all := probes(r)
	extremes := longestSweeps(all)
	var cuts, byPieces []cut
	grids := map[[2]bool]grid{} // they differ only in how they reckon delays
	for _, l := range layouts {
		reach, ok := l.reach(extremes)
		if !ok {
			continue
		}
		kind := [2]bool{l.joins(), l.circular}
		g, known := grids[kind]
		if !known {
			g = newGrid(r, l, reach, all)
			grids[kind] = g
		}
		g.layout, g.reach, g.readLimit = l, reach, readLimit(shape)
		if shape.TaskMemory == 0 || g.workBytes() < shape.TaskMemory {
			cuts = append(cuts, newCut(g, shape.Tasks))
			if c, ok := cutByPieces(g, shape); ok {
				byPieces = append(byPieces, c)
			}
		}
	}
	p := cheapest(cuts, shape)
	if p == nil {
		return nil, errs.Invalid.Errorf("sub-bands can't make these channels within a task's %d MiB: the sweep within one is too long, or they are too many; ask for other --channels, or give the nodes more memory", shape.TaskMemory>>20)
	}
	if p.stages[0].Along && shape.Run <= 1 || liesApart(r, shape) { // a stretch would fetch nearly all its rows
		if local := cheapest(byPieces, shape); local != nil && local.beats(p, shape) {
			return local, nil
		}
	}
	return p, nil
}

// cheapest returns the program of the quickest cut that fits in a task's memory, or nil.
func cheapest(cuts []cut, shape flow.Shape) *program {
	type priced struct {
		*cut
		seconds float64
	}
	order := make([]priced, len(cuts))
	for i := range cuts {
		order[i] = priced{&cuts[i], cuts[i].wallSeconds(shape.Tasks)}
	}
	slices.SortStableFunc(order, func(a, b priced) int { return cmp.Compare(a.seconds, b.seconds) })
	// Shrinking a cut to fit makes it dearer, so a later one may win.
	var best *program
	least := math.Inf(1)
	for _, c := range order {
		for more := true; more && c.wallSeconds(shape.Tasks) < least; more = c.shrink() {
			p := newProgram(*c.cut, shape)
			if shape.TaskMemory == 0 || !slices.ContainsFunc(p.stages, func(s flow.Stage) bool { return s.Memory > shape.TaskMemory }) {
				best, least = p, c.wallSeconds(shape.Tasks)
				break
			}
		}
	}
	return best
}

// longestSweeps returns the probes of the result that has the longest sweep.
func longestSweeps(all []probe) []probe {
	worst := slices.MaxFunc(all, func(a, b probe) int { return cmp.Compare(math.Abs(a.chirp.A), math.Abs(b.chirp.A)) })
	return slices.DeleteFunc(slices.Clone(all), func(p probe) bool { return p.result != worst.result })
}

// newCut cuts a grid into about some number of tasks, or into more if they would be long.
// It cuts time first, so that tasks can run near their rows.
func newCut(g grid, tasks int) cut {
	r := g.recipe
	c := cut{grid: g, results: len(r.Results)}
	tasks = max(tasks, 1)
	blocks := fft.CeilDiv(g.span, int64(g.mostHop()))
	// Each stretch splits again what the one before has split of its first block.
	overlap := int64(2*g.halo + g.spread*g.tileSamples()/g.channels)
	usual := max(usualSamples/int64(g.channels*r.Input.NChan*r.Detections()), 16*overlap, leastBlocks*int64(g.mostHop()))
	stretches := max(int64(fft.CeilDiv(tasks, r.Input.NChan)), min(int64(tasks), blocks/leastBlocks))
	c.cutTime(stretches * fft.CeilDiv(g.span, stretches*usual))

	groups := max(int64(fft.CeilDiv(tasks, c.stretches)), int64(r.Input.NChan*r.Detections()*g.channels*c.hop)*int64(c.blocks)/(2*usualSamples))
	c.inputs = int(fft.CeilDiv(int64(r.Input.NChan), groups))
	if groups = fft.CeilDiv(groups, int64(r.Input.NChan)); groups > 1 {
		// Results in one task share its split, so few are not worth parting.
		c.results = max(int(fft.CeilDiv(int64(c.results), groups)), min(c.results, 8*c.results/r.Detections()))
	}
	if c.shares > 1 {
		c.inputs = 1
	}
	return c
}

func (g *grid) mostHop() int { return (g.frames - 2*g.halo) / g.hopUnit() * g.hopUnit() }

// cutTime makes at most some number of stretches, and shortens the hop so that they are alike.
func (c *cut) cutTime(stretches int64) {
	unit := int64(c.hopUnit())
	blocks := fft.CeilDiv(c.span, stretches*int64(c.mostHop()))
	c.blocks, c.hop = int(blocks), c.mostHop()
	if blocks > 1 {
		c.hop = int(fft.CeilDiv(c.span, stretches*blocks*unit) * unit)
	}
	c.stride = blocks * int64(c.hop)
	c.stretches = int(fft.CeilDiv(c.span, c.stride))
}

// shrink makes each task's sums smaller, and reports whether it could.
func (c *cut) shrink() bool {
	switch {
	case c.inputs > 1:
		c.inputs = fft.CeilDiv(c.inputs, 2)
	case c.results > 1:
		c.results = fft.CeilDiv(c.results, 2)
	case c.blocks > 1:
		c.cutTime(2 * int64(c.stretches))
	default:
		return false
	}
	return true
}

func (c *cut) tasks() int {
	return c.stretches * c.shares * fft.CeilDiv(c.recipe.Input.NChan, c.inputs) * fft.CeilDiv(len(c.recipe.Results), c.results)
}

func (c *cut) collector(shape flow.Shape) *detect.Collector {
	s := detect.Stretches{Count: c.stretches, Step: c.stride, Results: c.results, Outputs: c.inputs * c.channels / c.shares}
	s.Offset = func(result, channel, fine int) int64 {
		offset, _ := c.place(result, channel, fine, c.recipe.Results[result].ChirpOf(channel, fine))
		return offset
	}
	for result := range c.recipe.Results {
		least, most := c.offsets(result)
		s.Least, s.Most = append(s.Least, least), append(s.Most, most)
	}
	return detect.NewCollector(c.recipe, shape, s)
}

// poolTiles bounds the tiles that a task holds.
func (g *grid) poolTiles() int {
	return g.bands/g.shares*(g.length()/bank.Batch+g.meanSpread) + g.bands
}

// workBytes bounds the memory of a task on any processor, apart from its sums. Every node
// chooses the cut for itself, so neither this nor a price may depend on its own vectors.
func (g *grid) workBytes() int64 { return g.workBytesAt(1) }

// workBytesAt is that for vectors of some width.
func (g *grid) workBytesAt(width int) int64 {
	pols := g.recipe.Input.NPol
	bytes := int64(g.inputBytes() + pols*(lineBytes(g.length())+binsBytes(g.frames)+lineBytes(2*g.frames)+squaresBytes(g.length()+2*g.frames, width)) + planesBytes)
	if g.bands > 1 {
		bytes += int64(g.poolTiles()*pols*tileBytes + g.ringBytes() + g.bands*5/2*tileBytes + 32<<10) // the last two bound the splitter's
	}
	return bytes
}

// readSamples returns how many samples of a stream all tasks read, for each group of results.
func (c *cut) readSamples() float64 {
	overlap := c.bins() - c.hop*c.channels + c.spread*c.tileSamples() + c.window()
	return float64(c.stretches*c.shares) * (float64(c.blocks)*float64(c.hop*c.channels) + float64(overlap))
}

// readBytes returns what one task reads, in the input's plain coding.
func (c *cut) readBytes() int64 {
	samples := min(int64(c.readSamples())/int64(c.stretches*c.shares)+2*page, c.recipe.Length)
	return c.recipe.Input.Coding.Plain().Bytes(samples*c.valuesEach()) * int64(c.inputs*c.recipe.Input.NPol)
}

// Nanoseconds for each number, on one of eight busy cores, from this package's benchmark.
const (
	nsPerLevel    = 0.075 // of a transform, for each doubling of its length
	nsPerSplit    = 1.4   // the bank's window, for each sample
	nsPerTile     = 0.9   // writing a series to memory, and reading it
	nsPerBin      = 0.5   // the multipliers and the check
	nsPerDetected = 0.15
	nsPerSum      = 1    // of a profile, from memory
	nsPerCall     = 150  // for each channel or series of a block
	nsPerChannel  = 1500 // to plan it, in each task
	nsPerTable    = 5    // made once on each node
	nsPerTask     = 4e6  // its first read, its tiles of sums and its report
	nsPerByte     = 0.3  // of a task's memory, which starts in no cache
)

// transformNs returns the time of a transform. Its buffers, twiddles and weights, of some bytes in
// all, fall out of one cache after another.
func transformNs(length, bytes int) float64 {
	missed := math.Log2(float64(bytes) / (512 << 10))
	return float64(length) * (nsPerLevel*math.Log2(float64(length)) + 0.45*min(max(missed, 0), 6) + 1.2*min(max(missed-4, 0), 3))
}

// seconds returns the time of all the first stage's arithmetic, apart from its sums.
func (c *cut) seconds() float64 {
	r := c.recipe
	pols, groups := r.Input.NPol, float64(fft.CeilDiv(len(r.Results), c.results))
	all := float64(c.stretches) * float64(c.blocks)
	detections := min(float64(r.Detections())+groups-1, float64(len(r.Results))) // the pulsars of one DM may be in two groups
	// A channel may have frames in only some of the blocks.
	used := min(all, float64(r.Results[0].Samples)/float64(c.channels*c.hop)+1)

	forward := transformNs(c.length(), (8*pols+15)*c.length()) + nsPerCall
	bins := 1.25 * float64(c.frames)
	var ns float64
	switch {
	case c.joins():
		each := float64(c.bands / c.channels)
		parts := each + 2*math.Ceil((each-1)/8)
		forward, bins = forward+nsPerTile/2*float64(c.length()), 1.25*bins
		ns = detections * float64(c.channels) * used * parts * forward
	case c.bands > 1:
		ns = float64(c.bands) * min(groups*all, detections*used) * (forward + nsPerTile/2*float64(c.length()))
	default:
		ns = groups * all * forward
	}
	if c.bands > 1 {
		perFrame := transformNs(c.bands, (1+pols)*tileBytes*c.bands) + nsPerTile/2*float64(c.bands)
		ns += groups * c.readSamples() * (nsPerSplit + perFrame/float64(c.step()))
	}
	inverse := bins*nsPerBin + transformNs(2*c.frames, ((16+10)*pols+30)*c.frames) + 2*nsPerDetected*float64(c.frames) + nsPerCall
	ns += detections * float64(c.channels) * used * inverse
	setUp := nsPerTask + nsPerByte*float64(c.workBytesAt(fft.Lanes)) + nsPerChannel*float64(c.results*c.inputs*c.channels)
	return 1e-9 * (ns*float64(r.Input.Streams()) + used*float64(r.Input.NChan*c.channels)*c.profilesNs() + float64(c.tasks())*setUp)
}

// profilesNs returns how long a block of one channel waits for the sums of several pulsars. All channels' are too
// many for the caches, so each block fetches those that it touches, and one that spans many turns does so less often.
func (c *cut) profilesNs() (ns float64) {
	if c.recipe.Detections() == len(c.recipe.Results) {
		return 0
	}
	for i := range c.recipe.Results {
		d := c.recipe.Results[i].Detection
		ns += nsPerSum * float64((d.Products+1)*d.Fold.Bins) * min(1, float64(c.hop)/d.Fold.Period)
	}
	return ns
}

// wallSeconds returns about how long the first stage takes, if some number of tasks can run at once.
func (c *cut) wallSeconds(tasks int) float64 {
	tables := 1e-9 * nsPerTable * float64(c.length()+8*c.frames+20*c.bands)
	return c.seconds()/float64(min(c.tasks(), max(tasks, 1))) + tables/4
}
