package pulse

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Sparks and dropouts are not noise, and would spoil a cell's mean and deviation. So the first measure of a cell
// serves to find the channels that they disturb, and to mark the samples at which all of those are bright at once, or empty.
// Those channels are measured again, and searched, without those samples. A dispersed pulse is bright in them one after another,
// and is left out only of their measures.

const (
	// A channel is disturbed if it varies by excessVariance times as much as noise of its mean would.
	excessVariance = 1.1
	// Disturbed channels are judged in bandParts, and only if they are as large a part of the live ones.
	bandParts = 8
	// A spark is brightDeviations up in the mean channel, and half as far in every part. A dropout has emptyShare of the usual power.
	brightDeviations, emptyShare = 2, 0.01
	// A peak is peakDeviations over the mean, by the deviation that noise of that mean has. Peaks are not measured if they lie in up to mostPeakSlices of a cell's.
	peakDeviations, mostPeakSlices, cellSlices = 8, 8, 32
	// A cell holds only rounding if its mean is under silentShare of another's within the search's Echo.
	silentShare = 1e-6
)

// Disturbed returns the channels that may have samples to mark in a cell. It looks only at moments.
func Disturbed(s *recipe.PulseSearch, channels []Channel, cell int64) (disturbed []int) {
	live := 0
	for i := range channels {
		if m, ok := channels[i].live(s, cell); ok {
			live++
			if spread := m.deviation() / m.Mean; spread*spread*s.Shape > excessVariance {
				disturbed = append(disturbed, i)
			}
		}
	}
	if len(disturbed) < bandParts || bandParts*len(disturbed) < live {
		return nil
	}
	return disturbed
}

// Silent reports whether a cell holds only what transforms leave amid zeros. Cells must reach the search's Echo on either side.
func (c *Channel) Silent(s *recipe.PulseSearch, cell int64) bool {
	own := c.Cells[cell-c.FirstCell].Mean
	near := c.Cells[max(0, cell-s.Echo)-c.FirstCell : min(cell+s.Echo+1, s.Cells())-c.FirstCell]
	return slices.ContainsFunc(near, func(m Moments) bool { return own < silentShare*m.Mean })
}

// Mark sets a mark to 1 for each sample of a spark or a dropout. The samples are in one cell, and begin so far into the channels' Power.
func Mark(s *recipe.PulseSearch, channels []Channel, disturbed []int, cell, from int64, marks []byte) {
	for run := range slices.Chunk(marks, runSamples) {
		// Means over the channels: of the power over its usual, and of the deviations in each part.
		var shares [runSamples]float64
		var heights [bandParts][runSamples]float64
		for part := range heights {
			some := disturbed[part*len(disturbed)/bandParts : (part+1)*len(disturbed)/bandParts]
			for _, i := range some {
				c := &channels[i]
				m, power := c.Cells[cell-c.FirstCell], c.Part(from, from+int64(len(run)))
				if power.Weights == nil {
					power.Weights = ones
				}
				perMean, perDeviation := 1/(m.Mean*float64(len(disturbed))), 1/(m.deviation()*float64(len(some)))
				for t, value := range power.Values {
					shares[t] += float64(value) * perMean
					heights[part][t] += float64(power.Weights[t]) * (float64(value) - m.Mean) * perDeviation
				}
			}
		}
		for t := range run {
			mean, least := 0.0, heights[0][t]
			for part := range heights {
				mean, least = mean+heights[part][t]/bandParts, min(least, heights[part][t])
			}
			if shares[t] < emptyShare || s.MarksSparks && mean > brightDeviations && least > mean/2 {
				run[t] = 1
			}
		}
		from += int64(len(run))
	}
}

// Remeasure is Measure for some samples in one cell of a disturbed channel, without those that are marked. They begin so far into its Power.
func (c *Channel) Remeasure(s *recipe.PulseSearch, first, from int64, marks []byte) (all Moments, quiet Quiet) {
	cell := s.CellOf(first)
	start, end := s.CellSamples(cell)
	mean := c.Cells[cell-c.FirstCell].Mean
	deviation := mean / math.Sqrt(s.Shape)
	limit := float32(mean + peakDeviations*deviation)
	all.Marked = float64(bytes.Count(marks, []byte{1}))
	quiet.Marked = all.Marked
	var weights [runSamples]float32
	for at, run := range c.Part(from, from+int64(len(marks))).runs() {
		sample := first + int64(at)
		run.Weights = weights[:copy(weights[:], run.Weights)]
		clearMarked(run.Weights, marks[at:min(at+len(run.Values), len(marks))])
		all.Add(Measure(run, sample))
		for t, value := range run.Values {
			if value > limit && weights[t] > 0 { // it fades out over a deviation, so that rounding makes no jump
				weights[t] *= float32(max(0, 1-float64(value-limit)/deviation))
				quiet.Peaks |= 1 << ((sample + int64(t) - start) * cellSlices / (end - start))
			}
		}
		quiet.Moments.Add(Measure(run, sample))
	}
	return all, quiet
}

// Quiet describes some samples of a cell without their peaks, such as those of a giant pulse.
type Quiet struct {
	Moments
	Peaks uint64 // a bit for each of the cellSlices that has any
}

// Add makes q describe some other samples as well.
func (q *Quiet) Add(o Quiet) {
	q.Moments.Add(o.Moments)
	q.Peaks |= o.Peaks
}

// Noise returns the moments of a whole cell's noise, given those with its peaks. Peaks
// that recur all through it stay in, or every wide boxcar would be lifted over the threshold.
func (q *Quiet) Noise(all Moments) Moments {
	if n := bits.OnesCount64(q.Peaks); n == 0 || n > mostPeakSlices || all.Weight == 0 {
		return all
	}
	return q.Moments
}

// clearMarked sets the values to 0 whose marks are 1. Those are usually few.
func clearMarked[T int16 | float32](values []T, marks []byte) {
	for t := bytes.IndexByte(marks, 1); t >= 0; t = bytes.IndexByte(marks, 1) {
		values[t] = 0
		values, marks = values[t+1:], marks[t+1:]
	}
}
