package reference

import (
	"maps"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// landing is one part of a hit's band. Its scores are by steps: from the track, and undispersed from the track's start.
type landing struct {
	first, end, late   int // its channels, and the samples by which the track is late in their middle
	delay, weight, own float64
	along, flat        map[int]float64
}

// sumOf adds up n levels of a channel.
func (b *block) sumOf(channel, from, n int) (sum int) {
	for _, z := range within(b.levels.Channels[channel], from, from+n) {
		sum += int(z)
	}
	return sum
}

func (b *block) landings(h boxcar, sums []int, step int) []landing {
	delays, reach := b.delays(h.trial), min(2*h.width, b.recipe.Widest)
	parts := make([]landing, min(64, len(sums)))
	score := func(sum int) float64 {
		return float64(max(sum, 0)*sum) / (2 * recipe.LevelsPerDeviation * recipe.LevelsPerDeviation * b.variance(h.width) * float64(len(sums)) / float64(len(parts)))
	}
	for i := range parts {
		p := landing{first: i * len(sums) / len(parts), end: (i + 1) * len(sums) / len(parts), along: map[int]float64{}, flat: map[int]float64{}}
		own := runningTotals(sums[p.first:p.end])[p.end-p.first]
		p.late, p.delay, p.weight, p.own = delays[(p.first+p.end)/2], b.recipe.Delays[(p.first+p.end)/2], score(own), float64(max(own, 0))
		nearest := int(math.Floor(float64(p.late-delays[0])/float64(step) + 0.5))
		for k := -reach / step; k <= reach/step; k++ {
			along, flat, at := 0, 0, delays[0]+(nearest+k)*step
			for c := p.first; c < p.end; c++ {
				if along += b.sumOf(c, h.start+delays[c]+k*step, h.width); max(at-delays[c], delays[c]-at) <= reach {
					flat += b.sumOf(c, h.start+at, h.width)
				}
			}
			p.along[k], p.flat[nearest+k] = score(along), score(flat)
		}
		parts[i] = p
	}
	return parts
}

// meanOf returns that of some value of the parts, weighted by their scores on the track.
func meanOf(parts []landing, times func(p landing) float64) float64 {
	var sum, weight float64
	for _, p := range parts {
		sum, weight = sum+times(p), weight+p.weight
	}
	return sum / weight
}

// bestLine returns the parts' scores on the line that has the most.
func (b *block) bestLine(h boxcar, parts []landing, step int) (best []float64) {
	centre := meanOf(parts, func(p landing) float64 { return p.weight * p.delay })
	extent := math.Sqrt(3 * max(meanOf(parts, func(p landing) float64 { return p.weight * p.delay * p.delay })-float64(centre*centre), 1e-12))
	most, origin, apart := -1.0, h.start+b.delays(h.trial)[0], float64(h.width+1)/12
	var found [2]float64 // the shift and the tilt
	for _, n := range []float64{12, 4, 4, 4} {
		for x, around := -n, found; x <= n; x++ {
			for y := -n; y <= n; y++ {
				line, scores, sum := [2]float64{around[0] + float64(x*apart), around[1] + float64(y*apart)}, make([]float64, len(parts)), 0.0
				for i, p := range parts {
					at := float64(h.start) + float64(b.recipe.DMs[h.trial]*p.delay) + line[0] + line[1]*(p.delay-centre)/extent
					for _, half := range []float64{0.35, 0.65} {
						steps := func(from int) int { return int(math.Floor((at-float64(from))/float64(step) + half)) }
						scores[i] = max(scores[i], p.along[steps(h.start+p.late)], p.flat[steps(origin)])
					}
					sum += scores[i]
				}
				if sum > most {
					most, found, best = sum, line, scores
				}
			}
		}
		apart /= 4
	}
	return best
}

// noiseBeside returns the variance of the levels around a hit's track in the middle of a part, in squared deviations.
func (b *block) noiseBeside(h boxcar, p landing) float64 {
	var differences []float64
	for reach, t := min(16, b.recipe.Widest), 0; t < 2*reach; t++ {
		channel, at := (p.first+p.end)/2, h.start+p.late-reach+t
		differences = append(differences, math.Abs(float64(b.sumOf(channel, at+1, 1)-b.sumOf(channel, at, 1))))
	}
	slices.Sort(differences)
	return math.Pow((differences[len(differences)/2]+1)/recipe.LevelsPerDeviation/0.9539, 2)
}

// clearTreads clears a hit's sums in the parts of the band that are better taken for undispersed treads than for a line. It reports whether any is.
func (b *block) clearTreads(h boxcar, sums []int) bool {
	const onLine = math.MinInt // any other state is a tread's step
	if !b.recipe.Faithful || len(sums) < 4 {
		return false
	}
	step := max(1, h.width/8)
	parts := b.landings(h, sums, step)
	noise := meanOf(parts, func(p landing) float64 { return p.weight * b.noiseBeside(h, p) })
	if noise > 0.4 {
		return false
	}
	line := b.bestLine(h, parts, step)
	cost := 4*noise + 0.05*meanOf(parts, func(p landing) float64 { return p.own * p.weight })/meanOf(parts, func(p landing) float64 { return p.own })
	type way struct {
		score  float64
		treads []landing
	}
	ways := map[int]way{onLine: {}}
	// Ties go to the way that is in a state already, and then to the line and the earlier tread.
	into := func(state int) way {
		best, stays := ways[state]
		if !stays {
			best.score = math.Inf(-1)
		}
		for _, from := range slices.Sorted(maps.Keys(ways)) {
			w := ways[from]
			if state != onLine {
				if w.score -= cost; from == onLine {
					w.score -= 12 * noise
				}
			}
			if w.score > best.score {
				best = w
			}
		}
		return best
	}
	for i, p := range parts {
		w := into(onLine)
		next := map[int]way{onLine: {w.score + line[i], w.treads}}
		for at, score := range p.flat {
			w = into(at)
			next[at] = way{w.score + score, append(slices.Clip(w.treads), p)}
		}
		ways = next
	}
	treads := into(onLine).treads
	for _, p := range treads {
		clear(sums[p.first:p.end])
	}
	return len(treads) > 0
}
