package weight

import (
	"context"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// neighbours is how many samples on each side of a gap give its local mean.
	neighbours = 256
	// enough is the weight at which a mean is steady enough to look no further.
	enough = 32
)

// Filler reads a filterbank with each sample of no weight at the local mean of its stream.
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
		// near is the sum over [low, high), which slides along so that many gaps cost no more than one.
		var near mean
		var low, high int
		for from := 0; from < n; from++ {
			if w[from] != 0 {
				continue
			}
			to := from
			for to < n && w[to] == 0 {
				to++
			}
			var left mean
			first, end := max(0, from-neighbours), min(n, to+neighbours)
			if first >= high {
				near, low, high = mean{}, first, first
			}
			left.add(row[low:first], w[low:first])
			near.add(row[high:end], w[high:end])
			near, low, high = mean{near.sum - left.sum, near.weight - left.weight}, first, end
			local := near
			if local.weight < enough {
				means, err := beyond()
				if err != nil {
					return err
				}
				local = mean{local.sum + means[stream].sum, local.weight + means[stream].weight}
			}
			for ; from < to; from++ {
				row[from] = float32(local.sum / max(local.weight, 1e-3)) // 0 if the stream has nothing valid
				filled[from]++
			}
		}
	}
	if f.Filled != nil {
		f.Filled(box, filled)
	}
	return nil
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
