package pulse

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Impulses in neighbouring parts of the band can follow one another as a pulse's sweep does. The best boxcar is then wider than any of them, and
// hides that each is undispersed. So a candidate's time of arrival is measured in each part of the band that it lights, and those times are cut
// into runs. The runs of a pulse slope, even if it drifts down the band in several components. Those of impulses are level, and make a stair.
// A stair is rejected. Where trains or other stairs are known, so is every candidate that does not clearly slope.
// A faint stair shows only in the sum of its recurrences, so a candidate is judged by that sum too (recurrences.go).

const (
	// The band is cut into up to mostArrivals parts, of the size that gives most of them litDeviations. Under leastArrivals tell nothing.
	mostArrivals, litDeviations, leastArrivals = 128, 4, 3
	// A part is looked at within profileWidths of the track.
	profileWidths = 3
	// No time is surer than leastError of a sample, with widthError of the width there.
	leastError, widthError = 0.2, 0.02
	// The noise is under a deviation where trains are in the measure. That beside a track is rough, and is taken noiseMargin times.
	noiseMargin = 2
	// A cut costs the squared deviations of the times, and runCost for each run.
	runCost = 10
	// Runs are tried level, at the slope of all the times together, and at gentlerSlopes that are each half of the last.
	gentlerSlopes = 5
	// Level runs are steps if they cost stairGain less than those at the whole slope. Any slope
	// that costs driftGain less than they do may be real, and one that costs slopeGain less is.
	stairGain, driftGain, slopeGain = 6, 3, 16
	// A strip has a train if blanks begin in it trainBlanks times within a block's reach.
	trainBlanks = 4
)

// course is what a candidate's arrivals show.
type course int

const (
	sloping  course = iota // or there are too few to judge
	unclear                // a slope fits about as well as none
	drifting               // it has steps, which may slope
	stair
)

// arrival is a candidate's time in one part of the band, and the inverse of its variance. The delay is the part's mean.
type arrival struct{ delay, time, weight float64 }

// litParts returns the first channels of the parts of some size in which the sums of so many recurrences of a candidate have litDeviations.
func (j *judge) litParts(h Hit, sums []int32, recurrences, size int) (firsts []int) {
	for first := 0; first+size <= len(sums); first += size {
		var all int64
		for _, sum := range sums[first : first+size] {
			all += int64(sum)
		}
		if float64(all) > litDeviations*j.deviation(recurrences*size, int(h.Width)) {
			firsts = append(firsts, first)
		}
	}
	return firsts
}

// arrivals returns those of the sum of a candidate's tracks at some shifts, given that sum in each channel.
// It also returns a bit for each strip that has the middle of a part which is lit.
func (j *judge) arrivals(h Hit, shifts []int64, sums []int32) (all []arrival, strips uint16) {
	var firsts []int
	var size int
	for n := (len(sums) + mostArrivals - 1) / mostArrivals; leastArrivals*n <= len(sums); n *= 2 {
		if lit := j.litParts(h, sums, len(shifts), n); len(lit) > len(firsts) {
			firsts, size = lit, n
		}
	}
	if len(firsts) < leastArrivals {
		return nil, 0
	}
	width := int64(h.Width)
	reach := min(profileWidths*width+1, int64(j.Widest))
	profiles, lengths := make([][]int64, len(firsts)), make([]int, len(firsts))
	for i, first := range firsts {
		profiles[i] = make([]int64, width+2*reach)
		for c := first; c < first+size; c++ {
			for _, shift := range shifts {
				for t, level := range j.levels(c, j.starts[c]+shift-reach, width+2*reach) {
					profiles[i][t] += int64(level)
				}
			}
		}
		near := profiles[i][max(0, reach-width-1):min(reach+2*width+1, width+2*reach)]
		_, lengths[i] = brightestRun(near, min(len(near), int(2*width+1)))
	}
	slices.Sort(lengths) // one part's own is too rough
	for i, first := range firsts {
		a := j.centroid(profiles[i], int(reach), lengths[len(lengths)/2], size*len(shifts), j.noiseAt(first+size/2))
		for c := first; c < first+size; c++ {
			a.delay += j.Delays[c] / float64(size)
			a.time += float64(j.starts[c]-h.Time) / float64(size)
		}
		if a.weight > 0 {
			all, strips = append(all, a), strips|1<<stripOf(j.PulseSearch, first+size/2)
		}
	}
	return all, strips
}

// centroid is given a sum of channels that goes on for some margin on either side of the track, and their noiseAt.
// It takes the brightest n samples that touch the track, with half as many on either side. Bright samples have more noise.
func (j *judge) centroid(profile []int64, margin, n, channels int, noise float64) arrival {
	skipped := max(0, margin-n)
	at, _ := brightestOf(runningTotals(profile[skipped:len(profile)-skipped]), n)
	at += skipped
	from, to := max(0, at-(n+1)/2), min(at+n+(n+1)/2, len(profile))
	var sum, moment int64
	for t := from; t < to; t++ {
		sum, moment = sum+profile[t], moment+int64(t)*profile[t]
	}
	if sum <= 0 {
		return arrival{}
	}
	centroid, variance := float64(moment)/float64(sum), 0.0
	usual := recipe.LevelsPerDeviation * min(1, noiseMargin*math.Sqrt(noise))
	for t := from; t < to; t++ {
		deviation := usual + float64(max(0, profile[t]))/(float64(channels)*math.Sqrt(j.Shape))
		variance += math.Pow((float64(t)-centroid)*deviation/float64(sum), 2)
	}
	variance *= float64(channels) * (1 + 2*j.Correlation)
	return arrival{time: centroid, weight: 1 / (float64(variance) + math.Pow(leastError+float64(widthError*float64(n)), 2))}
}

