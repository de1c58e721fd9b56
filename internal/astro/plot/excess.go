package plot

import (
	"context"
	"fmt"
	"math"

	"gonum.org/v1/gonum/floats"
)

const (
	// excessCells bounds the cells that a search holds for the streams that it reads together.
	excessCells = 1 << 20
	// excessBands is how many parts the band of voltages is split into, if a gap may sweep across it.
	excessBands = 32
)

// excess is the power of each step of a search, summed over the band, on a scale that gives all steps one noise.
type excess struct {
	values []float64
	// weights is nil if every step is whole.
	weights []float64
}

// newSearchGrid splits the channels of dedispersed voltages with gaps, as far as leaves some frames in a step.
func (s Signal) newSearchGrid(columns int) grid {
	const leastFrames = 2
	g := s.newGrid(columns, 1, 1)
	if s.Gaps == nil {
		return g
	}
	return s.newGrid(columns, s.fineChannels(excessBands, float64(g.width)/leastFrames), 1)
}

// excess measures each band of each stream against its own mean, so that a gap which takes the weak
// ones raises nothing. It divides each step by the noise of what is valid in it. An empty step is NaN.
func (s Signal) excess(ctx context.Context, g grid) (excess, error) {
	if s.Weights == nil && s.Gaps == nil {
		rows, err := s.power(ctx, g)
		if err != nil {
			return excess{}, err
		}
		return excess{values: rows[0]}, nil
	}
	e, variances := excess{make([]float64, g.columns), make([]float64, g.columns)}, make([]float64, g.columns)
	box, together := s.Range(g.from, g.to()), max(1, excessCells/(g.columns*g.fine))
	for ; box.Stream < s.Streams(); box.Stream += together {
		box.Streams = min(together, s.Streams()-box.Stream)
		sums, err := s.sumsOf(ctx, g, box, box.Streams*g.fine, func(stream, k int) (int, bool) { return (stream-box.Stream)*g.fine + k, true })
		if err != nil {
			return excess{}, err
		}
		for r := range sums.power {
			e.add(sums.power[r], sums.weights[r], variances)
		}
	}
	for c, variance := range variances {
		if e.weights[c] == 0 {
			e.values[c] = math.NaN()
		} else if variance > 0 {
			e.values[c] /= math.Sqrt(variance)
		}
	}
	return e, nil
}

// add adds one band's power above its mean, and a fixed multiple of that power's variance.
func (e excess) add(power, weights, variances []float64) {
	level := floats.Sum(power) / floats.Sum(weights)
	// A pulse adds far less to the mean deviation than to its square.
	var deviation, valid float64
	for c, w := range weights {
		if w > 0 {
			above := power[c] - level*w
			e.values[c], e.weights[c] = e.values[c]+above, e.weights[c]+w
			deviation, valid = deviation+math.Abs(above)/math.Sqrt(w), valid+1
		}
	}
	if valid > 0 {
		floats.AddScaled(variances, deviation*deviation/(valid*valid), weights)
	}
}

// loss admits that a pulse has less weight than the best steps have.
func (e excess) loss(pulse boxcar) string {
	if e.weights == nil {
		return ""
	}
	if lost := 1 - mean(e.weights[pulse.first:][:pulse.count])/floats.Max(e.weights); lost >= 0.01 {
		return fmt.Sprintf(", %.0f%% of it in a gap", 100*lost)
	}
	return ""
}
