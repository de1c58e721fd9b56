package plot

import (
	"context"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// excessCells bounds the cells that a search holds for the streams that it reads together.
	excessCells = 1 << 20
	// longSweep is the fewest steps in which a gap's edge can cross a band, for the drift that it causes to be told from the noise.
	longSweep = 32
	// excessBands is how many parts the band of voltages is split into, if the sweep is shorter.
	excessBands = 32
)

// excess is the power of each step of a search, summed over the band, on a scale that gives all steps one noise.
type excess struct {
	values []float64
	// weights is nil if every step is whole.
	weights []float64
}

// newSearchGrid splits the channels of voltages with gaps and a short sweep, as far as leaves some frames in a step.
func (s Signal) newSearchGrid(columns int) grid {
	const leastFrames = 2
	g := s.newGrid(columns, 1, 1)
	if s.Gaps == nil || s.sweepSteps(g, 0) >= longSweep {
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
			e.add(sums.power[r], sums.weights[r], variances, s.sweepSteps(g, box.Stream+r/g.fine))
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
func (e excess) add(power, weights, variances []float64, sweep int) {
	level := floats.Sum(power) / floats.Sum(weights)
	levelRamps(power, weights, level, sweep)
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

// sweepSteps returns how many steps the edge of a gap takes to cross one of a stream's bands.
func (s Signal) sweepSteps(g grid, stream int) int {
	if s.Dedispersed == nil {
		return 0
	}
	channel := s.Meta
	channel.FreqMHz, channel.BWMHz, channel.Dedispersed = s.ChannelFreq(stream/s.NPol), s.ChannelBW(), nil
	after := channel
	after.Dedispersed = &signal.Dedispersion{DM: s.Dedispersed.DM, Constant: s.Dedispersed.Constant}
	seconds := sweep(channel, after)
	if steps := (seconds.high - seconds.low) * s.Rate / float64(g.width) / float64(g.fine); steps > 0 {
		return int(min(steps, float64(g.columns)))
	}
	return 0
}

// levelRamps takes out the drift in a band's mean power while a gap's edge crosses its strong and weak parts, which
// takes sweep steps. The drift is the mean over a sixteenth of the sweep, up to what the step's change of weight can
// explain. So steps of the usual weight are left alone, and a narrow pulse loses little.
func levelRamps(power, weights []float64, level float64, sweep int) {
	if sweep < longSweep {
		return
	}
	reach, n := max(longSweep/4, sweep/32), len(power)
	usual := quantile(slices.DeleteFunc(slices.Clone(weights), func(w float64) bool { return w == 0 }), 0.5)
	above, valid := make([]float64, n+1), make([]float64, n+1) // running sums
	for c, w := range weights {
		above[c+1], valid[c+1] = above[c]+power[c]-level*w, valid[c]+w
	}
	for c, w := range weights {
		if most := math.Abs(level) * min(w, math.Abs(usual-w)); most > 0 {
			from, to := max(0, c-reach), min(n, c+reach+1)
			power[c] -= max(-most, min(w*(above[to]-above[from])/(valid[to]-valid[from]), most))
		}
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
