package view

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Silenced returns a program that reads the recipe's Zap.Silenced times, and its Emptied gaps, as zeros.
func Silenced(program flow.Program, r *recipe.Recipe) flow.Program {
	stored, _ := r.Stored(r.Input.Range(0, 1))
	p := silenced{Program: program, gaps: r.Emptied, sampleBytes: stored.Coding.Plain().Bytes(1)}
	if r.Zap != nil {
		p.times = r.Zap.Silenced
	}
	if p.times == nil && p.gaps == nil {
		return program
	}
	return p
}

type silenced struct {
	flow.Program
	times       []recipe.Range[int64]
	gaps        signal.GapReader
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
	if e.p.gaps == nil {
		return nil
	}
	gaps, err := e.p.gaps(ctx, box)
	for _, g := range gaps {
		g.Clear(dst, box, e.p.sampleBytes)
	}
	return err
}
