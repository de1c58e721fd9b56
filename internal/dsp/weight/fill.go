package weight

import (
	"context"
	"math"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// neighbours is how many samples on each side of a gap give its local mean.
	neighbours = 256
	// enough is the weight at which a mean is steady enough to look no further.
	enough = 32
	// A value with under this weight is so noisy that it is drawn towards the local mean.
	sound = 0.5
)

// Filler reads a filterbank with each sample of no weight at the local mean of its
// stream. A sample of little weight is moved towards that mean, until its noise is that of a sound one.
type Filler struct {
	Meta    signal.Meta
	Samples func(ctx context.Context, box signal.Box, dst []byte) error
	Weights Reader
	// Filled, if set, is told for each time of a box in how many streams it was filled.
	Filled func(box signal.Box, streams []int32)
}

// mean is a weighted mean in the making.
type mean struct{ sum, weight float64 }

func (m *mean) add(values, weights []float32) {
	for i, w := range weights {
		m.sum, m.weight = m.sum+float64(w)*float64(values[i]), m.weight+float64(w)
	}
}

// Read fills dst with a box that has no stride.
func (f Filler) Read(ctx context.Context, box signal.Box, dst []byte) error {
	n := int(box.Len())
	buffer := memory.Get(4 * n * box.Streams)
	defer buffer.Release()
	values, weights := signal.As[float32](dst), signal.As[float32](buffer.Bytes)
	if err := f.read(ctx, box, values, weights); err != nil {
		return err
	}
	beyond, filled := sync.OnceValues(func() ([]mean, error) { return f.meansBeyond(ctx, box) }), make([]int32, n)
	for stream := range box.Streams {
		row, w := values[stream*n:][:n], weights[stream*n:][:n]
		for _, run := range weakRuns(row, w) {
			if run.weight < enough {
				means, err := beyond()
				if err != nil {
					return err
				}
				run.sum, run.weight = run.sum+means[stream].sum, run.weight+means[stream].weight
			}
			level := run.sum / max(run.weight, 1e-3) // 0 if the stream has nothing valid
			for i := run.from; i < run.to; i++ {
				if row[i] = float32(level + (float64(row[i])-level)*math.Sqrt(float64(w[i])/sound)); w[i] == 0 {
					filled[i]++
				}
			}
		}
	}
	if f.Filled != nil {
		f.Filled(box, filled)
	}
	return nil
}

// weakRun is samples [from, to), none of them sound, and the mean in and around them.
type weakRun struct {
	from, to int
	mean
}

func weakRuns(row, weights []float32) (runs []weakRun) {
	// near is the sum over [low, high), which slides along so that many runs cost no more than one.
	var near mean
	var low, high int
	for from := 0; from < len(row); from++ {
		if weights[from] >= sound {
			continue
		}
		to := from
		for to < len(row) && weights[to] < sound {
			to++
		}
		first, end := max(0, from-neighbours), min(len(row), to+neighbours)
		if first >= high {
			near, low, high = mean{}, first, first
		}
		var left mean
		left.add(row[low:first], weights[low:first])
		near.add(row[high:end], weights[high:end])
		near, low, high = mean{near.sum - left.sum, near.weight - left.weight}, first, end
		runs, from = append(runs, weakRun{from, to, near}), to
	}
	return runs
}

func (f Filler) read(ctx context.Context, box signal.Box, values, weights []float32) error {
	if err := f.Samples(ctx, box, signal.As[byte](values)); err != nil {
		return err
	}
	return f.Weights(ctx, box, weights)
}

// meansBeyond returns each stream's mean near a box and outside it. It looks twice
// as far each time, so a long gap or a dead channel takes few reads.
func (f Filler) meansBeyond(ctx context.Context, box signal.Box) ([]mean, error) {
	means, all := make([]mean, box.Streams), signal.Box{Stream: box.Stream, Streams: box.Streams, To: f.Meta.Samples}
	values, weights := make([]float32, box.Streams*neighbours), make([]float32, box.Streams*neighbours)
	for far, more := int64(neighbours), true; more && far < 2*(f.Meta.Samples+neighbours); far *= 2 {
		before, after := max(0, box.From-far), min(all.To, box.To+far)
		for _, part := range []signal.Box{all.Clip(before, min(before+neighbours, box.From)), all.Clip(max(after-neighbours, box.To), after)} {
			n := int(part.Len())
			if n == 0 {
				continue
			}
			if err := f.read(ctx, part, values[:n*box.Streams], weights[:n*box.Streams]); err != nil {
				return nil, err
			}
			for i := range means {
				if means[i].weight < enough {
					means[i].add(values[i*n:][:n], weights[i*n:][:n])
				}
			}
		}
		more = false
		for _, m := range means {
			more = more || m.weight < enough
		}
	}
	return means, nil
}
