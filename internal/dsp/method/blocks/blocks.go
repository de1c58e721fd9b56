// Package blocks dedisperses by overlap-save, and still gives the answer of one
// whole-length transform.
//
// Plain overlap-save is off by about 1e-3, because the response H has a step at
// the edge of the band and so rings for ever. Here H is split in two by a smooth
// taper E, which is 1 at the edge and 0 beyond a narrow sliver. H (1-E) is smooth,
// so blocks with a short halo compute it exactly. H E lives in the sliver, which
// is a series thousands of times shorter than the signal, and gets a whole-length
// transform of its own. The stages are:
//
//	decimate  Where the rows are stored, filter out the sliver.
//	edge      Join it, transform it, multiply by H E and transform back.
//	blocks    Transform each block, multiply by H (1-E), add the block's part of
//	          the edge series, transform back, and store or detect.
//	(detect)  Add up the detected power.
//
// When it is cheaper, each stream is one block that needs no edge series, and
// the first two stages are left out.
//
// Every transform and filter checks itself within its task, and every tile is
// sealed with its place in the job.
package blocks

import (
	"context"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// The stages that come first when there is an edge series.
const (
	decimateStage = iota
	edgeStage
)

type program struct {
	*cut
	stages     []flow.Stage
	blockStage int
	detector   *detect.Detector // nil if voltages are stored

	// Tables are made by the first task that needs them.
	sliver                   func() *sliver
	seriesTables             func() *seriesTables
	blockRow, blockSliverRow func() *proof.Row
	blockTapers              func() []blockTaper
}

// New returns the program for a recipe, or an errs.Invalid error that says why
// blocks cannot compute it.
func New(recipe *recipe.Recipe, shape flow.Shape) (flow.Program, error) {
	switch {
	case recipe.Response != nil:
		return nil, refuse("a stored response may ring for the whole length of the signal")
	case len(recipe.Args.DMs) == 0:
		return nil, refuse("a whole spectrum depends on every sample")
	case recipe.Halved():
		return nil, refuse("they take complex samples, and this signal's are real")
	case !fft.Smooth(recipe.Length):
		return nil, errs.Invalid.Errorf("the signal's %d samples can't wrap, because that number has a prime factor above 5: use --edges trim or pad", recipe.Length)
	}
	// What detection needs is known only once the job is cut, so leave it more
	// and more room.
	j := newJob(recipe, shape)
	for memory := shape.TaskMemory; ; memory -= memory/3 + 1 {
		c, err := j.bestCut(memory)
		if err != nil {
			return nil, err
		}
		if p := newProgram(c); p.stages[p.blockStage].Memory <= shape.TaskMemory {
			return p, nil
		}
	}
}

func refuse(format string, args ...any) error {
	return errs.Invalid.Errorf("exact blocks can't do this job: "+format+"; use --method transpose", args...)
}

func newProgram(c *cut) *program {
	p := &program{cut: c}
	p.blockRow = sync.OnceValue(func() *proof.Row { return proof.NewRow(int(c.block), c.Seed) })
	if !c.whole() {
		p.sliver = sync.OnceValue(func() *sliver { return newSliver(c.factor, c.Seed) })
		p.seriesTables = sync.OnceValue(func() *seriesTables { return newSeriesTables(int(c.Length/c.factor), c.Seed) })
		p.blockSliverRow = sync.OnceValue(func() *proof.Row { return proof.NewRow(int(c.block/c.factor), c.Seed) })
		p.blockTapers = sync.OnceValue(func() []blockTaper { return newBlockTapers(int(c.block / c.factor)) })
	}
	p.stages = c.stages()
	p.blockStage = len(p.stages) - 1
	if c.detected() {
		blocks := &p.stages[p.blockStage]
		p.detector = detect.New(c.Recipe, c.Shape, p.blockStage, blocks.Tasks, func(task int) detect.Part { return c.part(task).Part })
		cost := p.detector.Cost()
		blocks.KeepBytes += cost.KeepBytes
		blocks.Seconds += cost.Seconds
		blocks.Memory += cost.Memory
		p.stages = append(p.stages, p.detector.Stage())
	}
	return p
}

func (p *program) Stages() []flow.Stage { return p.stages }

func (p *program) Needs(t flow.Task) []flow.Need {
	switch {
	case t.Stage > p.blockStage:
		return p.detector.Needs(t.Index)
	case p.whole() || t.Stage == decimateStage:
		return nil
	case t.Stage == edgeStage:
		return []flow.Need{{Stage: decimateStage, To: len(p.pieces), Tile: t.Index / len(p.Results)}}
	}
	each := p.groupsPerBand * p.segments
	first := t.Index / each * len(p.Results)
	return []flow.Need{{Stage: edgeStage, From: first, To: first + len(p.Results), Tile: t.Index % each}}
}

func (p *program) Reads(t flow.Task) (reads []flow.Read) {
	switch t.Stage {
	case p.blockStage:
		for _, box := range p.inputBoxes(p.part(t.Index)) {
			reads = append(reads, flow.Read{Box: box})
		}
	case decimateStage:
		reads = append(reads, flow.Read{Box: p.pieces[t.Index]})
	}
	return reads
}

func (p *program) Run(ctx context.Context, t flow.Task, env flow.Env) (flow.Proof, error) {
	env = detect.Input(p.Recipe, env)
	switch {
	case t.Stage > p.blockStage:
		return p.detector.Run(ctx, t.Index, env)
	case t.Stage == p.blockStage:
		return p.runBlocks(ctx, t, env)
	case t.Stage == edgeStage:
		return nil, p.runEdge(ctx, t, env)
	}
	return nil, p.runDecimate(ctx, t.Index, env)
}

// Check has only detection left to check, since no other sum spans tasks.
func (p *program) Check(proofs [][]flow.Proof) error {
	if p.detector == nil {
		return nil
	}
	return p.detector.Check(proofs[p.blockStage], proofs[p.blockStage+1])
}
