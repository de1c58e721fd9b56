package pulse

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A patch is the undispersed stretch of a part of the band that a rejected candidate is blamed on.

const (
	// A patch's times and its band are fitted in turn, patchFits times. It starts up to patchReach widths from the track, and is at most as many long.
	patchFits, patchReach = 2, 2
	// Its times then grow by halves of their length, and its band by quarters, while each step has wingDeviations.
	wingDeviations = 2
	// A block's patches hold at most patchedSamples of each channel, on average, and patchedLevels in all, since those must be saved.
	patchedSamples, patchedLevels = recipe.SearchBlock / 8, 1 << 19
)

func (w Work) patchRoom() int64 { return min(patchedSamples*int64(len(w.Delays)), patchedLevels) }

// patch is the samples [from, to) of the channels [first, end).
type patch struct {
	first, end int
	from, to   int64
}

func (p patch) has(channel int, sample int64) bool {
	return p.first <= channel && channel < p.end && p.from <= sample && sample < p.to
}

func (p patch) area() int64 { return int64(p.end-p.first) * (p.to - p.from) }

// nearLevels returns those of a channel's samples [from, to) that are within the widest boxcar of the block's reach, and the first one's number.
// Others are not looked at, since whether a Searcher has them depends on how the job is cut.
func (j *judge) nearLevels(channel int, from, to int64) (levels []int16, first int64) {
	early, late := j.block.reach(j.Delays[channel], j.Delays[channel])
	from, to = max(from, early-int64(j.Widest)), min(to, late+int64(j.Widest))
	if from >= to {
		return nil, from
	}
	return j.levels(channel, from, to-from), from
}

func (j *judge) sumOver(p patch) (sum int64) {
	for c := p.first; c < p.end; c++ {
		levels, _ := j.nearLevels(c, p.from, p.to)
		for _, level := range levels {
			sum += int64(level)
		}
	}
	return sum
}

// runningTotals returns the total of the sums before each, and of all.
func runningTotals(sums []int64) []int64 {
	totals := make([]int64, len(sums)+1)
	for i, sum := range sums {
		totals[i+1] = totals[i] + sum
	}
	return totals
}

// brightestOf returns the first of the n consecutive sums that add up to most, and their total. It is given their runningTotals.
func brightestOf(totals []int64, n int) (first int, most int64) {
	most = math.MinInt64
	for i, after := range totals[n:] {
		if after-totals[i] > most {
			first, most = i, after-totals[i]
		}
	}
	return first, most
}

// brightestRun returns the n sums, from some first, that have the highest S/N. They are some most, or as many as a narrower boxcar has.
func brightestRun(sums []int64, most int) (first, n int) {
	totals, best := runningTotals(sums), math.Inf(-1)
	for _, width := range append(recipe.Boxcars(most), most) {
		at, total := brightestOf(totals, width)
		if snr := float64(total) / math.Sqrt(float64(width)); snr > best {
			best, first, n = snr, at, width
		}
	}
	return first, n
}

// blame returns the patch to which the candidate that was last judged owes most, and whether it lies outside some that are known.
func (j *judge) blame(h Hit, known []patch) (_ patch, fresh bool) {
	width, sums := int64(h.Width), make([]int64, len(j.starts))
	for c, start := range j.starts {
		sums[c] = j.sum(c, start, width)
	}
	first, n := brightestRun(sums, len(sums))
	start := j.starts[first+n/2]
	if slices.ContainsFunc(known, func(p patch) bool { return p.has(first+n/2, start+width/2) }) {
		return patch{}, false
	}
	p := patch{first: first, end: first + n}
	from, series := start-patchReach*width, make([]int64, (2*patchReach+1)*width)
	for range patchFits {
		clear(series)
		for c := p.first; c < p.end; c++ {
			levels, at := j.nearLevels(c, from, from+int64(len(series)))
			for t, level := range levels {
				series[at-from+int64(t)] += int64(level)
			}
		}
		at, length := brightestRun(series, int(patchReach*width))
		p.from, p.to = from+int64(at), from+int64(at+length)
		for c := range sums {
			sums[c] = j.sumOver(patch{c, c + 1, p.from, p.to})
		}
		first, n = brightestRun(sums, len(sums))
		p.first, p.end = first, first+n
	}
	return j.grown(p), true
}

// grown returns a patch with its wings, and one step more on every side. What was left of them might pass for a pulse.
func (j *judge) grown(core patch) patch {
	lit := func(p patch) bool {
		return p.first >= 0 && p.end <= len(j.Delays) && float64(j.sumOver(p)) > wingDeviations*j.deviation(p.end-p.first, int(p.to-p.from))
	}
	p, samples, channels := core, (core.to-core.from+1)/2, (core.end-core.first+3)/4
	for lit(patch{core.first, core.end, p.from - samples, p.from}) {
		p.from -= samples
	}
	for lit(patch{core.first, core.end, p.to, p.to + samples}) {
		p.to += samples
	}
	for lit(patch{p.first - channels, p.first, core.from, core.to}) {
		p.first -= channels
	}
	for lit(patch{p.end, p.end + channels, core.from, core.to}) {
		p.end += channels
	}
	return patch{max(0, p.first-channels), min(p.end+channels, len(j.Delays)), p.from - samples, p.to + samples}
}

// clearPatches sets their levels to 0. The function that it returns puts those back, since other blocks share them.
func (j *judge) clearPatches(patches []patch) (restore func()) {
	var cleared [][]int16
	var area int64
	for _, p := range patches {
		area += p.area()
	}
	saved := make([]int16, 0, area)
	for _, p := range patches {
		for c := p.first; c < p.end; c++ {
			levels, _ := j.nearLevels(c, p.from, p.to)
			cleared, saved = append(cleared, levels), append(saved, levels...)
			clear(levels)
		}
	}
	j.forgetRows()
	return func() {
		for _, levels := range slices.Backward(cleared) { // patches may overlap
			rest := len(saved) - len(levels)
			copy(levels, saved[rest:])
			saved = saved[:rest]
		}
		j.forgetRows()
	}
}
