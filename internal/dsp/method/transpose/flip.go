package transpose

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// band is some rows of a spectrum, each in natural order. Their bins interleave, so
// flipped they are a stripe of it: bin i of the stripe is bin i/rows of row i%rows.
type band struct {
	data       []byte
	rows, bins int
	pitch      int // samples from row to row
	size       int // of a sample
}

// newBand declares the task's band, for rows of so many bins.
func (t *task) newBand(rows, bins, size int) band {
	const line = 64
	pitch := bins
	if rows > 1 { // an odd number of cache lines puts the rows in different sets of the caches
		pitch = (fft.CeilDiv(bins*size, line) | 1) * line / size
	}
	return band{t.scratch(rows * pitch * size), rows, bins, pitch, size}
}

func (b band) row(i int) []byte { return b.data[i*b.pitch*b.size:][:b.bins*b.size] }

// put copies in a part of the stripe, which starts at some byte of it.
func (b band) put(at int, part []byte) {
	for at /= b.size; len(part) > 0; {
		// Take whole columns if there are any, and otherwise what there is of one.
		row, left := at%b.rows, len(part)/b.size
		height, columns := min(left, b.rows-row), 1
		if height == b.rows {
			columns = left / b.rows
		}
		flip(b.data[(row*b.pitch+at/b.rows)*b.size:], b.pitch, part, height, columns, height, b.size)
		at, part = at+columns*height, part[columns*height*b.size:]
	}
}

// stripe returns the whole stripe. It needs room for that, unless there is one row.
func (b band) stripe(room []byte) []byte {
	if b.rows == 1 {
		return b.data
	}
	flip(room, b.rows, b.data, b.pitch, b.rows, b.bins, b.size)
	return room
}

// flip transposes a matrix of samples of some size. Pitches are the samples from row to row.
func flip(dst []byte, dstPitch int, src []byte, srcPitch, rows, columns, size int) {
	switch {
	case srcPitch == 1 && columns == 1:
		copy(dst, src[:rows*columns*size])
	case size == 1:
		flipAs(dst, dstPitch, src, srcPitch, rows, columns)
	case size == 2:
		flipAs(signal.As[uint16](dst), dstPitch, signal.As[uint16](src), srcPitch, rows, columns)
	case size == 4:
		flipAs(signal.As[uint32](dst), dstPitch, signal.As[uint32](src), srcPitch, rows, columns)
	default:
		flipAs(signal.As[uint64](dst), dstPitch, signal.As[uint64](src), srcPitch, rows, columns)
	}
}

// flipAs works in squares that fit the level-2 cache, and whose sides are long enough for memory to stream.
func flipAs[T signal.Number](dst []T, dstPitch int, src []T, srcPitch, rows, columns int) {
	const side = 256
	for top := 0; top < rows; top += side {
		for left := 0; left < columns; left += side {
			square := flipTall[T]
			if rows < columns {
				square = flipWide[T]
			}
			square(dst[left*dstPitch+top:], dstPitch, src[top*srcPitch+left:], srcPitch, min(side, rows-top), min(side, columns-left))
		}
	}
}

// flipTall writes four rows at a time.
func flipTall[T signal.Number](dst []T, dstPitch int, src []T, srcPitch, rows, columns int) {
	c := 0
	for ; c+4 <= columns; c += 4 {
		to := dst[c*dstPitch:]
		w, x, y, z := to[:rows], to[dstPitch:][:rows], to[2*dstPitch:][:rows], to[3*dstPitch:][:rows]
		for r := range w {
			four := (*[4]T)(src[r*srcPitch+c:])
			w[r], x[r], y[r], z[r] = four[0], four[1], four[2], four[3]
		}
	}
	for ; c < columns; c++ {
		for r := range rows {
			dst[c*dstPitch+r] = src[r*srcPitch+c]
		}
	}
}

// flipWide reads four rows at a time.
func flipWide[T signal.Number](dst []T, dstPitch int, src []T, srcPitch, rows, columns int) {
	r := 0
	for ; r+4 <= rows; r += 4 {
		from := src[r*srcPitch:]
		w, x, y, z := from[:columns], from[srcPitch:][:columns], from[2*srcPitch:][:columns], from[3*srcPitch:][:columns]
		for c := range w {
			four := (*[4]T)(dst[c*dstPitch+r:])
			four[0], four[1], four[2], four[3] = w[c], x[c], y[c], z[c]
		}
	}
	for ; r < rows; r++ {
		for c := range columns {
			dst[c*dstPitch+r] = src[r*srcPitch+c]
		}
	}
}
