package scan

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Valid reports whether a sample has enough weight to count.
func Valid(weight float32) bool { return weight >= recipe.MinWeight }

// factor returns how much of a sample goes into a sum that is then divided by the
// weights. A detected value is a mean, and a voltage has lost its share of power already.
func factor(m signal.Meta, weight float32) float64 {
	if m.Kind.Detected() {
		return float64(weight)
	}
	return 1
}

func sampleAt[T plain](row []T, i int, m signal.Meta) (re, im float64) {
	if m.Coding.Complex {
		return float64(row[2*i]), float64(row[2*i+1])
	}
	return float64(row[i]), 0
}

// measureValid is measure for samples that have weights.
func measureValid[T plain](row []T, weights []float32, box signal.Box, meta signal.Meta) (m moments) {
	peakIndex := 0
	for i, w := range weights {
		if !Valid(w) {
			continue
		}
		re, im := sampleAt(row, i, meta)
		k, p := factor(meta, w), Power(meta, re, im)
		if m[valid] == 0 {
			m[least], m[most], m[peak], peakIndex = re, re, p, i
		}
		m[valid], m[count] = m[valid]+1, m[count]+float64(w)
		m[sumRe], m[sumIm], m[sumPower] = m[sumRe]+k*re, m[sumIm]+k*im, m[sumPower]+k*p
		if m.include(re); meta.Coding.Complex {
			m.include(im)
		}
		if above(p, m[peak]) {
			m[peak], peakIndex = p, i
		}
	}
	meanRe, meanIm := m[sumRe]/m[count], m[sumIm]/m[count]
	for i, w := range weights {
		if Valid(w) {
			re, im := sampleAt(row, i, meta)
			// The sum is that of k|x|^2, less count times |mean|^2. So it is the same however the samples are parted.
			k := factor(meta, w)
			m[scatter] += k*((re-meanRe)*(re-meanRe)+(im-meanIm)*(im-meanIm)) - (k-float64(w))*(meanRe*meanRe+meanIm*meanIm)
		}
	}
	m[peakAt] = float64(box.Sample(int64(peakIndex)))
	return m
}

// validPower returns the sums of the power and of the weights of the valid samples.
func validPower[T plain](row []T, weights []float32, m signal.Meta) (power, weight float64) {
	for i, w := range weights {
		if Valid(w) {
			re, im := sampleAt(row, i, m)
			power, weight = power+factor(m, w)*Power(m, re, im), weight+float64(w)
		}
	}
	return power, weight
}

// channelPower turns the sums of power and weight of a channel's polarisations, over
// n samples, into its mean power and weight. The weight is 0 if any has nothing valid.
func channelPower(sums []float64, n int64) (power, weight float64) {
	for i := 0; i < len(sums); i += 2 {
		if sums[i+1] == 0 {
			return math.NaN(), 0
		}
		power, weight = power+sums[i]/sums[i+1], weight+sums[i+1]
	}
	return power, weight / float64(n) / float64(len(sums)/2)
}
