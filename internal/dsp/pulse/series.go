package pulse

import (
	"iter"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Searcher does some Work, once it has been given the levels that the work Needs. It is for one goroutine.
type Searcher struct {
	Work
	groups []group
	// scratch holds every group's levels and rows, after a row of zeros.
	scratch []int16
	// undispersed has the sums over all channels, at the samples that the work needs.
	undispersed []int32
	// losses has what Losses gave for those samples.
	losses []Loss

	series, direct []int32
	totals, excess []int32
	hits           []Hit
}

// NewSearcher takes its large memory from scratch, whose contents may be arbitrary.
func NewSearcher(w Work, scratch func(bytes int) []byte) *Searcher {
	n := w.seriesLength()
	from, to := w.NeedsUndispersed()
	s := &Searcher{
		Work: w, groups: make([]group, Groups(w.PulseSearch)), scratch: signal.As[int16](scratch(2*n + w.scratchBytes())),
		undispersed: make([]int32, to-from), losses: make([]Loss, to-from),
		series: fft.Aligned[int32](fft.Lanes + n)[fft.Lanes:], direct: fft.Aligned[int32](n),
		totals: fft.Aligned[int32](fft.Lanes + n)[fft.Lanes-1:], excess: fft.Aligned[int32](recipe.SearchBlock / recipe.SearchSlot * fft.Lanes),
	}
	clear(s.scratch[:n])
	used := n
	for i := range s.groups {
		g := &s.groups[i]
		g.unitDelays = delaysOf(w.PulseSearch, i)
		g.first, _ = w.Needs(i)
		g.first &^= tile - 1
		g.stride, g.rowStride = w.strides(i)
		g.madeAt = used + len(g.unitDelays)*g.stride
		g.levels, g.made = s.scratch[used:g.madeAt], s.scratch[g.madeAt:][:rowsAtOnce*g.rowStride]
		used = g.madeAt + len(g.made)
		g.planRows(w)
		within := func(sample int64) int64 { return min(max(0, sample-g.first), int64(g.stride)) }
		for levels := range slices.Chunk(g.levels, g.stride) { // levels beyond the ends are 0
			clear(levels[:within(0)])
			clear(levels[within(w.Samples):])
		}
	}
	return s
}

// SetLevels takes some consecutive samples of each channel of a group, one channel after another.
func (s *Searcher) SetLevels(group int, first int64, levels []int16) {
	g := &s.groups[group]
	n := len(levels) / len(g.unitDelays)
	for c := range g.unitDelays {
		copyShared(g.from(c, g.first), g.first, levels[c*n:][:n], first)
	}
}

// SetUndispersed takes some of the sums that MakeLevels gave, and what Losses gave for the same samples.
func (s *Searcher) SetUndispersed(first int64, sums []int32, losses []Loss) {
	from, _ := s.NeedsUndispersed()
	copyShared(s.undispersed, from, sums, first)
	copyShared(s.losses, from, losses, first)
}

// forgetRows must follow any change of the levels.
func (s *Searcher) forgetRows() {
	for i := range s.groups {
		s.groups[i].madeFor = rowSet{block: -1}
	}
}

// copyShared copies the samples that two runs share, given the number of the first in each.
func copyShared[T any](dst []T, dstFirst int64, src []T, srcFirst int64) {
	if first := max(dstFirst, srcFirst); first < dstFirst+int64(len(dst)) && first < srcFirst+int64(len(src)) {
		copy(dst[first-dstFirst:], src[first-srcFirst:])
	}
}

// Series calls use with the series of each trial of one of the work's batches, for the block that starts at a sample. The first
// SearchBlock + Widest of its samples count. One trial's series is checked against a direct sum of the levels.
func (s *Searcher) Series(batch recipe.Batch, block int64, use func(trial int, series []int32)) error {
	const scatter = 7919 // a prime, so that blocks check different trials
	checked := batch.From + int(max(block, -block)/recipe.SearchBlock*scatter%int64(batch.To-batch.From))
	var groups []*group // that are not wholly beyond an end
	for k := range s.groups {
		if from, to := (Work{s.PulseSearch, batch, block, block + recipe.SearchBlock}).Needs(k); to > 0 && from < s.Samples {
			groups = append(groups, &s.groups[k])
		}
	}
	starts := make([]int, roundUp(max(1, len(groups)), 2)) // an odd group is paired with the row of zeros
	for trial := batch.From; trial < batch.To; trial++ {
		for k, g := range groups {
			taken := g.uses[trial-s.Batch.From]
			place := int(taken.row) % rowsAtOnce
			if set := (rowSet{block, int(taken.row) - place}); set != g.madeFor {
				g.makeRows(g.rows[set.first:min(set.first+rowsAtOnce, len(g.rows))], block)
				g.madeFor = set
			}
			starts[k] = 2 * (g.madeAt + place*g.rowStride + int(taken.at))
		}
		sumGroups(address(s.series), address(s.scratch), len(s.series), starts)
		if trial == checked && !s.agrees(trial, block) {
			return proof.Failed("the series at DM %g differs from the direct sum of its levels", s.DMs[trial])
		}
		use(trial, s.series)
	}
	return nil
}

// makeRows makes some rows of a block. They advance together, so the levels that they read stay in the first cache.
func (g *group) makeRows(rows []row, block int64) {
	first, end := math.MaxInt, 0
	for _, r := range rows {
		first, end = min(first, r.offset), max(end, r.offset+r.length)
	}
	for offset := first; offset < end; offset += tile {
		levels := address(g.from(0, block+int64(offset)))
		for i := range rows {
			if r, at := &rows[i], offset-rows[i].offset; 0 <= at && at < r.length {
				sumChannels(address(g.made[i*g.rowStride:][at:g.rowStride]), levels, tile, r.steps)
			}
		}
	}
}

// agrees reports whether the series in hand equals a trial's direct sum.
func (s *Searcher) agrees(trial int, block int64) bool {
	direct := s.directSum(trial, block)
	return slices.Equal(direct, s.series[:len(direct)])
}

// directSum returns the samples that count of a trial's series. They last until the next call.
func (s *Searcher) directSum(trial int, block int64) []int32 {
	direct := s.direct[:recipe.SearchBlock+s.Widest]
	clear(direct)
	for _, levels := range s.track(trial, block) {
		addUp(direct, levels)
	}
	return direct
}

// track yields, for each channel in turn, the sample at which a trial's track from some start crosses it, and its levels from there on.
func (s *Searcher) track(trial int, start int64) iter.Seq2[int64, []int16] {
	return func(yield func(int64, []int16) bool) {
		for i := range s.groups {
			g := &s.groups[i]
			offset, slope := g.line(s.DMs[trial])
			for c := range g.unitDelays {
				sample := start + int64(offset+g.along(slope, c))
				if !yield(sample, g.from(c, sample)) {
					return
				}
			}
		}
	}
}
