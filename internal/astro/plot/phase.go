package plot

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// foldedPulse is the strongest pulse of a profile. Its bins may run past the last, into the next turn.
type foldedPulse struct {
	boxcar
	bins int
	// off is the noise of the profile that it was found in.
	off noise
}

// findPulse takes the noise from bins that are away from the pulse, but no less than some deviation.
func findPulse(profile []float64, leastSigma float64) foldedPulse {
	p := foldedPulse{boxcar: bestBoxcar(slices.Concat(profile, profile), len(profile)/2), bins: len(profile)}
	p.first %= p.bins
	first, count := p.away()
	p.off = noiseOver(turned(profile, first, count), leastSigma)
	p.snr = p.off.series(slices.Concat(profile, profile)).snr(p.first, p.count)
	return p
}

// measure returns the pulse of so many seconds of a profile, and its bins as they are if all have one noise, however much
// of each band gaps have taken from them. The baselines are measured away from the pulse, which a first pass finds.
func (s Signal) measure(bands cells, seconds float64) (p foldedPulse, even []float64) {
	rough, _ := aboveBaselines(bands, 0, len(bands.power[0]))
	first, count := findPulse(rough, 0).away()
	even, baselines := aboveBaselines(bands, first, count)
	least, measured := s.leastSigma(bands, seconds, first, count)
	p = findPulse(even, least)
	if !(p.snr > 0) {
		return p, even
	}
	// One that noise could give is lowered to what it is worth, given the errors of the level and the deviation, and the tail of a sum of powers.
	first, count = p.away()
	away := len(known(turned(even, first, count)))
	worth := p.snr / math.Sqrt(1+float64(p.count)/float64(away))
	baseline := mean(turned(baselines, p.first, p.count)) * math.Sqrt(float64(p.count)) / p.off.sigma
	if !measured { // whatever it has lost, noise has a deviation of at most 1 in this unit
		worth = min(worth, max(studentsSNR(worth, away), worth*p.off.sigma))
	}
	if chance := gaussianSNR(worth, baseline); chance < significant {
		p.snr = min(p.snr, chance)
	}
	return p, even
}

// aboveBaselines adds up each band's power above its mean in some bins, and divides each
// bin by its noise, which is in proportion to those means. It also returns what it took away, in the same unit. A bin with no weight is NaN.
func aboveBaselines(bands cells, first, count int) (above, baselines []float64) {
	bins := len(bands.power[0])
	above, baselines = make([]float64, bins), make([]float64, bins)
	weights, variances := make([]float64, bins), make([]float64, bins)
	for r, power := range bands.power {
		weight := floats.Sum(turned(bands.weights[r], first, count))
		if weight == 0 {
			continue
		}
		level := floats.Sum(turned(power, first, count)) / weight
		floats.Add(above, power)
		floats.AddScaled(baselines, level, bands.weights[r])
		floats.AddScaled(variances, level*level, bands.weights[r])
		floats.Add(weights, bands.weights[r])
	}
	for bin := range above {
		sigma := math.Sqrt(cmp.Or(variances[bin], weights[bin]))
		above[bin], baselines[bin] = (above[bin]-baselines[bin])/sigma, baselines[bin]/sigma
	}
	return above, baselines
}

// away returns the bins that are clear of the pulse and its wings: at least a quarter of the turn.
func (p foldedPulse) away() (first, count int) {
	wing := min(2*p.count, max(0, (3*p.bins/4-p.count)/2))
	return p.first + p.count + wing, p.bins - p.count - 2*wing
}

// noise measures a profile away from the pulse.
func (p foldedPulse) noise(profile []float64) noise {
	first, count := p.away()
	return noiseOf(turned(profile, first, count))
}

// window returns the bins to show. They have the pulse in their middle and, if zoomed, reach
// just past the farthest other component, such as an interpulse. Noise is shown as it is.
func (p foldedPulse) window(profile []float64, zoomed bool) (first, count int) {
	if p.snr < significant {
		return 0, p.bins
	}
	const leastReach, widthsBeyond = 12, 3
	first, reach := int(p.middle())-p.bins/2, 0.0
	sums := p.off.series(turned(profile, first, p.bins))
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
