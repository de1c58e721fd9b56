package zap

import (
	"context"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A stop band takes more of a wide channel's noise where the bandpass is high. If it comes and goes, the
// channel keeps its level only if its weight falls by as much, so the survey measures each one's depth.

// leastNeighbours is the fewest bins on each side of a stop band that stand for the noise under it.
const leastNeighbours = 8

// levelStop is the stop band of a mark whose Depth is the amplitude of a whole channel's noise. No notch has it.
var levelStop = recipe.Passband{Low: 2, High: -2}

func isLevel(m mark) bool { return m.Stop == levelStop }

// depths returns a mark for each stop band that --sk has found and each channel of the result that it touches.
// If a channel of the result adds several of the input's, another gives this one's level.
func (t *tester) depths(r *recipe.Recipe, c *cell) (marks []mark) {
	if !r.MeasuresDepths() {
		return nil
	}
	d, level := r.Results[0].Detection, 0.0
	if len(c.stops) == 0 && d.Group > 1 {
		level = t.meanPower(c)
	} else if len(c.found) > 0 || d.Group > 1 {
		marks, level = t.measureDepths(r, c)
	}
	if d.Group > 1 && level > 0 {
		marks = append(marks, mark{Channel: c.channel, From: c.From, To: c.To, Stop: levelStop, Depth: float32(math.Sqrt(level))})
	}
	return marks
}

// meanPower returns a sample's, summed over polarisations.
func (t *tester) meanPower(c *cell) (power float64) {
	for pol, p := range c.pols {
		blocks := spread(p.clean, mostFrames)
		for _, i := range blocks {
			power += t.exactEnergy(t.block(c, pol, i)) / float64(len(blocks)*len(t.hann))
		}
	}
	return power
}

// measureDepths returns those marks, and the level of the last channel that is made from the cell's.
func (t *tester) measureDepths(r *recipe.Recipe, c *cell) (marks []mark, level float64) {
	d, n := r.Results[0].Detection, len(t.hann)
	powers := make([]float64, n)
	for _, spectrum := range t.meanSpectra(c) {
		floats.Add(powers, spectrum)
	}
	each := n / int(r.Step()) / d.Frame // real samples have only the upper half
	for fine := range d.Frame {
		first := n - (d.Frame-fine)*each
		var free []float64
		var stopped []int
		for bin := first; bin < first+each; bin++ {
			if slices.ContainsFunc(c.stops, func(b band) bool { return holds(b, frequencyOf(bin, n), n) }) {
				stopped = append(stopped, bin)
			} else {
				free = append(free, powers[bin])
			}
		}
		sum, bins, done := floats.Sum(free), len(free), len(marks)
		if level = 0; sum == 0 {
			continue
		}
		var noise []float64
		for _, b := range c.found {
			stop := recipe.Passband{Low: b.From, High: b.To}
			if from, end := r.FinesWithin(recipe.Passband{Low: b.From - 1/float64(n), High: b.To + 1/float64(n)}); fine < from || fine >= end {
				continue
			}
			below, width := 0, 0 // among the free bins, and the stopped ones
			for bin := first; bin < first+each; bin++ {
				if u := frequencyOf(bin, n); holds(b, u, n) {
					width++
				} else if u < b.From && !slices.Contains(stopped, bin) {
					below++
				}
			}
			under := noiseBetween(free[:below], free[below:], max(leastNeighbours, width/2))
			sum, bins, noise = sum+under*float64(width), bins+width, append(noise, under)
			marks = append(marks, mark{Channel: c.channel, From: c.From, To: c.To, Stop: stop, Fine: int32(fine)})
		}
		level = sum / float64(bins)
		for i, under := range noise {
			marks[done+i].Depth = float32(under / level)
		}
	}
	return marks, level
}

// noiseBetween returns the usual power of the nearest few bins on each side of a stop band. Medians pass over a carrier's skirts.
func noiseBetween(below, above []float64, few int) float64 {
	below, above = below[max(0, len(below)-few):], above[:min(few, len(above))]
	return (median(below)*float64(len(below)) + median(above)*float64(len(above))) / float64(len(below)+len(above))
}

// toGroups makes some marks' depths, which are over their own channels' levels, over those of the result's channels.
func (m *marks) toGroups(ctx context.Context, found []mark, box signal.Box) error {
	if !slices.ContainsFunc(found, mark.IsDepth) || m.recipe.Results[0].Detection.Group == 1 {
		return nil
	}
	group := m.recipe.Results[0].Detection.Group
	streams := group * m.recipe.Input.NPol
	first, last := box.Stream/streams, (box.Stream+box.Streams-1)/streams
	box.Stream, box.Streams = first*streams, (last+1-first)*streams
	levels, err := m.within(ctx, box, isLevel)
	type place struct {
		number int
		from   int64
	}
	own, sums, counts := map[place]float64{}, map[place]float64{}, map[place]float64{}
	for _, l := range levels {
		power, all := float64(l.Depth)*float64(l.Depth), place{l.Channel / group, l.From}
		own[place{l.Channel, l.From}], sums[all], counts[all] = power, sums[all]+power, counts[all]+1
	}
	for i, one := range found {
		if all := (place{one.Channel / group, one.From}); one.IsDepth() && sums[all] > 0 {
			found[i].Depth *= float32(own[place{one.Channel, one.From}] * counts[all] / sums[all])
		}
	}
	return err
}
