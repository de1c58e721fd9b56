package reference

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// timings has a hit's time in each part of the band that it lights, the inverse of that time's variance, and the part's delay and strip.
type timings struct {
	times, weights, delays []float64
	strips                 []int
}

// litParts returns the first channels of the parts that have 4 deviations, at the size that gives most of those.
func (b *block) litParts(h boxcar, sums []int) (firsts []int, size int) {
	totals := runningTotals(sums)
	for n := (len(sums) + 127) / 128; 3*n <= len(sums); n *= 2 {
		var lit []int
		for c := 0; c+n <= len(sums); c += n {
			if float64(totals[c+n]-totals[c]) > 4*recipe.LevelsPerDeviation*math.Sqrt(float64(n)*b.variance(h.width)) {
				lit = append(lit, c)
			}
		}
		if len(lit) > len(firsts) {
			firsts, size = lit, n
		}
	}
	return firsts, size
}

func (b *block) arrivals(h boxcar, sums []int) (all timings) {
	firsts, size := b.litParts(h, sums)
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
				sum += b.sumOf(c, h.start+delays[c]+t, 1)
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
			noise := recipe.LevelsPerDeviation*min(1, 2*math.Sqrt(beside)) + float64(max(z, 0))/float64(size)/math.Sqrt(b.recipe.Shape)
			variance += float64(size) * (1 + 2*b.recipe.Correlation) * math.Pow(noise*(float64(t)-centroid)/sum, 2)
		}
		all.times = append(all.times, float64(start)+centroid+float64(runningTotals(delays[first : first+size])[size])/float64(size))
		all.weights = append(all.weights, 1/(variance+math.Pow(0.2+0.02*float64(n), 2)))
		all.delays = append(all.delays, stat.Mean(b.recipe.Delays[first:first+size], nil))
		all.strips = append(all.strips, (first+size/2)*stripsOf(b.recipe)/len(sums))
	}
	all.strips = slices.Compact(all.strips)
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

// blankedStrips reports, for each strip, whether its losses begin 4 times within the samples that the block looks at.
func (b *block) blankedStrips() (trains [16]bool) {
	from, _ := b.reach(0)
	_, to := b.reach(b.meta.NChan - 1)
	lost := within(b.levels.Lost, from-4*b.recipe.Widest, to+4*b.recipe.Widest)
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

// comesInSteps reports whether a hit's arrivals make a stair, or may make one among trains.
func (b *block) comesInSteps(h boxcar, sums []int) bool {
	a, place := b.arrivals(h, sums), [3]int{h.start, h.trial, h.width}
	delete(b.doubtful, place)
	if len(a.times) < 3 {
		return false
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
	gain, stepped := level-slices.Min(sloping), level < sloping[0]-6 && jump > 1.5
	if gain > 16 || len(a.times) == 3 && gain > 10 {
		return false
	}
	for _, strip := range a.strips {
		if stepped {
			b.trains[strip] = b.trains[strip] || gain < 3 || b.drifts[strip]
			b.drifts[strip] = true
		}
	}
	b.doubtful[place] = a.strips
	return b.amongTrains(a.strips)
}
