package reference

import (
	"context"
	"fmt"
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
	runs := make([][]stretch, stored.Streams())
	err := parallel(ctx, all.Streams, runtime.GOMAXPROCS(0), func(ctx context.Context, i int) (err error) {
		runs[all.Stream+i], err = fillOf(ctx, r, input, all.Stream+i)
		return err
	})
	if err != nil {
		return nil, nil, fmt.Errorf("reading the input: %w", err)
	}
	lost := slices.Clone(runs)
	start := stretch{all.From, min(all.From+recipe.FillSurvey, all.To)}
	for stream := 0; stream < len(runs) && stored.NPol == 2; stream++ {
		if other := runs[stream^1]; mostlyIn(start, runs[stream]) && !mostlyIn(start, other) {
			lost[stream] = sharedTimes(runs[stream], other)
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

// fillOf returns the fill of one stored stream, by looking at every sample that the job reads.
func fillOf(ctx context.Context, r *recipe.Recipe, input Reader, stream int) (runs []stretch, _ error) {
	const chunk = 1 << 16
	stored, all := r.Stored(r.Input.Range(0, r.Input.Samples))
	gaps, err := r.StoredGaps(ctx, signal.Box{Stream: stream, Streams: 1, From: all.From, To: all.To})
	if err != nil {
		return nil, err
	}
	known, rule := union(lostIn(gaps, stream).plain), r.FillRule()
	each := stored.Coding.Values()
	// These count values, in a run that keeps its sign and in one that alternates.
	var steady, alternating stretch
	var last float64
	follow := func(run *stretch, at int64, goesOn bool) {
		if !goesOn || at != run.to {
			if whole := (stretch{(run.from + each - 1) / each, run.to / each}); (whole.to-whole.from)*each >= int64(rule.Least) {
				runs = append(runs, whole)
			}
			run.from = at
		}
		run.to = at + 1
	}
	room := make([]complex128, chunk)
	for from := all.From; from < all.To; from += chunk {
		samples := room[:min(chunk, all.To-from)]
		if err := decode(ctx, input, stored.Coding, streamBox(stream, from, samples), samples); err != nil {
			return nil, err
		}
		for i, sample := range samples {
			for part, v := range []float64{real(sample), imag(sample)}[:each] {
				if at := from + int64(i); rule.Has(float32(v)) && !holds(known, at) {
					follow(&steady, at*each+int64(part), v == last)
					follow(&alternating, at*each+int64(part), v == -last)
					last = v
				}
			}
		}
	}
	follow(&steady, 0, false)
	follow(&alternating, 0, false)
	return union(runs), nil
}

// mostlyIn reports whether some runs have over half of a stretch.
func mostlyIn(s stretch, runs []stretch) bool {
	var samples int64
	for _, part := range sharedTimes([]stretch{s}, runs) {
		samples += part.to - part.from
	}
	return 2*samples > s.to-s.from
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
