package transpose

import (
	"math"
	"math/bits"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// maxWhole is the longest stream that one task transforms alone.
	maxWhole = 1 << 24
	// minSplit is the shortest stream that is cut up. Tiles would be mostly padding.
	minSplit = 1 << 10

	// Fewer rows give the result longer runs. But a row should fit the level-2
	// cache for as long as a column does, and past maxRow it takes too much memory.
	leastRows, cachedRows = 64, 1 << 10
	cachedRow, maxRow     = 1 << 16, 1 << 21
	// leastSpectrumRun is the fewest consecutive bins worth storing or gathering.
	leastSpectrumRun = 16
)

// split cuts [0, total) into parts of one width. The last may be narrower.
type split struct{ total, width int }

// newSplit aims for so many parts, whose width is a multiple of grain.
func newSplit(total, parts, grain int) split {
	grains := max(1, (2*fft.CeilDiv(total, grain)+parts)/(2*parts))
	return split{total, min(total, grains*grain)}
}

func (s split) parts() int { return fft.CeilDiv(s.total, s.width) }

// span returns the start and the width of a part.
func (s split) span(part int) (from, width int) {
	return part * s.width, min(s.width, s.total-part*s.width)
}

func (s split) times(k int) split { return split{s.total * k, s.width * k} }

// stripe returns one part of the columns of a matrix that is s.total wide, as far
// as it holds samples. Its layout is a prefix of that panel's, row by row.
func (s split) stripe(part int, samples int64) signal.Box {
	from, width := s.span(part)
	box := signal.Box{Streams: 1, To: samples}
	switch {
	case width == s.total:
		return box
	case samples <= int64(s.total):
		return box.Clip(min(samples, int64(from)), int64(from+width))
	}
	box.Stride, box.Offset, box.Run = int64(s.total), int64(from), int64(width)
	return box
}

// layout says how a job's streams are shared between tasks.
//
// A unit is the streams that must meet in one task: one, or all the
// polarisations of a channel. Either each task takes a group of whole units, or
// each unit is a matrix that is cut into panels of columns and bands of rows.
type layout struct {
	width  int   // streams in a unit
	groups split // of the units
	whole  bool
	rows   int // 1 if whole is set
	// The bands may cover only the first half of the rows. Those of a real signal's
	// spectrum mirror each other, so the task that has row k also makes row R-k.
	panels, bands split
}

// unitWidth returns the number of streams in a unit.
func unitWidth(r *recipe.Recipe) int {
	if r.Response != nil || r.Results[0].Detection != nil {
		return r.Input.NPol
	}
	return 1
}

// matrixSize returns the length of the transforms that a recipe is built from.
func matrixSize(r *recipe.Recipe) int { return smoothSize(r.Length) }

// smoothSize returns a smooth length itself, and for any other that of Bluestein's convolution.
func smoothSize(length int64) int {
	if fft.Smooth(length) {
		return int(length)
	}
	// It is fastest with mostly twos.
	n := convolutionSize(length)
	twos := max(0, bits.Len(uint(n))-6)
	factor := fft.CeilDiv(n, 1<<twos)
	for !fft.Smooth(int64(factor)) {
		factor++
	}
	return factor << twos
}

// wholeLayout gives each of about so many tasks some whole units.
func wholeLayout(r *recipe.Recipe, tasks int) layout {
	width, size := unitWidth(r), matrixSize(r)
	return layout{width, newSplit(r.Input.Streams()/width, tasks, 1), true, 1, split{size, size}, split{1, 1}}
}

// splitLayout cuts each unit into about so many parts.
func splitLayout(r *recipe.Recipe, parts int) layout {
	width, size := unitWidth(r), matrixSize(r)
	rows := chooseRows(r, size, parts)
	if length := int(r.Length); size != length && !r.Halved() {
		if own := chooseRows(r, length, parts); 2*own >= min(parts, mostParts(length)) && own > 1 && length/own <= maxRow {
			size, rows = length, own // see rough.go
		}
	}
	banded := rows
	if isFolded(r) {
		banded = rows/2 + 1
	}
	return layout{width, split{r.Input.Streams() / width, 1}, false, rows, newSplit(size/rows, parts, fft.Block), newSplit(banded, parts, 1)}
}

// isFolded reports whether half the rows stand for all. A stored response rules
// that out, because a band and its mirror image are not one stripe of it.
func isFolded(r *recipe.Recipe) bool {
	return r.Halved() && r.Response == nil && fft.Smooth(r.Length)
}

// mostParts returns how many parts can each have both a row and a block of columns.
func mostParts(size int) int { return int(math.Sqrt(float64(size/fft.Block))) + 1 }

// chooseRows returns the smooth divisor of a size that makes the best matrix.
func chooseRows(r *recipe.Recipe, size, parts int) int {
	parts = min(parts, mostParts(size))
	ideal := max(parts, min(max(size/cachedRow, leastRows), cachedRows), size/maxRow)
	if r.Args.Op != recipe.Dedisperse && size == int(r.Length) {
		ideal = max(ideal, min(leastSpectrumRun*parts, int(math.Sqrt(float64(size)))))
	}
	if isFolded(r) {
		ideal = max(ideal, 2*parts)
	}
	ideal = max(1, min(ideal, size/(fft.Block*parts)))

	best, least, isSmooth := 1, math.Inf(1), fft.Smooth(int64(size))
	for fives := 1; size%fives == 0; fives *= 5 {
		for odd := fives; size%odd == 0; odd *= 3 {
			for rows := odd; size%rows == 0; rows *= 2 {
				twos := bits.TrailingZeros(uint(size / rows))
				if r.Halved() && twos == 0 {
					break // centring the band must move bins within their rows
				}
				cost := math.Abs(math.Log2(float64(rows) / float64(ideal)))
				if isSmooth { // rows with few factors of two leave vector lanes idle
					cost += 0.3 * float64(max(0, 8-twos))
				}
				cost += 2 * max(0, math.Log2(float64(parts)/float64(rows))-0.5)
				if cost < least {
					best, least = rows, cost
				}
			}
		}
	}
	return best
}
