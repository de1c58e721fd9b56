package detect

import (
	"context"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// byPart has a quantity for each part of a channel's band.
type byPart [recipe.BandParts]float64

// balance finds the values of one channel of a result whose imbalance is over recipe.MostImbalance.
type balance struct {
	recipe          *recipe.Recipe
	result, channel int
	*recipe.Detection
	dead map[int]bool // nil until it is needed
}

// clearImbalanced sets to 0 each of some means, and its weight, whose imbalance is too great.
func clearImbalanced(ctx context.Context, r *recipe.Recipe, result int, m finished) error {
	res := &r.Results[result]
	for channel := m.channels.from; channel < m.channels.to; channel++ {
		b := balance{recipe: r, result: result, channel: int(channel), Detection: res.Detection}
		if !r.ChecksBalance(res, b.channel) {
			continue
		}
		for samples := range m.batches(b.Detection) {
			found, err := b.imbalanced(ctx, samples, m.weightsOf(channel, samples))
			if err != nil {
				return err
			}
			for _, sample := range found {
				m.clearValue(channel, sample)
			}
		}
	}
	return nil
}

// imbalanced returns those of some samples that are to be cleared, given their weights.
func (b *balance) imbalanced(ctx context.Context, samples span, weights []float32) (found []int64, _ error) {
	around, bins := samples, int64(1)
	if b.Fold != nil {
		bins = int64(b.Fold.Bins)
		subints := samples.cover(bins)
		around = span{subints.from * bins, subints.to * bins}
	} else if !slices.ContainsFunc(weights, func(w float32) bool { return w > 0 && w < 1 }) {
		return nil, nil
	}
	excess, err := b.excessLosses(ctx, around)
	if excess == nil {
		return nil, err
	}
	for first := around.from; first < around.to; first += bins {
		// What all of a sub-integration's bins share only moves its baseline.
		cells, shared := excess[first-around.from:][:bins], byPart{}
		for i := 0; i < len(cells) && b.Fold != nil; i++ {
			for cut, frames := range cells[i] {
				shared[cut] += frames / float64(bins)
			}
		}
		for sample := max(first, samples.from); sample < min(first+bins, samples.to); sample++ {
			var own, unshared float64
			for cut, frames := range cells[sample-first] {
				own, unshared = max(own, math.Abs(frames)), max(unshared, math.Abs(frames-shared[cut]))
			}
			valid := validFrames(b.Detection, weights[sample-samples.from])
			if worst := min(own, unshared); worst > 0 && valid > 0 && worst/valid > b.recipe.MostImbalance(&b.recipe.Results[b.result], b.channel, valid) {
				found = append(found, sample)
			}
		}
	}
	return found, nil
}

// excessLosses returns, for each of some samples, how many more frames than their share the parts up to each cut have lost.
// A profile's samples are whole sub-integrations. It returns nil if none has lost any.
func (b *balance) excessLosses(ctx context.Context, samples span) (_ []byPart, err error) {
	r, frame, frames := b.recipe, int64(b.Frame), framesBehind(b.Detection, samples)
	if b.dead == nil {
		if b.dead, err = weight.DeadChannels(ctx, r, b.channel); err != nil {
			return nil, err
		}
	}
	streams := b.Group * r.Input.NPol
	invalid, err := weight.Find(ctx, r, b.result, signal.Box{Stream: b.channel / b.Frame * streams, Streams: streams, From: frames.from * frame, To: frames.to * frame})
	if err != nil || !invalid.HasGaps() && len(b.dead) == 0 {
		return nil, err
	}
	return b.sumExcess(ctx, invalid.Parts(b.channel, b.dead), samples, frames)
}

// sumExcess is excessLosses, given the channel's parts and the samples' frames.
func (b *balance) sumExcess(ctx context.Context, parts []weight.Part, samples, frames span) ([]byPart, error) {
	frame, blackouts := int64(b.Frame), b.blackouts(parts)
	share := float64(b.Group) / float64(len(parts)*b.Frame) // of an input channel's frame, in one sample of a part
	var widths byPart
	lost := make([]byPart, samples.len())
	for i, part := range parts {
		place := i * recipe.BandParts / len(parts)
		if part.Live {
			widths[place]++
		}
		kept := b.kept(part).clip(frames)
		for loss := range part.Losses {
			from, to := loss.Span()
			for run, blackout := range splitBy(blackouts, span{max(from, 0), max(to, 0)}.cover(frame).clip(kept)) {
				for at := (cursor{frame: run.from, average: int64(b.Average), fold: b.Fold}); !blackout && at.frame < run.to; {
					sample, n := at.next(run.to - at.frame)
					lost[sample-samples.from][place] += loss.Of((at.frame-n)*frame, at.frame*frame) * share
				}
			}
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	widths.accumulate()
	const last = recipe.BandParts - 1
	for i := range lost {
		lost[i].accumulate()
		for cut := range lost[i] {
			lost[i][cut] -= lost[i][last] * widths[cut] / widths[last]
		}
	}
	return lost, nil
}

// blackouts returns frames that every part has lost whole. They add no excess, so the length of a gap need cost nothing.
func (b *balance) blackouts(parts []weight.Part) (all []weight.Frames) {
	frame, keptByAll := int64(b.Frame), span{0, math.MaxInt64}
	for _, part := range parts {
		keptByAll = keptByAll.clip(b.kept(part))
	}
	for _, out := range weight.Blackouts(parts) {
		if whole := keptByAll.clip(span{fft.CeilDiv(max(out.From, 0), frame), out.To / frame}); whole.len() > 0 {
			all = append(all, weight.Frames{From: whole.from, To: whole.to})
		}
	}
	return all
}

// kept returns the frames that count in a part.
func (b *balance) kept(part weight.Part) (s span) {
	s.from, s.to = b.recipe.Results[b.result].Frames(part.Channel, part.Fine)
	return s
}

// accumulate replaces each quantity by the sum up to and including it.
func (p *byPart) accumulate() {
	for i := 1; i < len(p); i++ {
		p[i] += p[i-1]
	}
}
