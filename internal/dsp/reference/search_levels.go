package reference

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Levels is a filterbank as a search sums it. Its channels run from the highest frequency down.
type Levels struct {
	Channels [][]int16
	// Undispersed has their sum at each time, from before any mean was subtracted.
	Undispersed []int32
	// Lost has a bit for each strip of the band that has lost each sample to blanks or marks.
	Lost []uint32
}

// cellNoise describes one cell of one channel.
type cellNoise struct {
	live, thin, flooded   bool
	time, mean, deviation float64
}

func measureCell(s *recipe.PulseSearch, power, weights []float64, from, to int64) (c cellNoise) {
	var count, weight, squares float64
	for t := from; t < to; t++ {
		if w := weights[t]; w > 0 {
			count, weight, c.time, c.mean = count+min(1, 2*w/recipe.MinWeight), weight+w, c.time+w*float64(t), c.mean+w*power[t]
		}
	}
	c.time, c.mean = c.time/weight, c.mean/weight
	for t := from; t < to; t++ {
		squares += weights[t] * (power[t] - c.mean) * (power[t] - c.mean)
	}
	c.deviation = math.Sqrt(squares / count)
	c.thin = weight < float64(to-from)/4
	c.flooded = s.Strict && c.mean*c.mean+c.deviation*c.deviation > 4*c.mean*c.mean*(1+1/s.Shape)
	c.live = (!c.thin || s.Strict && weight >= max(32, count/4)) && c.deviation > max(1e-5*c.mean, 1e-37)
	return c
}

func measureCells(s *recipe.PulseSearch, grid []searchCell, power, weights []float64) (cells []cellNoise) {
	for _, cell := range grid {
		c := measureCell(s, power, weights, cell.from, cell.to)
		c.live = c.live && c.mean > s.LeastMean
		cells = append(cells, c)
	}
	return cells
}

// UnroundedLevels returns a measured channel's levels before they are rounded, and which of its cells are live.
func (m *Marker) UnroundedLevels(channel int, power, weights []float64) (levels []float64, live []bool) {
	s, first := m.search, m.cells[channel]
	weights = m.unmarked(channel, weights)
	cells := slices.Concat([]cellNoise{{}}, measureCells(s, m.grid, power, m.withoutPeaks(channel, power, weights)), []cellNoise{{}}) // with a dead one at each end
	// The reference's one transform spreads its own rounding over the whole signal, where a job has zeros.
	rounding := 1e-9 * slices.MaxFunc(first, func(a, b cellNoise) int { return cmp.Compare(a.mean, b.mean) }).mean
	if s.Strict { // zeros have no weight
		rounding = 0
	}
	home := func(i int) int64 { return s.CellOf((m.grid[i].from + m.grid[i].to) / 2) }
	firstAt := func(least int64) int { return sort.Search(len(first), func(i int) bool { return home(i) >= least }) }
	for i, own := range first {
		if own.mean < rounding || s.Echo > 0 && slices.ContainsFunc(first[firstAt(home(i)-s.Echo):firstAt(home(i)+s.Echo+1)], func(c cellNoise) bool { return own.mean < 1e-6*c.mean && !c.flooded }) {
			cells[i+1].live = false
		}
	}
	levels = make([]float64, len(power))
	for i, cell := range m.grid {
		from, to := cell.from, cell.to
		before, own, after := cells[i], cells[i+1], cells[i+2]
		live = append(live, own.live)
		before.live, after.live = before.live && !before.thin && !own.thin && !cell.stepped, after.live && !after.thin && !own.thin && !m.grid[i+1].stepped
		for t := from; t < to && own.live; t++ {
			other, baseline := after, own.mean
			if before.live && (t < (from+to)/2 || !after.live) {
				other = before
			}
			if other.live {
				baseline += (other.mean - own.mean) * (float64(t) - own.time) / (other.time - own.time)
			}
			levels[t] = limitLevel(recipe.LevelsPerDeviation * weights[t] * (power[t] - baseline) / own.deviation)
		}
	}
	return levels, live
}

func limitLevel(z float64) float64 { return math.Copysign(min(math.Abs(z), recipe.MostLevel), z) }

