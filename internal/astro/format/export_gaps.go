package format

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// ExportValid is Export for a signal whose samples may not all be valid. The gaps
// and weights are nil if they all are. It returns a note of what it did about them.
//
// Files for searches can't mark a gap, and a drop to zero would swamp every
// pulse, so they get the local mean. That of voltages is the zero that they hold.
func ExportValid(ctx context.Context, path string, m signal.Meta, from, to int64, read Source, gaps signal.GapReader, weights weight.Reader) (note string, err error) {
	switch {
	case strings.EqualFold(filepath.Ext(path), ".npy"):
		return exportNPY(ctx, path, m, from, to, read, gaps, weights)
	case weights == nil:
		return "", Export(ctx, path, m, from, to, read)
	case m.Kind != signal.Filterbank:
		return "the signal has gaps, which the file can't mark: what was lost is zero, the mean of voltages; `chirpdb info` gives their places", Export(ctx, path, m, from, to, read)
	}
	filled := &filling{first: from}
	if err := exportFilled(ctx, path, m, from, to, weight.Filler{Meta: m, Samples: read, Weights: weights, Filled: filled.add}.Read, filled); err != nil || filled.values == 0 {
		return "", err
	}
	return fmt.Sprintf("%.3g%% of the values fell in gaps, and were filled with their channel's local mean", 100*float64(filled.values)/float64(to-from)/float64(m.Streams())), nil
}

// exportNPY lists the gaps after the array. It writes the weights of detected power to
// a file of their own, in the samples' shape.
func exportNPY(ctx context.Context, path string, m signal.Meta, from, to int64, read Source, gaps signal.GapReader, weights weight.Reader) (note string, err error) {
	var lost filling
	if lost.gaps, err = weight.GapsOfCopy(ctx, m, from, to, gaps, weights); err != nil {
		return "", err
	}
	if err := exportFilled(ctx, path, m, from, to, read, &lost); err != nil {
		return "", err
	}
	if !m.Kind.Detected() {
		if len(lost.gaps) > 0 {
			note = "the signal has gaps, which the array can't mark: what was lost is zero, the mean of voltages; `chirpdb info` gives their places, and `chirpdb ingest` of this file keeps them"
		}
		return note, nil
	}
	weightsPath := strings.TrimSuffix(path, filepath.Ext(path)) + ".weights" + filepath.Ext(path)
	// The old weights don't go with the new samples.
	if err := os.Remove(followLinks(weightsPath)); err != nil && !os.IsNotExist(err) {
		return "", fileError(err)
	}
	if weights == nil {
		return "", nil
	}
	m.Coding = signal.Float32
	err = Export(ctx, weightsPath, m, from, to, func(ctx context.Context, box signal.Box, dst []byte) error {
		return weights(ctx, box, signal.As[float32](dst))
	})
	return fmt.Sprintf("each value's weight is in %s; a weight of 0 marks a gap, or a bin that got no data", weightsPath), err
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
