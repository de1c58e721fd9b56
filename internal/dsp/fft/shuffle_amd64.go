//go:build go1.27 && goexperiment.simd

package fft

import (
	"simd/archsimd"
	"unsafe"
)

// Every kernel ends by clearing the upper bits of the vector registers, which the
// compiler doesn't do. Ordinary Go code uses the older SSE instructions, and while those
// bits are in use, each change between the two kinds stalls the processor.

func init() {
	switch vectorBits {
	case 512:
		shuffles = shuffler{unpackInt8x8, unpackComplexInt8x16, unpackComplex64x16, packx16, transposex16}
	case 256:
		shuffles = shuffler{unpackInt8x8, unpackComplexInt8x8, unpackComplex64x8, packx8, transposex8}
	}
}

// Indices into two vectors end to end: for alternating their lanes, and for
// undoing that.
var (
	zipLow    = [Lanes]uint32{0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23}
	zipHigh   = [Lanes]uint32{8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31}
	unzipEven = [Lanes]uint32{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30}
	unzipOdd  = [Lanes]uint32{1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31}
)

//go:norace
//go:nocheckptr
func unpackComplexInt8x16(g grid) {
	for panel := range g.panels {
		for row := range g.rows {
			v, p := g.at(row, panel, 2)
			pairs := (*archsimd.Int16x16)(p).ExtendToInt32()
			pairs.ShiftAllLeft(24).ShiftAllRight(24).ConvertToFloat32().StoreArray(&v.Re)
			pairs.ShiftAllRight(8).ConvertToFloat32().StoreArray(&v.Im)
		}
	}
	archsimd.ClearAVXUpperBits()
}

//go:norace
//go:nocheckptr
func unpackComplex64x16(g grid) {
	even, odd := archsimd.LoadUint32x16Array(&unzipEven), archsimd.LoadUint32x16Array(&unzipOdd)
	for panel := range g.panels {
		for row := range g.rows {
			v, p := g.at(row, panel, 8)
			x := (*[2]archsimd.Float32x16)(p)
			low, high := x[0], x[1]
			low.ConcatPermute(high, even).StoreArray(&v.Re)
			low.ConcatPermute(high, odd).StoreArray(&v.Im)
		}
	}
	archsimd.ClearAVXUpperBits()
}

//go:norace
//go:nocheckptr
func packx16(g grid) {
	low, high := archsimd.LoadUint32x16Array(&zipLow), archsimd.LoadUint32x16Array(&zipHigh)
	for panel := range g.panels {
		for row := range g.rows {
			v, p := g.at(row, panel, 8)
			re, im := archsimd.LoadFloat32x16Array(&v.Re), archsimd.LoadFloat32x16Array(&v.Im)
			x := (*[2]archsimd.Float32x16)(p)
			x[0], x[1] = re.ConcatPermute(im, low), re.ConcatPermute(im, high)
		}
	}
	archsimd.ClearAVXUpperBits()
}

// transposex16 shuffles the 256 numbers like a pack of cards, four times.
//
//go:norace
//go:nocheckptr
func transposex16(dst, src square) {
	low, high := archsimd.LoadUint32x16Array(&zipLow), archsimd.LoadUint32x16Array(&zipHigh)
	twice := func(a, b, c, d archsimd.Float32x16) (_, _, _, _ archsimd.Float32x16) {
		a, b, c, d = a.ConcatPermute(c, low), a.ConcatPermute(c, high), b.ConcatPermute(d, low), b.ConcatPermute(d, high)
		return a.ConcatPermute(c, low), a.ConcatPermute(c, high), b.ConcatPermute(d, low), b.ConcatPermute(d, high)
	}
	for h := 0; h < VecBytes; h += half {
		x := func(i int) archsimd.Float32x16 { return *(*archsimd.Float32x16)(src.row(i, h)) }
		y := func(i int) *archsimd.Float32x16 { return (*archsimd.Float32x16)(dst.row(i, h)) }
		a0, a1, a2, a3 := twice(x(0), x(4), x(8), x(12))
		b0, b1, b2, b3 := twice(x(1), x(5), x(9), x(13))
		c0, c1, c2, c3 := twice(x(2), x(6), x(10), x(14))
		d0, d1, d2, d3 := twice(x(3), x(7), x(11), x(15))
		*y(0), *y(1), *y(2), *y(3) = twice(a0, b0, c0, d0)
		*y(4), *y(5), *y(6), *y(7) = twice(a1, b1, c1, d1)
		*y(8), *y(9), *y(10), *y(11) = twice(a2, b2, c2, d2)
		*y(12), *y(13), *y(14), *y(15) = twice(a3, b3, c3, d3)
	}
	archsimd.ClearAVXUpperBits()
}

// eights views a Vec, or Lanes complex samples, as 256-bit vectors.
func eights[T any](p *T) *[4]archsimd.Float32x8 { return (*[4]archsimd.Float32x8)(unsafe.Pointer(p)) }