// scatter has the weighted means of some arrivals, and their sums of squares and products about those.
type scatter struct {
	arrival
	delays, products, times float64
}

func (s *scatter) add(a arrival) {
	delay, time, share := a.delay-s.delay, a.time-s.time, a.weight/(s.weight+a.weight)
	weight := s.weight * share
	s.delays, s.products, s.times = s.delays+float64(weight*delay*delay), s.products+float64(weight*delay*time), s.times+float64(weight*time*time)
	s.arrival = arrival{s.delay + float64(delay*share), s.time + float64(time*share), s.weight + a.weight}
}

// misfit returns the sum of the squared deviations from the best line of some DM.
func (s *scatter) misfit(dm float64) float64 {
	return s.times - float64(2*dm*s.products) + float64(dm*dm*s.delays)
}

// cutRuns returns the least cost at which some arrivals are cut into runs that each have the slope of a DM, and those runs, the last first.
func cutRuns(all []arrival, dm float64) (cost float64, runs []scatter) {
	type cut struct {
		cost  float64
		first int // of its last run
		last  scatter
	}
	best := slices.Repeat([]cut{{cost: math.Inf(1)}}, len(all)+1) // for the first so many arrivals
	best[0].cost = 0
	for first := range all {
		var run scatter
		for i := first; i < len(all); i++ {
			run.add(all[i])
			if cost := best[first].cost + run.misfit(dm) + runCost; cost < best[i+1].cost {
				best[i+1] = cut{cost, first, run}
			}
		}
	}
	for end := len(all); end > 0; end = best[end].first {
		runs = append(runs, best[end].last)
	}
	return best[len(all)].cost, runs
}

// courseOf compares level runs with those that have the slope of all the arrivals together.
func courseOf(all []arrival) course {
	if len(all) < leastArrivals {
		return sloping
	}
	var whole scatter
	for _, a := range all {
		whole.add(a)
	}
	level, runs := cutRuns(all, 0)
	dm := max(0, whole.products/whole.delays)
	slanted, _ := cutRuns(all, dm)
	gentle, jump := slanted, 0.0
	for range gentlerSlopes {
		dm /= 2
		cost, _ := cutRuns(all, dm)
		gentle = min(gentle, cost)
	}
	for i, run := range runs[1:] {
		jump = max(jump, math.Abs(run.time-runs[i].time))
	}
	switch {
	case level > gentle+float64(min(slopeGain, runCost*(len(all)-2))): // a few times can gain no more
		return sloping
	case level >= slanted-stairGain || jump <= stairSamples: // a pulse that is briefer than a sample has steps of one
		return unclear
	case level >= gentle+driftGain:
		return drifting
	}
	return stair
}

// lossesOf returns those within a block's reach.
func (s *Searcher) lossesOf(block Work) []Loss {
	first, _ := s.NeedsUndispersed()
	from, to := block.NeedsUndispersed()
	return s.losses[from-first : to-first]
}

// trainStrips returns a bit for each strip whose blanks show a train within a block's reach.
func (s *Searcher) trainStrips(block Work) (strips uint16) {
	var counts [mostStrips]int
	var before uint16
	for _, loss := range s.lossesOf(block) {
		for begun := loss.strips() &^ before; begun != 0; begun &= begun - 1 {
			strip := bits.TrailingZeros16(begun)
			if counts[strip]++; counts[strip] == trainBlanks {
				strips |= 1 << strip
			}
		}
		before = loss.strips()
	}
	return strips
}

// amongTrains reports whether over half of some strips are known to have trains or stairs.
func (j *judge) amongTrains(strips uint16) bool {
	return 2*bits.OnesCount16(strips&j.trains) > bits.OnesCount16(strips)
}

// comesInSteps reports whether a candidate is a stair, or may be one where others are known. It notes what it has learnt.
func (j *judge) comesInSteps(h Hit, sums []int32) bool {
	if j.isRecurrence(h) {
		return true
	}
	all, strips := j.arrivals(h, []int64{0}, sums)
	switch courseOf(all) {
	case sloping:
		if !j.mayBeBlend(h, strips) {
			strips = 0
		}
	case unclear:
	case drifting: // a burst does that once, and trains each time
		j.trains |= strips & j.drifts
		j.drifts |= strips
	case stair:
		j.trains |= strips
	}
	if !j.amongTrains(strips) {
		recurring := j.recurringSteps(h, sums)
		j.trains, strips = j.trains|recurring, cmp.Or(recurring, strips)
	}
	j.doubtful[h.place()] = strips
	return j.amongTrains(strips)
}
