package weight

import (
	"context"
	"iter"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// inputGaps returns the input's gaps within a box of the transform's samples. If
// the input wraps, so do they.
func inputGaps(ctx context.Context, r *recipe.Recipe, box signal.Box) (all []signal.Gap, err error) {
	if r.Gaps == nil {
		return nil, nil
	}
	step := int64(1)
	if r.Halved() {
		step = 2
	}
	read := func(from, to, origin int64) error {
		gaps, err := r.Gaps(ctx, signal.Box{Stream: box.Stream, Streams: box.Streams, From: step * from, To: step * to})
		for _, g := range gaps {
			g.From, g.To = origin+g.From/step, origin+(g.To+step-1)/step
			all = append(all, g)
		}
		return err
	}
	if r.Args.Edges != recipe.Wrap {
		err = read(box.From, box.To, 0)
		return all, err
	}
	for origin := box.From - (box.From%r.Length+r.Length)%r.Length; origin < box.To && err == nil; origin += r.Length {
		err = read(max(0, box.From-origin), min(r.Length, box.To-origin), origin)
	}
	return all, err
}

// Invalid is the invalid input behind some voltages of a result that is to be detected.
type Invalid struct {
	recipe *recipe.Recipe
	result *recipe.Result
	gaps   []signal.Gap // in the result's samples
}

// Find returns the gaps, and the times beyond the input's ends, that can touch a
// box of a result's voltages.
func Find(ctx context.Context, r *recipe.Recipe, result int, box signal.Box) (Invalid, error) {
	r, first := r.Whole()
	res := &r.Results[first+result]
	head, tail := res.Reach()
	box.From, box.To = res.First+box.From-head, res.First+box.To+tail
	gaps, err := inputGaps(ctx, r, box)
	if err != nil {
		return Invalid{}, err
	}
	if r.Args.Edges != recipe.Wrap {
		gaps = signal.ClipGaps(gaps, []signal.Gap{
			{Streams: r.Input.Streams(), From: math.MinInt64, To: 0},
			{Streams: r.Input.Streams(), From: r.InputSamples(), To: math.MaxInt64},
		}, box)
	}
	for i := range gaps {
		g := &gaps[i]
		g.From, g.To = g.From-res.First, g.To-res.First
		if !g.Swept {
			*g = Blanked(*g, r.Input.NPol)
		}
	}
	gaps = signal.MergeGaps(gaps)
	if r.Args.Products == 4 && slices.ContainsFunc(gaps, func(g signal.Gap) bool { return g.Stream%2 != 0 || g.Streams%2 != 0 }) {
		return Invalid{}, errs.Invalid.Errorf("the signal was dedispersed with a gap in only one polarisation, so its four products can't share a weight: use the recording, or --products 1")
	}
	return Invalid{r, res, gaps}, nil
}

// Blanked returns what detection leaves out for a gap that is not swept: those
// times in every polarisation of its channels, whose products then share a weight.
func Blanked(g signal.Gap, npol int) signal.Gap {
	first, end := g.Stream/npol*npol, (g.Stream+g.Streams+npol-1)/npol*npol
	return signal.Gap{Stream: first, Streams: end - first, From: g.From, To: g.To}
}

// Losses yields what the channels that are made from one input channel lose, each
// with its number within the frame. A channel's losses add up.
func (v Invalid) Losses(channel int) iter.Seq2[int, Loss] {
	npol, d := v.recipe.Input.NPol, v.result.Detection
	return func(yield func(int, Loss) bool) {
		for pol := range npol {
			for _, g := range ofStream(v.gaps, channel*npol+pol) {
				chirpOf, share := v.result.SweepOf, 1/float64(npol)
				if !g.Swept {
					if chirpOf, share = v.result.ChirpOf, 1; pol > 0 {
						continue // it is in every polarisation
					}
				}
				for fine := range d.Frame {
					if !yield(fine, newLoss(g.From, g.To, chirpOf(channel, fine), d.Passband(fine), share)) {
						return
					}
				}
			}
		}
	}
}

// ofStream returns one stream's gaps, with those that overlap joined.
func ofStream(gaps []signal.Gap, stream int) []signal.Gap {
	return signal.MergeGaps(signal.ClipGaps(nil, gaps, signal.Box{Stream: stream, Streams: 1, From: math.MinInt64, To: math.MaxInt64}))
}

// Inherited returns the gaps to keep with one stored box of a result. Over all
// its boxes, each stream gets each of the input's gaps once.
func Inherited(ctx context.Context, r *recipe.Recipe, result int, box signal.Box) ([]signal.Gap, error) {
	res := &r.Results[result]
	m := res.Meta
	if box = m.SamplesIn(box); r.Gaps == nil || box.Streams == 0 {
		return nil, nil
	}
	// One stored sample stands for so many voltages, and so many streams of the input make so many of the result.
	voltages, from, made := int64(1), 1, 1
	if d := res.Detection; d != nil {
		voltages, from, made = int64(d.Frame)*int64(d.Average), d.Group*r.Input.NPol, d.Frame*d.Products
		if d.Fold != nil {
			voltages = int64(d.Frame) * d.Fold.Subint
		}
	}
	bins := int64(max(1, m.Bins)) // a profile's samples divide the time of a sub-integration evenly
	place := func(voltage int64) float64 { return float64(voltage-res.First) * float64(bins) / float64(voltages) }

	head, tail := res.Reach()
	near := signal.Box{Stream: box.Stream / made * from, From: res.First + box.From/bins*voltages - head, To: res.First + (box.To+bins-1)/bins*voltages + tail}
	near.Streams = (box.Stream+box.Streams+made-1)/made*from - near.Stream
	gaps, err := inputGaps(ctx, r, near)
	if err != nil {
		return nil, err
	}
	own := m.GapBounds(box.From, box.To)
	own.Stream, own.Streams = box.Stream, box.Streams
	var kept []signal.Gap
	for _, g := range gaps {
		switch {
		case g.Swept || res.Chirps == nil:
		case r.Input.Dedispersed == nil:
			g.Swept = true
		default:
			// It arose after an earlier dedispersion, so the result's DM doesn't give its
			// sweep. It grows to hold every sample that it touches.
			head, tail := recipe.Reach(res.Chirps)
			g.From, g.To = g.From-tail, g.To+head
		}
		g.Weighed = r.StoresWeights()
		g.Inherited, g.From, g.To = true, int64(math.Floor(place(g.From))), int64(math.Ceil(place(g.To)))
		g.Stream, g.Streams = g.Stream/from*made, ((g.Stream+g.Streams+from-1)/from-g.Stream/from)*made
		if g, ok := g.Clip(own); ok {
			kept = append(kept, g)
		}
	}
	// Stripes share their range, so a gap goes to the one that holds its start.
	return slices.DeleteFunc(signal.MergeGaps(kept), func(g signal.Gap) bool {
		start := max(box.From, min(g.From, box.To-1))
		return box.Clip(start, start+1).Len() == 0
	}), nil
}
