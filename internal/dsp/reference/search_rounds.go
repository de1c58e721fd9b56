package reference

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// blamed is a patch: the samples [from, to) of the channels [first, end).
type blamed struct{ first, end, from, to int }

// search returns the block's pulses. It leaves the block with the levels of its last round.
func (b *block) search() (pulses []boxcar, rejected int, crowded bool) {
	glares, room := map[int]map[int]float64{}, 512*min(b.meta.NChan, 1024)
	b.trains, b.doubtful = b.blankedStrips(), map[[3]int][]int{}
	for round := 1; ; round++ {
		hits := slices.DeleteFunc(b.hits(), func(h boxcar) bool {
			return slices.ContainsFunc(pulses, func(p boxcar) bool { return b.explains(p, h, false) })
		})
		var patches []blamed
		more, refused, left := b.sift(hits, recipe.MostInBlock-len(pulses), recipe.MostRejected-rejected, func(h *boxcar) bool {
			h.giant = b.isGiant(*h)
			widths := b.rivalWidths(*h)
			if glares[widths] == nil && !b.recipe.KeepInterference {
				glares[widths] = b.glare(widths)
			}
			if b.recipe.KeepInterference || !b.isInterference(*h, glares[widths]) {
				h.before, h.after = b.goesOn(*h, -1), b.goesOn(*h, 1)
				return false
			}
			if p, fresh := b.blame(*h, patches); fresh && b.recipe.Thorough && round < 3 && (p.end-p.first)*(p.to-p.from) <= room {
				patches, room = append(patches, p), room-(p.end-p.first)*(p.to-p.from)
			}
			return true
		})
		pulses = slices.DeleteFunc(append(pulses, more...), func(p boxcar) bool {
			return b.amongTrains(b.doubtful[[3]int{p.start, p.trial, p.width}]) || b.isRecurrence(p)
		})
		rejected += refused
		if left || len(patches) == 0 {
			return pulses, rejected, left
		}
		b.clear(patches)
		b.cleared = append(b.cleared, patches)
	}
}

// near cuts some samples of a channel to those within the widest boxcar of the block's reach.
func (b *block) near(channel, from, to int) (first, end int) {
	early, late := b.reach(channel)
	first = max(from, early-b.recipe.Widest)
	return first, max(first, min(to, late+b.recipe.Widest))
}

func (b *block) sumOver(p blamed) (sum int) {
	for c := p.first; c < p.end; c++ {
		from, to := b.near(c, p.from, p.to)
		sum += b.sumOf(c, from, to-from)
	}
	return sum
}

// clear gives the block levels of its own, without some patches.
func (b *block) clear(patches []blamed) {
	b.levels.Channels = slices.Clone(b.levels.Channels)
	for c, shared := range b.levels.Channels {
		_, end := b.near(c, 0, math.MaxInt)
		var own []int16
		for _, p := range patches {
			if p.first <= c && c < p.end {
				if own == nil {
					own = slices.Clone(within(shared, 0, end))
					b.levels.Channels[c] = own
				}
				from, to := b.near(c, p.from, p.to)
				clear(within(own, from, to))
			}
		}
	}
}

// brightestRun returns the n sums, from some first, that have the highest S/N at any of some widths.
func brightestRun(sums []int, widths ...int) (first, n int) {
	totals, best := runningTotals(sums), math.Inf(-1)
	for _, width := range widths {
		for i := 0; i+width < len(totals); i++ {
			if snr := float64(totals[i+width]-totals[i]) / math.Sqrt(float64(width)); snr > best {
				best, first, n = snr, i, width
			}
		}
	}
	return first, n
}

func widthsUpTo(most int) []int { return append(recipe.Boxcars(most), most) }

// blame returns the undispersed patch to which a hit owes most, unless its brightest part lies in one that is known.
func (b *block) blame(h boxcar, known []blamed) (_ blamed, fresh bool) {
	delays, sums := b.delays(h.trial), make([]int, b.meta.NChan)
	for c, delay := range delays {
		sums[c] = b.sumOf(c, h.start+delay, h.width)
	}
	first, n := brightestRun(sums, widthsUpTo(len(sums))...)
	middle := first + n/2
	start := h.start + delays[middle]
	if slices.ContainsFunc(known, func(p blamed) bool {
		return p.first <= middle && middle < p.end && p.from <= start+h.width/2 && start+h.width/2 < p.to
	}) {
		return blamed{}, false
	}
	var from, length int
	for range 2 {
		var series []int
		for t := start - 2*h.width; t < start+3*h.width; t++ {
			series = append(series, b.sumOver(blamed{first, first + n, t, t + 1}))
		}
		from, length = brightestRun(series, widthsUpTo(2*h.width)...)
		from += start - 2*h.width
		for c := range sums {
			sums[c] = b.sumOver(blamed{c, c + 1, from, from + length})
		}
		first, n = brightestRun(sums, widthsUpTo(len(sums))...)
	}
	// wing returns how many steps from the core it takes to pass the last that is lit.
	wing := func(step func(k int) blamed) (k int) {
		for k = 1; ; k++ {
			p := step(k)
			noise := recipe.LevelsPerDeviation * math.Sqrt(float64(p.end-p.first)*b.variance(p.to-p.from))
			if p.first < 0 || p.end > len(sums) || float64(b.sumOver(p)) <= 2*noise {
				return k
			}
		}
	}
	end, to, dc, dt := first+n, from+length, (n+3)/4, (length+1)/2
	return blamed{
		first: max(0, first-dc*wing(func(k int) blamed { return blamed{first - k*dc, first - (k-1)*dc, from, to} })),
		end:   min(len(sums), end+dc*wing(func(k int) blamed { return blamed{end + (k-1)*dc, end + k*dc, from, to} })),
		from:  from - dt*wing(func(k int) blamed { return blamed{first, end, from - k*dt, from - (k-1)*dt} }),
		to:    to + dt*wing(func(k int) blamed { return blamed{first, end, to + (k-1)*dt, to + k*dt} }),
	}, true
}
