package subbands

import (
	"iter"
	"math"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// innerFilters is the period with which the centres of the series repeat, modulo a cycle a frame, and so their filters.
const innerFilters = 5

// tables are what a job's split and join tasks share.
type tables struct {
	bank         *bank.Bank
	split        proof.Split
	join         proof.Join
	inner        [innerFilters]*proof.Filter
	bottom, top  *proof.Filter // for the two halves of series 0
	interpolator interpolator
}

// edgeBlock returns the length of the transform for each half of series 0. They ring for longer
// than the others, since they leave out the sliver.
func (c *cut) edgeBlock() int64 {
	return max(c.block, smoothAbove(c.hop+c.overlap(c.edgeRinging()), 128))
}

// newTables works on every core, since the node's tasks are all waiting for it.
func (c *cut) newTables() *tables {
	b := bank.New(bank.Voltages, c.series())
	t := &tables{bank: b, interpolator: newInterpolator(c.factor / c.step)}
	var all sync.WaitGroup
	all.Go(func() { t.split = proof.NewSplit(b, c.coding, c.Seed) })
	all.Go(func() { t.join = proof.NewJoin(b, c.Seed) })
	edge := bank.NewConvolver(int(c.edgeBlock()))
	all.Go(func() { t.bottom = proof.NewFilter(edge, 0, c.halfWeight, c.Seed) })
	all.Go(func() { t.top = proof.NewFilter(edge, 0, func(f float64) float64 { return c.halfWeight(-f) }, c.Seed) })
	inner := bank.NewConvolver(int(c.block))
	for s := range t.inner {
		all.Go(func() { t.inner[s] = proof.NewFilter(inner, b.Centre(s)*float64(c.step), bank.Weight, c.Seed) })
	}
	all.Wait()
	return t
}

// halfWeight is bank.Weight for the half of series 0 at the bottom of the band, less the sliver.
func (c *cut) halfWeight(f float64) float64 {
	if f <= 0 {
		return 0
	}
	if u := f * float64(c.factor) / float64(c.step); u < 0.5 { // and otherwise the taper is 0
		return bank.Weight(f) * (1 - edgeTaper(u))
	}
	return bank.Weight(f)
}

// A subband says how one series is filtered, for one box of a result. There is one more than there are
// series: the first is the half of series 0 at the bottom of the band, and the last the half at the top.
type subband struct {
	filter *proof.Filter
	series int
	// To make n frames of the box from number i on, filter the n + overlap frames of the series from
	// first + i on. The block then has a batch of history, and those frames.
	first, overlap int64
	phase          bank.Phase
}

// byFilter yields the sub-bands that share a filter one after another, so that its tables stay in cache.
func byFilter(plan []subband) iter.Seq2[int, subband] {
	return func(yield func(int, subband) bool) {
		for first := range innerFilters {
			for s := first; s < len(plan); s += innerFilters {
				if !yield(s, plan[s]) {
					return
				}
			}
		}
	}
}

// subbands fills dst for a box whose first sample is at a time.
func (p *program) subbands(dst []subband, g *group, c recipe.Chirp, start int64) {
	t, step, last := p.tables(), float64(p.step), p.series()
	for s := range dst {
		sub := subband{filter: t.inner[s%len(t.inner)], series: s % last}
		low, high, ringing := -bank.Support, bank.Support, int64(bank.Ringing)
		switch s {
		case 0:
			sub.filter, low, ringing = t.bottom, 0, p.edgeRinging()
		case last:
			sub.filter, high, ringing = t.top, 0, p.edgeRinging()
		}
		unshifted := t.bank.Phase(s, c.A, c.B, c.Delay, 0)
		a, b := unshifted.Delay(low)*step, unshifted.Delay(high)*step
		from := start + int64(math.Floor(min(a, b))) - (windowFrames+ringing)*p.step
		to := start + int64(math.Ceil(max(a, b))) + ringing*p.step

		lap := p.lap(g, from)
		sub.first = floorTo(from-lap, fft.Lanes*p.step) / p.step
		sub.overlap = ceilTo(to-lap, p.step)/p.step - sub.first
		// The block's input is this much later than its output.
		advance := sub.first*p.step + lap - (start - batch*p.step)
		whole := floorTo(advance, p.step)
		sub.phase = t.bank.Phase(s, c.A, c.B, c.Delay-float64(advance-whole), whole/p.step)
		sub.phase.Constant += c.Phase
		dst[s] = sub
	}
}
