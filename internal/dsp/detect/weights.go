package detect

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// leaveOutGaps lowers the weights of the task's part by the input's gaps and ends.
func (a *Accumulator) leaveOutGaps(ctx context.Context) error {
	npol := a.d.recipe.Input.NPol
	for result := range a.part.All() {
		box := a.d.covered(result, a.part)
		if box.Len() == 0 {
			continue
		}
		box.Stream, box.Streams = a.part.Channel*npol, a.part.Channels*npol
		invalid, err := weight.Find(ctx, a.d.recipe, result, box)
		if err != nil {
			return err
		}
		for channel := a.part.Channel; channel < a.part.Channel+a.part.Channels; channel++ {
			for _, loss := range invalid.Losses(channel, 0, 1) {
				a.lose(result, channel, loss)
			}
			if err := ctx.Err(); err != nil {
				return err
			}
		}
	}
	return nil
}

// lose takes a loss from the weights of an input channel, within the task's part.
func (a *Accumulator) lose(result, channel int, loss weight.Loss) {
	d, sums := a.d, a.sumsOf(result)
	cells := sums.group(int64(channel/d.Group)-a.groups.from, d.width)
	for from, to := range d.placed(result, channel, a.part.Box(result)).Clip(loss.Span()).Runs() {
		c := cursor{frame: from, average: int64(d.Average), fold: d.fold(result)}
		for from < to {
			sample, n := c.next(to - from)
			cells[sums.cell(sample)*int64(d.width)+int64(d.Products+1)] -= loss.Of(from, from+n)
			from += n
		}
	}
}

// settleWeights turns each cell's loss into the weight that is left. It comes
// before the rounding to float32, which would swamp a small remainder. A stop band in a
// strong channel can take more than all of its weight, which the cell's other channels make up.
func (a *Accumulator) settleWeights() {
	d := a.d
	for _, p := range a.results {
		for cells := p.sums; len(cells) > 0; cells = cells[d.width:] {
			cells[d.Products+1] = cells[d.Products] + cells[d.Products+1]
		}
	}
}

// lowered returns the part of a box of weights, from the first time at which any is
// not 1 to the last, and moves its rows to the front. The rest need not be stored.
func lowered(box signal.Box, weights []float32) (signal.Box, []float32) {
	n := int(box.Len())
	first, end := n, 0
	for row := range box.Streams {
		for i, w := range weights[row*n:][:n] {
			if w != 1 {
				first, end = min(first, i), max(end, i+1)
			}
		}
	}
	kept := max(0, end-first)
	for row := range box.Streams {
		copy(weights[row*kept:], weights[row*n+first:][:kept])
	}
	return box.Clip(box.From+int64(first), box.From+int64(end)), weights[:box.Streams*kept]
}
