package fft

import "unsafe"

// shuffler holds the kernels that move numbers between lanes, which the portable
// simd package cannot do. They do no arithmetic.
type shuffler struct {
	unpackInt8, unpackComplexInt8, unpackComplex64, pack func(grid)
	// transposeRows sets lane j of row i of dst to lane i of row j of src. They must not overlap.
	transposeRows func(dst, src square)
}

// transpose sets lane j of dst[i] to lane i of src[j].
func (s *shuffler) transpose(dst, src *[Lanes]Vec) {
	s.transposeRows(square{&dst[0], &inOrder}, square{&src[0], &inOrder})
}

// square is Lanes rows of a panel.
type square struct {
	panel *Vec
	rows  *[Lanes]int32
}

// row returns the address of a byte in a row.
func (s square) row(i, offset int) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(s.panel), int(s.rows[i])*VecBytes+offset)
}

// shuffles starts as plain loops, and is replaced where a processor has better.
var shuffles = shuffler{unpackReal[int8], unpackComplex[int8], unpackComplex[float32], pack, transpose}

func unpackReal[T int8 | float32](g grid) {
	for panel := range g.panels {
		for row := range g.rows {
			v, p := g.at(row, panel, int(unsafe.Sizeof(T(0))))
			for l, x := range (*[Lanes]T)(p) {
				v.Re[l], v.Im[l] = float32(x), 0
			}
		}
	}
}

func unpackComplex[T int8 | float32](g grid) {
	for panel := range g.panels {
		for row := range g.rows {
			v, p := g.at(row, panel, 2*int(unsafe.Sizeof(T(0))))
			for l, x := range (*[Lanes][2]T)(p) {
				v.Re[l], v.Im[l] = float32(x[0]), float32(x[1])
			}
		}
	}
}

func pack(g grid) {
	for panel := range g.panels {
		for row := range g.rows {
			v, p := g.at(row, panel, 8)
			for l := range Lanes {
				(*[Lanes]complex64)(p)[l] = v.At(l)
			}
		}
	}
}

func transpose(dst, src square) {
	for i := range Lanes {
		for j := range Lanes {
			(*Vec)(dst.row(i, 0)).Set(j, (*Vec)(src.row(j, 0)).At(i))
		}
	}
}
