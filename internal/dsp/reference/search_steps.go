package reference

import (
	"cmp"
	"math"
	"slices"
)

// estimate is a value with its variance.
type estimate struct{ value, variance float64 }

func (e estimate) plus(factor float64, other estimate) estimate {
	return estimate{e.value + factor*other.value, e.variance + factor*factor*other.variance}
}

func (e estimate) deviations() float64 { return math.Abs(e.value) / math.Sqrt(e.variance) }

// stepFinder has each strip's running totals of its weights and held heights, and the variance of a unit of its weight.
type stepFinder struct {
	weights, sums [][]float64
	variances     []float64
}

func (o *outline) newStepFinder(grain int) (f stepFinder) {
	r := o.search.Correlation
	for _, s := range o.strips {
		weights, sums := []float64{0}, []float64{0}
		var weight, sum float64
		for t, w := range s.weights {
			if room := 3 * s.noise / math.Sqrt(w); w > 0 && room > 0 {
				weight, sum = weight+w, sum+w*max(s.least[t]-room, min(s.heights[t], s.greatest[t]+room))
			}
			if (t+1)%grain == 0 {
				weights, sums = append(weights, weight), append(sums, sum)
			}
		}
		f.weights, f.sums, f.variances = append(f.weights, weights), append(f.sums, sums), append(f.variances, s.noise*s.noise*(1+2*r)/(1-min(r, 0.5)))
	}
	return f
}

// edge is a possible step at some time, in the strips [first, end), with windows of some lengths on either side.
type edge struct {
	at, before, after, first, end int
	score                         float64
}

func (e edge) in(first, end int) edge {
	e.first, e.end = first, end
	return e
}

// mean returns that of an edge's strips over the times [from, to). It is NaN if they are empty.
func (f *stepFinder) mean(e edge, from, to int) estimate {
	var weight, sum, variance float64
	for i := max(0, e.first); i < min(e.end, len(f.sums)); i++ {
		w := f.weights[i][to] - f.weights[i][from]
		weight, sum, variance = weight+w, sum+(f.sums[i][to]-f.sums[i][from]), variance+w*f.variances[i]
	}
	if weight < 0.5 {
		weight = math.NaN()
	}
	return estimate{sum / weight, variance / weight / weight}
}

// rise compares the windows from near to far on the two sides.
func (f *stepFinder) rise(e edge, near, far int) estimate {
	return f.mean(e, e.at+near*e.after, e.at+far*e.after).plus(-1, f.mean(e, e.at-far*e.before, e.at-near*e.before))
}

// score returns 0 unless an edge has some deviations, lasts, is sharp, and is in both halves of its strips.
func (f *stepFinder) score(e edge, least float64) float64 {
	all := f.rise(e, 0, 4)
	ok := all.deviations() > least && f.rise(e, 2, 4).value/all.value >= 2.0/3
	var sharp estimate
	for i := 0; ok && i < 4; i++ {
		sharp = sharp.plus(0.85-0.4*float64(i), f.rise(e, i, i+1))
		for _, half := range []edge{e.in(e.first, (e.first+e.end+1)/2), e.in((e.first+e.end)/2, e.end)} {
			ok = ok && f.rise(half, i, i+1).value/all.value > 0.25
		}
	}
	if !ok || sharp.value/all.value < 0.25 || sharp.deviations() < 4 {
		return 0
	}
	return math.Abs(all.value+f.rise(e, 0, 1).value) / math.Sqrt(all.variance)
}

// sweeps reports whether an edge comes earlier at higher frequencies.
func (f *stepFinder) sweeps(e edge, brief bool) bool {
	rise, middle := f.rise(e, 0, 4).value, (e.first+e.end)/2
	for half := (e.end - e.first) / 2; half > 0 && half < len(f.sums); half *= 2 {
		for _, eighths := range []int{1, 4, 16} {
			from, to := e.at-e.before*eighths/8, e.at+e.after*eighths/8
			bulge := func(e edge) estimate {
				return f.mean(e, from, e.at).plus(1, f.mean(e, e.at, to)).plus(-1, f.mean(e, e.at-4*e.before, from)).plus(-1, f.mean(e, to, e.at+4*e.after))
			}
			above := bulge(e.in(middle-half, middle))
			both := above.plus(-1, bulge(e.in(middle, middle+half)))
			if both.value/rise > 0.25 && both.deviations() > 3.5 && (brief || math.Abs(above.value/both.value-0.5) < 0.25) {
				return true
			}
		}
	}
	return false
}

// best returns an edge with the strips in which it scores highest.
func (f *stepFinder) best(e edge, window int, brief bool) edge {
	strips, inside := len(f.sums), !brief && e.before == window && e.after == window
	best := e.in(0, strips)
	if strips > 1 && brief {
		best.score = f.score(best, 16)
	} else if strips > 1 || inside {
		best.score = f.score(best, 6)
	}
	for size := strips / 2; size > 1 && inside; size /= 2 {
		for first := 0; first+size <= strips; first += size / 2 {
			part := e.in(first, first+size)
			if part.score = f.score(part, 12); part.score > best.score {
				best = part
			}
		}
	}
	return best
}

func anyNear(times []int, t, distance int) bool {
	return slices.ContainsFunc(times, func(other int) bool { return t-distance < other && other < t+distance })
}

// steps returns those that windows of one length find, the best first.
func (f *stepFinder) steps(window int, brief bool) (steps []int) {
	var edges []edge
	for t := range f.sums[0] {
		e := edge{at: t, before: min(window, t/4), after: min(window, (len(f.sums[0])-1-t)/4)}
		if min(e.before, e.after) < max(8, window/8) {
			continue
		}
		if e = f.best(e, window, brief); e.score > 0 {
			edges = append(edges, e)
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(b.score, a.score) })
	var judged []int
	for _, e := range edges {
		if anySwept := len(judged) > len(steps); anyNear(judged, e.at, 2*window) || anySwept && e.end-e.first < len(f.sums) {
			continue
		}
		if judged = append(judged, e.at); !f.sweeps(e, brief) {
			steps = append(steps, e.at)
		}
	}
	return steps
}

// steps returns the first sample after each step that the outline's cell has. No brief one is near a time that is swept.
func (o *outline) steps(c searchCell, swept []bool) (samples []int64) {
	cell := int(o.search.Cell)
	grain := max(1, cell>>12)
	f, window := o.newStepFinder(grain), cell/16/grain
	lasting := f.steps(window, false)
	var brief, all []int
	if o.search.MarksSparks {
		brief = slices.DeleteFunc(f.steps(cell/128/grain, true), func(t int) bool {
			return slices.Contains(within(swept, t*grain-cell/128, t*grain+cell/128), true)
		})
	}
	for i, t := range brief {
		if anyNear(lasting, t, window) || anyNear([]int{0, len(f.sums[0])}, t, window) || anyNear(brief[:i], t, 4*window) || anyNear(brief[i+1:], t, 4*window) {
			all = append(all, t)
		}
	}
	for _, t := range lasting {
		if !anyNear(brief, t, window) {
			all = append(all, t)
		}
	}
	for _, t := range all {
		if before, after := o.times[t*grain-1], o.times[t*grain]; before < c.to && after >= c.from-int64(cell/128) {
			samples = append(samples, min(after, c.to))
		}
	}
	return within(samples, 0, 7)
}
