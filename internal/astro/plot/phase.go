package plot

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// foldedPulse is the strongest pulse of a profile. Its bins may run past the last, into the next turn.
type foldedPulse struct {
	boxcar
	bins int
}

// findPulse takes the noise from bins that are away from the pulse.
func findPulse(profile []float64) foldedPulse {
	p := foldedPulse{bestBoxcar(slices.Concat(profile, profile), len(profile)/2), len(profile)}
	p.first %= p.bins
	p.snr = p.noise(profile).series(slices.Concat(profile, profile)).snr(p.first, p.count)
	return p
}

// evenNoise scales each bin's height above the baseline by the root of its weight, so that
// a bin which gaps have all but emptied is no noisier than the rest. The weights are by band.
func evenNoise(profile []float64, weights [][]float64) []float64 {
	level, even := findPulse(profile).noise(profile).level, make([]float64, len(profile))
	for _, row := range weights {
		floats.Add(even, row)
	}
	for bin, weight := range even {
		even[bin] = (profile[bin] - level) * math.Sqrt(weight)
	}
	return even
}

// noise measures a profile away from the pulse and its wings, in at least a quarter of the turn.
func (p foldedPulse) noise(profile []float64) noise {
	wing := min(2*p.count, max(0, (3*p.bins/4-p.count)/2))
	return noiseOf(turned(profile, p.first+p.count+wing, p.bins-p.count-2*wing))
}

// window returns the bins to show. They have the pulse in their middle and, if zoomed, reach
// just past the farthest other component, such as an interpulse. Noise is shown as it is.
func (p foldedPulse) window(profile []float64, zoomed bool) (first, count int) {
	if p.snr < significant {
		return 0, p.bins
	}
	const leastReach, widthsBeyond = 12, 3
	first, reach := int(p.middle())-p.bins/2, 0.0
	sums := p.noise(profile).series(turned(profile, first, p.bins))
	for i := range p.bins - p.count + 1 {
		if sums.snr(i, p.count) >= significant {
			reach = max(reach, math.Abs(boxcar{first: i, count: p.count}.middle()-float64(p.bins/2)))
		}
	}
	if half := max(leastReach, int(reach)+widthsBeyond*p.count); zoomed && 2*half+1 < p.bins {
		return int(p.middle()) - half, 2*half + 1
	}
	return first, p.bins
}

// turned returns count values from a first one on, which may lie in another turn.
func turned(values []float64, first, count int) []float64 {
	n, out := len(values), make([]float64, count)
	for i := range out {
		out[i] = values[((first+i)%n+n)%n]
	}
	return out
}
