package reference

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// timings has a hit's time in each part of the band that it lights, the inverse of that time's variance, and the part's delay and strip.
// It also has the starts of the tracks that were added up.
type timings struct {
	times, weights, delays []float64
	strips, starts         []int
}

// litParts returns the first channels of the parts that have 4 deviations, at the size that gives most of those.
func (b *block) litParts(h boxcar, sums []int, recurrences int) (firsts []int, size int) {
	totals := runningTotals(sums)
	for n := (len(sums) + 127) / 128; 3*n <= len(sums); n *= 2 {
		var lit []int
		for c := 0; c+n <= len(sums); c += n {
			if float64(totals[c+n]-totals[c]) > 4*recipe.LevelsPerDeviation*math.Sqrt(float64(recurrences*n)*b.variance(h.width)) {
				lit = append(lit, c)
			}
		}
		if len(lit) > len(firsts) {
			firsts, size = lit, n
		}
	}
	return firsts, size
}

// arrivals returns those of the sum of a hit's tracks from some starts, given that sum in each channel.
func (b *block) arrivals(h boxcar, starts, sums []int) (all timings) {
	firsts, size := b.litParts(h, sums, len(starts))
	if len(firsts) < 3 {
		return all
	}
	delays, reach := b.delays(h.trial), min(3*h.width+1, b.recipe.Widest)
	// profile returns a part's sums along the track, at the samples [from, to) after its start, as far as they are within reach.
	profile := func(first, from, to int) (sums []int, start int) {
		start = max(from, -reach)
		for t := start; t < min(to, h.width+reach); t++ {
			sum := 0
			for c := first; c < first+size; c++ {
				for _, start := range starts {
					sum += b.sumOf(c, start+delays[c]+t, 1)
				}
			}
			sums = append(sums, sum)
		}
		return sums, start
	}
	var lengths []int
	for _, first := range firsts {
		near, _ := profile(first, -h.width-1, 2*h.width+1)
		_, n := brightestRun(near, widthsUpTo(min(len(near), 2*h.width+1))...)
		lengths = append(lengths, n)
	}
	n := slices.Sorted(slices.Values(lengths))[len(lengths)/2]
	for _, first := range firsts {
		touching, start := profile(first, -n, h.width+n)
		at, _ := brightestRun(touching, n)
		window, start := profile(first, start+at-(n+1)/2, start+at+n+(n+1)/2)
		var sum, centroid, variance float64
		for t, z := range window {
			sum, centroid = sum+float64(z), centroid+float64(t*z)
		}
		if sum <= 0 {
			continue
		}
		centroid /= sum
		beside := b.noiseBeside(h, landing{first: first, end: first + size, late: delays[first+size/2]})
		for t, z := range window {
			noise := recipe.LevelsPerDeviation*min(1, 2*math.Sqrt(beside)) + float64(max(z, 0))/float64(size*len(starts))/math.Sqrt(b.recipe.Shape)
			variance += float64(size*len(starts)) * (1 + 2*b.recipe.Correlation) * math.Pow(noise*(float64(t)-centroid)/sum, 2)
		}
		all.times = append(all.times, float64(start)+centroid+float64(runningTotals(delays[first : first+size])[size])/float64(size))
		all.weights = append(all.weights, 1/(variance+math.Pow(0.2+0.02*float64(n), 2)))
		all.delays = append(all.delays, stat.Mean(b.recipe.Delays[first:first+size], nil))
		all.strips = append(all.strips, (first+size/2)*stripsOf(b.recipe)/len(sums))
	}
	all.strips, all.starts = slices.Compact(all.strips), starts
	return all
}

// cut returns the least cost of runs that have the slope of a DM, and the greatest jump from one of those to the next.
func (a timings) cut(dm float64) (cost, jump float64) {
	type way struct{ cost, last, jump float64 }
	ways := []way{{}} // for the first so many arrivals
	for end := 1; end <= len(a.times); end++ {
		best := way{cost: math.Inf(1)}
		var weight, sum, squares float64
		for first := end - 1; first >= 0; first-- {
			off := a.times[first] - dm*a.delays[first]
			weight, sum, squares = weight+a.weights[first], sum+a.weights[first]*off, squares+a.weights[first]*off*off
			before := ways[first]
			w := way{before.cost + squares - sum*sum/weight + 10, sum / weight, before.jump}
			if first > 0 {
				w.jump = max(w.jump, math.Abs(w.last-before.last))
			}
			if w.cost <= best.cost {
				best = w
			}
		}
		ways = append(ways, best)
	}
	return ways[len(a.times)].cost, ways[len(a.times)].jump
}

// lost returns the losses of the samples that the block looks at.
func (b *block) lost() []uint32 {
	from, _ := b.reach(0)
	_, to := b.reach(b.meta.NChan - 1)
	return within(b.levels.Lost, from-4*b.recipe.Widest, to+4*b.recipe.Widest)
}

// mayBeBlend reports whether a hit sweeps by at most two widths over some strips, and one end of those has 4 blanks that the other lacks.
func (b *block) mayBeBlend(h boxcar, strips []int) bool {
	if len(strips) == 0 {
		return false
	}
	ends, delays := [2]int{strips[0], strips[len(strips)-1]}, b.delays(h.trial)
	delay := func(strip int) int { return delays[(2*strip+1)*len(delays)/(2*stripsOf(b.recipe))] }
	var alone [2]int
	for i, strip := range ends {
		var blank uint32
		for _, lost := range append(slices.Clip(b.lost()), 0) {
			if lost>>strip&1 == 1 {
				blank |= lost
				continue
			}
			if blank != 0 && blank>>ends[1-i]&1 == 0 {
				alone[i]++
			}
			blank = 0
		}
	}
	return delay(ends[1])-delay(ends[0]) <= 2*h.width && max(alone[0], alone[1]) >= 4
}

