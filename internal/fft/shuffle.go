package fft

import "unsafe"

// shuffler holds the kernels that move numbers between lanes, which the portable
// simd package cannot do. They do no arithmetic.
type shuffler struct {
	unpackInt8, unpackComplexInt8, unpackComplex64, pack func(grid)
	// transpose sets lane j of dst[i] to lane i of src[j]. They must not overlap.
	transpose func(dst, src *[Lanes]Vec)
}

// shuffles starts as plain loops, and is replaced where a processor has better.
var shuffles = shuffler{unpackReal[int8], unpackComplex[int8], unpackComplex[float32], pack, transpose}

func unpackReal[T int8 | float32](g grid) {
	for row := range g.rows {
		for panel := range g.panels {
			v, p := g.at(row, panel, int(unsafe.Sizeof(T(0))))
			for l, x := range (*[Lanes]T)(p) {
				v.Re[l], v.Im[l] = float32(x), 0
			}
		}
	}
}

func unpackComplex[T int8 | float32](g grid) {
	for row := range g.rows {
		for panel := range g.panels {
			v, p := g.at(row, panel, 2*int(unsafe.Sizeof(T(0))))
			for l, x := range (*[Lanes][2]T)(p) {
				v.Re[l], v.Im[l] = float32(x[0]), float32(x[1])
			}
		}
	}
}

func pack(g grid) {
	for row := range g.rows {
		for panel := range g.panels {
			v, p := g.at(row, panel, 8)
			for l := range Lanes {
				(*[Lanes]complex64)(p)[l] = v.At(l)
			}
		}
	}
}

func transpose(dst, src *[Lanes]Vec) {
	for i := range Lanes {
		for j := range Lanes {
			dst[i].Set(j, src[j].At(i))
		}
	}
}
