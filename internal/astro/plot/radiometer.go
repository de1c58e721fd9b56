package plot

import (
	"math"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"
)

// A few bins can lie close together by chance, and then make noise look like a pulse. So a profile's
// deviation is taken to be no less than what is known of it from elsewhere.

// leastSigma returns that bound, in the unit of aboveBaselines, given some bins that are away from the pulse. Many need none.
// It also reports whether the deviation is then well known, and not only bounded.
func (s Signal) leastSigma(bands cells, seconds float64, first, count int) (sigma float64, measured bool) {
	const plenty = 128
	if count >= plenty {
		return 0, true
	}
	sigma = sigmaOfBands(bands, first, count)
	return max(s.radiometerSigma(bands, seconds), sigma), sigma > 0
}

// studentsSNR returns the deviations of Gaussian noise that are as unlikely as some of a deviation that was measured in so many values.
func studentsSNR(snr float64, values int) float64 {
	return -distuv.UnitNormal.Quantile(distuv.StudentsT{Sigma: 1, Nu: float64(max(1, values-1))}.Survival(snr))
}

// radiometerSigma returns the deviation of pure noise, if it has two polarisations and the fullest band has lost nothing.
// Any other has more. It is 0 if the profile does not state its band.
func (s Signal) radiometerSigma(bands cells, seconds float64) float64 {
	var fullest float64
	for _, weights := range bands.weights {
		fullest = max(fullest, floats.Sum(weights))
	}
	const polarisations = 2
	samples := polarisations * math.Abs(s.BWMHz) * 1e6 / float64(len(bands.weights)) * seconds
	if !(samples > 0) {
		return 0
	}
	return math.Sqrt(min(1, fullest/samples))
}

// sigmaOfBands measures the deviation in each band by itself, which gives many times the values that their sum has.
// It is 0 if those are still few.
func sigmaOfBands(bands cells, first, count int) float64 {
	const fewest = 32
	var scatter []float64
	for r := 0; r < len(bands.power) && len(bands.power) > 1; r++ {
		power, weights := turned(bands.power[r], first, count), turned(bands.weights[r], first, count)
		level, all := floats.Sum(power)/floats.Sum(weights), floats.Sum(weights)
		for i, w := range weights {
			if level > 0 && w > 0 && w < all { // the level takes up a share of each bin's own noise
				scatter = append(scatter, (power[i]/level-w)/math.Sqrt(w*(1-w/all)))
			}
		}
	}
	if len(scatter) < fewest {
		return 0
	}
	return noiseOf(scatter).sigma
}

// gaussianSNR returns the deviations of Gaussian noise that are as unlikely as some of a sum of powers, whose own
// mean is so many of its deviations. Such a sum has a long tail if it has few terms (Wilson and Hilferty 1931).
func gaussianSNR(snr, mean float64) float64 {
	if !(mean >= 1) { // then they are not plain powers
		return snr
	}
	return 3 * mean * (math.Cbrt(1+snr/mean) - 1 + 1/(9*mean*mean))
}
