package pulse

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A series is summed in two stages. Neighbouring channels form a group, across which a DM's delays are
// nearly a straight line. The sum of a group along one slope is a row, and all the DMs that round to that slope share it.
//
// Conversions to float64 in this package forbid fused multiplications, which would round differently on some processors.

const (
	// largestGroup is the most channels in a group. Two groups add up within an int16.
	largestGroup = 32
	// tile is how many samples of a row are made at a time. It divides the lengths of rows and series.
	tile = 256
	// rowsAtOnce is how many of a group's rows are made together. More share the levels
	// in the first cache better, but push the rows themselves out of the second.
	rowsAtOnce = 16
	// rounding bounds how many samples a delay is from its true value.
	rounding = 2
	// Channels lie a tile and a cache line more than a multiple of cacheWay apart. Their tiles then fill the first cache's sets evenly.
	cacheWay, stagger = 2048, tile + 32
)

// GroupSize returns how many channels a group has. The last may have fewer.
func GroupSize(s *recipe.PulseSearch) int {
	size := 1
	for size < largestGroup && 4*size*size <= len(s.Delays) {
		size *= 2
	}
	return size
}

// Groups returns how many groups there are.
func Groups(s *recipe.PulseSearch) int { return fft.CeilDiv(len(s.Delays), GroupSize(s)) }

// GroupChannels returns the channels [first, end) of a group.
func GroupChannels(s *recipe.PulseSearch, group int) (first, end int) {
	size := GroupSize(s)
	return group * size, min((group+1)*size, len(s.Delays))
}

// unitDelays is those of one group's channels, at a DM of 1.
type unitDelays []float64

func delaysOf(s *recipe.PulseSearch, group int) unitDelays {
	first, end := GroupChannels(s, group)
	return s.Delays[first:end]
}

// line returns the delay of the group's first channel at a DM, and how much later its last is.
func (u unitDelays) line(dm float64) (offset, slope int) {
	a, b := u[0], u[len(u)-1]
	k := math.Floor(float64(dm*(b-a)) + 0.5)
	return int(math.Floor(float64(dm*((a+b)/2)) - k/2 + 0.5)), int(k)
}

// along returns how much later than the group's first channel another is, on a line of some slope.
func (u unitDelays) along(slope, channel int) int {
	if slope == 0 {
		return 0
	}
	return int(math.Floor(float64(float64(slope)*((u[channel]-u[0])/(u[len(u)-1]-u[0]))) + 0.5))
}

// Work is the whole blocks of starts [From, To), at the trials of one batch, or of several that are joined.
type Work struct {
	*recipe.PulseSearch
	Batch    recipe.Batch
	From, To int64
}

// reach returns the samples that the work's boxcars can cover, in the channels between two unit delays.
func (w Work) reach(early, late float64) (from, to int64) {
	return w.From + int64(w.DMs[w.Batch.From]*early) - rounding, w.To + int64(w.Widest) + int64(w.DMs[w.Batch.To-1]*late) + rounding
}

// Needs returns the samples whose levels the work needs in a group. They may go beyond the filterbank's ends.
// A candidate is also summed up to its width off its track.
func (w Work) Needs(group int) (from, to int64) {
	u := delaysOf(w.PulseSearch, group)
	from, to = w.reach(u[0], u[len(u)-1])
	return from - int64(w.Widest), to + int64(w.Widest)
}

// NeedsUndispersed is Needs for the sums over all channels.
func (w Work) NeedsUndispersed() (from, to int64) {
	from, to = w.reach(0, w.Delays[len(w.Delays)-1])
	margin := int64(w.widestGlare())
	return max(0, from-margin), max(0, min(to+margin, w.Samples))
}

// seriesLength returns the length of a block's series, which has room for the boxcars at its last start.
func (w Work) seriesLength() int { return roundUp(recipe.SearchBlock+w.Widest, tile) }

func roundUp(n, unit int) int { return fft.CeilDiv(n, unit) * unit }

// strides returns the room for each channel of a group, and for each of its rows. Tiles run past the ends of both.
func (w Work) strides(group int) (channel, row int) {
	from, to := w.Needs(group)
	// The DMs that share a slope lie within one sample's sweep across the group.
	u := delaysOf(w.PulseSearch, group)
	shared := min(w.DMs[w.Batch.To-1]-w.DMs[w.Batch.From], 1/(u[len(u)-1]-u[0])) * u[len(u)-1]
	return roundUp(int(to-from)+3*tile, cacheWay) + stagger, roundUp(w.seriesLength()+int(shared)+rounding, tile) + tile + stagger
}

