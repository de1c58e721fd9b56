package weight

import (
	"context"
	"iter"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// origins yields where the input begins, in the transform's samples: at 0 or, if it
// wraps, at the start of each lap that a box touches.
func origins(r *recipe.Recipe, box signal.Box) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		if r.Gaps == nil {
			return
		}
		if r.Args.Edges != recipe.Wrap {
			yield(0)
			return
		}
		for origin := box.From - (box.From%r.Length+r.Length)%r.Length; origin < box.To; origin += r.Length {
			if !yield(origin) {
				return
			}
		}
	}
}

// lapGaps returns the gaps within a box of the transform's samples, of an input that begins at an origin.
func lapGaps(ctx context.Context, r *recipe.Recipe, box signal.Box, origin int64) ([]signal.Gap, error) {
	step := r.Step()
	box.From, box.To = step*(box.From-origin), step*(box.To-origin)
	gaps, err := r.Gaps(ctx, signal.Box{Stream: box.Stream, Streams: box.Streams, From: box.From, To: box.To})
	for i := range gaps {
		gaps[i].From, gaps[i].To = origin+gaps[i].From/step, origin+(gaps[i].To+step-1)/step
	}
	return gaps, err
}

// Invalid is the invalid input behind some voltages of a result that is to be detected.
// Its times are in the result's samples.
type Invalid struct {
	recipe *recipe.Recipe
	result *recipe.Result
	plain  []signal.Gap // the gaps that are not swept, and the times beyond the ends
	laps   []lap
	bites  map[biteKey]bite // nil unless there can be notches
}

// lap is one pass through the input, with its swept gaps. They may reach beyond it, and count only within it.
type lap struct {
	from, to int64
	swept    []signal.Gap
	notches  notches
}

// Find returns the gaps, and the times beyond the input's ends, that can touch a
// box of a result's voltages.
func Find(ctx context.Context, r *recipe.Recipe, result int, box signal.Box) (Invalid, error) {
	r, first := r.Whole()
	res := &r.Results[first+result]
	head, tail := res.Reach()
	box.From, box.To = res.First+box.From-head, res.First+box.To+tail
	v := Invalid{recipe: r, result: res}
	if r.Notches != nil && !r.DropsFrames() {
		v.bites = map[biteKey]bite{}
	}
	if r.Args.Edges != recipe.Wrap {
		v.plain = signal.ClipGaps(nil, []signal.Gap{
			{Streams: r.Input.Streams(), From: math.MinInt64, To: 0},
			{Streams: r.Input.Streams(), From: r.InputSamples(), To: math.MaxInt64},
		}, box)
	}
	for origin := range origins(r, box) {
		gaps, err := lapGaps(ctx, r, box, origin)
		if err != nil {
			return Invalid{}, err
		}
		l := lap{from: origin - res.First, to: origin + r.InputSamples() - res.First}
		if l.notches, err = findNotches(ctx, r, box, origin, res.First); err != nil {
			return Invalid{}, err
		}
		for _, g := range gaps {
			switch {
			case !g.Swept:
				v.plain = append(v.plain, Blanked(g, r.Input.NPol))
			case r.Args.Products == 4 && (g.Stream%2 != 0 || g.Streams%2 != 0):
				return Invalid{}, errs.Invalid.Errorf("the signal was dedispersed with a gap in only one polarisation, so its four products can't share a weight: use the recording, or --products 1")
			default:
				g.From, g.To = g.From-res.First, g.To-res.First
				l.swept = append(l.swept, g)
			}
		}
		v.laps = append(v.laps, l)
	}
	for i := range v.plain {
		v.plain[i].From, v.plain[i].To = v.plain[i].From-res.First, v.plain[i].To-res.First
	}
	v.plain = signal.MergeGaps(v.plain)
	return v, nil
}

// Blanked returns what detection leaves out for a gap that is not swept: those
// times in every polarisation of its channels, whose products then share a weight.
func Blanked(g signal.Gap, npol int) signal.Gap {
	first, end := g.Stream/npol*npol, (g.Stream+g.Streams+npol-1)/npol*npol
	return signal.Gap{Stream: first, Streams: end - first, From: g.From, To: g.To}
}

// Losses yields what the channels [first, end) of those made from one input channel lose,
// each with its number from first. A channel's losses add up: a negative one undoes what is counted twice.
func (v Invalid) Losses(channel, first, end int) iter.Seq2[int, Loss] {
	plain := v.plainOf(channel)
	return func(yield func(int, Loss) bool) {
		if v.gapLosses(channel, first, end, plain, v.result.Detection.Passband, yield) && v.bites != nil {
			v.notchLosses(channel, first, end, plain, yield)
		}
	}
}

// plainOf returns an input channel's gaps that are not swept. They are in every polarisation.
func (v Invalid) plainOf(channel int) []signal.Gap {
	return ofStream(v.plain, channel*v.recipe.Input.NPol)
}

// gapLosses yields what gaps and ends take from a band of each of those channels, and reports whether to go on.
func (v Invalid) gapLosses(channel, first, end int, plain []signal.Gap, band func(fine int) recipe.Passband, yield func(int, Loss) bool) bool {
	for fine := first; fine < end && len(plain) > 0; fine++ {
		origin := newEdge(0, v.result.ChirpOf(channel, fine), band(fine))
		for _, g := range plain {
			loss := Loss{origin, origin, 1}
			if loss.from.at, loss.to.at = origin.at+g.From, origin.at+g.To; !yield(fine-first, loss) {
				return false
			}
		}
	}
	for gap, valid := range v.swept(channel, plain) {
		for fine := first; fine < end; fine++ {
			gap.chirp, valid.chirp = v.result.SweepOf(channel, fine), v.result.ChirpOf(channel, fine)
			for loss := range overlap(valid, gap, band(fine), 1/float64(v.recipe.Input.NPol)) {
				if !yield(fine-first, loss) {
					return false
				}
			}
		}
	}
	return true
}

// swept pairs each swept gap of a channel's polarisations with each stretch of its lap that is not lost already.
func (v Invalid) swept(channel int, plain []signal.Gap) iter.Seq2[stretch, stretch] {
	npol := v.recipe.Input.NPol
	return func(yield func(gap, valid stretch) bool) {
		for _, l := range v.laps {
			valid := outside(plain, l.from, l.to)
			for pol := range npol {
				for _, g := range ofStream(l.swept, channel*npol+pol) {
					for _, s := range valid {
						if !yield(stretch{from: g.From, to: g.To}, s) {
							return
						}
					}
				}
			}
		}
	}
}

// outside returns the parts of [from, to) that lie in none of some gaps, which are in order.
func outside(gaps []signal.Gap, from, to int64) (parts []stretch) {
	for _, g := range gaps {
		if end := min(g.From, to); from < end {
			parts = append(parts, stretch{from: from, to: end})
		}
		from = max(from, g.To)
	}
	if from < to {
		parts = append(parts, stretch{from: from, to: to})
	}
	return parts
}

// ofStream returns one stream's gaps, with those that overlap joined.
func ofStream(gaps []signal.Gap, stream int) []signal.Gap {
	return signal.MergeGaps(signal.ClipGaps(nil, gaps, signal.Box{Stream: stream, Streams: 1, From: math.MinInt64, To: math.MaxInt64}))
}
