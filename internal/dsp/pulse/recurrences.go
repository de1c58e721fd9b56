package pulse

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Trains that keep in step give the same candidate once a period, as a pulsar does. The sum of those in a block tells the two apart where one of them can't.

const (
	// A recurrence has from leastRecurring to mostRecurring of a candidate's sum. Up to mostRecurrences are added up.
	leastRecurring, mostRecurring, mostRecurrences = 0.6, 2, 32
	// The cosine between their spectra is over leastLikeness. Noise leaves 0.75 of it at the usual threshold.
	leastLikeness = 0.6
)

// spectrum returns the sum in each strip of the candidate's track, when that is shifted by some samples.
func (j *judge) spectrum(h Hit, shift int64) []float64 {
	sums := make([]float64, Strips(j.PulseSearch))
	for c, start := range j.starts {
		sums[stripOf(j.PulseSearch, c)] += float64(j.sum(c, start+shift, int64(h.Width)))
	}
	return sums
}

func alike(a, b []float64) bool {
	return floats.Dot(a, b) > leastLikeness*floats.Norm(a, 2)*floats.Norm(b, 2)
}

// recurrences returns the shifts of the peaks in a candidate's series that are like it. It is usually one of them.
func (j *judge) recurrences(h Hit) (shifts []int64) {
	series, width := j.directSum(int(h.Trial), j.block.From), int(h.Width)
	own, sums := j.spectrum(h, 0), make([]int32, recipe.SearchBlock)
	for _, level := range series[:width] {
		sums[0] += level
	}
	for t := 1; t < len(sums); t++ {
		sums[t] = sums[t-1] + series[t-1+width] - series[t-1]
	}
	for t := 0; t < len(sums) && len(shifts) < mostRecurrences; t++ {
		if sum := float64(sums[t]); sum < leastRecurring*float64(h.Sum) || sum > mostRecurring*float64(h.Sum) {
			continue
		}
		if apart := profileWidths * width; sums[t] == slices.Max(sums[max(0, t-apart):min(t+apart+1, len(sums))]) {
			if shift := j.block.From + int64(t) - h.Time; alike(own, j.spectrum(h, shift)) {
				shifts = append(shifts, shift)
			}
			t += apart
		}
	}
	return shifts
}

// recurringSteps returns the strips of the steps that a candidate's recurrences have together, in the channels that it has kept. It is 0 if they have none.
func (j *judge) recurringSteps(h Hit, kept []int32) uint16 {
	shifts := j.recurrences(h)
	if len(shifts) < 2 {
		return 0
	}
	sums := make([]int32, len(kept))
	for c, own := range kept {
		for i := 0; i < len(shifts) && own != 0; i++ {
			sums[c] += int32(j.sum(c, j.starts[c]+shifts[i], int64(h.Width)))
		}
	}
	all, strips := j.arrivals(h, shifts, sums)
	if courseOf(all) < drifting {
		return 0
	}
	for _, shift := range shifts {
		j.recurred = append(j.recurred, Hit{Time: h.Time + shift, SNR: h.SNR, Trial: h.Trial, Width: h.Width})
	}
	return strips
}

// isRecurrence reports whether a hit may be a view of one of the recurrences that made a stair.
func (j *judge) isRecurrence(h Hit) bool {
	const noiseDeviations = 4 // which is much of a faint view
	h.SNR -= noiseDeviations
	return slices.ContainsFunc(j.recurred, func(impulses Hit) bool { return repeats(j.PulseSearch, impulses, h) })
}