// scratchBytes returns the room for all the levels and rows.
func (w Work) scratchBytes() (bytes int) {
	for group := range Groups(w.PulseSearch) {
		channel, row := w.strides(group)
		bytes += 2 * (len(delaysOf(w.PulseSearch, group))*channel + rowsAtOnce*row)
	}
	return bytes
}

// Memory bounds what a Searcher holds, but for the hits of a block that is full of interference.
func (w Work) Memory() int64 {
	const perRow, perUse, perUndispersed, usualHits = 64 + 4*largestGroup, 8, 28, 1 << 20
	bytes := w.scratchBytes() + 2*int(w.patchRoom()) + 16*w.seriesLength() + usualHits
	for group := range Groups(w.PulseSearch) {
		bytes += perRow*w.mostRows(group) + perUse*(w.Batch.To-w.Batch.From)
	}
	from, to := w.NeedsUndispersed()
	return int64(bytes) + perUndispersed*(to-from)
}

// mostRows bounds how many slopes a group has.
func (w Work) mostRows(group int) int {
	u := delaysOf(w.PulseSearch, group)
	_, least := u.line(w.DMs[w.Batch.From])
	_, most := u.line(w.DMs[w.Batch.To-1])
	return min(w.Batch.To-w.Batch.From, most-least+1)
}

// Seconds returns the time that the work takes on one core, by this package's benchmark.
func (w Work) Seconds() float64 {
	const perLevel, perGroup, perWidth = 0.02e-9, 0.03e-9, 0.04e-9 // for each sample
	trials := float64(w.Batch.To - w.Batch.From)
	each := trials * perWidth * float64(len(recipe.Boxcars(w.Widest))+4)
	for group := range Groups(w.PulseSearch) {
		each += perLevel*float64((w.mostRows(group)+rowsAtOnce)*len(delaysOf(w.PulseSearch, group))) + trials*perGroup
	}
	return each * float64(w.seriesLength()) * float64(w.To-w.From) / recipe.SearchBlock
}

// group holds the levels of some neighbouring channels, and makes their rows.
type group struct {
	unitDelays
	// levels has each channel's samples from first on, stride apart.
	levels []int16
	first  int64
	stride int

	rows []row
	uses []use // by the batch's trial
	// made has room for rowsAtOnce rows, rowStride apart. It starts madeAt int16s into the Searcher's scratch.
	made      []int16
	madeAt    int
	rowStride int
	// madeFor names the block, and the first row, of those that are there.
	madeFor rowSet
}

type rowSet struct {
	block int64
	first int
}

// row describes a sum along one slope, for the starts [offset, offset+length) after a block's first. Both are whole tiles.
type row struct {
	steps          []int32 // the bytes from each channel's sample to the next channel's
	offset, length int
}

// use says that a trial takes a row from so many samples after its start.
type use struct{ row, at int32 }

// planRows lists the rows that some work needs. Offsets rise with the DM along one slope.
func (g *group) planRows(w Work) {
	lastSlope := -1
	g.uses, g.madeFor = make([]use, 0, w.Batch.To-w.Batch.From), rowSet{block: -1}
	for _, dm := range w.DMs[w.Batch.From:w.Batch.To] {
		offset, slope := g.line(dm)
		if slope != lastSlope {
			r := row{steps: make([]int32, len(g.unitDelays)), offset: offset - offset%tile}
			for c := range len(r.steps) - 1 {
				r.steps[c] = int32(2 * (g.stride + g.along(slope, c+1) - g.along(slope, c)))
			}
			g.rows, lastSlope = append(g.rows, r), slope
		}
		r := &g.rows[len(g.rows)-1]
		r.length = roundUp(w.seriesLength()+offset-r.offset, tile)
		g.uses = append(g.uses, use{int32(len(g.rows) - 1), int32(offset - r.offset)})
	}
}

// from returns the levels of one of the group's channels, from a sample on.
func (g *group) from(channel int, sample int64) []int16 {
	return g.levels[channel*g.stride:][sample-g.first : g.stride]
}
