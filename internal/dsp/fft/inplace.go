package fft

import "github.com/kestrel-ridge/chirpdb/internal/base/signal"

// inPlaceFrom is the length from which working in place pays for its extra copies.
const inPlaceFrom = 1 << 20

// inPlace reports whether a row outgrows the caches, and has sides that are
// multiples of Lanes. It then keeps its matrix in dst between the steps, and uses
// only one panel of spec, so that each step writes to memory that it has just read.
func (r *Row) inPlace() bool {
	return r.Len() >= inPlaceFrom && r.width%Lanes == 0 && r.height%Lanes == 0
}

// copier moves columns to or from the matrix in dst.
func (r *Row) copier(dst []complex64, toMatrix bool) mover {
	move := restoreRows
	if toMatrix {
		move = saveRows
	}
	return func(work []Vec, from, columns int) {
		newGrid(work, signal.As[byte](dst[from:r.Len()]), 8, r.width, columns).inBands(move)
	}
}

// finishInPlace does the inner step and the inverse outer one. The matrix in dst
// is read only if d includes toSpectrum.
func (r *Row) finishInPlace(dst []complex64, spec []Vec, d direction, visit func(Piece)) {
	panel, matrix := spec[:r.width], Vecs(signal.As[byte](dst[:r.Len()]))
	for g := range r.groups {
		if d&toSpectrum != 0 {
			r.crossGroup(panel, matrix, g, toSpectrum)
		}
		r.innerPanel(panel, g, d, visit)
		r.crossGroup(panel, matrix, g, toSamples)
	}
	r.outerInverse(dst, spec, r.copier(dst, false))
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