//go:norace
//go:nocheckptr
func unpackInt8x8(g grid) {
	var zero archsimd.Float32x8
	for panel := range g.panels {
		for row := range g.rows {
			v, p := g.at(row, panel, 1)
			words, y := (*archsimd.Int8x16)(p).ExtendToInt16(), eights(v)
			y[0], y[1] = words.GetLo().ExtendToInt32().ConvertToFloat32(), words.GetHi().ExtendToInt32().ConvertToFloat32()
			y[2], y[3] = zero, zero
		}
	}
	archsimd.ClearAVXUpperBits()
}

//go:norace
//go:nocheckptr
func unpackComplexInt8x8(g grid) {
	for panel := range g.panels {
		for row := range g.rows {
			v, p := g.at(row, panel, 2)
			x, y := (*[2]archsimd.Int16x8)(p), eights(v)
			for h := range 2 {
				pairs := x[h].ExtendToInt32()
				y[h], y[2+h] = pairs.ShiftAllLeft(24).ShiftAllRight(24).ConvertToFloat32(), pairs.ShiftAllRight(8).ConvertToFloat32()
			}
		}
	}
	archsimd.ClearAVXUpperBits()
}

// swapHalves exchanges a's high 128 bits with b's low ones.
func swapHalves(a, b archsimd.Float32x8) (_, _ archsimd.Float32x8) {
	return a.ConcatPermute128Scalars(0, 2, b), a.ConcatPermute128Scalars(1, 3, b)
}

// zipHalves alternates the lanes of a and b within each 128 bits.
func zipHalves(a, b archsimd.Float32x8) (_, _ archsimd.Float32x8) {
	return a.ToBits().InterleaveLoGrouped(b.ToBits()).BitsToFloat32(), a.ToBits().InterleaveHiGrouped(b.ToBits()).BitsToFloat32()
}

//go:norace
//go:nocheckptr
func unpackComplex64x8(g grid) {
	for panel := range g.panels {
		for row := range g.rows {
			v, p := g.at(row, panel, 8)
			x, y := eights((*Vec)(p)), eights(v)
			for h := range 2 {
				a, b := swapHalves(x[2*h], x[2*h+1])
				y[h], y[2+h] = a.ConcatPermuteScalarsGrouped(0, 2, 4, 6, b), a.ConcatPermuteScalarsGrouped(1, 3, 5, 7, b)
			}
		}
	}
	archsimd.ClearAVXUpperBits()
}

//go:norace
//go:nocheckptr
func packx8(g grid) {
	for panel := range g.panels {
		for row := range g.rows {
			v, p := g.at(row, panel, 8)
			x, y := eights(v), eights((*Vec)(p))
			for h := range 2 {
				y[2*h], y[2*h+1] = swapHalves(zipHalves(x[h], x[2+h]))
			}
		}
	}
	archsimd.ClearAVXUpperBits()
}

// transposex8 works on the eight squares of 8 by 8 numbers. The rows of one side may
// be a power of two apart, and then a cache holds only eight of them. So it finishes
// with each half of that side before it turns to the other.
//
//go:norace
//go:nocheckptr
func transposex8(dst, src square) {
	fourByFour := func(a, b, c, d archsimd.Float32x8) (_, _, _, _ archsimd.Float32x8) {
		a, c = zipHalves(a, c)
		b, d = zipHalves(b, d)
		a, b = zipHalves(a, b)
		c, d = zipHalves(c, d)
		return a, b, c, d
	}
	var srcRows, dstRows [2][Lanes / 2]unsafe.Pointer
	for i := range Lanes / 2 {
		srcRows[0][i], srcRows[1][i] = src.row(i, 0), src.row(Lanes/2+i, 0)
		dstRows[0][i], dstRows[1][i] = dst.row(i, 0), dst.row(Lanes/2+i, 0)
	}
	for n := range 8 {
		s, d, part := n>>2&1, n&1, n&2*half/2
		if src.rows == &inOrder {
			s, d = d, s
		}
		from, to, read, write := &srcRows[s], &dstRows[d], part+32*d, part+32*s
		x := func(i int) archsimd.Float32x8 { return *(*archsimd.Float32x8)(unsafe.Add(from[i], read)) }
		y := func(i int) *archsimd.Float32x8 { return (*archsimd.Float32x8)(unsafe.Add(to[i], write)) }
		a0, a1, a2, a3 := fourByFour(x(0), x(1), x(2), x(3))
		b0, b1, b2, b3 := fourByFour(x(4), x(5), x(6), x(7))
		*y(0), *y(4) = swapHalves(a0, b0)
		*y(1), *y(5) = swapHalves(a1, b1)
		*y(2), *y(6) = swapHalves(a2, b2)
		*y(3), *y(7) = swapHalves(a3, b3)
	}
	archsimd.ClearAVXUpperBits()
}
