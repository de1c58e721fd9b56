package reference

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// verifySearch makes the search again from the voltages. Each stored pulse must have the S/N that the reference gives
// the same boxcar. Each pulse of either table must be in the other, unless rounding could have put it under
// the threshold, or behind a rival.
func verifySearch(ctx context.Context, r *recipe.Recipe, input, stored Reader) (Report, error) {
	if r.Args.Output == signal.Series {
		return verifySeries(ctx, r, input, stored)
	}
	rows, err := signal.ReadPulses(ctx, r.Results[0].Meta, stored)
	if err != nil {
		return Report{}, fmt.Errorf("reading the result: %w", err)
	}
	s := NewSearch(r.Search)
	listed := make([]boxcar, len(rows))
	for i, row := range rows {
		var ok bool
		if listed[i], ok = s.boxcarOf(row); !ok || i > 0 && (row.Time < rows[i-1].Time || row == rows[i-1]) {
			return Report{}, errs.Corrupt.Errorf("pulse %d of the table, %+v, is out of order or is not one that this search can find", i, row)
		}
	}
	report := Report{Tolerance: r.Args.Tolerance(), Values: int64(len(rows))}
	for coherent := range r.Search.Filterbank.Results {
		levels, err := searchLevels(ctx, r.Search, coherent, input)
		if err == nil {
			err = s.Add(ctx, coherent, levels)
		}
		if err != nil {
			return Report{}, err
		}
		for i := range listed {
			report.SNRError = max(report.SNRError, s.sumAgain(&listed[i], coherent, levels))
		}
	}
	// A pulse may lose its place in a full table to any other.
	faintest := 0.0
	if len(listed) == r.Search.Most {
		faintest = slices.MaxFunc(listed, byBrightness).snr
	}
	want := s.pulses()
	for _, b := range listed {
		report.SNRError = max(report.SNRError, s.unmatched(b, want))
	}
	for _, b := range within(want, 0, r.Search.Most) {
		report.SNRError = max(report.SNRError, min(s.unmatched(b, listed), b.snr-faintest))
	}
	return report, nil
}

// boxcarOf is the inverse of what Table does to a boxcar. It reports whether there is one.
func (s *Search) boxcarOf(row signal.Pulse) (b boxcar, ok bool) {
	b.snr, b.width = float64(row.SNR), int(math.Round(row.Width*s.meta.Rate))
	if b.trial, ok = slices.BinarySearch(s.recipe.DMs, row.DM); !ok {
		return b, false
	}
	start := (row.Time - s.time(b)) * s.meta.Rate
	b.start = int(math.Round(start))
	onGrid := math.Abs(start-float64(b.start)) < 0.01 && -s.recipe.Lead <= int64(b.start) && int64(b.start) < s.meta.Samples
	return b, onGrid && b.snr > 0 && slices.Contains(recipe.Boxcars(s.recipe.Widest), b.width)
}

// sumAgain returns how far a stored pulse's S/N is from that of its boxcar in some levels, if they are those
// of its coherent DM. Any round may have found it. It also sets the pulse's threshold and extent.
func (s *Search) sumAgain(pulse *boxcar, coherent int, l Levels) float64 {
	batch := s.recipe.Batches[slices.IndexFunc(s.recipe.Batches, func(b recipe.Batch) bool { return pulse.trial < b.To })]
	if batch.Coherent != coherent {
		return 0
	}
	lead := int(s.recipe.Lead)
	b := s.newBlock(l, batch, (pulse.start+lead)/recipe.SearchBlock*recipe.SearchBlock-lead)
	if b.live == 0 {
		return pulse.snr
	}
	empty, deviation := b.boxcar(pulse.width)
	least, own := math.Inf(1), *pulse
	own.start -= b.origin
	for _, patches := range slices.Concat([][]blamed{nil}, s.cleared[[2]int{batch.From, b.origin + b.start}]) {
		b.clear(patches)
		own.sum = runningTotals(s.Series(b.levels, own.trial, own.start, own.width))[own.width]
		snr := float64(own.sum) / deviation
		if off := max(math.Abs(pulse.snr-snr), empty.threshold-snr); off < least {
			least, pulse.threshold, pulse.sum = off, empty.threshold, own.sum
			pulse.before, pulse.after = b.goesOn(own, -1), b.goesOn(own, 1)
		}
	}
	return least
}

// unmatched returns the least change of S/N that would account for a pulse, given the other table. That is the
// difference from a pulse that could take its place, or else its height over the threshold.
func (s *Search) unmatched(pulse boxcar, others []boxcar) float64 {
	least := pulse.snr - pulse.threshold
	for _, other := range others {
		if difference := math.Abs(pulse.snr - other.snr); difference < least && (s.explains(pulse, other, false) || s.explains(other, pulse, false)) {
			least = difference
		}
	}
	return least
}

// verifySeries compares every sample of a search's series.
func verifySeries(ctx context.Context, r *recipe.Recipe, input, stored Reader) (Report, error) {
	j, err := newJob(r, 0, input, nil)
	if err != nil {
		return Report{}, err
	}
	s, compare := NewSearch(r.Search), j.compareWith(stored)
	var levels Levels
	for i, batch := range r.Search.Batches {
		if i == 0 || batch.Coherent != r.Search.Batches[i-1].Coherent {
			if levels, err = searchLevels(ctx, r.Search, batch.Coherent, input); err != nil {
				return Report{}, err
			}
		}
		err := parallel(ctx, batch.To-batch.From, runtime.GOMAXPROCS(0), func(ctx context.Context, i int) error {
			for from := int64(0); from < j.result.Samples; from += maxChunk {
				want := make([]complex128, min(maxChunk, j.result.Samples-from))
				for t, sum := range s.Series(levels, batch.From+i, int(r.Search.Stored.From+from), len(want)) {
					want[t] = complex(float64(sum)/recipe.LevelsPerDeviation/math.Sqrt(float64(s.meta.NChan)), 0)
				}
				if err := compare(ctx, streamBox(batch.From+i, from, want), want); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return Report{}, err
		}
	}
	return j.report()
}
