package flow

import (
	"context"
	"slices"
)

// twice repeats the tasks of a program's last stages. Of 2n tasks, task n+i is the
// twin of task i, and needs the twins of the repeated tasks that task i needs.
type twice struct {
	Program
	stages []Stage
}

// Twice returns a program that computes both copies of the rows that it stores,
// and so sends neither. It repeats the last stage and, if that is Along, the Along
// stages just before it, so that no tiles of theirs pass between the copies.
func Twice(p Program) Program { return twice{p, TwiceStages(p.Stages())} }

// TwiceStages returns the stages that Twice would give a program with these.
func TwiceStages(stages []Stage) []Stage {
	stages = slices.Clone(stages)
	for i := range slices.Backward(stages) {
		s := &stages[i]
		s.Twins = true
		s.Tasks *= 2
		s.ReadBytes *= 2
		s.FetchBytes *= 2
		s.KeepBytes *= 2
		s.Seconds *= 2
		if !s.Along || i == 0 || !stages[i-1].Along {
			break
		}
	}
	return stages
}

// offset returns where a copy's tasks begin in a stage.
func (t twice) offset(stage, twin int) int {
	if !t.stages[stage].Twins {
		return 0
	}
	return twin * t.stages[stage].Tasks / 2
}

// original returns the task that one repeats, and which copy it makes, 0 or 1.
func (t twice) original(task Task) (_ Task, twin int) {
	if half := t.offset(task.Stage, 1); half > 0 && task.Index >= half {
		return Task{task.Stage, task.Index - half}, 1
	}
	return task, 0
}

func (t twice) Stages() []Stage { return t.stages }

func (t twice) Needs(task Task) []Need {
	task, twin := t.original(task)
	needs := slices.Clone(t.Program.Needs(task))
	for i, need := range needs {
		needs[i].From += t.offset(need.Stage, twin)
		needs[i].To += t.offset(need.Stage, twin)
	}
	return needs
}

func (t twice) Reads(task Task) []Read {
	task, _ = t.original(task)
	return t.Program.Reads(task)
}

func (t twice) Run(ctx context.Context, task Task, env Env) (Proof, error) {
	task, twin := t.original(task)
	if t.stages[task.Stage].Twins && task.Index%2 != twin { // by turns, since a node makes only one of the copies
		ctx = context.WithValue(ctx, twinChecksKey{}, true)
	}
	if twin == 1 {
		env = secondEnv{env, t}
	}
	return t.Program.Run(ctx, task, env)
}

type twinChecksKey struct{}

// TwinChecks reports whether a task may leave the checks of its arithmetic to its twin. Its mistakes still show, since
// the two copies of the rows must be equal. Invariant: it is true for only one of two twins.
func TwinChecks(ctx context.Context) bool { return ctx.Value(twinChecksKey{}) != nil }

// secondEnv turns a second twin's fetches to the second copy's tiles.
type secondEnv struct {
	Env
	program twice
}

func (e secondEnv) Fetch(ctx context.Context, parts []Part) ([][]byte, error) {
	parts = slices.Clone(parts)
	for i := range parts {
		parts[i].Index += e.program.offset(parts[i].Stage, 1)
	}
	return e.Env.Fetch(ctx, parts)
}

// Check checks the first twins and then the second, since either's rows may be kept.
func (t twice) Check(proofs [][]Proof) error {
	for twin := range 2 {
		some := slices.Clone(proofs)
		for stage := range some {
			if t.stages[stage].Twins {
				some[stage] = some[stage][t.offset(stage, twin):t.offset(stage, twin+1)]
			}
		}
		if err := t.Program.Check(some); err != nil {
			return err
		}
	}
	return nil
}
