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

// ExportValid is Export for a signal whose samples may not all be valid. The
// weights are nil if they all are. It returns a note of what it did about them.
//
// Files for searches can't mark a gap, and a drop to zero would swamp every
// pulse, so they get the local mean. That of voltages is the zero that they hold.
func ExportValid(ctx context.Context, path string, m signal.Meta, from, to int64, read Source, weights weight.Reader) (note string, err error) {
	extension := filepath.Ext(path)
	switch {
	case m.Kind.Detected() && strings.EqualFold(extension, ".npy"):
		return exportWithWeights(ctx, path, strings.TrimSuffix(path, extension)+".weights"+extension, m, from, to, read, weights)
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

// exportWithWeights writes the weights to a file of their own, in the samples' shape.
func exportWithWeights(ctx context.Context, path, weightsPath string, m signal.Meta, from, to int64, read Source, weights weight.Reader) (note string, err error) {
	if err := Export(ctx, path, m, from, to, read); err != nil {
		return "", err
	}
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

// filling records what an export has filled in.
type filling struct {
	first int64 // the exported sample 0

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
