package weight

import (
	"iter"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Edge is the start or the end of a gap, as a straight ramp in the weights of one channel.
type Edge struct {
	// The ramp begins at sample at + offset.
	at             int64
	offset, length float64
	loss           float64 // how much more is lost after it, which is negative at a gap's end
	swept          bool
}

// Edges returns a function that yields those of the gaps and ends, in one of the channels made from an input channel.
// Swept gaps count for their own polarisation, whether or not they meet others.
func (v Invalid) Edges(channel int) func(fine int) iter.Seq[Edge] {
	plain, npol := v.plainOf(channel), v.recipe.Input.NPol
	var swept []signal.Gap
	for _, l := range v.laps {
		own := l.swept
		if v.recipe.Args.Edges == recipe.Wrap { // those beyond a lap are the next one's
			own = signal.ClipGaps(nil, own, v.recipe.Input.Range(l.from, l.to))
		}
		for pol := range npol {
			swept = append(swept, ofStream(own, channel*npol+pol)...)
		}
	}
	return func(fine int) iter.Seq[Edge] {
		return func(yield func(Edge) bool) {
			each := func(gaps []signal.Gap, chirp recipe.Chirp, share float64, swept bool) bool {
				e := newEdge(0, chirp, v.result.Detection.Passband(fine))
				offset, length := -e.delay-e.most, e.most-e.least
				return !slices.ContainsFunc(gaps, func(g signal.Gap) bool {
					return !yield(Edge{e.at + g.From, offset, length, share, swept}) || !yield(Edge{e.at + g.To, offset, length, -share, swept})
				})
			}
			if each(plain, v.result.ChirpOf(channel, fine), 1, false) && len(swept) > 0 {
				each(swept, v.result.SweepOf(channel, fine), 1/float64(npol), true)
			}
		}
	}
}

// Span returns the samples [from, to) that lie within a margin of the ramp.
func (e *Edge) Span(margin float64) (from, to int64) {
	return e.at + int64(math.Floor(e.offset-margin)), e.at + int64(math.Ceil(e.offset+e.length+margin))
}

// Probe sets, for each probe, how much more weight the samples before some sample lose when the probe moves the edge.
func (e *Edge) Probe(more []float64, probes []recipe.Probe, sample int64) {
	x := float64(sample-e.at) - e.offset
	for i := range probes {
		switch p := &probes[i]; {
		case p.Swept != e.swept:
			more[i] = 0
		case p.Spread == 0:
			more[i] = e.loss * (rampArea(x-p.Shift+p.Stretch, e.length+2*p.Stretch) - rampArea(x, e.length))
		case x <= -2*p.Spread || x >= e.length+2*p.Spread:
			more[i] = 0
		default: // A spread rounds the ramp's two corners. A ramp far shorter than it is as good as a step.
			length := e.length
			if least := 1e-5 * p.Spread; length < least {
				length = least
			}
			start := x + (length-e.length)/2
			more[i] = e.loss * (rounding(start, p.Spread) - rounding(start-length, p.Spread)) / (12 * p.Spread * length)
		}
	}
}

// rampArea integrates a ramp from 0 to 1, up to x samples after its start.
func rampArea(x, length float64) float64 {
	switch {
	case x <= 0:
		return 0
	case x < length:
		return x * x / (2 * length)
	}
	return x - length/2
}

// rounding integrates, up to x, what is added to max(x, 0) by taking its mean within a spread on each side. That is times 12 spreads, which saves a division.
func rounding(x, spread float64) float64 {
	var part float64
	if inside := spread - math.Abs(x); inside > 0 {
		part = inside * inside * inside
	}
	if x > 0 {
		return 2*spread*spread*spread - part
	}
	return part
}
