package weight

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Apply lowers the weights of a box of a stored signal, laid out as its samples
// are, by the signal's gaps. Those that a filterbank or profile inherited are in
// its stored weights already, and those of a spectrum are times, not bins.
func Apply(ctx context.Context, m signal.Meta, read signal.GapReader, box signal.Box, weights []float32) error {
	if m.Kind == signal.Spectrum {
		return nil
	}
	sweeps, err := recipe.Sweeps(m)
	if err != nil {
		return err
	}
	near := box
	head, tail := recipe.Reach(sweeps)
	near.From, near.To = box.From-head, box.To+tail
	gaps, err := read(ctx, near)
	if err != nil || len(gaps) == 0 {
		return err
	}
	for i := range box.Streams {
		row := weights[int64(i)*box.Len():][:box.Len()]
		for _, g := range ofStream(gaps, box.Stream+i) {
			switch {
			case g.Inherited && m.Kind.Detected():
			case !g.Swept || sweeps == nil:
				clear(row[box.Index(g.From):box.Index(g.To)])
			default:
				lower(row, box, newLoss(g.From, g.To, sweeps[(box.Stream+i)/m.NPol], recipe.Passband{Low: -0.5, High: 0.5}, 1))
			}
		}
	}
	return nil
}

// lower takes a loss from the weights of one stream of a box.
func lower(row []float32, box signal.Box, loss Loss) {
	for from, to := range box.Clip(loss.Span()).Runs() {
		run := row[box.Index(from):][:to-from]
		for i := range run {
			sample := from + int64(i)
			run[i] = max(0, run[i]-float32(loss.Of(sample, sample+1)))
		}
	}
}
