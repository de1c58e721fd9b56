package format

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// writeFilled writes a format that can't mark a gap. In a search a drop to zero would swamp
// every pulse, so a filterbank gets the local mean. That of voltages is the zero that they hold.
func (e *exporting) writeFilled(ctx context.Context, w writer) error {
	switch {
	case e.Weights == nil || e.Meta.Kind == signal.Profile:
	case e.Meta.Kind == signal.Filterbank:
		e.unfilled, e.Read = e.Read, (&weight.Filler{Meta: e.whole, Samples: e.Read, Weights: e.Weights, Filled: e.filled.add}).Read
	default:
		e.note("the signal has gaps, which the file can't mark: what was lost is zero, the mean of voltages; `chirpdb info` gives their places")
	}
	err := e.write(ctx, w)
	if n := e.filled.values; n > 0 {
		e.note("%.3g%% of the values fell in gaps, and were filled with their channel's local mean", 100*float64(n)/float64(e.To-e.From)/float64(e.Meta.Streams()))
	}
	return err
}

// writeNPY lists the gaps after the array. It writes the weights of detected power to
// a file of their own, in the samples' shape.
func (e *exporting) writeNPY(ctx context.Context, w writer) (err error) {
	// Gaps whose weights are refused are misplaced. The samples are sound, and must not be locked in.
	if e.Meta.Kind == signal.Voltage && e.Weights != nil {
		if err := e.weights(ctx, signal.Box{Streams: 1, To: 1}, make([]float32, 1)); errors.Is(err, errs.Invalid) {
			e.note("the array lacks its gaps, so it can't be ingested again: %v", err)
			e.lacksGaps, e.Gaps = true, nil
		} else if err != nil {
			return err
		}
	}
	if e.filled.gaps, err = weight.GapsOfCopy(ctx, e.whole, e.From, e.To, e.Gaps, e.Weights); err != nil {
		return err
	}
	e.KeepsWeights = e.KeepsWeights || needWeights(e.filled.gaps)
	if err := e.write(ctx, w); err != nil {
		return err
	}
	e.path = weightsPath(e.path)
	if e.KeepsWeights {
		e.note("the signal is the spectrum of power with weights, which the array lacks, so it can't be ingested again; `chirpdb dump` keeps them")
	} else if !e.Meta.Kind.Detected() && len(e.filled.gaps) > 0 {
		e.note("the signal has gaps, which the array can't mark: what was lost is zero, the mean of voltages; `chirpdb info` gives their places, and `chirpdb ingest` of this file keeps them")
	}
	if !e.Meta.Kind.Detected() || e.Weights == nil {
		if e.Meta.Kind.Detected() || exportedNPY(e.path) { // an earlier export's weights don't go with these samples
			e.files.stale = append(e.files.stale, followLinks(e.path))
		}
		return nil
	}
	e.note("each value's weight is in %s; a weight of 0 marks a gap, or a bin that got no data", e.path)
	weights := e.Weights
	e.Meta.Coding, e.filled.gaps, e.Weights = signal.Float32, nil, nil
	e.Read = func(ctx context.Context, box signal.Box, dst []byte) error {
		return weights(ctx, box, signal.As[float32](dst))
	}
	return e.write(ctx, w)
}

// filling records what an export lacks, and what it has filled in.
type filling struct {
	first int64        // the exported sample 0
	gaps  []signal.Gap // for a format that lists them

	mu     sync.Mutex // guards the rest
	values int64
	breaks []signal.Gap // times at which nothing was valid
}

func (f *filling) add(box signal.Box, streams []int32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, n := range streams {
		at, last := box.From+int64(i)-f.first, len(f.breaks)-1
		switch f.values += int64(n); {
		case int(n) < box.Streams:
		case last >= 0 && f.breaks[last].To == at:
			f.breaks[last].To++
		default:
			f.breaks = append(f.breaks, signal.Gap{Streams: 1, From: at, To: at + 1})
		}
	}
}

// onOff returns PRESTO's pairs of the first and last samples of each stretch of
// data, or none if there is no break. The first pair starts the series and the last
// ends it. PRESTO has room for 40, so only the longest breaks are listed.
func (f *filling) onOff(samples int64) (pairs [][2]int64) {
	const most = 40
	breaks := signal.MergeGaps(f.breaks)
	if len(breaks) == 0 {
		return nil
	}
	slices.SortStableFunc(breaks, func(a, b signal.Gap) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
	var on int64
	for _, b := range signal.MergeGaps(breaks[:min(len(breaks), most-1)]) {
		pairs, on = append(pairs, [2]int64{on, max(on, b.From-1)}), min(b.To, samples-1)
	}
	return append(pairs, [2]int64{on, samples - 1})
}
