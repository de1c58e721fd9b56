package pulse

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Interference is undispersed, or lies in few channels. So a candidate is summed again without:
//
//   - the times of any undispersed pulse that is about as bright, and narrow enough to explain it, which is called glare,
//     unless the tracks beside it show that this does not lift it;
//   - the channels that stand far above their neighbours;
//   - the band in which it is brightest, if that is a small part of the whole, and shows no dispersion.
//
// It is genuine if what is left still passes the threshold, and is half of its sum or more. It must not then come in steps (arrivals.go).
// Definition 5 has another test of those (stairs.go).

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
	// A band has at least 1/narrowestBand of the live channels. One with over 1/widestBand is never left out.
	narrowestBand, widestBand = 32, 2
)

func (w Work) widestGlare() int { return glareWidths * w.Widest }

// judge decides about the candidates of one block.
type judge struct {
	*Searcher
	*boxcars
	block Work
	// These have a bit for each strip: that is known to have a train or a stair, that a drifting candidate lit, and that each one lit which may be a stair.
	trains, drifts uint16
	doubtful       map[place]uint16
	// recurred has the recurrences that made a stair together. A patch may have cleared the others by the time that one is judged.
	recurred []Hit
	// series is the undispersed one, from sample glareFrom on. It is empty if interference is kept.
	series    []int32
	glareFrom int64
	// glares has findGlare's answers, by the number of widths.
	glares map[int][]float64
	// The candidate's sum and its first sample, by channel.
	sums   []int32
	starts []int64
}

