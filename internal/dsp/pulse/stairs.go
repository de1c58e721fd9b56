package pulse

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Impulses in neighbouring parts of the band can follow one another as a pulse's sweep does. But they make a stair, whose treads are
// undispersed, where a pulse makes a line. So a candidate's band is cut into parts, and each part is given either to the line that
// fits them all best, or to a tread, whichever way scores most. A boxcar's score is half of its squared S/N in the part, if that is positive.

const (
	// The band has up to stairParts. One of under leastStairChannels is not judged.
	stairParts, leastStairChannels = 64, 4
	// A tread costs treadCost, and one that follows the line stairCost more. Those are in units of the noise beside the candidate, which
	// is under a deviation where trains are in the measure. A tread also costs treadShare of a part's usual score, since a pulse has its own noise.
	treadCost, stairCost, treadShare = 4, 12, 0.05
	// That noise is measured within noiseReach of the track. A burst that drifts down the band makes a stair too,
	// so a candidate is judged only if the noise has at most trainNoise of a level's variance.
	noiseReach, trainNoise = 16, 0.4
	// Boxcars start at stepsInWidth to a width. A line may take either of two, if it passes within lineSlack steps of midway.
	stepsInWidth, lineSlack = 8, 0.15
	// Lines are tried at lineTrials shifts and tilts on either side of the track, and then lineZooms times at fineTrials around the best.
	lineTrials, lineZooms, fineTrials = 12, 3, 4
)

// stairPart is one part of a candidate's band. Its delay and start are those of its middle channel.
type stairPart struct {
	delay float64
	start int64
	// These are the scores of the boxcars around the track. Some follow it. The others are undispersed, and begin at step first.
	along, flat []float64
	first       int64
}

// stairs has the parts of a candidate.
type stairs struct {
	parts []stairPart
	// Step 0 is the sample origin. A part has boxcars for so many steps on either side.
	origin, step, steps int64
	// These are means over the parts, by how bright they are: of the delay and its square, the score, and the variance of the noise.
	delay, squared, score, noise float64
}

// clearTreads clears a candidate's sums in the parts that belong to treads, and reports whether any does.
func (j *judge) clearTreads(h Hit, sums []int32) bool {
	if !j.Faithful || len(sums) < leastStairChannels {
		return false
	}
	s := j.newStairs(h, sums)
	if s.noise > trainNoise {
		return false
	}
	treads := s.treads(s.bestLine(float64(h.Time), j.DMs[h.Trial], float64(h.Width+1)))
	for i := range s.parts {
		if treads>>i&1 != 0 {
			clear(sums[i*len(sums)/len(s.parts) : (i+1)*len(sums)/len(s.parts)])
		}
	}
	return treads != 0
}

func (j *judge) newStairs(h Hit, sums []int32) *stairs {
	width := int64(h.Width)
	reach := min(2*width, int64(j.Widest))
	s := &stairs{parts: make([]stairPart, min(stairParts, len(sums))), origin: j.starts[0], step: max(1, width/stepsInWidth)}
	s.steps = reach / s.step
	unit := 2 * recipe.LevelsPerDeviation * recipe.LevelsPerDeviation * j.variance(int(width)) * float64(len(sums)) / float64(len(s.parts))
	score := func(sum int64) float64 { return float64(max(sum, 0)*sum) / unit }
	totals, along, flat := make([]int64, 2*reach+width+1), make([]int64, 2*s.steps+1), make([]int64, 2*s.steps+1)
	var heights, scores float64
	for i := range s.parts {
		first, end := i*len(sums)/len(s.parts), (i+1)*len(sums)/len(s.parts)
		p, middle := &s.parts[i], (first+end)/2
		p.delay, p.start = j.Delays[middle], j.starts[middle]
		p.first = int64(math.Floor(float64(p.start-s.origin)/float64(s.step)+0.5)) - s.steps
		clear(along)
		clear(flat)
		var own int64
		for c := first; c < end; c++ {
			from := j.starts[c] - reach
			for t, level := range j.levels(c, from, int64(len(totals)-1)) {
				totals[t+1] = totals[t] + int64(level)
			}
			for k := range int64(len(along)) {
				t := reach + (k-s.steps)*s.step
				along[k] += totals[t+width] - totals[t]
				if t = s.origin + (p.first+k)*s.step - from; 0 <= t && t <= 2*reach {
					flat[k] += totals[t+width] - totals[t]
				}
			}
			own += int64(sums[c])
		}
		for k := range along {
			p.along, p.flat = append(p.along, score(along[k])), append(p.flat, score(flat[k]))
		}
		weight, height := score(own), float64(max(own, 0))
		heights, scores, s.score = heights+height, scores+weight, s.score+float64(height*weight)
		s.delay, s.squared, s.noise = s.delay+float64(weight*p.delay), s.squared+float64(weight*p.delay*p.delay), s.noise+float64(weight*j.noiseAt(middle))
	}
	s.delay, s.squared, s.score, s.noise = s.delay/scores, s.squared/scores, s.score/heights, s.noise/scores
	return s
}

