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

// Twice returns a program that computes both copies of its results, and so
// sends neither. It returns p itself unless only p's last stage stores rows.
func Twice(p Program) Program {
	stages := slices.Clone(p.Stages())
	if slices.IndexFunc(stages, func(s Stage) bool { return s.StoreBytes > 0 }) != len(stages)-1 {
		return p
	}
	last := &stages[len(stages)-1]
	last.Twins = true
	last.Tasks *= 2
	last.ReadBytes *= 2
	last.FetchBytes *= 2
	last.Seconds *= 2
	return twice{p, stages}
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
