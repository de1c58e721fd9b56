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

	// mu is held through a search beyond a box, so that the next can skip what this one found empty.
	mu sync.Mutex
	// empty has, by stream, merged stretches that are known to have no weight.
	empty map[int][]signal.Gap
}

// mean is a weighted mean in the making.
type mean struct{ sum, weight float64 }

func (m *mean) add(values, weights []float32) {
	for i, w := range weights {
		m.sum, m.weight = m.sum+float64(w)*float64(values[i]), m.weight+float64(w)
	}
}

// Read fills dst with a box that has no stride. It may be called concurrently.
func (f *Filler) Read(ctx context.Context, box signal.Box, dst []byte) error {
	n := int(box.Len())
	buffer := memory.Get(4 * n * box.Streams)
	defer buffer.Release()
	values, weights := signal.As[float32](dst), signal.As[float32](buffer.Bytes)
	if err := f.Samples(ctx, box, dst); err != nil {
		return err
	}
	if err := f.Weights(ctx, box, weights); err != nil {
		return err
	}
	filled := make([]int32, n)
	fill := func(stream int, run weakRun) {
		row, w := values[stream*n:][:n], weights[stream*n:][:n]
		level := run.sum / max(run.weight, 1e-3) // 0 if the stream has nothing valid
		for i := run.from; i < run.to; i++ {
			if row[i] = Steadied(row[i], w[i], level); w[i] == 0 {
				filled[i]++
			}
		}
	}
	// A run with too little around it waits for the mean of its stream beyond the box.
	waiting, beyond := map[int][]weakRun{}, map[int]*mean{}
	for stream := range box.Streams {
		for _, run := range weakRuns(values[stream*n:][:n], weights[stream*n:][:n]) {
			if run.weight >= enough {
				fill(stream, run)
			} else {
				waiting[stream], beyond[box.Stream+stream] = append(waiting[stream], run), new(mean)
			}
		}
	}
	if err := f.addNearest(ctx, box, beyond); err != nil {
		return err
	}
	for stream, runs := range waiting {
		for _, run := range runs {
			more := beyond[box.Stream+stream]
			run.sum, run.weight = run.sum+more.sum, run.weight+more.weight
			fill(stream, run)
		}
	}
	if f.Filled != nil {
		f.Filled(box, filled)
	}
	return nil
}

// Steadied returns what a Filler makes of a value that is not sound, given the local mean.
func Steadied(value, weight float32, level float64) float32 {
	return float32(level + (float64(value)-level)*math.Sqrt(float64(weight)/sound))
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
