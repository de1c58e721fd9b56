package detect

import (
	"context"
	"iter"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// leaks finds the values of a result whose leak is over recipe.LeakLimit.
type leaks struct {
	recipe *recipe.Recipe
	result int
	*recipe.Detection
	finished
	sums []float64 // by sample, then probe
}

// clearLeaky sets to 0 each of some means, and its weight, whose leak is too great.
func clearLeaky(ctx context.Context, r *recipe.Recipe, result int, m finished) error {
	if !r.ChecksLeaks() {
		return nil
	}
	l := leaks{recipe: r, result: result, Detection: r.Results[result].Detection, finished: m}
	for samples := range m.batches(l.Detection) {
		// Channels that are made from one input channel share the search for its gaps.
		for from, frame := m.channels.from, int64(l.Frame); from < m.channels.to; {
			channels := span{from, min(m.channels.to, (from/frame+1)*frame)}
			if err := l.clear(ctx, channels, samples); err != nil {
				return err
			}
			from = channels.to
		}
	}
	return nil
}

// probes returns those that count for any of some samples of a channel.
func (l *leaks) probes(channel int64, samples span) []recipe.Probe {
	sparse := slices.ContainsFunc(l.weightsOf(channel, samples), func(w float32) bool { return w > 0 && l.IsSparse(validFrames(l.Detection, w)) })
	return l.recipe.Probes(&l.recipe.Results[l.result], int(channel), sparse)
}

// reach returns the longest of some probes.
func reach(probes []recipe.Probe) (most float64) {
	for _, p := range probes {
		most = max(most, p.Reach())
	}
	return most
}

// clear does some samples of channels that are made from the same input.
func (l *leaks) clear(ctx context.Context, channels, samples span) error {
	var margin int64
	for channel := channels.from; channel < channels.to; channel++ {
		margin = max(margin, int64(math.Ceil(reach(l.probes(channel, samples)))))
	}
	if margin == 0 {
		return nil
	}
	res, frame, npol := &l.recipe.Results[l.result], int64(l.Frame), l.recipe.Input.NPol
	first, frames := int(channels.from/frame)*l.Group, framesBehind(l.Detection, samples)
	// A gap is cut short at the ends of the box, which must therefore lie beyond every probe.
	box := signal.Box{Stream: first * npol, Streams: l.Group * npol, From: frames.from*frame - margin - 2, To: frames.to*frame + margin + 2}
	invalid, err := weight.Find(ctx, l.recipe, l.result, box)
	if err != nil || !invalid.HasGaps() {
		return err
	}
	edges := invalid.Edges(first)
	for channel := channels.from; channel < channels.to; channel++ {
		probes := l.probes(channel, samples)
		fine, n := int(channel%frame), int(samples.len())*len(probes)
		l.sums = slices.Grow(l.sums[:0], n)[:n]
		clear(l.sums)
		for input := first; input < first+l.Group; input++ {
			if input > first {
				edges = invalid.Edges(input)
			}
			from, to := res.Frames(input, fine)
			if l.add(edges(fine), probes, frames.clip(span{from, to}), samples); ctx.Err() != nil {
				return ctx.Err()
			}
		}
		limit := l.recipe.LeakLimit(res, int(channel))
		for i, w := range l.weightsOf(channel, samples) {
			valid, leak := validFrames(l.Detection, w), 0.0
			for p, sum := range l.sums[i*len(probes):][:len(probes)] {
				if !probes[p].Far || l.IsSparse(valid) {
					leak += probes[p].Share * math.Abs(sum)
				}
			}
			if leak > 0 && leak/float64(frame) > limit(valid) {
				l.clearValue(channel, samples.from+int64(i))
			}
		}
	}
	return nil
}

// add probes some edges, in those of some frames that fall in the samples.
func (l *leaks) add(edges iter.Seq[weight.Edge], probes []recipe.Probe, frames, samples span) {
	frame, margin := int64(l.Frame), reach(probes)
	before, after := make([]float64, len(probes)), make([]float64, len(probes))
	for edge := range edges {
		from, to := edge.Span(margin)
		near := span{max(from, 0), max(to, 0)}.cover(frame).clip(frames)
		edge.Probe(before, probes, near.from*frame)
		for at := (cursor{frame: near.from, average: int64(l.Average), fold: l.Fold}); at.frame < near.to; before, after = after, before {
			sample, _ := at.next(near.to - at.frame)
			if edge.Probe(after, probes, at.frame*frame); samples.has(sample) {
				for p, sums := 0, l.sums[int(sample-samples.from)*len(probes):]; p < len(probes); p++ {
					sums[p] += after[p] - before[p]
				}
			}
		}
	}
}
