package worker

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/tile"
)

// backUp copies another node's tiles. This node then offers their tasks to a new driver as if it had run them.
func (w *Worker) backUp(ctx context.Context, b Backup) (any, error) {
	r, err := w.find(b.Run, b.Epoch)
	for i := 0; err == nil && i < len(b.Reports); i++ {
		err = w.copyTiles(ctx, r, b, b.Reports[i])
	}
	return nil, err
}

func (w *Worker) copyTiles(ctx context.Context, r *run, b Backup, report Report) error {
	_, running := w.gate.usage()
	if _, err := w.tiles.Shrink(w.Memory - running); err != nil {
		return err
	}
	parts, sizes := make([]flow.Part, report.Tiles), make([]int, report.Tiles)
	for i := range parts {
		parts[i] = flow.Part{Task: report.Task, Tile: i, Bytes: flow.Rest}
	}
	stage := &r.stages[report.Task.Stage]
	fetched, err := r.fetcher.Fetch(ctx, tile.Fetch{Parts: parts, Holders: slices.Repeat([]int{b.Holder}, len(parts)), Bytes: stage.KeepBytes / int64(stage.Tasks), Slow: func(int) {}})
	if err != nil {
		return err
	}
	defer fetched.Release()
	for i, data := range fetched.Data {
		sizes[i] = len(data)
	}
	set, tiles := tile.NewSet(sizes)
	for i, data := range fetched.Data {
		copy(tiles[i], data)
	}
	w.tiles.Put(r.String(), report.Task, b.Serial, set)
	w.mu.Lock()
	defer w.mu.Unlock()
	r.done[report.Task] = report
	return nil
}
