package pulse

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A step in gain lasts, and comes to neighbouring strips at once. No pulse that a search looks for does both, however bright it is.
// So each side of a step is cut into stepWindows, none shorter than the widest boxcar, and its band into two halves. The step must
// show between the two nearest windows, between the next two, and so on, in both halves. The edge of a far wider pulse is told by its sweep.

const (
	// A cell has cellWindows. Near an end a side's shrink, to an eighth or shortestWindow samples, and only the whole band is tried.
	stepWindows, cellWindows, shortestWindow = 4, 16, 8
	// A step has stepDeviations, or partDeviations if it is in a part of the band, and sharpDeviations that no steady drift explains.
	stepDeviations, partDeviations, sharpDeviations = 6, 12, 4
	// Each pair of windows shows a leastShare of it, and the outer two a lastingShare.
	leastShare, lastingShare = 0.25, 2.0 / 3
	// A step of briefDeviations in the whole band is also sought with shorter windows, of which a cell has briefWindows.
	briefDeviations, briefWindows = 16, 128
	// mostSteps bounds those of a regular cell, and so a task's memory.
	mostSteps = 7
	// A step is placed to a sample, or to one of finestCell parts of a cell.
	finestCell = 1 << 12
	// An edge sweeps if it comes earlier at higher frequencies, by sweepDeviations.
	sweepDeviations = 3.5
	// Heights are held within heldDeviations of the usual, so that a spark hides no step.
	heldDeviations = 3
)

func briefWindow(s *recipe.PulseSearch) int64 { return s.Cell / briefWindows }

// total has sums over some points: of their weights, and of their weighted heights and the variances of those.
type total struct{ weight, sum, variance float64 }

// totals has, for each strip and time and for their ends, the total of the points that are above the one and before the other.
type totals [][]total

// newTotals returns those of no strip, at so many times.
func newTotals(s *recipe.PulseSearch, times int) totals {
	return totals{make([]total, times/grain(s)+1)}
}

// with adds the next strip.
func (a totals) with(search *recipe.PulseSearch, s strip) totals {
	variance, grain := s.noise*s.noise/whiteness(search.Correlation), grain(search)
	row, own, next := slices.Clone(a[len(a)-1]), total{}, 1
	for t, p := range s.points {
		if w := float64(p.Weight); w > 0 && s.noise > 0 {
			usual, room := s.usual[t/s.span], heldDeviations*s.noise*math.Sqrt(w)
			own = own.plus(total{w, max(w*usual.From-room, min(float64(p.Sum), w*usual.To+room)), w * variance})
		}
		if t+1 == next*grain {
			row[next], next = row[next].plus(own), next+1
		}
	}
	return append(a, row)
}

func (a total) plus(b total) total {
	return total{a.weight + b.weight, a.sum + b.sum, a.variance + b.variance}
}

// band returns the totals of those of the strips [first, end) that exist.
func (a totals) band(first, end int) totals { return a[max(0, first):min(end+1, len(a))] }

// mean returns the mean height of the points [from, to), and its variance. Both are NaN if they weigh next to nothing, and then pass no test.
func (a totals) mean(from, to int) (mean, variance float64) {
	top, bottom := a[0], a[len(a)-1]
	more, less := bottom[to].plus(top[from]), bottom[from].plus(top[to])
	weight := more.weight - less.weight
	if weight < 0.5 {
		return math.NaN(), math.NaN()
	}
	perWeight := 1 / weight
	return (more.sum - less.sum) * perWeight, (more.variance - less.variance) * perWeight * perWeight
}

// sides is a time, and the lengths of the windows before and after it.
type sides struct{ at, before, after int }

// rise returns how much higher the windows [first, end) after a time are than those before it, and the variance of that.
func (a totals) rise(s sides, first, end int) (rise, variance float64) {
	before, v := a.mean(s.at-end*s.before, s.at-first*s.before)
	after, w := a.mean(s.at+first*s.after, s.at+end*s.after)
	return after - before, v + w
}

// stepScore returns 0 unless a band steps at a time, by some least deviations. The score is highest at the very sample of the step.
func stepScore(band totals, s sides, least float64) float64 {
	rise, variance := band.rise(s, 0, stepWindows)
	if !(rise*rise > least*least*variance) {
		return 0
	}
	if outer, _ := band.rise(s, stepWindows/2, stepWindows); outer/rise < lastingShare {
		return 0
	}
	var sharp, sharpVariance float64
	// These fit a line to the rises, against the windows' distance, and take it at no distance.
	for i, factor := range [stepWindows]float64{0.85, 0.45, 0.05, -0.35} {
		for _, half := range []totals{band[:len(band)/2+1], band[(len(band)-1)/2:]} {
			if own, _ := half.rise(s, i, i+1); !(own/rise > leastShare) {
				return 0
			}
		}
		own, v := band.rise(s, i, i+1)
		sharp, sharpVariance = sharp+factor*own, sharpVariance+factor*factor*v
	}
	if sharp/rise < leastShare || sharp*sharp < sharpDeviations*sharpDeviations*sharpVariance {
		return 0
	}
	nearest, _ := band.rise(s, 0, 1)
	return math.Abs(rise+nearest) / math.Sqrt(variance)
}

// candidate is a possible step in a band, which has so many strips on either side of its middle.
type candidate struct {
	sides
	middle, half int
	score        float64
}

