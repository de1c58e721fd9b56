package fill

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// env is the world of one of the inner program's tasks.
type env struct {
	flow.Env
	program *program
	found   map[int][]run   // by the task that found them
	tallies map[int][]tally // by group
}

func (e *env) Fetch(ctx context.Context, parts []flow.Part) ([][]byte, error) {
	parts = slices.Clone(parts)
	for i := range parts {
		parts[i].Stage += ownStages
	}
	return e.Env.Fetch(ctx, parts)
}

func (e *env) Read(ctx context.Context, read flow.Read, dst []byte) error {
	if err := e.Env.Read(ctx, read, dst); err != nil || read.Input != 0 {
		return err
	}
	fill, err := e.fill(ctx, read.Box)
	for _, g := range fill {
		g.Clear(dst, read.Box, e.program.stored.Coding.Plain().Bytes(1))
	}
	return err
}

// Stream and Store fetch the runs that the stored box's gaps will need, since a task can't fetch while it stores.
func (e *env) Stream(ctx context.Context, result int, box signal.Box, form packed.Form) (flow.Writer, error) {
	if _, err := weight.Inherited(ctx, e.program.recipe, result, box); err != nil {
		return nil, err
	}
	return e.Env.Stream(ctx, result, box, form)
}

func (e *env) Store(ctx context.Context, result int, box signal.Box, data []byte) error {
	if _, err := weight.Inherited(ctx, e.program.recipe, result, box); err != nil {
		return err
	}
	return e.Env.Store(ctx, result, box, data)
}

// fill returns all that lies between a box's ends.
func (e *env) fill(ctx context.Context, box signal.Box) (fill []signal.Gap, _ error) {
	p := e.program
	first, end := box.SharedStreams(p.bounds)
	box = signal.Box{Stream: first, Streams: end - first, From: max(box.From, p.bounds.From), To: min(box.To, p.bounds.To)}
	if box.Streams <= 0 || box.From >= box.To {
		return nil, nil
	}
	var groups, tasks []int
	for group := (first - p.bounds.Stream) / p.streams; group <= (end-1-p.bounds.Stream)/p.streams; group++ {
		groups = append(groups, group)
		for time := (box.From - p.bounds.From) / p.samples; time <= (box.To-1-p.bounds.From)/p.samples; time++ {
			tasks = append(tasks, int(time)*p.groups+group)
		}
	}
	if err := fetchLacking(ctx, e, e.tallies, judgeStage, talliesTile, groups); err != nil {
		return nil, err
	}
	if err := fetchLacking(ctx, e, e.found, findStage, runsTile, tasks); err != nil {
		return nil, err
	}
	for _, task := range tasks {
		for _, r := range e.found[task] {
			if g, meets := r.gap().Clip(box); meets && e.census(g.Stream).Trusts(r.kind) {
				fill = append(fill, g)
			}
		}
	}
	return fill, nil
}

// fetchLacking adds to a task's copies of some tiles.
func fetchLacking[T record](ctx context.Context, e *env, copies map[int][]T, stage, tile int, tasks []int) error {
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(task int) bool { return copies[task] != nil })
	tiles, err := fetch[T](ctx, e.program, e.Env, stage, tile, tasks)
	for i, records := range tiles {
		copies[tasks[i]] = records
	}
	return err
}

// census returns that of a stream whose group has been fetched. A group has whole channels.
func (e *env) census(stream int) recipe.FillCensus {
	p := e.program
	return e.tallies[(stream-p.bounds.Stream)/p.streams][(stream-p.bounds.Stream)%p.streams].FillCensus
}

// gaps returns the fill of a box, but for that of a polarisation which is off.
func (e *env) gaps(ctx context.Context, box signal.Box) ([]signal.Gap, error) {
	fill, err := e.fill(ctx, box)
	return slices.DeleteFunc(fill, func(g signal.Gap) bool {
		return e.program.stored.NPol == 2 && e.census(g.Stream).IsOff(e.census(g.Stream^1))
	}), err
}
