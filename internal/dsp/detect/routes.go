package detect

import (
	"iter"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// routes says how the tiles of the tasks that make voltages reach the reducers, which are the tasks of the last
// stage. A task keeps tiles only for the reducers that it touches, since all tasks times all reducers can be billions.
type routes struct {
	needs []flow.Need // by reducer
	tiles int         // that a task keeps for each of its results; the last few may be empty
}

// block is a rectangle of one result's regions.
type block struct{ rows, columns span }

// blockOf returns the regions that hold a part's cells of a result.
func (d *Detector) blockOf(result int, p Part) block {
	cells := d.cellsOf(result, p)
	if cells.cells() == 0 {
		return block{}
	}
	// meeting returns those of n spans, which are in order, that meet another.
	meeting := func(s span, n int, each func(int) span) span {
		return span{int64(sort.Search(n, func(i int) bool { return each(i).to > s.from })), int64(sort.Search(n, func(i int) bool { return each(i).from >= s.to }))}
	}
	return block{
		meeting(cells.groups, d.groupCuts, func(i int) span { return share(d.groups(), i, d.groupCuts) }),
		meeting(cells.samples, d.sampleCuts, func(i int) span { return share(d.recipe.Results[result].Meta.Samples, i, d.sampleCuts) }),
	}
}

// cellsOf returns a rectangle that holds a part's cells of a result.
func (d *Detector) cellsOf(result int, p Part) region {
	return region{d.groupsOf(p), d.bound(result, d.covered(result, p))}
}

// reducersOf yields the reducers that a part touches in a result, each after its number among them.
func (d *Detector) reducersOf(result int, p Part) iter.Seq2[int, int] {
	b := d.blockOf(result, p)
	return func(yield func(number, reducer int) bool) {
		for i := range b.rows.len() * b.columns.len() {
			row, column := b.rows.from+i/b.columns.len(), b.columns.from+i%b.columns.len()
			if !yield(int(i), result*d.regions()+int(row)*d.sampleCuts+int(column)) {
				return
			}
		}
	}
}

// tileFor returns the tile that a part's task keeps for a reducer, if it keeps one.
func (d *Detector) tileFor(p Part, reducer int) (tile int, ok bool) {
	result, row, column := reducer/d.regions(), int64(reducer/d.sampleCuts%d.groupCuts), int64(reducer%d.sampleCuts)
	b := d.blockOf(result, p)
	number := (row-b.rows.from)*b.columns.len() + column - b.columns.from
	return (result-p.Result)*d.routes().tiles + int(number), b.rows.has(row) && b.columns.has(column)
}

func (d *Detector) findRoutes(tasks int) routes {
	r := routes{needs: make([]flow.Need, d.reducers())}
	for task := range tasks {
		p := d.part(task)
		for result := range p.All() {
			for number, reducer := range d.reducersOf(result, p) {
				if r.needs[reducer].To == 0 {
					r.needs[reducer] = flow.Need{Stage: d.stage, From: task}
				}
				r.needs[reducer].To, r.tiles = task+1, max(r.tiles, number+1)
			}
		}
	}
	return r
}

// Needs lists the tasks among which are all that a reducer fetches from.
func (d *Detector) Needs(reducer int) []flow.Need {
	if need := d.routes().needs[reducer]; need.To > 0 {
		return []flow.Need{need}
	}
	return nil
}
