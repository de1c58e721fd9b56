package reference

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// leaked returns the leak of each value that some sums hold of a result's channel, over its limit, or nil if it has none.
func (j *job) leaked(output int, total *channelSums) []float64 {
	if !j.recipe.ChecksLeaks() {
		return nil
	}
	d, n := j.result.Detection, len(total.weights)
	sparse := slices.ContainsFunc(total.weights, func(frames float64) bool { return frames >= d.LeastWeight()/2 && d.IsSparse(frames) })
	leaks, limit := make([]float64, n), j.recipe.LeakLimit(&j.result, output)
	for _, probe := range j.recipe.Probes(&j.result, output, sparse) {
		change := &channelSums{from: total.from, weights: make([]float64, n)}
		for channel := range d.Group {
			j.probeGaps(output/d.Frame*d.Group+channel, output%d.Frame, probe, change)
		}
		for i, frames := range total.weights {
			if frames > 0 && (!probe.Far || d.IsSparse(frames)) {
				leaks[i] += probe.Share * math.Abs(change.weights[i]) / limit(frames)
			}
		}
	}
	return leaks
}

// probeGaps adds what a probe changes in the weights of one of the channels made from an input channel.
func (j *job) probeGaps(channel, fine int, probe recipe.Probe, change *channelSums) {
	r, npol, band := j.recipe, j.recipe.Input.NPol, j.result.Detection.Passband(fine)
	first, end := j.result.Frames(channel, fine)
	each := func(gaps []stretch, a arrivals, share float64) {
		early, late := max(a.lag(band.Low), a.lag(band.High)), min(a.lag(band.Low), a.lag(band.High))
		var laps int64
		if r.Args.Edges == recipe.Wrap {
			laps = 1 + int64(math.Abs(float64(a.whole))+max(math.Abs(early), math.Abs(late))+probe.Reach())/r.Length
		}
		for lap := -laps; lap <= laps; lap++ {
			origin := lap*r.Length - j.result.First - a.whole
			for _, g := range j.withinLap(gaps) {
				if g.from >= g.to {
					continue
				}
				j.probeRamp(ramp{origin + g.from, -early, -late, -share}, probe, stretch{first, end}, change)
				j.probeRamp(ramp{origin + g.to, -early, -late, share}, probe, stretch{first, end}, change)
			}
		}
	}
	if !probe.Swept {
		each(j.plainGaps(channel), j.arrivals(channel, fine, r.Input.Dedispersed), 1)
	}
	for pol := 0; pol < npol && probe.Swept; pol++ {
		each(union(j.counted(j.gapsOf(channel*npol+pol, 1, true))), j.arrivals(channel, fine, nil), 1/float64(npol))
	}
}

// ramp is a steady rise in weight, from at + from to at + to.
type ramp struct {
	at             int64
	from, to, rise float64
}

// area integrates a ramp that rises by 1 over the times [a, b), which count from at.
func (r ramp) area(a, b float64) float64 {
	area := max(0, b-max(a, r.to))
	if a, b = max(a, r.from), min(b, r.to); a < b {
		area += (b - a) * ((a+b)/2 - r.from) / (r.to - r.from)
	}
	return area
}

// probed is the mean of area, with the ramp moved as a probe says. Between the shifts at which two ends meet, Simpson's rule is exact.
func (r ramp) probed(a, b float64, p recipe.Probe) (mean float64) {
	if p.Spread == 0 {
		return ramp{from: r.from + p.Shift - p.Stretch, to: r.to + p.Shift + p.Stretch}.area(a, b)
	}
	moved := func(by float64) float64 { return r.area(a-by, b-by) }
	cuts := [...]float64{-p.Spread, p.Spread, a - r.from, a - r.to, b - r.from, b - r.to}
	slices.Sort(cuts[:])
	for i := range cuts[1:] {
		if low, high := max(cuts[i], -p.Spread), min(cuts[i+1], p.Spread); low < high {
			mean += (high - low) * (moved(low) + 4*moved((low+high)/2) + moved(high)) / (12 * p.Spread)
		}
	}
	return mean
}

// probeRamp adds what a probe changes in the weights of some frames, by moving one ramp.
func (j *job) probeRamp(r ramp, probe recipe.Probe, frames stretch, change *channelSums) {
	samples, frame := sampler{Detection: j.result.Detection}, int64(j.result.Detection.Frame)
	end := min(frames.to, (r.at+int64(r.to+probe.Reach()))/frame+2)
	for at := max(frames.from, (r.at+int64(r.from-probe.Reach()))/frame-2); at < end; {
		sample, next := samples.of(at), at+1
		for next < end && samples.of(next) == sample {
			next++
		}
		if a, b := float64(at*frame-r.at), float64(next*frame-r.at); change.holds(sample) {
			change.weights[sample-change.from] += r.rise * (r.probed(a, b, probe) - r.area(a, b)) / float64(frame)
		}
		at = next
	}
}
