package pulse

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Interference is undispersed, or lies in few channels. So a candidate is summed again without:
//
//   - the times of any undispersed pulse that is about as bright, and narrow enough to explain it, which is called glare;
//   - the channels that stand far above their neighbours;
//   - a narrow band that holds much of it, and shows no dispersion.
//
// It is genuine if what is left still passes the threshold, and is half of its sum or more.

const (
	// glareWidths is how many times the widest boxcar glare may be. A slow change of gain then outshines its hits.
	glareWidths = 4
	// nearWidths is how many times a candidate's width glare may always be, however far that is over the threshold.
	nearWidths = 8
	// glareMargin is how much fainter glare may be than a candidate whose sweep is hardly more than its width.
	// Noise can lift an undispersed pulse by that much at a small DM.
	glareMargin = 1
	// A channel stands out if its sum is over outlierDeviations, plus outlierRatio times the median of the
	// channels within neighbours of it.
	outlierDeviations, outlierRatio, neighbours = 5, 4, 4
	// A narrow band has one of so many parts of the live channels.
	narrowBands = 32
)

func (w Work) widestGlare() int { return glareWidths * w.Widest }

// judge decides about the candidates of one block.
type judge struct {
	*Searcher
	*boxcars
	// series is the undispersed one, from sample glareFrom on. It is empty if interference is kept.
	series    []int32
	glareFrom int64
	// glares has findGlare's answers, by the number of widths.
	glares map[int][]float64
	sums   []int32 // by channel
}

func (s *Searcher) newJudge(block Work, b *boxcars) *judge {
	j := &judge{Searcher: s, boxcars: b, glares: map[int][]float64{}}
	if !s.KeepInterference {
		first, _ := s.NeedsUndispersed()
		from, to := block.NeedsUndispersed()
		j.series, j.glareFrom = s.undispersed[from-first:to-first], from
	}
	return j
}

// glareFor returns the S/N of the brightest glare at each sample, among that which could explain a candidate. It is empty if there is none.
//
// Glare that is as bright as the candidate and k times as wide gives it only 1/sqrt(k) of its S/N. That
// explains it only if it is a large share, or is what lifts it over the threshold.
func (j *judge) glareFor(h Hit) []float64 {
	share := max(0, 1-j.Sigma/h.SNR)
	widths := recipe.Boxcars(j.widestGlare())
	widths = slices.DeleteFunc(widths, func(width int) bool {
		return width > nearWidths*int(h.Width) && float64(width)*share*share > float64(h.Width)
	})
	glare, known := j.glares[len(widths)]
	if !known {
		glare = j.findGlare(j.series, widths)
		j.glares[len(widths)] = glare
	}
	return glare
}

// findGlare takes the brightest boxcar of an undispersed series, then the brightest that overlaps no earlier one, and so on.
// Each also covers half its width, and a sample, on either side.
func (j *judge) findGlare(series []int32, widths []int) (glare []float64) {
	totals := make([]int64, len(series)+1)
	for t, sum := range series {
		totals[t+1] = totals[t] + int64(sum)
	}
	var found []Hit
	for _, width := range widths {
		// No DM of this search could tell a pulse that is wider than its longest sweep from an undispersed one.
		if width <= j.Widest && float64(width) > j.sweep(len(j.DMs)-1) {
			continue
		}
		deviation := j.deviation(j.live, width)
		least := int64((j.Sigma - glareMargin) * deviation)
		for t := 0; t+width < len(totals); t++ {
			if sum := totals[t+width] - totals[t]; sum > least {
				found = append(found, Hit{Time: int64(t), SNR: float64(sum) / deviation, Width: int32(width)})
			}
		}
	}
	if len(found) == 0 {
		return nil
	}
	slices.SortFunc(found, brighter)
	glare = make([]float64, len(series))
	var starts, ends []int64 // of those taken, in order
	for _, h := range found {
		end, wing := h.Time+int64(h.Width), int64(h.Width)/2+1
		i, _ := slices.BinarySearch(ends, h.Time+1)
		if i < len(starts) && starts[i] < end {
			continue
		}
		starts, ends = slices.Insert(starts, i, h.Time), slices.Insert(ends, i, end)
		for t := max(0, h.Time-wing); t < min(end+wing, int64(len(glare))); t++ {
			glare[t] = max(glare[t], h.SNR)
		}
	}
	return glare
}

// sweep returns the delay of the lowest channel at a trial.
func (w Work) sweep(trial int) float64 { return w.DMs[trial] * w.Delays[len(w.Delays)-1] }

// genuine reports whether a candidate is to be kept, and notes if it is a Giant. It fails unless its sum equals the direct sum of its levels.
func (j *judge) genuine(h *Hit) (bool, error) {
	blinding := h.SNR
	if j.sweep(int(h.Trial)) <= float64(2*h.Width+rounding) {
		blinding -= glareMargin
	}
	var all int32
	glares := j.glareFor(*h)
	j.sums = j.sums[:0]
	for sample, levels := range j.track(int(h.Trial), h.Time) {
		glare, sum := glares[min(sample-j.glareFrom, int64(len(glares))):], int32(0)
		for t, level := range levels[:h.Width] {
			all += int32(level)
			h.Giant = h.Giant || level > recipe.MostLevel/2
			if t >= len(glare) || glare[t] < blinding {
				sum += int32(level)
			}
		}
		j.sums = append(j.sums, sum)
	}
	if all != h.Sum {
		return false, proof.Failed("a boxcar's sum is %d, and the direct sum of its levels is %d", h.Sum, all)
	}
	left := j.withoutNarrowBand(*h, withoutOutliers(j.sums, outlierDeviations*j.deviation(1, int(h.Width))))
	return j.KeepInterference || left >= j.least[slices.Index(j.widths, int(h.Width))] && left >= h.Sum/2, nil
}

// withoutOutliers returns the channels' sums with 0 for those that stand out, given how far noise may lift one.
func withoutOutliers(sums []int32, noise float64) []int32 {
	kept := slices.Clone(sums)
	for c, sum := range sums {
		if float64(sum) > noise {
			var room [2*neighbours + 1]int32
			near := append(room[:0], sums[max(0, c-neighbours):min(c+neighbours+1, len(sums))]...)
			slices.Sort(near)
			if float64(sum-outlierRatio*near[len(near)/2]) > noise {
				kept[c] = 0
			}
		}
	}
	return kept
}

// withoutNarrowBand adds up a candidate's sums. It leaves out the brightest narrow band if that holds over a third of
// the candidate, and keeps over half of its own sum when each of its groups is summed with no slope.
func (j *judge) withoutNarrowBand(h Hit, sums []int32) int32 {
	n, first := j.live/narrowBands, 0
	var all, band, brightest int32
	for c, sum := range sums {
		all, band = all+sum, band+sum
		if c >= n {
			band -= sums[c-n]
		}
		if c >= n-1 && band > brightest {
			first, brightest = c-n+1, band
		}
	}
	if brightest <= h.Sum/3 {
		return all
	}
	var flat int32
	for c, size := first, GroupSize(j.PulseSearch); c < first+n; c++ {
		g := &j.groups[c/size]
		offset, slope := g.line(j.DMs[h.Trial])
		for _, level := range g.from(c%size, h.Time+int64(offset+slope/2))[:h.Width] {
			flat += int32(level)
		}
	}
	if flat > brightest/2 {
		return all - brightest
	}
	return all
}
