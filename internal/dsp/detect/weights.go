package detect

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// leaveOutGaps lowers the weights of the task's part by the input's gaps and ends.
func (a *Accumulator) leaveOutGaps(ctx context.Context) error {
	npol := a.d.recipe.Input.NPol
	for result, box := range a.part.Boxes {
		if box.Len() == 0 {
			continue
		}
		box.Stream, box.Streams = a.part.Channel*npol, a.part.Channels*npol
		invalid, err := weight.Find(ctx, a.d.recipe, result, box)
		if err != nil {
			return err
		}
		for channel := a.part.Channel; channel < a.part.Channel+a.part.Channels; channel++ {
			for fine, loss := range invalid.Losses(channel) {
				a.Lose(result, channel, fine, loss)
			}
			if err := ctx.Err(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Lose takes a loss from the weights of one of the channels that are made from an
// input channel, within the task's part. The recipe must be Weighted.
func (a *Accumulator) Lose(result, channel, fine int, loss weight.Loss) {
	d, sums, frame := a.d, &a.results[result], int64(a.d.Frame)
	cells := sums.group(int64(channel/d.Group)-a.groups.from, d.width)
	from, to := loss.Span()
	frames := span{max(from, 0), max(to, 0)}.cover(frame)
	for from, to := range a.part.Boxes[result].Clip(frames.from*frame, frames.to*frame).Runs() {
		c := cursor{frame: from / frame, average: int64(d.Average), fold: d.fold(result)}
		for from < to {
			sample, frames := c.next((to - from) / frame)
			cells[sums.cell(sample)*int64(d.width)+int64(d.streams+1+fine)] -= loss.Of(from, from+frames*frame) / float64(frame)
			from += frames * frame
		}
	}
}

// settleWeights turns each cell's losses into the weights that are left. It comes
// before the rounding to float32, which would swamp a small remainder.
func (a *Accumulator) settleWeights() {
	d := a.d
	for _, p := range a.results {
		for cells := p.sums; len(cells) > 0; cells = cells[d.width:] {
			frames, weights := cells[d.streams], cells[d.streams+1:d.width]
			for i, lost := range weights {
				weights[i] = max(0, frames+lost)
			}
		}
	}
}

// divisor returns the sum of the weights of the frames in one channel of a cell
// of the last stage, and the weight to store. Both are 0 if too little is valid.
func (d *Detector) divisor(cell []float64, channel int) (sum, stored float64) {
	whole := float64(d.Group) // a profile's weights count frames
	if d.Fold == nil {
		whole *= float64(d.Average)
	}
	switch {
	case d.weighted:
		sum = cell[d.streams+1+channel] * float64(d.Frame)
	case d.Fold != nil:
		sum = cell[d.streams] * float64(d.Frame)
	default:
		return whole, 1
	}
	if sum < recipe.MinWeight*whole {
		return 0, 0
	}
	return sum, sum / whole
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