func (s *Searcher) newJudge(block Work, b *boxcars) *judge {
	j := &judge{Searcher: s, boxcars: b, block: block, glares: map[int][]float64{}}
	if !s.KeepInterference {
		j.trains, j.doubtful = s.trainStrips(block), map[place]uint16{}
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
	if len(glares) > 0 && j.standsAlone(*h) {
		glares = nil
	}
	j.sums, j.starts = j.sums[:0], j.starts[:0]
	for sample, levels := range j.track(int(h.Trial), h.Time) {
		var sum int32
		for t, level := range levels[:h.Width] {
			all += int32(level)
			h.Giant = h.Giant || level > recipe.MostLevel/2
			if at := int(sample-j.glareFrom) + t; at < 0 || at >= len(glares) || glares[at] < blinding {
				sum += int32(level)
			}
		}
		j.sums, j.starts = append(j.sums, sum), append(j.starts, sample)
	}
	if all != h.Sum {
		return false, proof.Failed("a boxcar's sum is %d, and the direct sum of its levels is %d", h.Sum, all)
	}
	if j.KeepInterference {
		return true, nil
	}
	sums, least := withoutOutliers(j.sums, outlierDeviations*j.deviation(1, int(h.Width))), j.least[slices.Index(j.widths, int(h.Width))]
	switch {
	case !j.outlasts(*h, sums, max(least, h.Sum/2), j.live/widestBand):
		return false, nil
	case j.Thorough:
		return !j.comesInSteps(*h, sums) && !j.leansOnFringes(*h, least), nil
	}
	return !j.clearTreads(*h, sums) || j.outlasts(*h, sums, least, len(sums)), nil
}

// outlasts clears a candidate's sums in its brightest band, and then the next, until one shows dispersion or has over so many channels.
// It reports whether what is left adds up to some least.
func (j *judge) outlasts(h Hit, sums []int32, least int32, widest int) bool {
	for {
		band, left := j.brightestBand(sums)
		if left < least || band.channels > widest || j.dispersed(h, band) || j.tilted(h, band, sums) {
			return left >= least
		}
		clear(sums[band.first:][:band.channels])
	}
}

// standsAlone reports whether a candidate is far brighter than the tracks just before and after it. If its sweep is long, those
// cross the same glare, which then does not explain it. A bright pulse is glare for the whole of its own sweep.
func (j *judge) standsAlone(h Hit) bool {
	const leastWidths = 16
	width := int64(h.Width)
	if !j.Strict || j.sweep(int(h.Trial)) < float64(leastWidths*width) {
		return false
	}
	var beside int64
	channel, apart := 0, min(2*width, int64(j.Widest))
	for sample := range j.track(int(h.Trial), h.Time) {
		beside += j.sum(channel, sample-apart, width) + j.sum(channel, sample+apart, width)
		channel++
	}
	// The difference has nearly 5/4 of one track's noise.
	excess := 4*int64(h.Sum) - 2*beside
	return excess >= max(3*int64(h.Sum), 5*int64(j.least[slices.Index(j.widths, int(h.Width))]))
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

// band is some neighbouring channels, and a candidate's sum in them.
type band struct {
	first, channels int
	sum             int32
}

// brightestBand returns the one in which some sums have the highest S/N, and their total.
func (j *judge) brightestBand(sums []int32) (best band, all int32) {
	totals := make([]int32, len(sums)+1)
	for c, sum := range sums {
		totals[c+1] = totals[c] + sum
	}
	best = band{0, len(sums), totals[len(sums)]}
	snr := func(b band) float64 { return float64(b.sum) / math.Sqrt(float64(b.channels)) }
	for _, n := range recipe.Boxcars(len(sums)) {
		if narrowestBand*n < j.live {
			continue
		}
		b := band{channels: n}
		for first, after := range totals[n:] {
			if sum := after - totals[first]; sum > b.sum {
				b.first, b.sum = first, sum
			}
		}
		if snr(b) > snr(best) {
			best = b
		}
	}
	return best, totals[len(sums)]
}

// dispersed reports whether a candidate is clearly brighter in a band than any undispersed boxcar that crosses it there.
// The narrowest band must lose half of its sum, and one k times as wide 1/k² of that. It must also lose more than noise would take.
func (j *judge) dispersed(h Hit, b band) bool {
	const crossings, noiseDeviations = 4, 2
	width := int64(h.Width)
	k := float64(narrowestBand*b.channels) / float64(j.live)
	for i := range crossings + 1 {
		at := j.starts[b.first+i*(b.channels-1)/crossings]
		var flat, moved int64
		for c := b.first; c < b.first+b.channels; c++ {
			// A whole width takes a boxcar off a pulse, so it need go no further.
			shift := max(-width, min(at-j.starts[c], width))
			moved += max(shift, -shift)
			flat += j.sum(c, j.starts[c]+shift, width)
		}
		noise := noiseDeviations * recipe.LevelsPerDeviation * math.Sqrt(float64(2*moved))
		if float64(int64(b.sum)-flat) <= max(noise, float64(b.sum)/(2*k*k)) {
			return false
		}
	}
	return true
}

// tilted reports whether a candidate comes later at the bottom of a band than at the top. Where its sweep is less than its width, that shows
// dispersion better: the tilt grows with the sweep, and the loss only with its square. The noise is taken from the channels themselves.
func (j *judge) tilted(h Hit, b band, sums []int32) bool {
	const leastDeviations = 3
	top, bottom, width := j.starts[b.first], j.starts[b.first+b.channels-1], int64(h.Width)
	if bottom-top+2*rounding > width {
		return false
	}
	var moment int64
	for c, sum := range sums[b.first:][:b.channels] {
		moment += int64(c) * int64(sum)
	}
	var tilt, variance float64
	for c, middle := 0, top+(bottom-top+width)/2; c < b.channels; c++ {
		later := j.sum(b.first+c, middle, width) - j.sum(b.first+c, middle-width, width)
		term := (float64(c) - float64(moment)/float64(b.sum)) * float64(later)
		tilt, variance = tilt+term, variance+term*term
	}
	return tilt > leastDeviations*math.Sqrt(variance)
}

// levels returns some of one channel's.
func (j *judge) levels(channel int, from, n int64) []int16 {
	size := len(j.groups[0].unitDelays)
	return j.groups[channel/size].from(channel%size, from)[:n]
}

// sum adds them up.
func (j *judge) sum(channel int, from, n int64) (sum int64) {
	for _, level := range j.levels(channel, from, n) {
		sum += int64(level)
	}
	return sum
}
