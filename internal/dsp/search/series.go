package search

import (
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// storeSeries is the search stage of a job that stores its series. They are scaled so that the noise of all channels has a deviation of 1.
func (p *program) storeSeries(ctx context.Context, w pulse.Work, env flow.Env) error {
	box := signal.Box{Stream: w.Batch.From, Streams: w.Batch.To - w.Batch.From, From: w.From, To: w.To}.Clip(p.Stored.From, p.Stored.To)
	n := box.Len()
	if n == 0 {
		return nil
	}
	searcher, err := p.fetchLevels(ctx, env, w)
	if err != nil {
		return err
	}
	data := env.Scratch(int(signal.Float32.BoxBytes(box)))
	scale := float32(1 / (recipe.LevelsPerDeviation * math.Sqrt(float64(p.channels()))))
	for block := w.From; block < w.To; block += recipe.SearchBlock {
		part := box.Clip(block, block+recipe.SearchBlock)
		if part.Len() == 0 {
			continue
		}
		err := searcher.Series(w.Batch, block, func(trial int, series []int32) {
			row := signal.As[float32](data)[int64(trial-box.Stream)*n+part.From-box.From:]
			for t, sum := range series[part.From-block : part.To-block] {
				row[t] = scale * float32(sum)
			}
		})
		if err != nil {
			return err
		}
	}
	return proof.Store(ctx, env, 0, box.Moved(0, -p.Stored.From), data)
}
