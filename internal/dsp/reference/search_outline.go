package reference

import (
	"math"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Outliner finds the steps in gain, and the trains of impulses, in a search's filterbank. It is given every channel once.
type Outliner struct {
	search *recipe.PulseSearch
	dm     float64
	strips int
	mu     sync.Mutex
	// points has those of each regular cell's outline, by strip and by time.
	points [][][]outlinePoint
	// Find sets the rest.
	cells  []searchCell
	blanks [][]int64 // samples, by strip
	swept  []bool    // by sample: a pulse is there, and so no spark
}

type outlinePoint struct{ sum, weight float64 }

// searchCell is the samples [from, to), which may begin with a step.
type searchCell struct {
	from, to int64
	stepped  bool
}

// outlineBytes is what an Outliner holds for each sample of a strip.
const outlineBytes = 32

func regularCells(s *recipe.PulseSearch) (cells []searchCell) {
	for i := range s.Cells() {
		from, to := s.CellSamples(i)
		cells = append(cells, searchCell{from: from, to: to})
	}
	return cells
}

func stripsOf(s *recipe.PulseSearch) int { return min(16, 1<<int(math.Log2(float64(len(s.Delays))))) }

// NewOutliner returns one that has been given no channel of the filterbank at a coherent DM.
func NewOutliner(s *recipe.PulseSearch, dm float64) *Outliner {
	o := &Outliner{search: s, dm: dm, strips: stripsOf(s), cells: regularCells(s), blanks: make([][]int64, stripsOf(s)), swept: make([]bool, s.Samples)}
	for _, c := range o.cells {
		from, to := o.reach(c)
		o.points = append(o.points, slices.Collect(slices.Chunk(make([]outlinePoint, int(to-from)*o.strips), int(to-from))))
	}
	return o
}

func (o *Outliner) reach(c searchCell) (from, to int64) {
	return max(0, c.from-o.search.Cell/2), min(c.to+o.search.Cell/2, o.search.Samples)
}

func (o *Outliner) strip(channel int) int { return channel * o.strips / len(o.search.Delays) }

// Add takes one channel. Calls may run together.
func (o *Outliner) Add(channel int, power, weights []float64) {
	noise := measureCells(o.search, o.cells, power, weights)
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, c := range o.cells {
		from, to := o.reach(c)
		for t := from; t < to && noise[i].live; t++ {
			fraction, exponent := math.Frexp((power[t]+o.search.LeastMean)/noise[i].mean + 1e-30)
			p := &o.points[i][o.strip(channel)][t-from]
			p.sum, p.weight = p.sum+weights[t]*(float64(exponent-2)+2*fraction), p.weight+weights[t]
		}
	}
}

// Find ends that pass, and reports whether there is any step or train.
func (o *Outliner) Find() (found bool) {
	s := o.search
	var steps []int64
	for i := 0; i < len(o.cells) && s.Strict; i++ {
		c := o.cells[i]
		first, _ := o.reach(c)
		line := newOutline(s, first, o.points[i])
		blanks, swept := line.trains(o.dm)
		steps = append(steps, line.steps(c, swept)...)
		for at, t := range line.times {
			if c.from <= t && t < c.to {
				o.swept[t] = swept[at]
			}
		}
		for strip, samples := range blanks {
			o.blanks[strip] = append(o.blanks[strip], slices.DeleteFunc(samples, func(t int64) bool { return t < c.from || t >= c.to })...)
			found = found || len(o.blanks[strip]) > 0
		}
	}
	var starts []int64
	for _, t := range steps {
		if !slices.Contains(starts, t) && !slices.ContainsFunc(steps, func(other int64) bool { return other < t && t-other < s.Cell/128 }) {
			starts = append(starts, t)
		}
	}
	steps = slices.Clone(starts)
	for _, c := range o.cells {
		if c.from == 0 || !slices.ContainsFunc(steps, func(t int64) bool { return c.from-s.Cell/4 < t && t < c.from+s.Cell/4 }) {
			starts = append(starts, c.from)
		}
	}
	starts, o.cells = append(slices.Sorted(slices.Values(starts)), s.Samples), nil
	for i, to := range starts[1:] {
		o.cells = append(o.cells, searchCell{starts[i], to, slices.Contains(steps, starts[i])})
	}
	return found || len(steps) > 0
}

// blanked returns a channel's weights, with 0 in its strip's trains.
func (o *Outliner) blanked(channel int, weights []float64) []float64 {
	weights = slices.Clone(weights)
	for _, t := range o.blanks[o.strip(channel)] {
		weights[t] = 0
	}
	return weights
}

// outline is that of one cell, at those times at which any strip has weight.
type outline struct {
	search *recipe.PulseSearch
	times  []int64
	strips []outlineStrip
}

// outlineStrip has, for each of those, a height, its weight, and the least and greatest that are usual.
type outlineStrip struct {
	heights, weights, least, greatest []float64
	noise                             float64
}

func newOutline(s *recipe.PulseSearch, first int64, points [][]outlinePoint) *outline {
	o := &outline{search: s, strips: make([]outlineStrip, len(points))}
	for t := range points[0] {
		if slices.ContainsFunc(points, func(strip []outlinePoint) bool { return strip[t].weight > 0 }) {
			o.times = append(o.times, first+int64(t))
		}
	}
	for i := range o.strips {
		strip := &o.strips[i]
		for _, t := range o.times {
			p := points[i][t-first]
			strip.heights, strip.weights = append(strip.heights, p.sum/p.weight), append(strip.weights, p.weight)
		}
		strip.measure(int(s.Cell / 8))
	}
	return o
}

// goldenMedian returns the median of so many picks among the values that are numbers, and how many those are.
func goldenMedian(values []float64, picks int) (median float64, n int) {
	values = slices.DeleteFunc(slices.Clone(values), math.IsNaN)
	if len(values) == 0 {
		return 0, 0
	}
	var picked []float64
	for i := range picks {
		picked = append(picked, values[int(math.Mod(float64(i)*40503/65536, 1)*float64(len(values)))])
	}
	slices.Sort(picked)
	return picked[picks/2], len(values)
}

func (s *outlineStrip) measure(span int) {
	var differences []float64
	for t := 1; t < len(s.heights); t++ {
		differences = append(differences, math.Abs(s.heights[t]-s.heights[t-1])*math.Sqrt(min(s.weights[t], s.weights[t-1])))
	}
	if median, n := goldenMedian(differences, 1023); n >= 32 {
		s.noise = median / 0.9539
	}
	for from := 0; from < len(s.heights); from += span {
		least, greatest := math.Inf(1), math.Inf(-1)
		for _, at := range []int{from - span, from, from + span} {
			if median, n := goldenMedian(within(s.heights, at, at+span), 63); n > 0 {
				least, greatest = min(least, median), max(greatest, median)
			}
		}
		for range span {
			s.least, s.greatest = append(s.least, least), append(s.greatest, greatest)
		}
	}
}
