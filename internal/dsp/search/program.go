// Package search runs a search for pulses as a job. Package pulse has its arithmetic.
//
// The program is that of the search's filterbank, whose last stage keeps its power as tiles in place of
// storing it (power.go), and six more stages:
//
//	outline Add up one stretch of the power, at one coherent DM, in a few strips of the band (outline.go).
//	measure Find steps in gain and trains of impulses in those, and measure the stretch's cells (measure.go).
//	mark    Measure that stretch again, if it has sparks or dropouts (mark.go).
//	level   Turn that stretch into levels (level.go).
//	search  Find the pulses of some blocks, at some trials of one coherent DM (search.go).
//	sift    Sift the pulses of all blocks, and store the table (sift.go).
//
// All but the last lie along the signal, so their tiles are freed as the job goes, and a section saves only pulses.
// Measures, marks and pulses each depend on seconds of the signal around them, so a second node keeps those.
// Every tile is sealed, so the table can't miss a task's pulses.
package search

import (
	"context"
	"slices"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// secondsPerByte is the time to copy a byte of a tile and to hash it, on either side.
const secondsPerByte = 0.15e-9

type program struct {
	*recipe.PulseSearch
	args       recipe.Args
	filterbank flow.Program
	// regions cuts the filterbank. The time of one of its TimeCuts is called a stretch.
	regions detect.Regions
	seed    uint64
	stages  []flow.Stage
	// The numbers of the filterbank's last stage, and of those after it.
	powerStage, outlineStage, measureStage, markStage, levelStage, searchStage int
	// tileStrips is how many strips of an outline share a tile.
	tileStrips int
	// A task of the search stage has so many starts, and one of these bundles of consecutive batches.
	taskSamples int64
	bundles     [][]recipe.Batch
	// storesSeries says that that stage is the last (series.go).
	storesSeries bool
}

// New returns the program of a search, given that of its Filterbank and the regions which that would store.
func New(r *recipe.Recipe, shape flow.Shape, filterbank flow.Program, regions detect.Regions) (flow.Program, error) {
	n := len(filterbank.Stages())
	p := &program{
		PulseSearch: r.Search, args: r.Args, filterbank: filterbank, regions: regions, seed: shape.Seed, storesSeries: r.Args.Output == signal.Series,
		stages: slices.Clone(filterbank.Stages()), powerStage: n - 1, outlineStage: n, measureStage: n + 1, markStage: n + 2, levelStage: n + 3, searchStage: n + 4,
	}
	p.describePower(&p.stages[p.powerStage])
	p.cutOutline(shape)
	p.cutSearch(shape)
	p.stages = append(p.stages, p.describeOutline(), p.describeMeasure(), p.describeMark(), p.describeLevel(), p.describeSearch())
	for stage := p.powerStage - 1; stage <= p.levelStage; stage++ { // from the sums to the levels
		p.stages[stage].Transient = true
	}
	p.stages[p.measureStage].Backed, p.stages[p.markStage].Backed, p.stages[p.searchStage].Backed = true, true, !p.storesSeries
	if !p.storesSeries {
		p.stages = append(p.stages, p.describeSift())
	}
	for _, s := range p.stages[p.powerStage:] {
		if shape.TaskMemory > 0 && s.Memory > shape.TaskMemory {
			return nil, errs.Invalid.Errorf("a task of this search's stage %q takes %d MiB, and may have %d MiB: ask for fewer --channels or a smaller --max-width or --most, or give the nodes more memory",
				s.Name, s.Memory>>20+1, shape.TaskMemory>>20)
		}
	}
	return p, nil
}

func (p *program) Stages() []flow.Stage { return p.stages }

func (p *program) Needs(t flow.Task) []flow.Need {
	switch {
	case t.Stage <= p.powerStage:
		return p.filterbank.Needs(p.inner(t))
	case t.Stage == p.outlineStage:
		return p.outlineNeeds(t.Index)
	case t.Stage == p.measureStage:
		return p.measureNeeds(t.Index)
	case t.Stage == p.markStage:
		return p.markNeeds(t.Index)
	case t.Stage == p.levelStage:
		return p.levelNeeds(t.Index)
	case t.Stage == p.searchStage:
		return p.searchNeeds(t.Index)
	}
	return []flow.Need{{Stage: p.searchStage, To: p.stages[p.searchStage].Tasks}}
}

func (p *program) Reads(t flow.Task) []flow.Read {
	if t.Stage > p.powerStage {
		return nil
	}
	return p.filterbank.Reads(p.inner(t))
}

func (p *program) Run(ctx context.Context, t flow.Task, env flow.Env) (flow.Proof, error) {
	switch {
	case t.Stage < p.powerStage:
		return p.filterbank.Run(ctx, t, env)
	case t.Stage == p.powerStage:
		return p.filterbank.Run(ctx, p.inner(t), &keeper{Env: env, program: p, task: t})
	case t.Stage == p.outlineStage:
		return nil, p.outline(ctx, t, env)
	case t.Stage == p.measureStage:
		return nil, p.measure(ctx, t, env)
	case t.Stage == p.markStage:
		return nil, p.mark(ctx, t, env)
	case t.Stage == p.levelStage:
		return nil, p.level(ctx, t, env)
	case p.storesSeries:
		return nil, p.storeSeries(ctx, p.work(t.Index), env)
	case t.Stage == p.searchStage:
		return nil, p.search(ctx, t, env)
	}
	return p.sift(ctx, env)
}

func (p *program) Check(proofs [][]flow.Proof) error {
	inner := slices.Clone(proofs[:p.outlineStage])
	inner[p.powerStage] = make([]flow.Proof, len(proofs[p.powerStage]))
	for i, one := range proofs[p.powerStage] {
		inner[p.powerStage][p.inner(flow.Task{Stage: p.powerStage, Index: i}).Index] = one
	}
	return p.filterbank.Check(inner)
}

// Lanes implements flow.Laned. Each coherent DM is one, from its power to its pulses.
func (p *program) Lanes() int { return p.coherentDMs() }

func (p *program) Lane(t flow.Task) int {
	switch {
	case t.Stage < p.powerStage || t.Stage > p.searchStage:
		return flow.NoLane
	case t.Stage == p.powerStage:
		return t.Index / p.regions.ChannelCuts % p.coherentDMs()
	case t.Stage == p.searchStage:
		return p.bundleOf(t.Index)[0].Coherent
	}
	return t.Index % p.coherentDMs()
}

func (p *program) channels() int { return len(p.Delays) }

func (p *program) coherentDMs() int { return len(p.Filterbank.Results) }

// stretch returns the samples [from, to) of a stretch.
func (p *program) stretch(i int) (from, to int64) {
	box, _ := p.regions.Of(0, i, 0)
	return box.From, box.To
}

// longestStretch bounds their lengths.
func (p *program) longestStretch() int64 {
	_, to := p.stretch(0)
	return to + 1
}

// stretchesOver returns the stretches [first, end) that have any of some samples.
func (p *program) stretchesOver(from, to int64) (first, end int) {
	first = sort.Search(p.regions.TimeCuts, func(i int) bool { _, after := p.stretch(i); return after > from })
	end = sort.Search(p.regions.TimeCuts, func(i int) bool { start, _ := p.stretch(i); return start >= to })
	return first, max(first, end)
}

// along places a stage on the axis as the filterbank's last is placed, given the samples over which a task fetches.
func (p *program) along(s flow.Stage, reach int64) flow.Stage {
	s.Along, s.Margins, s.Reach = true, p.stages[p.powerStage].Margins, min(1, float64(reach)/float64(p.Samples))
	return s
}

// keep returns a task's tiles, with room for so many bytes each, and a function that seals them once they are filled.
func (p *program) keep(t flow.Task, env flow.Env, sizes ...int) (contents [][]byte, seal func()) {
	for i := range sizes {
		sizes[i] += proof.SealBytes
	}
	tiles := env.Keep(sizes)
	for _, tile := range tiles {
		contents = append(contents, tile[proof.SealBytes:])
	}
	return contents, func() {
		for i, tile := range tiles {
			proof.Seal(tile, int(p.seed), t.Stage, t.Index, i)
		}
	}
}

// fetch returns the contents of some whole tiles that keep made.
func (p *program) fetch(ctx context.Context, env flow.Env, parts []flow.Part) ([][]byte, error) {
	tiles, err := env.Fetch(ctx, parts)
	contents := make([][]byte, len(parts))
	for i := 0; err == nil && i < len(parts); i++ {
		contents[i], err = proof.Open(tiles[i], int(p.seed), parts[i].Stage, parts[i].Index, parts[i].Tile)
	}
	return contents, err
}

func whole(t flow.Task, tile int) flow.Part { return flow.Part{Task: t, Tile: tile, Bytes: flow.Rest} }
