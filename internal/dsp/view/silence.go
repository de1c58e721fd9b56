package view

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Silenced returns a program that reads the recipe's Zap.Silenced times as zeros.
func Silenced(program flow.Program, r *recipe.Recipe) flow.Program {
	if r.Zap == nil || len(r.Zap.Silenced) == 0 {
		return program
	}
	stored, _ := r.Stored(r.Input.Range(0, 1))
	return silenced{program, r.Zap.Silenced, stored.Coding.Plain().Bytes(1)}
}

type silenced struct {
	flow.Program
	times       []recipe.Range[int64]
	sampleBytes int64
}

func (p silenced) Run(ctx context.Context, task flow.Task, outer flow.Env) (flow.Proof, error) {
	return p.Program.Run(ctx, task, silencer{outer, p})
}

type silencer struct {
	flow.Env
	p silenced
}

func (e silencer) Read(ctx context.Context, read flow.Read, dst []byte) error {
	if err := e.Env.Read(ctx, read, dst); err != nil || read.Input != 0 {
		return err
	}
	box := read.Box
	for _, t := range recipe.Meeting(e.p.times, box.From, box.To) {
		signal.Gap{Stream: box.Stream, Streams: box.Streams, From: max(t.From, box.From), To: min(t.To, box.To)}.Clear(dst, box, e.p.sampleBytes)
	}
	return nil
}
