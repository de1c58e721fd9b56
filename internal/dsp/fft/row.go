package fft

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Row transforms one contiguous run of samples.
//
// It sees the run as a matrix, x[r*width + c]. The outer step takes a few panels
// of columns at a time, transforms and twiddles them, and transposes them into the
// spectrum. There each group of Lanes rows is a panel, which the inner step
// transforms in place. So each Vec of a spectrum holds consecutive bins, and the
// samples cross the memory bus about once in each step.
type Row struct {
	outer, inner  *Columns
	height, width int          // of the matrix
	groups        int          // panels in a spectrum
	columns       int          // taken at a time by the outer step
	nearTwiddles  [][Lanes]Vec // for the first square of each panel of the spectrum
	pieceOrder    []int32      // the rank by bin of each Vec of a piece
	pieceRanks    []float64    // pieceOrder again
}

const (
	// The outer step's transforms aim for the first length, and grow towards the
	// second once the inner step's would pass the third.
	usualHeight, maxHeight, usualWidth = leafVecs, 4 * leafVecs, 8192
	// The outer step works on up to outerVecs at a time, but on at least leastPanels:
	// memory is slow to give shorter runs.
	outerVecs, leastPanels = 4096, 8
)

// NewRow plans transforms of length n, which must be Smooth.
func NewRow(n int) *Row {
	r := layout(n)
	r.outer, r.inner = NewColumns(r.height), NewColumns(r.width)
	r.nearTwiddles = make([][Lanes]Vec, r.groups)
	for k := range r.height {
		for c, w := range appendPowers([]complex64{1}, Ratio(-int64(k), int64(n)), Lanes-1) {
			r.nearTwiddles[k/Lanes][c].Set(k%Lanes, w)
		}
	}
	r.pieceOrder = NewColumns(r.inner.leaf).bins
	for _, rank := range r.pieceOrder {
		r.pieceRanks = append(r.pieceRanks, float64(rank))
	}
	return r
}

// layout chooses the matrix: one that fills its lanes, and is nearly square
// until its columns would outgrow the cache.
func layout(n int) *Row {
	if !Smooth(int64(n)) {
		panic(fmt.Sprintf("fft: length %d is not 2^a 3^b 5^c", n))
	}
	ideal := min(math.Sqrt(float64(n)), float64(min(max(usualHeight, n/usualWidth), maxHeight)))
	r, best := &Row{}, math.Inf(1)
	for fives := 1; n%fives == 0; fives *= 5 {
		for threes := fives; n%threes == 0; threes *= 3 {
			for height := threes; n%height == 0 && height <= maxHeight; height *= 2 {
				cost := 0.05 * max(float64(height)/ideal, ideal/float64(height))
				for _, side := range [...]int{height, n / height} {
					cost += float64(CeilDiv(side, Lanes)*Lanes) / float64(side)
				}
				if cost < best {
					r.height, best = height, cost
				}
			}
		}
	}
	r.width, r.groups = n/r.height, CeilDiv(r.height, Lanes)
	r.columns = Lanes * min(max(leastPanels, outerVecs/r.height), CeilDiv(r.width, Lanes), batch)
	return r
}

// Len returns the number of samples in a row.
func (r *Row) Len() int { return r.height * r.width }

// Size returns the length of a spectrum buffer, which includes working space.
func (r *Row) Size() int { return r.groups*r.width + r.columns/Lanes*r.height + 2*Lanes }

// RowSize returns NewRow(n).Size() without making tables.
func RowSize(n int) int { return layout(n).Size() }

// Seconds estimates one transform of a row of length n, on a core with 512-bit
// vectors. From 2^17 to 2^21 the row falls out of one cache after another.
func Seconds(n int) float64 {
	levels := math.Log2(float64(n))
	odd := levels - float64(bits.TrailingZeros(uint(n))) // radices 3 and 5 cost more
	return float64(n) * (0.05*levels + 0.03*odd + 0.25*min(max(levels-17, 0), 4)) * 1e-9
}

