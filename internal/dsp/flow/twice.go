package flow

import (
	"context"
	"slices"
)

// twice runs each task of a program's last stage as two twins, 2i and 2i+1.
// No task needs the last stage's tiles, so Needs keep their numbers.
type twice struct {
	Program
	stages []Stage
}

// Twice returns a program whose last stage computes both copies of the rows
// that it stores, and so sends neither.
func Twice(p Program) Program { return twice{p, TwiceStages(p.Stages())} }

// TwiceStages returns the stages that Twice would give a program with these.
func TwiceStages(stages []Stage) []Stage {
	stages = slices.Clone(stages)
	last := &stages[len(stages)-1]
	last.Twins = true
	last.Tasks *= 2
	last.ReadBytes *= 2
	last.FetchBytes *= 2
	last.Seconds *= 2
	return stages
}

func (t twice) original(task Task) Task {
	if t.stages[task.Stage].Twins {
		task.Index /= 2
	}
	return task
}

func (t twice) Stages() []Stage        { return t.stages }
func (t twice) Needs(task Task) []Need { return t.Program.Needs(t.original(task)) }
func (t twice) Reads(task Task) []Read { return t.Program.Reads(t.original(task)) }

func (t twice) Run(ctx context.Context, task Task, env Env) (Proof, error) {
	return t.Program.Run(ctx, t.original(task), env)
}

// Check checks the first twins and then the second, since either's rows may be kept.
func (t twice) Check(proofs [][]Proof) error {
	last := len(proofs) - 1
	for twin := range 2 {
		var some []Proof
		for i := twin; i < len(proofs[last]); i += 2 {
			some = append(some, proofs[last][i])
		}
		if err := t.Program.Check(append(proofs[:last:last], some)); err != nil {
			return err
		}
	}
	return nil
}
