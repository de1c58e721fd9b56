package weight

import (
	"context"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Inherited returns the gaps to keep with one stored box of a result. Over all
// its boxes, each stream gets each of the input's gaps once.
//
// Stripes share their range. Each takes the gaps of as many consecutive samples as it has, so that it need not look at the others'.
func Inherited(ctx context.Context, r *recipe.Recipe, result int, box signal.Box) ([]signal.Gap, error) {
	if box.Stride == 0 {
		return inheritedIn(ctx, r, result, box)
	}
	length, first := box.To-box.From, ((box.Offset-box.From)%box.Stride+box.Stride)%box.Stride
	start := func(phase int64) int64 { return box.From + length/box.Stride*phase + min(length%box.Stride, phase) }
	var all []signal.Gap
	for _, phases := range [][2]int64{{0, max(0, first+box.Run-box.Stride)}, {first, min(first+box.Run, box.Stride)}} {
		share := signal.Box{Stream: box.Stream, Streams: box.Streams, From: start(phases[0]), To: start(phases[1])}
		if share.Len() == 0 {
			continue
		}
		gaps, err := inheritedIn(ctx, r, result, share)
		if err != nil {
			return nil, err
		}
		all = append(all, gaps...)
	}
	return all, nil
}

// inheritedIn is Inherited for a box with no stride.
func inheritedIn(ctx context.Context, r *recipe.Recipe, result int, box signal.Box) ([]signal.Gap, error) {
	res := &r.Results[result]
	m := res.Meta
	if m.Kind == signal.Series {
		return seriesGaps(ctx, r.Search, box)
	}
	if box = m.SamplesIn(box); r.Gaps == nil || box.Streams == 0 {
		return nil, nil
	}
	// So many voltages make so many stored samples, and so many streams of the input make so many of the result.
	voltages, samples, from, made := 1.0, int64(1), 1, 1
	origin := res.First // the voltage at sample 0
	if d := res.Detection; d != nil {
		voltages, from, made = float64(d.Frame)*float64(d.Average), d.Group*r.Input.NPol, d.Frame*d.Products
		if d.Fold != nil { // a profile's samples divide the time of a sub-integration evenly
			voltages, samples = float64(d.Frame)*d.Fold.Mean, int64(m.Bins)
			origin -= int64(d.Frame) * d.Fold.Early
		}
	}
	place := func(voltage int64) float64 { return float64(voltage-origin) * float64(samples) / voltages }
	voltageAt := func(unit int64) int64 { return origin + int64(float64(unit)*voltages) }

	head, tail := res.Reach()
	near := signal.Box{Stream: box.Stream / made * from, From: voltageAt(box.From/samples) - head, To: voltageAt((box.To+samples-1)/samples) + tail}
	near.Streams = (box.Stream+box.Streams+made-1)/made*from - near.Stream
	gaps, err := movedGaps(ctx, r, res, near)
	if err != nil {
		return nil, err
	}
	own := m.GapBounds(box.From, box.To)
	own.Stream, own.Streams = box.Stream, box.Streams
	kept := gaps[:0]
	for _, g := range gaps {
		g.Weighed = r.StoresWeights() || g.Weighed && m.HoldsWeights()
		g.Inherited, g.From, g.To = true, int64(math.Floor(place(g.From))), int64(math.Ceil(place(g.To)))
		g.Stream, g.Streams = g.Stream/from*made, ((g.Stream+g.Streams+from-1)/from-g.Stream/from)*made
		g.Alternate = g.Alternate && res.Detection == nil
		if g, ok := m.Counted(g); ok {
			kept = signal.ClipGaps(kept, []signal.Gap{g}, own)
		}
	}
	return signal.MergeGaps(kept), nil
}

// movedGaps returns the gaps near a box of the transform's samples, where the job's chirps and its response put them.
func movedGaps(ctx context.Context, r *recipe.Recipe, res *recipe.Result, box signal.Box) (gaps []signal.Gap, err error) {
	if r.DelaysGaps() && r.Args.Delays == nil {
		return nil, errs.Internal.Errorf("the response's delays have not been measured")
	}
	if r.KeepsSweeps(res) {
		if gaps, err = inputGaps(ctx, r, res, box); err != nil {
			return nil, err
		}
	}
	for i := range gaps {
		switch g := &gaps[i]; {
		case g.Swept || res.Chirps == nil:
		case r.Input.Dedispersed == nil:
			g.Swept = true
		default:
			// It arose after an earlier dedispersion, so the result's DM doesn't give its
			// sweep. It grows to hold every sample that it touches.
			head, tail := r.Touched(res.Chirps)
			g.From, g.To = g.From-tail, g.To+head
		}
	}
	if r.GapDelays().None() {
		return gaps, nil
	}
	delayed, err := delayedGaps(ctx, r, res, box)
	return append(gaps, delayed...), err
}

// inputGaps returns the input's gaps within a box of the transform's samples. If the job takes
// samples from round an end, those of other laps are among them.
//
// A swept gap of the input counts only within its own lap, which a stored gap can't say. That
// makes no difference if the swept gaps repeat from lap to lap. Otherwise only the first lap's are
// kept, and the seam where laps meet becomes a gap of no length, which the job widens.
func inputGaps(ctx context.Context, r *recipe.Recipe, res *recipe.Result, box signal.Box) (all []signal.Gap, err error) {
	if head, tail := res.Chirps.Reach(); r.Args.Edges != recipe.Wrap || head+tail == 0 {
		return lapGaps(ctx, r, box, 0)
	}
	if all, err = seams(ctx, r, res); err != nil {
		return nil, err
	}
	repeat := len(all) == 0
	for origin := range origins(r, box) {
		part := box.Clip(origin, origin+r.Length)
		if origin == 0 && !repeat {
			part = box
		}
		gaps, err := lapGaps(ctx, r, part, origin)
		if err != nil {
			return nil, err
		}
		all = append(all, slices.DeleteFunc(gaps, func(g signal.Gap) bool { return g.Swept && origin != 0 && !repeat })...)
	}
	return all, nil
}

// seams returns a gap at each end of the streams that have swept gaps near either.
// It returns none if the swept gaps are the same around both ends.
func seams(ctx context.Context, r *recipe.Recipe, res *recipe.Result) (gaps []signal.Gap, _ error) {
	done, err := recipe.Sweeps(r.Input, r.Input.Range(0, 0))
	if done == nil {
		return nil, err
	}
	before, after := done.Reach()
	head, tail := res.Chirps.Reach()
	var around [2][]signal.Gap
	for i, end := range []int64{0, r.Length} {
		found, err := lapGaps(ctx, r, r.Input.Range(-before-head, after+tail), -end)
		if err != nil {
			return nil, err
		}
		found = slices.DeleteFunc(found, func(g signal.Gap) bool { return !g.Swept })
		for _, g := range found {
			for _, at := range []int64{0, r.Length} {
				gaps = append(gaps, signal.Gap{Stream: g.Stream, Streams: g.Streams, Alternate: g.Alternate, From: at, To: at})
			}
		}
		around[i] = signal.MergeGaps(signal.ClipGaps(nil, found, r.Input.Range(-before, after)))
	}
	if slices.Equal(around[0], around[1]) {
		return nil, nil
	}
	return gaps, nil
}