// Locate returns where a bin is in a spectrum.
func (r *Row) Locate(bin int) (vec, lane int) {
	k := bin % r.height
	return k/Lanes*r.width + r.inner.Pos(bin/r.height), k % Lanes
}

// Forward transforms src, in a plain coding, into spec. If visit is not nil, it is
// given each piece of the spectrum as that is finished, and may change it.
func (r *Row) Forward(spec []Vec, src []byte, c signal.Coding, visit func(Piece)) {
	spec = front(spec, r.Size())
	r.outerForward(spec, src, c, r.crosser(spec, toSpectrum))
	r.innerStep(spec, toSpectrum, visit)
}

// Inverse transforms spec into dst, and destroys spec. If visit is not nil, it is
// given each piece just before that is used, and may change it or fill it.
func (r *Row) Inverse(dst []complex64, spec []Vec, visit func(Piece)) {
	dst, spec = front(dst, r.Len()), front(spec, r.Size())
	r.innerStep(spec, toSamples, visit)
	r.outerInverse(dst, spec, r.crosser(spec, toSamples))
}

// Build is Inverse of a spectrum that fill makes, piece by piece, with fewer passes
// over memory. spec is only working space.
func (r *Row) Build(dst []complex64, spec []Vec, fill func(Piece)) {
	dst, spec = front(dst, r.Len()), front(spec, r.Size())
	if r.inPlace() {
		r.finishInPlace(dst, spec, toSamples, fill)
		return
	}
	r.Inverse(dst, spec, fill)
}

// Filter is Forward and then Inverse, with fewer passes over memory. spec is only
// working space. dst may be the very samples of src.
func (r *Row) Filter(dst []complex64, src []byte, c signal.Coding, spec []Vec, visit func(Piece)) {
	dst, spec = front(dst, r.Len()), front(spec, r.Size())
	if r.inPlace() {
		r.outerForward(spec, src, c, r.copier(dst, true))
		r.finishInPlace(dst, spec, toSpectrum|toSamples, visit)
		return
	}
	r.outerForward(spec, src, c, r.crosser(spec, toSpectrum))
	r.innerStep(spec, toSpectrum|toSamples, visit)
	r.outerInverse(dst, spec, r.crosser(spec, toSamples))
}

func (r *Row) innerStep(spec []Vec, d direction, visit func(Piece)) {
	for g := range r.groups {
		r.innerPanel(spec[g*r.width:][:r.width], g, d, visit)
	}
}

func (r *Row) innerPanel(panel []Vec, group int, d direction, visit func(Piece)) {
	r.inner.transform(panel, d, func(pos int) {
		if visit != nil {
			visit(Piece{
				Data: panel[pos:][:r.inner.leaf], At: group*r.width + pos, row: r,
				first: group*Lanes + r.height*r.inner.Bin(pos), width: min(Lanes, r.height-group*Lanes),
			})
		}
	})
}

// mover moves the panels of some columns between the outer step and wherever the
// inner step has them.
type mover func(work []Vec, from, columns int)

func (r *Row) outerForward(spec []Vec, src []byte, c signal.Coding, keep mover) {
	for from := 0; from < r.width; from += r.columns {
		work, columns := r.work(spec, from)
		Load(work, src[c.Bytes(int64(from)):], c, r.width, columns)
		for panel := range slices.Chunk(work, r.height) {
			r.outer.Forward(panel)
		}
		keep(work, from, columns)
	}
}

func (r *Row) outerInverse(dst []complex64, spec []Vec, fetch mover) {
	for from := 0; from < r.width; from += r.columns {
		work, columns := r.work(spec, from)
		fetch(work, from, columns)
		for panel := range slices.Chunk(work, r.height) {
			r.outer.Inverse(panel)
		}
		Store(dst[from:], work, r.width, columns)
	}
}

// work returns the panels for the columns taken with this one, and how many those are.
func (r *Row) work(spec []Vec, from int) (panels []Vec, columns int) {
	columns = min(r.columns, r.width-from)
	return spec[r.groups*r.width+2*Lanes : r.Size()][:CeilDiv(columns, Lanes)*r.height], columns
}
