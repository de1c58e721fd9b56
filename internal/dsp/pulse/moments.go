package pulse

import (
	"iter"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

const (
	// runSamples is how many samples a kernel takes at once. They stay in the first cache, and a float32 holds their sums well.
	runSamples = 2048
	// leastPower is the least mean or deviation that counts. A float32 holds LevelsPerDeviation over it.
	leastPower = 1e-37
)

// ones stands for the weights of a run that has none.
var ones = fft.AlignedCopy(slices.Repeat([]float32{1}, runSamples))

// Power is consecutive samples of one channel. Weights is nil if all are 1.
type Power struct {
	Values, Weights []float32
	// A sample has no weight if its blanks have the strip's bit. They are nil if none has.
	blanks []uint16
	strip  uint16
}

// unweighted reports whether every sample has weight 1.
func (p Power) unweighted() bool { return p.Weights == nil && p.blanks == nil }

// weights returns those of up to runSamples samples. It makes them in room, if they have blanks.
func (p Power) weights(room *[]float32) []float32 {
	weights := p.Weights
	if weights == nil {
		weights = ones[:len(p.Values)]
	}
	if p.blanks == nil {
		return weights
	}
	*room = append((*room)[:0], weights...)
	for t, strips := range p.blanks {
		if strips&p.strip != 0 {
			(*room)[t] = 0
		}
	}
	return *room
}

// Part returns the samples [from, to).
func (p Power) Part(from, to int64) Power {
	p.Values = p.Values[from:to]
	if p.Weights != nil {
		p.Weights = p.Weights[from:to]
	}
	if p.blanks != nil {
		p.blanks = p.blanks[from:to]
	}
	return p
}

// runs cuts the samples into runs that kernels can take, and yields each after its offset. Every
// run has weights. The last may go past the end, where its weights are 0.
func (p Power) runs() iter.Seq2[int, Power] {
	return func(yield func(int, Power) bool) {
		var room []float32
		for at := 0; at < len(p.Values); {
			n := min(len(p.Values)-at, runSamples)
			if n > vectorUnit {
				n -= n % vectorUnit
			}
			run := p.Part(int64(at), int64(at+n))
			run = Power{Values: run.Values, Weights: run.weights(&room)}
			if n < vectorUnit {
				padded := make([]float32, 2*vectorUnit)
				copy(padded, run.Values)
				copy(padded[vectorUnit:], run.Weights)
				run = Power{Values: padded[:vectorUnit], Weights: padded[vectorUnit:]}
			}
			if !yield(at, run) {
				return
			}
			at += n
		}
	}
}

// Moments describes some weighted samples of a channel. The zero value describes none.
type Moments struct {
	Count   float64 // of the samples whose weight is not 0
	Weight  float64 // the sum of the weights
	Time    float64 // the weighted mean of the samples' numbers
	Mean    float64 // and of their power
	Squares float64 // the weighted sum of squared differences from that
	Without uint64  // the kinds of mark whose samples were left out
}

// Add makes m describe some other samples as well.
func (m *Moments) Add(o Moments) {
	m.Without |= o.Without
	if o.Weight == 0 {
		return
	}
	share, step := o.Weight/(m.Weight+o.Weight), o.Mean-m.Mean
	m.Squares += o.Squares + step*step*m.Weight*share
	m.Mean += step * share
	m.Time += (o.Time - m.Time) * share
	m.Count += o.Count
	m.Weight += o.Weight
}

// Measure returns the moments of some samples, given the number of the first.
func Measure(p Power, first int64) (all Moments) {
	var vectors [4 * fft.Lanes]float32
	total := func(vector int) (sum float64) {
		for _, lane := range vectors[vector*fft.Width():][:fft.Width()] {
			sum += float64(lane)
		}
		return sum
	}
	for at, run := range p.runs() {
		sumWeights(address(vectors[:]), address(run.Values), address(run.Weights), len(run.Values))
		m := Moments{Count: total(0), Weight: total(1)}
		m.Time, m.Mean = float64(first)+float64(at)+total(2)/m.Weight, float64(float32(total(3)/m.Weight))
		// Squares are taken of the differences from that rough mean, and over it, so they keep their digits at any scale.
		if scale := float32(1 / m.Mean); m.Mean >= leastPower {
			sumDeviations(address(vectors[:]), address(run.Values), address(run.Weights), len(run.Values), float32(m.Mean), scale)
			offset := total(0) / float64(scale) / m.Weight
			m.Mean += offset
			m.Squares = max(0, total(1)/(float64(scale)*float64(scale))-offset*offset*m.Weight)
		}
		all.Add(m)
	}
	return all
}

func (m Moments) deviation() float64 { return math.Sqrt(m.Squares / m.Count) }
