package reference

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Marker finds the sparks and dropouts in a search's filterbank. It is given every channel twice, so that it need hold none.
type Marker struct {
	search   *recipe.PulseSearch
	outliner *Outliner
	grid     []searchCell
	cells    [][]cellNoise // by channel, with no sample left out
	// disturbed has the cells that are, by number.
	disturbed map[int]*disturbedCell
}

// disturbedCell has sums over the disturbed channels, at each of its samples.
type disturbedCell struct {
	part    map[int]int // the eighth of the band that each of those is in
	sizes   [8]float64
	heights [][8]float64 // of the deviations, in each eighth
	shares  []float64    // of the power over its mean
	marked  []int64      // samples
	train   bool         // of sparks
}

// NewMarker returns one that has been given no channel. It goes by the steps and trains that have been found so far.
func NewMarker(o *Outliner) *Marker {
	return &Marker{o.search, o, o.cells, make([][]cellNoise, len(o.search.Delays)), map[int]*disturbedCell{}}
}

// Measure is the first pass. Calls for different channels may run together.
func (m *Marker) Measure(channel int, power, weights []float64) {
	m.cells[channel] = measureCells(m.search, m.grid, power, m.outliner.blanked(channel, weights))
}

// Disturbed ends the first pass, and reports whether a second can mark anything.
func (m *Marker) Disturbed() bool {
	for cell := range m.grid {
		var uneven []int
		live := 0
		for channel, cells := range m.cells {
			if c := cells[cell]; c.live {
				live++
				if c.deviation*c.deviation > 1.1*c.mean*c.mean/m.search.Shape {
					uneven = append(uneven, channel)
				}
			}
		}
		if len(uneven) < 8 || 8*len(uneven) < live {
			continue
		}
		from, to := m.grid[cell].from, m.grid[cell].to
		d := &disturbedCell{part: map[int]int{}, heights: make([][8]float64, to-from), shares: make([]float64, to-from)}
		for part := range d.sizes {
			for _, channel := range uneven[part*len(uneven)/8 : (part+1)*len(uneven)/8] {
				d.part[channel] = part
				d.sizes[part]++
			}
		}
		m.disturbed[cell] = d
	}
	return len(m.disturbed) > 0
}

// Add is the second pass, and takes one channel at a time.
func (m *Marker) Add(channel int, power, weights []float64) {
	weights = m.outliner.blanked(channel, weights)
	for cell, d := range m.disturbed {
		from, to := m.grid[cell].from, m.grid[cell].to
		c := m.cells[channel][cell]
		part, disturbed := d.part[channel]
		for t := from; t < to && disturbed; t++ {
			if c.flooded {
				d.shares[t-from] += max(1, power[t]/c.mean)
			} else {
				d.shares[t-from] += power[t] / c.mean
			}
			d.heights[t-from][part] += weights[t] * (power[t] - c.mean) / c.deviation
		}
	}
}

// Mark ends the second pass.
func (m *Marker) Mark() {
	for cell, d := range m.disturbed {
		from, to := m.grid[cell].from, m.grid[cell].to
		var sparks []int64
		for t := from; t < to; t++ {
			mean, even := 0.0, true
			for part, sum := range d.heights[t-from] {
				mean += sum / d.sizes[part] / 8
			}
			for part, sum := range d.heights[t-from] {
				even = even && sum/d.sizes[part] > mean/2
			}
			if d.shares[t-from]/float64(len(d.part)) < 0.01 {
				d.marked = append(d.marked, t)
			} else if m.search.MarksSparks && mean > 2 && even && !m.outliner.swept[t] {
				sparks = append(sparks, t)
			}
		}
		if d.train = isTrain(sparks, from, to); d.train {
			d.marked = append(d.marked, sparks...)
		}
	}
}

// isTrain reports whether some samples lie in over 8 of the 32nds of the cell [from, to).
func isTrain(samples []int64, from, to int64) bool {
	parts := map[int64]bool{}
	for _, t := range samples {
		parts[32*(t-from)/(to-from)] = true
	}
	return len(parts) > 8
}

// unmarked returns a channel's weights, with 0 for the samples that are marked in it so far.
func (m *Marker) unmarked(channel int, weights []float64) []float64 {
	weights = m.outliner.blanked(channel, weights)
	for _, d := range m.disturbed {
		if _, disturbed := d.part[channel]; disturbed {
			for _, t := range d.marked {
				weights[t] = 0
			}
		}
	}
	return weights
}

// Lost returns Levels.Lost.
func (m *Marker) Lost() []uint32 {
	lost := make([]uint32, m.search.Samples)
	for strip, samples := range m.outliner.blanks {
		for _, t := range samples {
			lost[t] |= 1 << strip
		}
	}
	for _, d := range m.disturbed {
		for channel := range d.part {
			for _, t := range d.marked {
				lost[t] |= 1 << m.outliner.strip(channel)
			}
		}
	}
	return lost
}

// withoutPeaks returns the weights by which a channel's noise is measured.
func (m *Marker) withoutPeaks(channel int, power, weights []float64) []float64 {
	faded := slices.Clone(weights)
	for cell, d := range m.disturbed {
		if _, disturbed := d.part[channel]; !disturbed || d.train {
			continue
		}
		from, to := m.grid[cell].from, m.grid[cell].to
		var peaks []int64
		for t := from; t < to; t++ {
			if height := (power[t]/m.cells[channel][cell].mean - 1) * math.Sqrt(m.search.Shape); height > 8 && weights[t] > 0 {
				faded[t] *= max(0, 9-height)
				peaks = append(peaks, t)
			}
		}
		if isTrain(peaks, from, to) {
			copy(faded[from:to], weights[from:])
		}
	}
	return faded
}
