package reference

import (
	"math"
	"slices"
)

// slant is the fit of a chain's centroids against its strips' delays.
type slant struct {
	deviations       float64
	fitted, straight bool
}

// centroid returns that of the power above the usual in the times [from, to). Its variance is infinite if there is none.
func (s *outlineStrip) centroid(from, to int, correlation float64) estimate {
	gain := func(t int) float64 { return math.Exp2(s.heights[t] - s.greatest[from]) }
	var sum, moment, variance float64
	for t := from; t < to; t++ {
		if s.weights[t] > 0 {
			sum, moment = sum+gain(t)-1, moment+float64(t-from)*(gain(t)-1)
		}
	}
	if sum <= 0 {
		return estimate{0, math.Inf(1)}
	}
	for t := from; t < to; t++ {
		if s.weights[t] > 0 {
			variance += math.Pow(math.Ln2*s.noise*gain(t)/sum, 2) / s.weights[t] * (math.Pow(float64(t-from)-moment/sum, 2) + 1.0/12)
		}
	}
	return estimate{moment / sum, variance * (1 + 2*correlation) / (1 - min(correlation, 0.5))}
}

func (o *outline) slant(chain []flash) slant {
	from, to, longest := len(o.times), 0, 0
	for _, f := range chain {
		from, to, longest = min(from, f.from), max(to, f.to), max(longest, f.to-f.from)
	}
	if len(chain) == 1 || to-from > 4*longest {
		return slant{}
	}
	all := o.search.Delays
	delay := func(f flash) float64 { return all[len(all)*(2*f.strip+1)/(2*len(o.strips))] }
	var centroids []estimate
	var weight, meanDelay, meanTime, spread, slope, scatter float64
	for _, f := range chain {
		c := o.strips[f.strip].centroid(from, to, o.search.Correlation)
		centroids, weight, meanDelay, meanTime = append(centroids, c), weight+1/c.variance, meanDelay+delay(f)/c.variance, meanTime+c.value/c.variance
	}
	meanDelay, meanTime = meanDelay/weight, meanTime/weight
	for i, c := range centroids {
		x := delay(chain[i]) - meanDelay
		spread, slope = spread+x*x/c.variance, slope+x*(c.value-meanTime)/c.variance
	}
	if slope /= spread; math.IsNaN(slope) || math.Abs(slope)*slices.Max(all) < 0.5 {
		return slant{fitted: true}
	}
	level, jumps := 0, false
	for i, c := range centroids[1:] {
		later, expected := c.plus(-1, centroids[i]), math.Abs(slope*(delay(chain[i+1])-delay(chain[i])))
		if jumps = jumps || math.Abs(later.value) > 1.5; expected > 3*max(math.Abs(later.value), math.Sqrt(later.variance)) {
			level++
		}
	}
	if jumps && 3*level >= len(chain) { // a stair
		return slant{fitted: true}
	}
	for i, c := range centroids {
		scatter += math.Pow(c.value-meanTime-slope*(delay(chain[i])-meanDelay), 2) / c.variance
	}
	links := float64(len(chain) - 1)
	return slant{slope * math.Sqrt(spread/max(1, scatter/max(1, links-1))), true, scatter < 2*links+slope*slope*spread/128}
}

// train is what the impulses of a strip are like. It is zero unless they are one.
type train struct {
	longest, strips     int
	faintest, brightest float64
}

// train returns that of a strip, given which of its flashes are a pulsar's.
func (o *outline) train(flashes [][]flash, strip int, spared func(flash) bool) train {
	var lengths, sizes []int
	var deviations []float64
	parts := map[int64]bool{}
	for _, f := range flashes[strip] {
		if impulse, _ := o.judge(flashes, f); impulse && !spared(f) {
			parts[32*o.times[f.from]/min(o.search.Cell, o.search.Samples)] = true
			lengths, sizes, deviations = append(lengths, f.to-f.from), append(sizes, len(f.chain(flashes))), append(deviations, f.deviations)
		}
	}
	if len(parts) <= 8 {
		return train{}
	}
	slices.Sort(sizes)
	return train{slices.Max(lengths), sizes[len(sizes)/4], slices.Min(deviations), slices.Max(deviations)}
}

// explained reports whether a chain may be impulses of the strips' trains.
func explained(chain []flash, s slant, trains []train) bool {
	mean, _, _ := describeChain(chain)
	usual, brightest, limit := 16, 0.0, 0.0
	for _, f := range chain {
		if t := trains[f.strip]; f.deviations >= mean/2 {
			if f.to-f.from > 2*t.longest || f.deviations < t.faintest*2/3 {
				return false
			}
			usual, brightest, limit = min(usual, t.strips), max(brightest, f.deviations), max(limit, 1.6*t.brightest)
		}
	}
	if mean <= 7 || brightest > limit || len(chain) > 4*usual {
		return false
	}
	if !s.fitted {
		return len(chain) == 1 && usual == 1
	}
	bright := slices.DeleteFunc(slices.Clone(chain), func(f flash) bool { return f.deviations < brightest/2 })
	begins, ends, _ := chainSteps(chain)
	return s.deviations <= 3 || 10*len(chain) > 13*usual && (min(begins, ends)-2)*usual < 2*len(chain) && (!s.straight || len(bright) < 4)
}

// trains returns the samples that those take from each strip, and which times have a chain that slants and is spared.
func (o *outline) trains(dm float64) (samples [][]int64, swept []bool) {
	var flashes [][]flash
	for i := range o.strips {
		flashes = append(flashes, o.strips[i].flashes(i))
		o.markSharp(flashes[i], i, dm)
	}
	slants, inPulsar := map[flash]slant{}, map[flash]bool{}
	var trains []train
	for strip, own := range flashes {
		var later, earlier int
		for _, f := range own {
			if slants[f] = o.slant(f.chain(flashes)); slants[f].deviations > 1 {
				later++
			} else if slants[f].deviations < -1 {
				earlier++
			}
		}
		for _, f := range own {
			inPulsar[f] = slants[f].deviations > 1 && float64(later-earlier) >= 3*math.Sqrt(float64(later+earlier))
		}
		trains = append(trains, o.train(flashes, strip, func(f flash) bool { return inPulsar[f] || slants[f].deviations > 3 }))
	}
	samples, swept = make([][]int64, len(flashes)), make([]bool, len(o.times))
	for _, f := range slices.Concat(flashes...) {
		chain, t, slanted := f.chain(flashes), trains[f.strip], slants[f].deviations > 3
		_, suspect := o.judge(flashes, f)
		taken := suspect && !slanted && (chainBlinds(chain, o.search.Faithful) || f.to-f.from <= t.longest && f.deviations >= t.faintest)
		if n := f.to - f.from; !inPulsar[f] && !f.sharp && !f.crosses(chain) && (taken || explained(chain, slants[f], trains)) {
			for _, link := range chain {
				wing := (link.to - link.from) / 8
				for at := max(link.from-wing, f.from-n, 0); at < min(link.to+link.tail+wing, f.to+f.tail+n, len(o.times)); at++ {
					samples[link.strip] = append(samples[link.strip], o.times[at])
				}
			}
		} else if slanted {
			copy(swept[f.from:], slices.Repeat([]bool{true}, n))
		}
	}
	return samples, swept
}
