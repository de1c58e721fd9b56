package recipe

import "math"

// A value of a filterbank or profile is the mean power of what was valid. If gaps take more of some of
// its channel's frequencies than of others, the bandpass moves that mean, and a search finds a false burst.
//
// A value's imbalance measures this. Cut its channel at one frequency. One side has a share of the value's valid
// data, and a share of the band. The imbalance is the greatest difference of the two, over the cuts between
// BandParts equal parts. The mean moves by at most the imbalance times the bandpass's total variation.
// A value with too much is stored as 0, with no weight: see journal/bugs/wide-channels-drift-beside-a-gap.md.
const (
	// BandParts is how many parts a channel is cut into.
	BandParts = 16
	// toleratedImbalance is the most that is allowed, in units of the noise. With
	// it, a bandpass that slopes by 20% either way moves a mean by 3.2 deviations.
	toleratedImbalance = 16
	// searchedImbalance takes its place in a filterbank, where a slope of 15 dB would otherwise pass for a burst.
	searchedImbalance = 8
	// narrowFrame channels, made from one input channel, each have too little of its bandpass to drift.
	narrowFrame = 64
)

// ChecksBalance reports whether a channel of a result is so wide that its values' imbalance is limited.
func (r *Recipe) ChecksBalance(result *Result, channel int) bool {
	return r.Weighted() && r.Args.Definition >= balancedDefinition && result.frame() < narrowFrame &&
		(result.group() > 1 || r.sweepSamples(result, channel) > toleratedImbalance*toleratedImbalance)
}

// MostImbalance returns the limit for a value that has so many valid frames, summed over its input channels.
// A search adds up a filterbank's values, and the drift lasts for a sweep, so there the noise is at most that of a whole sweep.
func (r *Recipe) MostImbalance(result *Result, channel int, frames float64) float64 {
	most := float64(toleratedImbalance)
	if result.Detection.Fold == nil {
		if frames = max(frames, r.sweepSamples(result, channel)); r.Args.Definition >= strictDefinition {
			most = searchedImbalance
		}
	}
	return most / math.Sqrt(frames)
}

// sweepSamples returns the time-bandwidth product of a gap's sweep across a channel of a result.
func (r *Recipe) sweepSamples(result *Result, channel int) float64 {
	m := &result.Meta
	if m.Dedispersed == nil || m.FreqMHz == 0 {
		return 0
	}
	dm, mhz := math.Abs(m.Dedispersed.DM), math.Abs(m.ChannelBW())
	if earlier := r.Input.Dedispersed; earlier != nil { // gaps that arose since then sweep by the difference
		dm = max(dm, math.Abs(m.Dedispersed.DM-earlier.DM))
	}
	low, high := m.ChannelFreq(channel)-mhz/2, m.ChannelFreq(channel)+mhz/2
	return DispersionConstant * dm * (1/(low*low) - 1/(high*high)) * mhz * 1e6
}
