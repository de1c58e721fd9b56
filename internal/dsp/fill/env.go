package fill

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// env is the world of one of the inner program's tasks.
type env struct {
	flow.Env
	program *program
	tiles   map[int][]signal.Gap // by the task that found them
}

func (e *env) Fetch(ctx context.Context, parts []flow.Part) ([][]byte, error) {
	parts = slices.Clone(parts)
	for i := range parts {
		parts[i].Stage++
	}
	return e.Env.Fetch(ctx, parts)
}

func (e *env) Read(ctx context.Context, read flow.Read, dst []byte) error {
	if err := e.Env.Read(ctx, read, dst); err != nil || read.Input != 0 {
		return err
	}
	runs, err := e.runs(ctx, read.Box)
	for _, run := range runs {
		run.Clear(dst, read.Box, e.program.stored.Coding.Plain().Bytes(1))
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

// runs returns all the fill between a box's ends.
func (e *env) runs(ctx context.Context, box signal.Box) (runs []signal.Gap, _ error) {
	p := e.program
	first, end := box.SharedStreams(p.bounds)
	box = signal.Box{Stream: first, Streams: end - first, From: max(box.From, p.bounds.From), To: min(box.To, p.bounds.To)}
	if box.Streams <= 0 || box.From >= box.To {
		return nil, nil
	}
	var tasks []int
	for time := (box.From - p.bounds.From) / p.samples; time <= (box.To-1-p.bounds.From)/p.samples; time++ {
		for group := (first - p.bounds.Stream) / p.streams; group <= (end-1-p.bounds.Stream)/p.streams; group++ {
			tasks = append(tasks, int(time)*p.groups+group)
		}
	}
	if err := e.fetch(ctx, tasks); err != nil {
		return nil, err
	}
	for _, task := range tasks {
		runs = signal.ClipGaps(runs, e.tiles[task], box)
	}
	return runs, nil
}

// fetch gets the tiles that it lacks of some tasks.
func (e *env) fetch(ctx context.Context, tasks []int) error {
	var parts []flow.Part
	for _, task := range tasks {
		if _, has := e.tiles[task]; !has {
			parts = append(parts, flow.Part{Task: flow.Task{Index: task}, Bytes: flow.Rest})
		}
	}
	if len(parts) == 0 {
		return nil
	}
	tiles, err := e.Env.Fetch(ctx, parts)
	if err != nil {
		return err
	}
	for i, tile := range tiles {
		data, err := proof.Open(tile, e.program.labels(parts[i].Index)...)
		if err != nil {
			return err
		}
		var runs []signal.Gap
		for run := range slices.Chunk(signal.As[int64](data), runBytes/8) {
			runs = append(runs, signal.Gap{Stream: int(run[0]), Streams: 1, From: run[1], To: run[2]})
		}
		e.tiles[parts[i].Index] = runs
	}
	return nil
}

// gaps returns the fill of a box that counts as gaps. It leaves out what a polarisation that is off has alone.
func (e *env) gaps(ctx context.Context, box signal.Box) (gaps []signal.Gap, _ error) {
	p := e.program
	if p.stored.NPol != 2 {
		return e.runs(ctx, box)
	}
	first, end := box.Stream/2*2, (box.Stream+box.Streams+1)/2*2
	runs, err := e.runs(ctx, signal.Box{Stream: first, Streams: end - first, From: box.From, To: box.To})
	if err != nil || len(runs) == 0 {
		return nil, err
	}
	start := signal.Box{Stream: first, Streams: end - first, From: p.bounds.From, To: min(p.bounds.From+recipe.FillSurvey, p.bounds.To)}
	early, err := e.runs(ctx, start)
	filled, byStream := map[int]int64{}, map[int][]span{}
	for _, run := range early {
		filled[run.Stream] += run.To - run.From
	}
	for _, run := range runs {
		byStream[run.Stream] = append(byStream[run.Stream], span{From: run.From, To: run.To})
	}
	for stream := range byStream {
		byStream[stream] = recipe.Joined(byStream[stream], 0)
	}
	for _, run := range runs {
		other := run.Stream ^ 1
		if off := 2*filled[run.Stream] > start.Len() && 2*filled[other] <= start.Len(); !off {
			gaps = append(gaps, run)
			continue
		}
		for _, s := range recipe.Meeting(byStream[other], run.From, run.To) {
			gaps = append(gaps, signal.Gap{Stream: run.Stream, Streams: 1, From: max(s.From, run.From), To: min(s.To, run.To)})
		}
	}
	return signal.ClipGaps(gaps[:0], gaps, signal.Box{Stream: box.Stream, Streams: box.Streams, From: box.From, To: box.To}), err
}
