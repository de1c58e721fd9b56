// Package subbands dedisperses at a cost that hardly depends on the sweep, and
// gives the answer of one whole-length transform.
//
// The sweep within one of M sub-bands is only 1/M as long as the band's. The rest
// is a delay for each sub-band, and a delay is an index. So a polyphase bank splits
// the signal into series, overlap-save removes each series' own sweep, and the
// bank's adjoint joins them, each at its own delay.
//
// The response H has a step at the edge of the band, and so rings for ever. A smooth
// taper E, which is 1 at the edge and 0 beyond a narrow sliver, cuts the step out.
// The series carry H (1-E). H E is carried by the edge series, which is thousands
// of times shorter than the signal and gets a whole-length transform. The stages are:
//
//	decimate  Where the rows are stored, filter out the sliver (sliver.go).
//	edge      Apply H E to it (edge.go).
//	split     Split a stretch of the signal, and keep its series (series.go).
//	join      Filter and join the series, and store or detect (join.go).
//	(reduce)  Add up the detected power.
//
// If the sweep is short, each join task splits what it needs for itself, and there is
// no split stage. If streams are short, each takes one plain transform (whole.go),
// and there are no others. choose.go decides, and cut.go says what each task covers.
//
// Every step checks itself within its task, and all that passes between tasks is
// sealed with its place in the job.
package subbands

import (
	"context"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// The stages that come before the one that makes voltages, if a job has them.
const (
	decimateStage = iota
	edgeStage
	splitStage
)

type program struct {
	*cut
	stages       []flow.Stage
	voltageStage int
	detector     *detect.Detector // nil if voltages are stored

	// Tables are made by the first task that needs them.
	sliver     func() *sliver
	edgeFilter func() *edgeFilter
	tables     func() *tables
	wholeRow   func() *proof.Row
}

// New returns the program for a recipe, or an errs.Invalid error that says why
// sub-bands cannot compute it.
func New(recipe *recipe.Recipe, shape flow.Shape) (flow.Program, error) {
	switch detection := recipe.Results[0].Detection; {
	case recipe.Response != nil:
		return nil, refuse("a stored response may ring for the whole length of the signal")
	case len(recipe.Args.DMs) == 0:
		return nil, refuse("a whole spectrum depends on every sample")
	case detection != nil && detection.Frame > 1:
		return nil, refuse("they can't cut voltages into frames")
	}
	// What detection needs is known only once the job is cut, so leave it more
	// and more room.
	j := newJob(recipe, shape)
	for memory := shape.TaskMemory; ; memory -= memory/3 + 1 {
		c, err := j.bestCut(memory)
		if err != nil {
			return nil, err
		}
		if p := newProgram(c); p.stages[p.voltageStage].Memory <= shape.TaskMemory {
			return p, nil
		}
	}
}

func refuse(format string, args ...any) error {
	return errs.Invalid.Errorf("sub-bands can't do this job: "+format+"; use --method transpose", args...)
}

func newProgram(c *cut) *program {
	p := &program{
		cut: c, stages: c.outline(),
		sliver:     sync.OnceValue(c.newSliver),
		edgeFilter: sync.OnceValue(c.newEdgeFilter),
		tables:     sync.OnceValue(c.newTables),
		wholeRow:   sync.OnceValue(func() *proof.Row { return proof.NewRow(int(c.Length), c.Seed) }),
	}
	p.voltageStage = len(p.stages) - 1
	if !c.whole() {
		p.stages[decimateStage].Digests = p.stages[decimateStage].AtData
	}
	if c.detected() {
		voltages := &p.stages[p.voltageStage]
		p.detector = detect.New(c.Recipe, c.Shape, p.voltageStage, voltages.Tasks, func(task int) detect.Part { return c.part(task).Part })
		cost := p.detector.Cost()
		voltages.KeepBytes += cost.KeepBytes
		voltages.Seconds += cost.Seconds
		voltages.Memory += cost.Memory
		p.stages = append(p.stages, p.detector.Stage())
	}
	return p
}

func (p *program) Stages() []flow.Stage { return p.stages }

// Regions describes the last stage of a program that makes filterbanks.
func (p *program) Regions() detect.Regions { return p.detector.Regions() }

func (p *program) Needs(t flow.Task) []flow.Need {
	switch {
	case t.Stage > p.voltageStage:
		return p.detector.Needs(t.Index)
	case p.whole():
		return nil
	case t.Stage == p.voltageStage:
		return p.joinNeeds(p.part(t.Index))
	case t.Stage == edgeStage:
		return []flow.Need{{Stage: decimateStage, To: p.pieces, Tile: t.Index / len(p.Results)}}
	}
	return nil
}

func (p *program) Reads(t flow.Task) (reads []flow.Read) {
	var in window
	switch {
	case t.Stage == p.voltageStage:
		in = p.partWindow(p.part(t.Index))
	case t.Stage > p.voltageStage || t.Stage == edgeStage:
		return nil
	case t.Stage == decimateStage:
		return []flow.Read{{Box: p.piece(t.Index)}}
	default:
		in = p.splitWindow(t.Index)
	}
	for _, box := range p.storedBoxes(in) {
		reads = append(reads, flow.Read{Box: box})
	}
	return reads
}

func (p *program) Run(ctx context.Context, t flow.Task, env flow.Env) (flow.Proof, error) {
	env = detect.Input(p.Recipe, env)
	switch {
	case t.Stage > p.voltageStage:
		return p.detector.Run(ctx, t.Index, env)
	case t.Stage == p.voltageStage:
		return p.runVoltages(ctx, t.Index, env)
	case t.Stage == decimateStage:
		return nil, p.runDecimate(ctx, t.Index, env)
	case t.Stage == edgeStage:
		return nil, p.runEdge(ctx, t, env)
	}
	return nil, p.runSplit(ctx, t.Index, env)
}

func (p *program) runVoltages(ctx context.Context, task int, env flow.Env) (flow.Proof, error) {
	part, run := p.part(task), p.runJoin
	if p.whole() {
		run = p.runWhole
	}
	out := p.newOutput(ctx, task, part, env)
	if err := run(ctx, part, env, out); err != nil {
		return nil, err
	}
	return out.finish(ctx)
}

// Check has only detection left to check, since no other sum spans tasks.
func (p *program) Check(proofs [][]flow.Proof) error {
	if p.detector == nil {
		return nil
	}
	return p.detector.Check(proofs[p.voltageStage], proofs[p.voltageStage+1])
}
