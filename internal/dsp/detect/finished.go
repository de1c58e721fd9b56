package detect

import (
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// finished holds the means of a region before they are stored: a row of values for each product of each channel, and one of weights for each channel.
type finished struct {
	channels, samples span
	values, weights   []float32
}

// batches cuts the samples into spans that are checked at once. It keeps sub-integrations together.
func (f finished) batches(d *recipe.Detection) iter.Seq[span] {
	step := int64(4096)
	if d.Fold != nil {
		step = fft.CeilDiv(step, int64(d.Fold.Bins)) * int64(d.Fold.Bins)
	}
	return func(yield func(span) bool) {
		for from := f.samples.from / step * step; from < f.samples.to && yield(span{from, from + step}.clip(f.samples)); {
			from += step
		}
	}
}

func (f finished) weightsOf(channel int64, samples span) []float32 {
	return f.weights[(channel-f.channels.from)*f.samples.len()+samples.from-f.samples.from:][:samples.len()]
}

func (f finished) totalWeight() float32 {
	var sum float64
	for _, w := range f.weights {
		sum += float64(w)
	}
	return float32(sum)
}

// clearValue sets every product of one sample of a channel, and its weight, to 0.
func (f finished) clearValue(channel, sample int64) {
	row, n, products := channel-f.channels.from, f.samples.len(), int64(len(f.values)/len(f.weights))
	f.weights[row*n+sample-f.samples.from] = 0
	for product := range products {
		f.values[(row*products+product)*n+sample-f.samples.from] = 0
	}
}

// validFrames returns those that a stored weight stands for, summed over a value's input channels.
func validFrames(d *recipe.Detection, weight float32) float64 {
	return float64(weight) * float64(d.Group*max(d.Average, 1))
}

// framesBehind returns the frames of some samples of a filterbank, or of the sub-integrations that they lie in.
func framesBehind(d *recipe.Detection, samples span) span {
	if d.Fold != nil {
		return framesIn(d.Fold, samples.cover(int64(d.Fold.Bins)))
	}
	return span{samples.from * int64(d.Average), samples.to * int64(d.Average)}
}
