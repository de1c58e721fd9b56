// Package transpose runs a transform of any length as the Cooley-Tukey
// decomposition, with all-to-all exchanges between its stages.
//
// A stream is a matrix of R rows and C columns, x[r*C + c]. A filter takes four
// stages:
//
//	gather   cut stored rows into panels of columns, at their recorded width
//	columns  transforms of length R, and twiddles
//	rows     a transform of length C, times H[k1 + R*k2], and its inverse
//	inverse  twiddles and inverse transforms of length R, stored in stripes
//
// The spectrum is never put in order. A plain transform is the first or the
// second half of that. A length with a factor above 5 has that in its rows (rough.go)
// or, if it has too few small ones, is done as one or two filters of about twice
// the length (bluestein.go). Streams that are short or
// many go through the same steps within one task, as matrices of one row.
//
// Every tile is sealed, every column transform is covered by a ledger
// (weights.go), and every row transform checks itself.
package transpose

import (
	"context"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// program is a job's stages: gather, then its phases, and then the detector's
// own stage or the channeller's stages, if there is either.
type program struct {
	recipe *recipe.Recipe
	seed   uint64
	layout

	gather     *gather
	phases     []phase
	stripes    split // in which the last phase has the results
	detector   *detect.Detector
	channeller *channeller
	stages     []flow.Stage
	flat       func() []fft.Vec // see rowChirp
}

// phase is a stage in which task group*parts + part takes one part of a group of
// units, and puts each unit through some steps.
type phase struct {
	name  string
	parts int
	steps []step
}

// New cuts a recipe into tasks.
func New(rec *recipe.Recipe, shape flow.Shape) (flow.Program, error) {
	rec = rec.Voltages()
	tasks, units := max(1, shape.Tasks), rec.Input.Streams()/unitWidth(rec)
	if shape.TaskMemory <= 0 {
		shape.TaskMemory = math.MaxInt64
	}
	g, err := newGather(rec, shape)
	if err != nil {
		return nil, err
	}
	// fit cuts the job finer and finer until its tasks are small enough.
	var p *program
	fit := func(count int, lay func(*recipe.Recipe, int) layout, most int) bool {
		for {
			p = newProgram(rec, shape.Seed, *g, lay(rec, count))
			if p.tooManyTasks() {
				return false
			}
			p.finish(shape)
			over := float64(p.memory()) / float64(shape.TaskMemory)
			if over <= 1 || count >= most {
				return over <= 1
			}
			count = min(most, int(float64(count)*max(over, 1.125))+1)
		}
	}

	// Whole streams cross the wire once, not three times. That is worth some idle cores.
	size, parts := matrixSize(rec), fft.CeilDiv(tasks, units)
	enough := tasks < 2*units || units >= 16 && tasks <= 4*units
	if (size < minSplit || size <= maxWhole && enough) && fit(tasks, wholeLayout, units) {
		return p.withChannels(shape)
	}
	if fit(parts, splitLayout, mostParts(size)) {
		return p.withChannels(shape)
	}
	if p.tooManyTasks() {
		return nil, flow.ErrSearchTooLarge
	}
	return nil, errs.Invalid.Errorf("a task of this job needs %d MiB and may have %d MiB: give the nodes more memory, or ask for fewer DMs at once",
		p.memory()>>20+1, shape.TaskMemory>>20)
}

func newProgram(recipe *recipe.Recipe, seed uint64, g gather, l layout) *program {
	p := &program{recipe: recipe, seed: seed, layout: l, gather: &g}
	p.flat = sync.OnceValue(func() []fft.Vec { return flatResponse(1 / float32(recipe.Length)) })
	if int64(l.rows)*int64(l.panels.total) == recipe.Length {
		p.planSmooth()
	} else {
		p.planBluestein()
	}
	return p
}

// tooManyTasks reports whether the last phase, each of whose tasks makes every result, is past the limits of a search.
func (p *program) tooManyTasks() bool {
	return p.groups.parts()*p.phases[len(p.phases)-1].parts > flow.MostTasks(len(p.recipe.Results), len(p.recipe.Results))
}

// add appends a step whose tasks each take one part of a split.
func (p *program) add(name string, parts split, s step) {
	switch {
	case !p.whole:
		p.phases = append(p.phases, phase{name, parts.parts(), []step{s}})
	case p.phases == nil:
		p.phases = []phase{{"streams", 1, []step{s}}}
	default:
		p.phases[0].steps = append(p.phases[0].steps, s)
	}
}

// finish describes the stages, by rehearsing some of their tasks.
func (p *program) finish(shape flow.Shape) {
	p.stages = []flow.Stage{p.gather.stage(shape.Relay)}
	for i, ph := range p.phases {
		stage := flow.Stage{Name: ph.name, Tasks: p.groups.parts() * ph.parts}
		if i+1 < len(p.phases) {
			stage.Tiles = int64(stage.Tasks) * int64(p.phases[i+1].parts)
		}
		for group, groups := range representatives(p.groups.parts(), 1) {
			for part, parts := range representatives(ph.parts, 6) {
				t, _ := p.prepare(context.Background(), flow.Task{Stage: i + 1, Index: group*ph.parts + part}, nil)
				stage.FetchBytes += t.bill.FetchBytes * int64(groups*parts)
				stage.KeepBytes += t.bill.KeepBytes * int64(groups*parts)
				stage.StoreBytes += t.bill.StoreBytes * int64(groups*parts)
				stage.Seconds += t.bill.Seconds * float64(groups*parts)
				stage.Memory = max(stage.Memory, t.bill.Memory+t.bill.FetchBytes+t.bill.KeepBytes)
			}
		}
		p.stages = append(p.stages, stage)
	}
	if p.recipe.Results[0].Detection != nil {
		p.planDetection(shape)
	}
}

// representatives yields a few of n parts, each with the number that it stands for. They
// include the first, which is the largest, and the last, which may be narrower.
func representatives(n, few int) iter.Seq2[int, int] {
	return func(yield func(part, count int) bool) {
		each := max(1, fft.CeilDiv(n-1, few))
		for part := 0; part < n-1; part += each {
			if !yield(part, min(each, n-1-part)) {
				return
			}
		}
		yield(n-1, 1)
	}
}

func (p *program) memory() (most int64) {
	for _, stage := range p.stages {
		most = max(most, stage.Memory)
	}
	return most
}

func (p *program) Stages() []flow.Stage { return slices.Clone(p.stages) }

func (p *program) Needs(id flow.Task) (needs []flow.Need) {
	switch {
	case id.Stage > len(p.phases) && p.channeller != nil:
		return p.channeller.needs(id)
	case id.Stage > len(p.phases):
		return p.detector.Needs(id.Index)
	case id.Stage > 0:
		t, _ := p.prepare(context.Background(), id, nil)
		for _, in := range t.inboxes {
			needs = append(needs, in.Need)
		}
	}
	return needs
}

func (p *program) Reads(id flow.Task) []flow.Read {
	if id.Stage > 0 {
		return nil
	}
	return []flow.Read{p.gather.reads[id.Index]}
}

func (p *program) Run(ctx context.Context, id flow.Task, env flow.Env) (flow.Proof, error) {
	switch {
	case id.Stage == 0:
		return nil, p.runGather(ctx, id, detect.Input(p.recipe, env))
	case id.Stage > len(p.phases) && p.channeller != nil:
		return p.channeller.run(ctx, id, env)
	case id.Stage > len(p.phases):
		return p.detector.Run(ctx, id.Index, env)
	}
	t, steps := p.prepare(ctx, id, env)
	return t.run(steps)
}

func (p *program) Check(proofs [][]flow.Proof) error {
	ledgers := slices.Clone(proofs[:len(p.phases)+1])
	if p.detector != nil {
		var err error
		if ledgers[len(p.phases)], err = p.checkDetection(proofs[len(p.phases)], proofs[len(p.phases)+1]); err != nil {
			return err
		}
	}
	if p.channeller != nil {
		if err := p.channeller.check(proofs); err != nil {
			return err
		}
	}
	return proof.Balance(ledgers)
}
