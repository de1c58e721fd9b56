package weight

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// A single delay with leastPeak of an impulse's energy is an echo by itself. The rest are added up in octaves, which need leastOctave.
	leastPeak, leastOctave = 5e-4, 1e-3
	// mostPeaks bounds the echoes of the first kind. The closest are joined.
	mostPeaks = 12
	// sketchBins is how many evenly spaced bins of a long response show its short delays, which a window of its neighbouring bins can't resolve.
	sketchBins = longestWindow / 4
	// blurredSteps is how far a window spreads one delay.
	blurredSteps = 2
)

// echoes gathers those of a real response, taking the worst of its streams at each delay. They are the same before an impulse and after it.
type echoes struct {
	peaks   map[int64]float64
	octaves [64]float64
	most    int64
	floor   float64
}

// spread is how a real response spreads an impulse's energy after it.
type spread struct {
	shares []float64 // by step, less the floor
	last   int       // the step after which only strayEnergy comes
	// floor is the share that lies evenly under every delay. It comes from changes between neighbouring bins.
	floor   float64
	samples float64 // in a step
}

func (s spread) delay(step int) int64 { return int64(math.Round(float64(step) * s.samples)) }

// spread returns that of the stream that has just been measured.
func (w *windower) spread(ctx context.Context) (spread, error) {
	s := excess(w.energies, w.meta.Samples)
	if w.sketch == nil || s.last > blurredSteps || !slices.ContainsFunc(w.sketch, func(h complex64) bool { return h != 0 }) {
		return s, nil
	}
	sketcher := *w
	sketcher.meta, sketcher.sketch = signal.Meta{Coding: signal.Complex64, Samples: sketchBins}, nil
	_, err := sketcher.measure(ctx, 0, func(_ context.Context, box signal.Box, dst []byte) error {
		copy(dst, signal.As[byte](w.sketch[box.From:box.To]))
		return nil
	})
	short := excess(w.energies, sketchBins)
	short.floor = s.floor
	return short, err
}

// add takes in one stream's.
func (e *echoes) add(s spread) {
	shares, delay := s.shares, s.delay
	var octaves [len(e.octaves)]float64
	for step := 0; step < len(shares); {
		at, share := delay(step), 0.0
		for ; step < len(shares) && delay(step) == at; step++ {
			share += shares[step]
		}
		if at > 0 && share >= leastPeak {
			e.peaks[at] = max(e.peaks[at], share)
		} else if at > 0 {
			octaves[bits.Len64(uint64(at))-1] += share
		}
	}
	for i, share := range octaves {
		e.octaves[i] = max(e.octaves[i], share)
	}
	e.most, e.floor = max(e.most, delay(s.last)), max(e.floor, s.floor)
}

// excess turns the first half of the energies of a response of some length into its spread.
func excess(energies []float64, length int64) spread {
	const parts = 16
	total, shares := floats.Sum(energies), energies[:len(energies)/2]
	if !(total > 0) || math.IsInf(total, 0) {
		return spread{}
	}
	var means []float64
	for part := range slices.Chunk(shares, len(shares)/parts) {
		means = append(means, floats.Sum(part)/float64(len(part)))
	}
	slices.Sort(means)
	floor := (means[parts/2-1] + means[parts/2]) / 2
	floats.AddConst(-floor, shares)
	floats.Scale(1/total, shares)
	s := spread{shares: shares, floor: floor * float64(len(energies)) / total, samples: float64(length) / float64(len(energies))}
	beyond := 0.0
	for s.last = len(shares) - 1; s.last > 0; s.last-- {
		if beyond += shares[s.last]; beyond > strayEnergy {
			break
		}
	}
	return s
}

// list returns the echoes, the nearest first.
func (e *echoes) list() (all []recipe.Echo) {
	for at, share := range e.peaks {
		all = append(all, recipe.Echo{Least: at, Most: at, Share: share})
	}
	byDelay := func(a, b recipe.Echo) int { return cmp.Or(cmp.Compare(a.Least, b.Least), cmp.Compare(a.Most, b.Most)) }
	slices.SortFunc(all, byDelay)
	for ratio := 1.001; len(all) > mostPeaks; ratio *= math.Sqrt(ratio) {
		joined := all[:1]
		for _, echo := range all[1:] {
			if last := &joined[len(joined)-1]; float64(echo.Most) <= ratio*float64(last.Least) {
				last.Most, last.Share = echo.Most, min(last.Share+echo.Share, 0.5)
			} else {
				joined = append(joined, echo)
			}
		}
		all = joined
	}
	for i, share := range e.octaves {
		if share >= leastOctave {
			all = append(all, recipe.Echo{Least: 1 << i, Most: 2<<i - 1, Share: share})
		}
	}
	slices.SortFunc(all, byDelay)
	return all
}