// candidates returns the best at each time that has any, of the bands of two strips, of four, and so on. Bands of one size overlap by half.
func (a totals) candidates(window int, brief bool) (all []candidate) {
	strips, n, margin, whole := len(a)-1, len(a[0])-1, stepWindows*max(shortestWindow, window/8), float64(stepDeviations)
	if brief {
		whole = briefDeviations
	}
	for t := margin; t <= n-margin; t++ {
		best := candidate{sides: sides{t, min(window, t/stepWindows), min(window, (n-t)/stepWindows)}}
		inside := min(best.before, best.after) == window && !brief
		if strips == 1 && inside {
			best.score = stepScore(a, best.sides, whole)
		}
		for half, least := strips/2, whole; half > 0 && (inside || half == strips/2); half, least = half/2, partDeviations {
			for middle := half; middle < strips; middle += half {
				if score := stepScore(a.band(middle-half, middle+half), best.sides, least); score > best.score {
					best = candidate{best.sides, middle, half, score}
				}
			}
		}
		if best.score > 0 {
			all = append(all, best)
		}
	}
	return all
}

// lead returns how much higher the points within some eighths of a window of a time are than those beyond, added over both sides.
// It has the sign of a rise that comes early, and is 0 for one that comes at that time or not at all.
func (a totals) lead(s sides, eighths int) (lead, variance float64) {
	from, to := s.at-s.before*eighths/8, s.at+s.after*eighths/8
	cuts := [...]int{s.at - stepWindows*s.before, from, s.at, to, s.at + stepWindows*s.after}
	for i, sign := range []float64{-1, 1, 1, -1} {
		mean, v := a.mean(cuts[i], cuts[i+1])
		lead, variance = lead+sign*mean, variance+v
	}
	return lead, variance
}

// sweeps reports whether a candidate comes early above its middle, and late below it, in its band or a wider one.
// Unless it is brief it must do both, since a pulse that passes a true step can mimic one.
func (a totals) sweeps(c candidate, brief bool) bool {
	rise, _ := a.band(c.middle-c.half, c.middle+c.half).rise(c.sides, 0, stepWindows)
	for half := c.half; 0 < half && half < len(a)-1; half *= 2 {
		for _, eighths := range []int{1, 4, 16} {
			above, v := a.band(c.middle-half, c.middle).lead(c.sides, eighths)
			below, w := a.band(c.middle, c.middle+half).lead(c.sides, eighths)
			early, late := above/rise, -below/rise
			if both := early + late; both > leastShare && (brief || min(early, late) > leastShare*both) && math.Abs(above-below) > sweepDeviations*math.Sqrt(v+w) {
				return true
			}
		}
	}
	return false
}

// steps judges the best candidate, then the best that is two windows from that, and so on. Once one sweeps, the rest may
// be bits of that pulse, and count only in the whole band.
func (a totals) steps(window int, brief bool) (steps []int) {
	for left := a.candidates(window, brief); len(left) > 0; {
		best := slices.MaxFunc(left, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
		sweeps := a.sweeps(best, brief)
		if !sweeps {
			steps = append(steps, best.at)
		}
		left = slices.DeleteFunc(left, func(c candidate) bool { return apart(c.at, best.at) < 2*window || sweeps && 2*c.half < len(a)-1 })
	}
	return steps
}

func apart[T int | int64](a, b T) T { return max(a-b, b-a) }

// withBrief joins the steps that long and brief windows found among n times. The brief ones are better placed, but
// one that neither lasts, nor has another or an end near it, is only the edge of a spark.
func withBrief(lasting, brief []int, window, n int) (all []int) {
	near := func(steps []int, t, within int) bool {
		return slices.ContainsFunc(steps, func(other int) bool { return apart(t, other) < within })
	}
	for i, t := range brief {
		if near(slices.Concat(lasting, []int{0, n}), t, window) || near(slices.Concat(brief[:i], brief[i+1:]), t, stepWindows*window) {
			all = append(all, t)
		}
	}
	return append(all, slices.DeleteFunc(lasting, func(t int) bool { return near(brief, t, window) })...)
}

// grain returns how many points are taken as one, which bounds the totals of a long cell.
func grain(s *recipe.PulseSearch) int { return int(max(1, s.Cell/finestCell)) }

// findSteps returns the Steps of the cell [from, to), given its outline's first sample, and its points' times after that and marks.
func findSteps(s *recipe.PulseSearch, a totals, first int64, times []int32, marks []byte, from, to int64) (steps []int64) {
	window := int(s.Cell/cellWindows) / grain(s)
	found := a.steps(window, false)
	if s.MarksSparks { // so an undispersed pulse is not wanted, and may as well be two steps
		reach := int(briefWindow(s))
		brief := slices.DeleteFunc(a.steps(reach/grain(s), true), func(t int) bool { // but the edge of one that leans is no step
			return slices.Contains(marks[max(0, t*grain(s)-reach):min(t*grain(s)+reach, len(marks))], swept)
		})
		found = withBrief(found, brief, window, len(a[0]))
	}
	for _, t := range found {
		before, after := first+int64(times[t*grain(s)-1]), first+int64(times[t*grain(s)])
		if after >= from-briefWindow(s) && before < to && len(steps) < mostSteps {
			steps = append(steps, min(after, to)) // one in a gap may be put anywhere there
		}
	}
	return steps
}