// noiseAt returns the variance of a channel's levels around the track, in squared deviations. It goes by the median difference of neighbours.
func (j *judge) noiseAt(channel int) float64 {
	var room [2 * noiseReach]int16
	reach := min(noiseReach, int64(j.Widest))
	differences, levels := room[:2*reach], j.levels(channel, j.starts[channel]-reach, 2*reach+1)
	for t := range differences {
		differences[t] = max(levels[t+1]-levels[t], levels[t]-levels[t+1])
	}
	slices.Sort(differences)
	deviation := float64(differences[reach]+1) / (recipe.LevelsPerDeviation * medianDifference)
	return deviation * deviation
}

// bestLine returns each part's score on the line that has most. Lines are shifted from a track by up to some samples, and tilted by as many over its bright band.
func (s *stairs) bestLine(time, dm, samples float64) []float64 {
	extent := math.Sqrt(3 * max(s.squared-float64(s.delay*s.delay), 1e-12))
	best, scores := make([]float64, len(s.parts)), make([]float64, len(s.parts))
	most, bestShift, bestTilt := -1.0, 0.0, 0.0
	for zoom, apart, n := 0, samples/lineTrials, lineTrials; zoom <= lineZooms; zoom, apart, n = zoom+1, apart/fineTrials, fineTrials {
		shift0, tilt0 := bestShift, bestTilt
		for trial := range (2*n + 1) * (2*n + 1) {
			shift, tilt := shift0+float64(float64(trial/(2*n+1)-n)*apart), tilt0+float64(float64(trial%(2*n+1)-n)*apart)
			all := 0.0
			for i := range s.parts {
				p := &s.parts[i]
				scores[i] = s.scoreAt(p, time+float64(dm*p.delay)+shift+tilt*(p.delay-s.delay)/extent)
				all += scores[i]
			}
			if all > most {
				most, bestShift, bestTilt, best, scores = all, shift, tilt, scores, best
			}
		}
	}
	return best
}

// scoreAt returns a part's score on a line that crosses it at some time. The track's delays are rounded, so an undispersed boxcar may fit better.
func (s *stairs) scoreAt(p *stairPart, time float64) (score float64) {
	along, flat := (time-float64(p.start))/float64(s.step), (time-float64(s.origin))/float64(s.step)
	for _, half := range [...]float64{0.5 - lineSlack, 0.5 + lineSlack} {
		if k := int64(math.Floor(along+half)) + s.steps; 0 <= k && k <= 2*s.steps && p.along[k] > score {
			score = p.along[k]
		}
		if k := int64(math.Floor(flat+half)) - p.first; 0 <= k && k <= 2*s.steps && p.flat[k] > score {
			score = p.flat[k]
		}
	}
	return score
}

// path is a way to give away the first parts. It has a bit for each that a tread took.
type path struct {
	score  float64
	treads uint64
}

// or returns the better of two paths, and p if they tie.
func (p path) or(q path) path {
	if q.score > p.score {
		return q
	}
	return p
}

// treads returns those of the best path through all the parts, given their scores on the line. It is Viterbi's algorithm.
func (s *stairs) treads(line []float64) uint64 {
	cost := float64(treadCost*s.noise) + float64(treadShare*s.score)
	none := path{score: math.Inf(-1)}
	onLine, onTread := path{}, none
	var before []path // those that end in each tread of the last part
	for i, p := range s.parts {
		entry := path{onLine.score - cost - float64(stairCost*s.noise), onLine.treads}.or(path{onTread.score - cost, onTread.treads})
		onLine, onTread = onLine.or(onTread), none
		onLine.score += line[i]
		paths := make([]path, len(p.flat))
		for k, score := range p.flat {
			paths[k] = entry
			if same := k + int(p.first-s.parts[max(0, i-1)].first); 0 <= same && same < len(before) {
				paths[k] = before[same].or(entry)
			}
			paths[k] = path{paths[k].score + score, paths[k].treads | 1<<i}
			onTread = onTread.or(paths[k])
		}
		before = paths
	}
	return onLine.or(onTread).treads
}
