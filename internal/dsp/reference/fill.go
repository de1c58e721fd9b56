package reference

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// withoutFill finds a recorder's fill, if the job did. It returns a context in which
// the recipe's gaps include that, and a reader of the input that gives it as zeros.
func withoutFill(ctx context.Context, r *recipe.Recipe, input Reader) (context.Context, Reader, error) {
	if r.Search != nil {
		r = r.Search.Filterbank
	}
	if !r.FindsFill() {
		return ctx, input, nil
	}
	stored, all := r.Stored(r.Input.Range(0, r.Input.Samples))
	runs, census := make([][]stretch, stored.Streams()), make([]recipe.FillCensus, stored.Streams())
	err := parallel(ctx, all.Streams, runtime.GOMAXPROCS(0), func(ctx context.Context, i int) (err error) {
		runs[all.Stream+i], census[all.Stream+i], err = fillOf(ctx, r, input, all.Stream+i)
		return err
	})
	if err != nil {
		return nil, nil, fmt.Errorf("reading the input: %w", err)
	}
	lost := slices.Clone(runs)
	for stream := 0; stream < len(runs) && stored.NPol == 2; stream++ {
		if census[stream].IsOff(census[stream^1]) {
			lost[stream] = nil
		}
	}
	cleared := func(ctx context.Context, box signal.Box, dst []byte) error {
		err := input(ctx, box, dst)
		for _, g := range asGaps(runs, box) {
			g.Clear(dst, box, stored.Coding.Plain().Bytes(1))
		}
		return err
	}
	gaps := func(_ context.Context, box signal.Box) ([]signal.Gap, error) { return asGaps(lost, box), nil }
	return recipe.WithFill(ctx, gaps), cleared, nil
}

// eachValue visits all that a job reads of one stored stream, outside its gaps. Each value has its number, with real and imaginary parts counted apart.
func eachValue(ctx context.Context, r *recipe.Recipe, input Reader, stream int, visit func(number int64, v float32)) error {
	const chunk = 1 << 16
	stored, all := r.Stored(r.Input.Range(0, r.Input.Samples))
	gaps, err := r.StoredGaps(ctx, signal.Box{Stream: stream, Streams: 1, From: all.From, To: all.To})
	if err != nil {
		return err
	}
	known, each, room := union(lostIn(gaps, stream).plain), stored.Coding.Values(), make([]complex128, chunk)
	for from := all.From; from < all.To; from += chunk {
		samples := room[:min(chunk, all.To-from)]
		if err := decode(ctx, input, stored.Coding, streamBox(stream, from, samples), samples); err != nil {
			return err
		}
		for i, sample := range samples {
			at, parts := from+int64(i), [...]float64{real(sample), imag(sample)}
			for part := int64(0); part < each && !holds(known, at); part++ {
				visit(at*each+part, float32(parts[part]))
			}
		}
	}
	return nil
}

// repetition is a run of values that keep their sign, or that alternate.
type repetition struct {
	stretch
	sign       float32
	even, last float32 // its values that have even numbers, and its latest
}

// fillOf returns the fill of one stored stream, and its census.
func fillOf(ctx context.Context, r *recipe.Recipe, input Reader, stream int) (fill []stretch, census recipe.FillCensus, _ error) {
	stored, _ := r.Stored(r.Input.Range(0, 1))
	rule, each := r.FillRule(), stored.Coding.Values()
	byKind, runs := map[recipe.FillKind][]stretch{}, []repetition{{sign: 1}, {sign: -1}}
	end := func(run repetition) {
		whole, kind := stretch{(run.from + each - 1) / each, run.to / each}, rule.KindOf(run.last)
		if (whole.to-whole.from)*each < int64(rule.LeastOf(kind)) || kind == recipe.NoFill {
			return
		}
		byKind[kind] = append(byKind[kind], whole)
		positive := map[bool]int{true: 1}
		if kind == recipe.LevelFill {
			census.Signs[positive[run.even > 0]+2*positive[run.sign*run.even > 0]] += whole.to - whole.from
		}
	}
	err := eachValue(ctx, r, input, stream, func(number int64, v float32) {
		for i := range runs {
			run := &runs[i]
			if number != run.to || v != run.sign*run.last {
				end(*run)
				run.from = number
			}
			run.to, run.last = number+1, v
			if number%2 == 0 {
				run.even = v
			}
		}
	})
	if err != nil {
		return nil, census, err
	}
	end(runs[0])
	end(runs[1])
	all := union(slices.Concat(slices.Collect(maps.Values(byKind))...))
	err = eachValue(ctx, r, input, stream, func(number int64, v float32) {
		if number%recipe.FillStride == 0 && !holds(all, number/each) {
			census.Count(rule, v)
		}
	})
	for kind, some := range byKind {
		if census.Trusts(kind) {
			fill = append(fill, some...)
		}
	}
	return union(fill), census, err
}

// sharedTimes returns the times that are in both of two lists, each in order and apart.
func sharedTimes(these, those []stretch) (shared []stretch) {
	for _, a := range these {
		for _, b := range touching(those, a.from, a.to) {
			shared = append(shared, stretch{max(a.from, b.from), min(a.to, b.to)})
		}
	}
	return shared
}

// asGaps returns the parts of each stream's times that lie between a box's ends.
func asGaps(streams [][]stretch, box signal.Box) (gaps []signal.Gap) {
	for stream := box.Stream; stream < min(box.Stream+box.Streams, len(streams)); stream++ {
		for _, s := range sharedTimes([]stretch{{box.From, box.To}}, streams[stream]) {
			gaps = append(gaps, signal.Gap{Stream: stream, Streams: 1, From: s.from, To: s.to})
		}
	}
	return gaps
}
