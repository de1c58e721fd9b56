package pulse

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// A cell is thin if its mean weight is under leastCellWeight. It is dead if that of the samples which have any is
	// under that too, if their sum is under leastThinWeight, or if its deviation is under leastDeviation of its mean.
	leastCellWeight, leastThinWeight, leastDeviation = 0.25, 32, 1e-5
	// The mean over the channels is subtracted in meanSteps to a level. Each channel rounds it at a different
	// step, ditherStride after the one before, so that together they subtract its fraction too.
	meanSteps, ditherStride = 64, 39
)

// Channel is some samples of one channel, with all that is needed to make their levels.
type Channel struct {
	Power
	// Cells has the moments of a Grid's cells. Those of the samples, and their neighbours, are whole.
	Cells  []Moments
	Levels []int16
}

// live returns a cell's moments, and whether it exists and is not dead.
func (c *Channel) live(g Grid, cell int) (Moments, bool) {
	if cell < 0 || cell >= len(g.Cells) {
		return Moments{}, false
	}
	m := c.Cells[cell]
	enough := !g.Cells[cell].thin(m) || g.Strict && m.Weight >= max(leastThinWeight, leastCellWeight*m.Count)
	return m, enough && m.Mean > g.LeastMean && m.deviation() > max(leastDeviation*m.Mean, leastPower)
}

// Mean returns that of a cell, and whether the cell is live. A carrier can be so steady that it is not.
func (c *Channel) Mean(g Grid, cell int) (mean float64, live bool) {
	m, live := c.live(g, cell)
	return m.Mean, live
}

// thin reports whether a cell with some moments has lost so much that its mean is too rough to give a baseline its slope.
func (c Cell) thin(m Moments) bool { return m.Weight < leastCellWeight*float64(c.To-c.From) }

// slope returns that of the baseline in one half of a live cell, given the nearer of its neighbours. None crosses a step.
func (c *Channel) slope(g Grid, cell, nearer int) float64 {
	own := c.Cells[cell]
	for _, other := range []int{nearer, 2*cell - nearer} {
		if m, ok := c.live(g, other); ok && !g.Cells[other].thin(m) && !g.Cells[cell].thin(own) && g.Cells[max(cell, other)].Edge != stepEdge {
			return (m.Mean - own.Mean) / (m.Time - own.Time)
		}
	}
	return 0
}

// MakeLevels fills the Levels of every channel, given the number of their first sample, and their marks. It sets
// undispersed to their sum at each time, before any mean is subtracted.
func MakeLevels(g Grid, channels []Channel, first int64, marks []byte, undispersed []int32) error {
	clear(undispersed)
	for from, n := int64(0), int64(len(undispersed)); from < n; {
		// Take a run that lies in one half of one cell.
		cell := g.Find(first + from)
		start, end := g.Cells[cell].From, g.Cells[cell].To
		nearer := cell + 1
		if middle := (start + end) / 2; first+from < middle {
			end, nearer = middle, cell-1
		}
		to := min(n, end-first, from+runSamples)
		var live []Channel
		for _, c := range channels {
			c.Power, c.Levels = c.Part(from, to), c.Levels[from:to]
			own, ok := c.live(g, cell)
			if !ok {
				clear(c.Levels)
				continue
			}
			slope := c.slope(g, cell, nearer)
			if err := c.quantise(own.Mean+slope*(float64(first+from)-own.Time), slope, recipe.LevelsPerDeviation/own.deviation()); err != nil {
				return err
			}
			if own.Without != 0 {
				clearMarked(c.Levels, marks[from:to], own.Without)
			}
			addUp(undispersed[from:to], c.Levels)
			if g.ZeroDM {
				live = append(live, c)
			}
		}
		if g.ZeroDM {
			subtractMean(live, undispersed[from:to])
		}
		from = to
	}
	return nil
}

// quantise sets the levels, given the baseline at the first sample. It checks one in each run against float64.
func (c *Channel) quantise(base, slope, gain float64) error {
	for at, run := range c.runs() {
		var padded [vectorUnit]int16
		n := min(len(run.Values), len(c.Levels)-at)
		levels, base := c.Levels[at:], base+slope*float64(at)
		if n < len(run.Values) {
			levels = padded[:]
		}
		quantise(address(levels), address(run.Values), address(run.Weights), len(run.Values), float32(base), float32(slope), float32(gain))
		if n < len(run.Values) {
			copy(c.Levels[at:], levels)
		}
		i := int(math.Float32bits(run.Values[0])) % n
		want := gain * float64(run.Weights[i]) * (float64(run.Values[i]) - base - slope*float64(i))
		if got := c.Levels[at+i]; !(math.Abs(float64(got)-limited(want)) < 1) {
			return proof.Failed("a level is %d, and should be %.2f", got, want)
		}
	}
	return nil
}

func limited(level float64) float64 { return max(-recipe.MostLevel, min(level, recipe.MostLevel)) }

// addUp adds levels to as many sums.
func addUp(sums []int32, levels []int16) {
	levels = levels[:len(sums)]
	whole := len(sums) - len(sums)%vectorUnit
	addLevels(address(sums), address(levels), whole)
	for i := whole; i < len(sums); i++ {
		sums[i] += int32(levels[i])
	}
}

// subtractMean takes the weighted mean of the live channels from each, in a run, given their sums.
func subtractMean(live []Channel, sums []int32) {
	var room []float32
	weights, unweighted := make([]float64, len(sums)), 0.0
	for _, c := range live {
		if c.unweighted() {
			unweighted++
			continue
		}
		for t, w := range c.weights(&room) {
			weights[t] += float64(w)
		}
	}
	means := make([]int16, len(sums))
	for t, sum := range sums {
		if sum != 0 {
			means[t] = int16(math.Floor(meanSteps*limited(float64(sum)/(weights[t]+unweighted)) + 0.5))
		}
	}
	for i, c := range live {
		dither, done := i*ditherStride%meanSteps, 0
		own := c.weights(&room)
		if c.unweighted() {
			done = len(sums) - len(sums)%vectorUnit
			subtractDithered(address(c.Levels), address(means), done, int16(dither))
		}
		for t := done; t < len(sums); t++ {
			mean := float64(float64(means[t]) * float64(own[t]))
			c.Levels[t] = int16(limited(float64(c.Levels[t]) - math.Floor((mean+float64(dither)+0.5)/meanSteps)))
		}
	}
}
