package plot

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"
)

// significant is the signal-to-noise from which a peak is taken for a pulse.
const significant = 6

// noise is the level of a series where it has no pulse, and its standard deviation there.
type noise struct{ level, sigma float64 }

// noiseOf leaves out NaNs, and values that are far from the median.
func noiseOf(values []float64) noise { return noiseOver(values, 0) }

// noiseOver is noiseOf for noise that is known to have at least some deviation.
func noiseOver(values []float64, least float64) noise {
	const sigmasPerMAD, farthest = 1.4826, 5
	values = known(values)
	median, deviations := quantile(values, 0.5), make([]float64, len(values))
	for i, v := range values {
		deviations[i] = math.Abs(v - median)
	}
	if limit := farthest * max(least, sigmasPerMAD*quantile(deviations, 0.5)); limit > 0 {
		values = slices.DeleteFunc(values, func(v float64) bool { return math.Abs(v-median) > limit })
	}
	level, sigma := stat.PopMeanStdDev(values, nil)
	return noise{level, max(sigma, least)}
}

// series gives the signal-to-noise of any run of some values. It holds their running sum, in standard deviations.
type series []float64

// series counts a NaN as the level. With no noise, every signal-to-noise is 0.
func (n noise) series(values []float64) series {
	sums := make(series, len(values)+1)
	for i, v := range values {
		if sums[i+1] = sums[i]; !math.IsNaN(v) && n.sigma > 0 {
			sums[i+1] += (v - n.level) / n.sigma
		}
	}
	return sums
}

func (s series) snr(first, count int) float64 {
	return (s[first+count] - s[first]) / math.Sqrt(float64(count))
}

// boxcar is a run of values, and its signal-to-noise.
type boxcar struct {
	first, count int
	snr          float64
}

func (b boxcar) middle() float64 { return float64(b.first) + float64(b.count)/2 }

// each visits every run of up to some values, in widths that grow by a third.
func (s series) each(widest int, visit func(boxcar)) {
	for count := 1; count <= max(widest, 1); count += max(1, count/3) {
		scale := 1 / math.Sqrt(float64(count))
		for first := range len(s) - count {
			visit(boxcar{first, count, (s[first+count] - s[first]) * scale})
		}
	}
}

// bestBoxcar returns the run of up to widest values that stands highest above their mean.
// Its signal-to-noise is in the values' own unit.
func bestBoxcar(values []float64, widest int) boxcar {
	best := boxcar{snr: math.Inf(-1)}
	noise{mean(values), 1}.series(values).each(widest, func(b boxcar) {
		if b.snr > best.snr {
			best = b
		}
	})
	return best
}
