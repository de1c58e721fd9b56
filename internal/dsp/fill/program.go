package fill

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// readBytes is about how much a task of the first stage reads at a time, and taskBytes how much in all.
	readBytes, taskBytes = 1 << 20, 16 << 20
	// leastRow is the fewest samples that it reads of a stream, so that the margins cost little.
	leastRow = 1 << 12
	// runsBytes is the room that a task has for the runs that it finds or fetches.
	runsBytes = 256 << 10
	// secondsPerValue is the time to look at the samples once they are read.
	secondsPerValue = 0.1e-9
	// countBytes is the size of the proof of a task of the second stage, which counts the samples of its fill.
	countBytes = 8
)

// The stages that come before the inner program's.
const (
	findStage = iota
	judgeStage
	ownStages
)

// program is a stage that finds the runs, one that judges them, and then the stages of the inner program. Each task of the
// first takes some time of a group of streams, and those of one time are neighbours. Each of the second takes a group.
type program struct {
	inner  flow.Program
	recipe *recipe.Recipe
	rule   recipe.FillRule
	stored signal.Meta
	bounds signal.Box // all that the job reads
	seed   uint64
	stages []flow.Stage

	streams int   // in a task
	groups  int   // tasks for each time
	row     int64 // the samples of each stream in one read
	samples int64 // of each stream, in a task
}

// Program builds a program that reads the stored signal, and returns one in which
// the fill is among that signal's gaps. Unless the recipe FindsFill, it only builds the program.
func Program(r *recipe.Recipe, shape flow.Shape, build func(flow.Shape) (flow.Program, error)) (flow.Program, error) {
	if !r.FindsFill() {
		return build(shape)
	}
	shape.TaskMemory -= min(runsBytes, shape.TaskMemory/2)
	inner, err := build(shape)
	if err != nil {
		return nil, err
	}
	p := &program{inner: inner, recipe: r, rule: r.FillRule(), seed: shape.Seed}
	p.stored, p.bounds = r.Stored(r.Input.Range(0, r.Input.Samples))
	coding := p.stored.Coding.Plain()
	p.streams = min(p.bounds.Streams, int(readBytes/coding.Bytes(leastRow)))
	p.groups, p.row = fft.CeilDiv(p.bounds.Streams, p.streams), readBytes/coding.Bytes(int64(p.streams))
	p.samples = p.row * (taskBytes / readBytes)
	first := flow.Stage{
		Name: "fill", Tasks: p.groups * int(fft.CeilDiv(p.bounds.Len(), p.samples)), AtData: true, Broadcast: true,
		ReadBytes: p.stored.Coding.BoxBytes(p.bounds), Memory: p.roomBytes() + runsBytes,
		Seconds: secondsPerValue * float64(p.bounds.Len()*coding.Values()) * float64(p.bounds.Streams),
	}
	tallies := proof.SealBytes + int64(p.streams*tallyBytes)
	first.KeepBytes = int64(first.Tasks) * (proof.SealBytes + tallies)
	second := flow.Stage{
		Name: "judge", Tasks: p.groups, Broadcast: true, Memory: talliesAtOnce*tallies + runsBytes,
		FetchBytes: int64(first.Tasks) * tallies, KeepBytes: int64(p.groups) * tallies, Seconds: 1e-6 * float64(first.Tasks),
	}
	p.stages = append([]flow.Stage{first, second}, inner.Stages()...)
	for i := ownStages; i < len(p.stages); i++ {
		p.stages[i].Memory += runsBytes
	}
	return p, nil
}

func (p *program) roomBytes() int64 {
	return p.stored.Coding.Plain().Bytes(p.row+2*int64(p.rule.Least)) * int64(p.streams)
}

func (p *program) Stages() []flow.Stage { return p.stages }

// share returns the samples of a task of the first stage.
func (p *program) share(task int) signal.Box {
	skipped, from := task%p.groups*p.streams, p.bounds.From+int64(task/p.groups)*p.samples
	return signal.Box{
		Stream: p.bounds.Stream + skipped, Streams: min(p.streams, p.bounds.Streams-skipped),
		From: from, To: min(from+p.samples, p.bounds.To),
	}
}

func innerTask(t flow.Task) flow.Task { return flow.Task{Stage: t.Stage - ownStages, Index: t.Index} }

// Needs has every later task wait for the whole of the first two stages, since only the method knows which times lie behind its weights.
func (p *program) Needs(t flow.Task) []flow.Need {
	var needs []flow.Need
	for stage := range min(t.Stage, ownStages) {
		needs = append(needs, flow.Need{Stage: stage, To: p.stages[stage].Tasks})
	}
	if t.Stage < ownStages {
		return needs
	}
	for _, need := range p.inner.Needs(innerTask(t)) {
		need.Stage += ownStages
		needs = append(needs, need)
	}
	return needs
}

func (p *program) Reads(t flow.Task) []flow.Read {
	switch t.Stage {
	case findStage:
		return []flow.Read{{Box: widened(p.share(t.Index), p.rule, p.bounds)}}
	case judgeStage:
		return nil
	}
	return p.inner.Reads(innerTask(t))
}

func (p *program) Run(ctx context.Context, t flow.Task, outer flow.Env) (flow.Proof, error) {
	switch t.Stage {
	case findStage:
		return nil, p.survey(ctx, t, outer)
	case judgeStage:
		return p.judge(ctx, t, outer)
	}
	e := &env{Env: outer, program: p, found: map[int][]run{}, tallies: map[int][]tally{}}
	return p.inner.Run(recipe.WithFill(ctx, e.gaps), innerTask(t), e)
}

func (p *program) Check(proofs [][]flow.Proof) error {
	if slices.ContainsFunc(proofs[judgeStage], func(one flow.Proof) bool { return len(one) != countBytes }) {
		return proof.Failed("a task's proof is cut short")
	}
	return p.inner.Check(proofs[ownStages:])
}

// Share returns that of a job's input which is fill, and the proofs of the stages after those that sought it. They must have passed their Check.
func Share(r *recipe.Recipe, proofs [][]flow.Proof) (share float64, later [][]flow.Proof) {
	if !r.FindsFill() {
		return 0, proofs
	}
	if r.Search != nil {
		r = r.Search.Filterbank
	}
	all := r.Reads()
	for _, one := range proofs[judgeStage] {
		share += float64(binary.LittleEndian.Uint64(one)) / float64(all.Len()) / float64(all.Streams)
	}
	return share, proofs[ownStages:]
}

// Warning tells a user of such a share.
func Warning(share float64) string {
	return fmt.Sprintf("%.3g%% of the input is runs of one value, as a recorder writes for what it has lost, and was taken as absent", 100*share)
}