// eachChannel works out a search's filterbank at one coherent DM, and gives take its channels, several at once.
func eachChannel(ctx context.Context, s *recipe.PulseSearch, coherent int, input Reader, take func(channel int, power, weights []float64)) error {
	j, err := newJob(s.Filterbank, coherent, input, nil)
	if err != nil {
		return err
	}
	const markerBytes = 72 // for each sample
	m, d := j.result.Meta, j.result.Detection
	if bytes := (2*int64(m.NChan) + markerBytes + outlineBytes*int64(stripsOf(s))) * m.Samples; j.free.Add(-bytes) < 0 {
		return errs.Invalid.Errorf("the reference of this search takes %d MiB, which is more than half of the free memory: verify a search of a part, made with --from and --duration", bytes>>20)
	}
	j.takeChannel = func(channel int, sums *channelSums) {
		if m.BWMHz > 0 {
			channel = m.NChan - 1 - channel
		}
		for t, weight := range sums.weights {
			if sums.weights[t] /= float64(d.Group * d.Average); weight > 0 {
				sums.powers[t] /= weight
			}
		}
		take(channel, sums.powers, sums.weights)
	}
	return j.run(ctx, nil)
}

// searchLevels returns the levels at one coherent DM. It works out the filterbank again if that has steps or trains, and twice more if any cell is disturbed.
func searchLevels(ctx context.Context, s *recipe.PulseSearch, coherent int, input Reader) (Levels, error) {
	outliner := NewOutliner(s, s.Filterbank.Args.DMs[coherent])
	m, marker := s.Filterbank.Results[coherent].Meta, NewMarker(outliner)
	l := Levels{Channels: make([][]int16, m.NChan), Undispersed: make([]int32, m.Samples)}
	live, lowered := make([][]bool, m.NChan), make([][][]float64, m.NChan) // by cell; weights are kept only where some are not 1
	level := func(channel int, power, weights []float64) {
		marker.Measure(channel, power, weights)
		var unrounded []float64
		unrounded, live[channel] = marker.UnroundedLevels(channel, power, weights)
		l.Channels[channel], lowered[channel] = make([]int16, m.Samples), make([][]float64, len(marker.grid))
		for t, z := range unrounded {
			l.Channels[channel][t] = int16(math.RoundToEven(z))
		}
		weights = outliner.blanked(channel, weights)
		for cell, c := range marker.grid {
			if weights := weights[c.from:c.to]; s.ZeroDM && live[channel][cell] && slices.Min(weights) < 1 {
				lowered[channel][cell] = slices.Clone(weights)
			}
		}
	}
	err := eachChannel(ctx, s, coherent, input, func(channel int, power, weights []float64) {
		outliner.Add(channel, power, weights)
		level(channel, power, weights)
	})
	if err == nil && outliner.Find() {
		marker = NewMarker(outliner)
		err = eachChannel(ctx, s, coherent, input, level)
	}
	if err == nil && marker.Disturbed() {
		var mu sync.Mutex
		err = eachChannel(ctx, s, coherent, input, func(channel int, power, weights []float64) {
			mu.Lock()
			defer mu.Unlock()
			marker.Add(channel, power, weights)
		})
		if marker.Mark(); err == nil {
			err = eachChannel(ctx, s, coherent, input, level)
		}
	}
	if err != nil {
		return l, err
	}
	l.Lost = marker.Lost()
	for cell, c := range marker.grid {
		from, to := c.from, c.to
		var levels [][]int16
		var weights [][]float64
		for channel, z := range l.Channels {
			if live[channel][cell] {
				levels, weights = append(levels, z[from:to]), append(weights, lowered[channel][cell])
			}
		}
		for t := range to - from {
			for _, z := range levels {
				l.Undispersed[from+t] += int32(z[t])
			}
			if sum := l.Undispersed[from+t]; s.ZeroDM && sum != 0 {
				subtractMean(levels, weights, t, float64(sum))
			}
		}
	}
	return l, nil
}

// subtractMean applies --zero-dm to one sample of the live channels, given their sum. Missing weights are 1.
func subtractMean(levels [][]int16, weights [][]float64, t int64, sum float64) {
	weight := func(i int) float64 {
		if weights[i] == nil {
			return 1
		}
		return weights[i][t]
	}
	var all float64
	for i := range levels {
		all += weight(i)
	}
	mean := math.Floor(64*limitLevel(sum/all)+0.5) / 64
	for i, z := range levels {
		z[t] = int16(limitLevel(float64(z[t]) - math.Floor(weight(i)*mean+(float64(39*i%64)+0.5)/64)))
	}
}