// blankedStrips reports, for each strip, whether its losses begin 4 times there.
func (b *block) blankedStrips() (trains [16]bool) {
	lost := b.lost()
	for strip := range trains {
		begun := 0
		for t := range lost {
			if lost[t]>>strip&1 == 1 && (t == 0 || lost[t-1]>>strip&1 == 0) {
				begun++
			}
		}
		trains[strip] = begun >= 4
	}
	return trains
}

func (b *block) amongTrains(strips []int) bool {
	clean := slices.DeleteFunc(slices.Clone(strips), func(strip int) bool { return b.trains[strip] })
	return 2*len(clean) < len(strips)
}

// steps returns how much less any slope costs than level runs do, and whether it is clearly a slope, or else in steps.
func (a timings) steps() (gain float64, slopes, stepped bool) {
	if len(a.times) < 3 {
		return 0, false, false
	}
	delay, time := stat.Mean(a.delays, a.weights), stat.Mean(a.times, a.weights)
	var spread, dm float64
	for i, weight := range a.weights {
		off := a.delays[i] - delay
		spread, dm = spread+weight*off*off, dm+weight*off*(a.times[i]-time)
	}
	var sloping []float64
	for halvings := range 6 {
		cost, _ := a.cut(math.Ldexp(max(0, dm/spread), -halvings))
		sloping = append(sloping, cost)
	}
	level, jump := a.cut(0)
	gain = level - slices.Min(sloping)
	slopes = gain > 16 || len(a.times) == 3 && gain > 10
	return gain, slopes, !slopes && level < sloping[0]-6 && jump > 1.5
}

// together returns the arrivals of up to 32 peaks of a hit's series that are about as bright as it is and have a like spectrum, if there are several.
func (b *block) together(h boxcar, kept []int) timings {
	totals, peaks := runningTotals(b.Series(b.levels, h.trial, b.start, recipe.SearchBlock+h.width)), make([]int, recipe.SearchBlock)
	for t := range peaks {
		peaks[t] = totals[t+h.width] - totals[t]
	}
	spectrum := func(start int) []float64 {
		sums := make([]float64, stripsOf(b.recipe))
		for c, delay := range b.delays(h.trial) {
			sums[c*len(sums)/len(kept)] += float64(b.sumOf(c, start+delay, h.width))
		}
		floats.Scale(1/floats.Norm(sums, 2), sums)
		return sums
	}
	var starts []int
	last := math.MinInt
	for t, sum := range peaks {
		bright := float64(sum) >= 0.6*float64(h.sum) && sum <= 2*h.sum
		if bright && t > last+3*h.width && len(starts) < 32 && sum == slices.Max(within(peaks, t-3*h.width, t+3*h.width+1)) {
			last = t
			if floats.Dot(spectrum(h.start), spectrum(b.start+t)) > 0.6 {
				starts = append(starts, b.start+t)
			}
		}
	}
	if len(starts) < 2 {
		return timings{}
	}
	sums := make([]int, len(kept))
	for c, delay := range b.delays(h.trial) {
		for _, start := range starts {
			if kept[c] != 0 {
				sums[c] += b.sumOf(c, start+delay, h.width)
			}
		}
	}
	return b.arrivals(h, starts, sums)
}

// comesInSteps reports whether a hit's arrivals make a stair, alone or with its recurrences, or may make one among trains.
func (b *block) comesInSteps(h boxcar, sums []int) bool {
	if b.isRecurrence(h) {
		return true
	}
	a, place := b.arrivals(h, []int{h.start}, sums), [3]int{h.start, h.trial, h.width}
	gain, slopes, stepped := a.steps()
	if (slopes || len(a.times) < 3) && !b.mayBeBlend(h, a.strips) {
		a.strips = nil
	}
	for _, strip := range a.strips {
		if stepped {
			b.trains[strip] = b.trains[strip] || gain < 3 || b.drifts[strip]
			b.drifts[strip] = true
		}
	}
	if !b.amongTrains(a.strips) {
		all := b.together(h, sums)
		if _, _, recurs := all.steps(); recurs {
			a = all
			for _, start := range all.starts {
				b.recurred = append(b.recurred, boxcar{start: start, trial: h.trial, width: h.width, snr: h.snr})
			}
			for _, strip := range a.strips {
				b.trains[strip] = true
			}
		}
	}
	b.doubtful[place] = a.strips
	return b.amongTrains(a.strips)
}

func (b *block) isRecurrence(h boxcar) bool {
	h.snr -= 4
	return slices.ContainsFunc(b.recurred, func(impulses boxcar) bool { return b.explains(impulses, h, true) })
}

// leansOnFringes reports whether a hit falls under the threshold without the samples that are within two strips of a loss.
func (b *block) leansOnFringes(h boxcar) bool {
	var sum, kept int
	for c, delay := range b.delays(h.trial) {
		strip := c * stripsOf(b.recipe) / b.meta.NChan
		for t := h.start + delay; t < h.start+delay+h.width; t++ {
			beside := false
			for _, lost := range within(b.levels.Lost, t, t+1) {
				for other := max(0, strip-2); other <= min(strip+2, 15); other++ {
					beside = beside || lost>>other&1 == 1
				}
			}
			if !beside {
				sum, kept = sum+b.sumOf(c, t, 1), kept+1
			}
		}
	}
	return kept == 0 || float64(sum) < float64(h.least)*math.Sqrt(float64(kept)/float64(b.meta.NChan*h.width))
}
