package pulse

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// boxcars describes those of one block, by width.
type boxcars struct {
	live       int // channels
	widths     []int
	deviations []float64 // of a sum of noise, in levels
	least      []int32   // the least sum that passes the threshold
}

// variance returns that of a sum of so many samples of a channel, over that of one.
func (w Work) variance(width int) float64 {
	return float64(width) + float64(2*w.Correlation*float64(width-1))
}

// deviation returns that of the noise in a boxcar over some channels, in levels.
func (w Work) deviation(channels, width int) float64 {
	return recipe.LevelsPerDeviation * math.Sqrt(float64(channels)*w.variance(width))
}

// newBoxcars works out the thresholds. A sum of noise is a gamma variable, and the cube root
// of that is nearly Gaussian, as Wilson and Hilferty found.
func (w Work) newBoxcars(live int) *boxcars {
	b := &boxcars{live: live, widths: recipe.Boxcars(w.Widest)}
	for _, width := range b.widths {
		shape, deviation := w.Shape*float64(live*width*width)/w.variance(width), w.deviation(live, width)
		root := 1 - 1/(9*shape) + w.Sigma/(3*math.Sqrt(shape))
		least := math.Ceil((float64(root*root*root) - 1) * math.Sqrt(shape) * deviation)
		b.deviations, b.least = append(b.deviations, deviation), append(b.least, int32(min(least, math.MaxInt32)))
	}
	return b
}

// extend sets how far a pulse goes on, if it may be wider than any boxcar. That is as far
// as its own can slide, within the block, and keep half of its sum, less half of its width.
func (s *Searcher) extend(h *Hit, block int64) {
	if 2*int(h.Width) <= s.Widest {
		return
	}
	series, start := s.directSum(int(h.Trial), block), int32(h.Time-block)
	first, last := start, start
	for sum := h.Sum; first > 0; first-- {
		if sum += series[first-1] - series[first-1+h.Width]; sum < h.Sum/2 {
			break
		}
	}
	for sum := h.Sum; last < recipe.SearchBlock-1; last++ {
		if sum += series[last+h.Width] - series[last]; sum < h.Sum/2 {
			break
		}
	}
	beyond := func(slid int32) int32 { return max(0, min(slid-h.Width/2, int32(mostBeyond(s.PulseSearch)))) }
	h.Before, h.After = beyond(start-first), beyond(last-start)
}

// NoiseHash returns a hash of a block's undispersed series, which only those who have the samples can know.
func (s *Searcher) NoiseHash(block int64) uint64 {
	if block < 0 {
		return 0
	}
	first, _ := s.NeedsUndispersed()
	return xxh3.Hash(signal.As[byte](s.undispersed[block-first : min(block+recipe.SearchBlock, s.Samples)-first]))
}

// liveChannels counts those that have any level but 0 within the reach of one block.
func (s *Searcher) liveChannels(block Work) (live int) {
	for i := range s.groups {
		g := &s.groups[i]
		for c, delay := range g.unitDelays {
			from, to := block.reach(delay, delay)
			if slices.ContainsFunc(g.from(c, from)[:to-from], func(level int16) bool { return level != 0 }) {
				live++
			}
		}
	}
	return live
}

// findHits adds the best boxcar of each width in each slot of a series, if it passes.
func (s *Searcher) findHits(b *boxcars, trial int, block int64, series []int32) {
	const signs = 1<<63 | 1<<31
	totals := s.totals // totals[t] is the sum of the samples before t
	accumulate(address(totals[1:]), address(series), len(series))
	boxcarExcess(address(s.excess), address(totals), recipe.SearchBlock, b.widths, b.least)
	pairs := signal.As[uint64](s.excess)
	for slot := 0; slot < recipe.SearchBlock; slot, pairs = slot+recipe.SearchSlot, pairs[fft.Lanes/2:] {
		if e := (*[fft.Lanes / 2]uint64)(pairs); e[0]&e[1]&e[2]&e[3]&e[4]&e[5]&e[6]&e[7]&signs == signs {
			continue
		}
		for k, width := range b.widths {
			best, at := b.least[k]-1, -1
			for t, after := range totals[slot+width:][:recipe.SearchSlot] {
				if sum := after - totals[slot+t]; sum > best {
					best, at = sum, slot+t
				}
			}
			if at >= 0 {
				s.hits = append(s.hits, Hit{Time: block + int64(at), SNR: float64(best) / b.deviations[k], Trial: int32(trial), Width: int32(width), Sum: best})
			}
		}
	}
}
