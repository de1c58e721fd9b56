package pulse

import (
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Dropouts, sparks and giant pulses are not noise, and would spoil a cell's mean and deviation. So the first measure of a cell
// serves to find the channels that they disturb, and to mark the samples at which all of those are empty, or bright at once.
// Those channels are measured again, and searched, without dropouts and trains of sparks. Peaks that come seldom are left out
// only of the measure, since a bright pulse with a short sweep looks like a spark at its middle.

// The marks of a sample are bits.
const (
	dropout = 1 << iota
	spark
	swept // the outline shows a pulse there, so it is no spark
)

const (
	// A channel is disturbed if it varies by excessVariance times as much as noise of its mean would.
	excessVariance = 1.1
	// Disturbed channels are judged in bandParts, and only if they are as large a part of the live ones.
	bandParts = 8
	// A spark is brightDeviations up in the mean channel, and half as far in every part. A dropout has emptyShare of the usual power.
	brightDeviations, emptyShare = 2, 0.01
	// A peak is peakDeviations over the mean, by the deviation that noise of that mean has.
	peakDeviations = 8
	// Sparks or peaks are a train if they lie in over fewSlices of a cell's cellSlices.
	fewSlices, cellSlices = 8, 32
	// A cell holds only rounding if its mean is under silentShare of another's within the search's Echo.
	silentShare = 1e-6
)

// Disturbed returns the channels that may have samples to mark in a cell. It looks only at moments.
func Disturbed(g Grid, channels []Channel, cell int) (disturbed []int) {
	live := 0
	for i := range channels {
		if m, ok := channels[i].live(g, cell); ok {
			live++
			if spread := m.deviation() / m.Mean; spread*spread*g.Shape > excessVariance {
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
func (c *Channel) Silent(g Grid, cell int) bool {
	for _, step := range []int{-1, 1} {
		for other := cell + step; 0 <= other && other < len(g.Cells) && int64(step)*(g.home(other)-g.home(cell)) <= g.Echo && g.Echo > 0; other += step {
			if m := c.Cells[other]; c.Cells[cell].Mean < silentShare*m.Mean && !flooded(g.PulseSearch, m) {
				return true
			}
		}
	}
	return false
}

// flooded reports whether a cell varies more than noise would in a quarter of it. Its mean is then that of a burst or a spike, and not of its noise.
func flooded(s *recipe.PulseSearch, m Moments) bool {
	spread := m.deviation() / m.Mean
	return s.Strict && leastCellWeight*(1+spread*spread) > 1+1/s.Shape
}

// Mark adds dropouts and sparks to the Trouble.Marks of some samples. They are in one cell, and begin so far into the channels' Power.
func Mark(s *recipe.PulseSearch, channels []Channel, disturbed []int, cell int, from int64, marks []byte) {
	var room []float32
	for run := range slices.Chunk(marks, runSamples) {
		// Means over the channels: of the power over its usual, and of the deviations in each part.
		var shares [runSamples]float64
		var heights [bandParts][runSamples]float64
		for part := range heights {
			some := disturbed[part*len(disturbed)/bandParts : (part+1)*len(disturbed)/bandParts]
			for _, i := range some {
				c := &channels[i]
				m, power := c.Cells[cell], c.Part(from, from+int64(len(run)))
				weights := power.weights(&room)
				perMean, perDeviation := 1/(m.Mean*float64(len(disturbed))), 1/(m.deviation()*float64(len(some)))
				var least float64
				if flooded(s, m) { // its noise is no dropout
					least = m.Mean
				}
				for t, value := range power.Values {
					shares[t] += max(float64(value), least) * perMean
					heights[part][t] += float64(weights[t]) * (float64(value) - m.Mean) * perDeviation
				}
			}
		}
		for t := range run {
			mean, least := 0.0, heights[0][t]
			for part := range heights {
				mean, least = mean+heights[part][t]/bandParts, min(least, heights[part][t])
			}
			if shares[t] < emptyShare {
				run[t] = dropout
			} else if s.MarksSparks && run[t] != swept && mean > brightDeviations && least > mean/2 {
				run[t] = spark
			}
		}
		from += int64(len(run))
	}
}

// Remeasure is Measure for some samples in one cell of a disturbed channel, without dropouts. They begin so far into its Power.
func (c *Channel) Remeasure(g Grid, first, from int64, marks []byte) (all Moments, quiet Quiet) {
	cell := g.Find(first)
	start, end := g.Cells[cell].From, g.Cells[cell].To
	mean := c.Cells[cell].Mean
	deviation := mean / math.Sqrt(g.Shape)
	limit := float32(mean + peakDeviations*deviation)
	all.Without, quiet.NoPeaks.Without, quiet.NoSparks.Without = dropout, dropout, dropout|spark
	var weights, noPeaks, noSparks [runSamples]float32
	for at, run := range c.Part(from, from+int64(len(marks))).runs() {
		sample, n := first+int64(at), copy(weights[:], run.Weights)
		noPeaks, noSparks = weights, weights
		for t, mark := range marks[at:min(at+n, len(marks))] {
			if mark == 0 && run.Values[t] <= limit {
				continue
			}
			slice := uint32(1) << ((sample + int64(t) - start) * cellSlices / (end - start))
			switch mark {
			case dropout:
				weights[t], noPeaks[t], noSparks[t] = 0, 0, 0
			case spark:
				noSparks[t], quiet.Sparks = 0, quiet.Sparks|slice
			}
			if excess := run.Values[t] - limit; excess > 0 && weights[t] > 0 { // it fades out over a deviation, so that rounding makes no jump
				noPeaks[t] *= float32(max(0, 1-float64(excess)/deviation))
				quiet.Peaks |= slice
			}
		}
		all.Add(Measure(Power{Values: run.Values, Weights: weights[:n]}, sample))
		quiet.NoPeaks.Add(Measure(Power{Values: run.Values, Weights: noPeaks[:n]}, sample))
		quiet.NoSparks.Add(Measure(Power{Values: run.Values, Weights: noSparks[:n]}, sample))
	}
	return all, quiet
}

// Quiet describes some samples of a cell without their peaks, and without their sparks.
type Quiet struct {
	NoPeaks, NoSparks Moments
	Peaks, Sparks     uint32 // a bit for each of the cellSlices that has any
}

// Add makes q describe some other samples as well.
func (q *Quiet) Add(o Quiet) {
	q.NoPeaks.Add(o.NoPeaks)
	q.NoSparks.Add(o.NoSparks)
	q.Peaks, q.Sparks = q.Peaks|o.Peaks, q.Sparks|o.Sparks
}

// Noise returns the moments of a whole cell's noise, given those of all its samples. A train
// that is searched must stay in the mean, or every wide boxcar would be lifted over the threshold.
func (q *Quiet) Noise(all Moments) Moments {
	switch {
	case all.Weight == 0: // it is Silent
		return all
	case bits.OnesCount32(q.Sparks) > fewSlices:
		return q.NoSparks
	case q.Peaks != 0 && bits.OnesCount32(q.Peaks) <= fewSlices:
		return q.NoPeaks
	}
	return all
}

// clearMarked sets the levels to 0 that have any of some kinds of mark.
func clearMarked(levels []int16, marks []byte, kinds uint64) {
	for t, mark := range marks {
		if uint64(mark)&kinds != 0 {
			levels[t] = 0
		}
	}
}
