package fft

import "github.com/kestrel-ridge/chirpdb/internal/signal"

// inPlaceFrom is the length from which filterInPlace's extra copies pay.
const inPlaceFrom = 1 << 20

// filterInPlace is Filter for rows that outgrow the caches. It keeps the matrix in
// dst between the steps, and uses only one panel of spec, so that each step writes
// to memory that it has just read. Both sides must be multiples of Lanes.
func (r *Row) filterInPlace(dst []complex64, src []byte, c signal.Coding, spec []Vec, visit func(Piece)) {
	raw := signal.As[byte](dst[:r.Len()])
	copier := func(toSamples bool) mover {
		return func(work []Vec, from, columns int) {
			newGrid(work, raw[8*from:], 8, r.width, columns).inBands(func(g grid) { copyRows(g, toSamples) })
		}
	}
	r.outerForward(spec, src, c, copier(true))
	panel := spec[:r.width]
	for g := range r.groups {
		r.crossGroup(panel, Vecs(raw), g, toSpectrum)
		r.innerPanel(panel, g, toSpectrum|toSamples, visit)
		r.crossGroup(panel, Vecs(raw), g, toSamples)
	}
	r.outerInverse(dst, spec, copier(false))
}

// crossGroup transposes and twiddles between one panel of the spectrum and its rows of the matrix.
func (r *Row) crossGroup(panel, matrix []Vec, g int, d direction) {
	var places [Lanes]int32
	for i := range places {
		places[i] = r.outer.places[g*Lanes+i] * int32(r.width/Lanes)
	}
	var far farTwiddles
	for from := 0; from < r.width; from += batch * Lanes {
		for i := range far.set(r, g, from, min(batch, (r.width-from)/Lanes)) {
			crossSquare(matrix[from/Lanes+i:], places[:], panel[from+i*Lanes:][:Lanes], nil, &r.nearTwiddles[g], &far.vecs[i], d)
		}
	}
}
