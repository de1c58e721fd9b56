package reference

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// misplaced returns the imbalance of each value of a result's channel times its valid
// frames, or nil if that has no limit. It goes up through the band, one part at a time.
func (j *job) misplaced(output int) []float64 {
	if !j.recipe.ChecksBalance(&j.result, output) {
		return nil
	}
	d, n := j.result.Detection, int(j.result.Meta.Samples)
	first, fine := output/d.Frame*d.Group, output%d.Frame
	each, live := (recipe.BandParts+d.Group-1)/d.Group, j.liveChannels(first, d.Group)
	parts, whole := each*d.Group, d.Passband(fine)
	// change adds how many more valid frames a part has than it usually has. A dead channel usually has none.
	change := func(part int, sums *channelSums) {
		channel, width := first+part/each, (whole.High-whole.Low)/float64(each)
		low := whole.Low + width*float64(part%each)
		j.loseGaps(channel, fine, recipe.Passband{Low: low, High: low + width}, sums)
		frames := sampler{Detection: d}
		for frame, end := j.result.Frames(channel, fine); frame < end && live[part/each] == 0; frame++ {
			sums.weights[frames.of(frame)] += 1 / float64(each)
		}
	}
	all, below := &channelSums{weights: make([]float64, n)}, &channelSums{weights: make([]float64, n)}
	for part := range parts {
		change(part, all)
	}
	bins := 1
	if d.Fold != nil {
		bins = d.Fold.Bins
	}
	own, unshared, excess := make([]float64, n), make([]float64, n), make([]float64, bins)
	var share float64
	for part := range parts {
		change(part, below)
		share += live[part/each] / floats.Sum(live) / float64(each)
		if isCut := (part+1)*recipe.BandParts/parts > part*recipe.BandParts/parts; !isCut {
			continue
		}
		for at := 0; at < n; at += bins {
			floats.AddScaledTo(excess, below.weights[at:at+bins], -share, all.weights[at:at+bins])
			var baseline float64
			if d.Fold != nil {
				baseline = floats.Sum(excess) / float64(bins)
			}
			for i, e := range excess {
				own[at+i], unshared[at+i] = max(own[at+i], math.Abs(e)), max(unshared[at+i], math.Abs(e-baseline))
			}
		}
	}
	for i := range own {
		own[i] = min(own[i], unshared[i])
	}
	return own
}

// liveChannels returns 0 for each of some input channels with a polarisation in gaps
// for over half of the input, unless all have one, and 1 for the others.
func (j *job) liveChannels(first, channels int) []float64 {
	in, live := j.recipe.Input, make([]float64, channels)
	floats.AddConst(1, live)
	for stream := range channels * in.NPol {
		gaps := append(j.gapsOf(first*in.NPol+stream, 1, false), j.gapsOf(first*in.NPol+stream, 1, true)...)
		if j.filters() {
			gaps = append(gaps, j.leftOut[first+stream/in.NPol].blanks...)
		}
		var lost int64
		for _, g := range union(gaps) {
			lost += max(0, min(g.to, in.Samples)-max(g.from, 0))
		}
		if 2*lost > in.Samples {
			live[stream/in.NPol] = 0
		}
	}
	if floats.Sum(live) == 0 {
		floats.AddConst(1, live)
	}
	return live
}
