package reference

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
)

// meanSpectrum has the power of each bin of a block, from frequency -1/2 up. Its mean is a sample's power.
type meanSpectrum []float64

// binsIn returns those of n bins that are in a stop band or its tapers.
func (b stopBand) binsIn(n int) (first, end int) {
	place := func(u float64) float64 { return (u + 0.5) * float64(n) }
	first, end = int(math.Floor(place(b.low)-1.001))+1, int(math.Ceil(place(b.high)+1.001))
	return max(0, min(first, n)), max(0, min(end, n))
}

// sampled returns the samples of at most so many clean blocks, evenly spaced.
func (p *tested) sampled(block int64, most int) (blocks [][]complex128) {
	for i := range min(most, len(p.clean)) {
		blocks = append(blocks, p.x[p.clean[i*len(p.clean)/min(most, len(p.clean))]*block:][:block])
	}
	return blocks
}

// meanSpectra returns one for each polarisation that has a clean block, given the stop bands that are not listed.
func (j *job) meanSpectra(pols []*tested, unlisted []stopBand) (spectra []meanSpectrum) {
	n, stopped := int(j.recipe.Zap.Block), map[int]bool{}
	for _, b := range unlisted {
		for bin, end := b.binsIn(n); bin < end; bin++ {
			stopped[bin] = true
		}
	}
	frame := make([]complex128, n)
	for _, p := range pols {
		blocks, mean := p.sampled(int64(n), max(128, 16*len(stopped))), make(meanSpectrum, n)
		for _, x := range blocks {
			j.hannSpectrum(frame, x)
			for bin := range mean {
				mean[bin] += power(frame[(bin+n/2)%n]) * 8 / float64(3*n*len(blocks))
			}
		}
		if floats.AddConst(negligible*float64(n)*max(stat.Mean(mean, nil), p.level), mean); len(blocks) > 0 {
			spectra = append(spectra, mean)
		}
	}
	return spectra
}

// without returns the bins [first, end) that are in no stop band.
func (s meanSpectrum) without(stops []stopBand, first, end int) (free []float64) {
	for bin := first; bin < end; bin++ {
		if !slices.ContainsFunc(stops, func(b stopBand) bool { from, to := b.binsIn(len(s)); return from <= bin && bin < to }) {
			free = append(free, s[bin])
		}
	}
	return free
}

func middleOf(values []float64) float64 {
	if values = slices.Sorted(slices.Values(values)); len(values) == 0 {
		return 0
	}
	return stat.Mean(values[(len(values)-1)/2:len(values)/2+1], nil)
}

// grade says how far the carriers in some stop bands ring, and gives their power over the noise's.
func grade(spectra []meanSpectrum, stops []stopBand) (highest int, strongest float64) {
	if len(spectra) == 0 {
		return 4, math.Inf(1)
	}
	for _, s := range spectra {
		n, usual, done := float64(len(s)), middleOf(s.without(stops, 0, len(s))), 0
		var excess, loudness float64
		for _, b := range stops {
			first, end := b.binsIn(len(s))
			below, above, sides := s.without(stops, 0, first), s.without(stops, end, len(s)), []float64{}
			for _, side := range [][]float64{below[max(0, len(below)-8):], above[:min(8, len(above))]} {
				if len(side) > 0 {
					sides = append(sides, middleOf(side))
				}
			}
			for bin := max(first, done); bin < end; bin++ {
				inside := min(float64(bin)-(b.low+0.5)*n, (b.high+0.5)*n-float64(bin))
				over := (s[bin] - slices.Max(append(sides, 0))) / slices.Min(append(sides, usual)) / n
				excess, loudness = excess+over, loudness+over/math.Pow(0.5+max(inside, 0), 2)
			}
			done = max(done, end)
		}
		for i, limit := range []float64{math.Inf(-1), 20, 800, 130_000} {
			if excess > 1 && loudness > limit {
				highest, strongest = max(highest, i+1), max(strongest, excess)
			}
		}
	}
	return highest, strongest
}

// bandpass is what a cell shows of the noise in each channel that is made from it.
type bandpass []struct {
	level float64
	under map[stopBand]float64 // the noise under each that is not listed
}

func (j *job) measureBandpass(pols []*tested, spectra []meanSpectrum, stops, unlisted []stopBand) bandpass {
	n, channels := int(j.recipe.Zap.Block), make(bandpass, j.result.Detection.Frame)
	if len(stops) == 0 {
		for _, p := range pols {
			blocks := p.sampled(int64(n), 128)
			for _, v := range slices.Concat(blocks...) {
				channels[0].level += power(v) / float64(n*len(blocks))
			}
		}
		return channels
	}
	total, width := make(meanSpectrum, n), n/int(j.step())/len(channels)
	for _, s := range spectra {
		floats.Add(total, s)
	}
	for fine := range channels {
		c, low := &channels[fine], n-n/int(j.step())+fine*width
		filled := total.without(stops, low, low+width)
		if c.under = map[stopBand]float64{}; floats.Sum(filled) == 0 {
			continue
		}
		for _, b := range unlisted {
			first, end := b.binsIn(n)
			first, end = max(low, min(first, low+width)), max(low, min(end, low+width))
			below, above, few := total.without(stops, low, first), total.without(stops, end, low+width), max(8, (end-first)/2)
			below, above = below[len(below)-min(few, len(below)):], above[:min(few, len(above))]
			c.under[b] = stat.Mean([]float64{middleOf(below), middleOf(above)}, []float64{float64(len(below)), float64(len(above))})
			filled = append(filled, slices.Repeat([]float64{c.under[b]}, end-first)...)
		}
		c.level = stat.Mean(filled, nil)
	}
	return channels
}

// depth returns the noise under one of a cell's stop bands, over that of the result's channel. It is 1 if that is not measured.
func (j *job) depth(channel, cell, fine int, b stopBand) float64 {
	own, group := j.leftOut[channel].bandpasses[cell], j.result.Detection.Group
	if own == nil || own[fine].under[b] == 0 {
		return 1
	}
	var levels []float64
	for _, l := range j.leftOut[channel/group*group:][:group] {
		if other := l.bandpasses[cell]; other != nil && other[fine].level > 0 {
			levels = append(levels, other[fine].level)
		}
	}
	return own[fine].under[b] / stat.Mean(levels, nil)
}
