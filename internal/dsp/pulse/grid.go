package pulse

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// The recipe's cells are regular. Those in which noise is measured also end at each step in gain, and a regular end within Slack of a step is dropped.
// So a cell lies within Slack of the regular one that holds its middle, which is its home.

// Slack returns that distance, in samples.
func Slack(s *recipe.PulseSearch) int64 { return s.Cell / 4 }

// Edge is what a cell begins with.
type Edge int64

const (
	noEdge Edge = iota // it is a part of a cell that began earlier
	regularEdge
	stepEdge
)

// Cell is the samples [From, To).
type Cell struct {
	From, To int64
	Edge     Edge
}

// Grid is consecutive cells of a search. The first and the last may be only parts.
type Grid struct {
	*recipe.PulseSearch
	Cells []Cell
}

// StepReach returns how far beyond some samples a regular cell can lie, if its Steps bear on their Cut.
func StepReach(s *recipe.PulseSearch) int64 { return Slack(s) + 2*briefWindow(s) }

// Cut returns the grid of the samples [from, to), given the Steps of all regular cells within StepReach.
func Cut(s *recipe.PulseSearch, from, to int64, steps []int64) Grid {
	var begun []Cell
	steps = slices.Sorted(slices.Values(steps))
	for i, at := range steps {
		if i == 0 || at-steps[i-1] >= briefWindow(s) { // or else two cells saw one step
			begun = append(begun, Cell{From: at, Edge: stepEdge})
		}
	}
	stepped := begun
	for cell := s.CellOf(from); cell <= s.CellOf(to-1); cell++ {
		at, _ := s.CellSamples(cell)
		if !slices.ContainsFunc(stepped, func(c Cell) bool { return apart(c.From, at) < Slack(s) }) {
			begun = append(begun, Cell{From: at, Edge: regularEdge})
		}
	}
	slices.SortFunc(begun, func(a, b Cell) int { return cmp.Compare(a.From, b.From) })
	cells := []Cell{{From: from, To: to}}
	for _, c := range begun {
		if c.From == from {
			cells[0].Edge = c.Edge
		} else if from < c.From && c.From < to {
			cells[len(cells)-1].To = c.From
			cells = append(cells, Cell{c.From, to, c.Edge})
		}
	}
	return Grid{s, cells}
}

// MostCells bounds those in a Cut of so many samples.
func MostCells(s *recipe.PulseSearch, samples int64) int64 {
	return min(samples/briefWindow(s)+2, (mostSteps+1)*min(samples/s.Cell+3, s.Cells()))
}

// Extend adds the cells of the samples that follow.
func (g *Grid) Extend(cells []Cell) {
	if len(g.Cells) > 0 && cells[0].Edge == noEdge {
		g.Cells[len(g.Cells)-1].To, cells = cells[0].To, cells[1:]
	}
	g.Cells = append(g.Cells, cells...)
}

// Find returns the number, in the grid, of the cell that holds a sample.
func (g Grid) Find(sample int64) int {
	return sort.Search(len(g.Cells), func(i int) bool { return g.Cells[i].To > sample })
}

func (g Grid) home(cell int) int64 { return g.CellOf((g.Cells[cell].From + g.Cells[cell].To) / 2) }
