//go:build go1.27 && goexperiment.simd && (amd64 || arm64)

package fft

import (
	"simd"
	"unsafe"
)

func floatsAt(p unsafe.Pointer, offset int) *simd.Float32s {
	return (*simd.Float32s)(unsafe.Add(p, offset))
}

func wordsAt(p unsafe.Pointer, offset int) *simd.Uint32s {
	return (*simd.Uint32s)(unsafe.Add(p, offset))
}

// packBlocks packs blocks whose four Vecs are stride bytes apart. The first three
// keep their places, in the high 24 bits of each word, and the fourth is spread
// over their low bytes. So no number changes its lane.
//
// Finding a scale is a long chain of steps, so each step is done for all the blocks.
func packBlocks(blocks []blockPair, stride int) {
	magnitude, least := simd.BroadcastUint32s(1<<31-1), simd.BroadcastUint32s(leastScale)
	step := vectorBytes(cx{}.re)
	var lanes [blockRun][Lanes]uint32
	for n, block := range blocks {
		peaks, src := least, block.vec
		for i := 0; i < VecBytes; i += step {
			a, b := wordsAt(src, i).And(magnitude), wordsAt(src, i+stride).And(magnitude)
			c, d := wordsAt(src, i+2*stride).And(magnitude), wordsAt(src, i+3*stride).And(magnitude)
			peaks = peaks.Max(a.Max(b)).Max(c.Max(d))
		}
		peaks.Store(lanes[n][:])
	}
	var scales [blockRun]uint32
	for n := range blocks {
		l := &lanes[n]
		scales[n] = max(max(l[0], l[1], l[2], l[3]), max(l[4], l[5], l[6], l[7]), max(l[8], l[9], l[10], l[11]), max(l[12], l[13], l[14], l[15]))
	}

	// One factor would overflow for a tiny scale.
	one, full := simd.BroadcastFloat32s(1), simd.BroadcastFloat32s(fullScale)
	round, high, low := simd.BroadcastUint32s(1<<7), simd.BroadcastUint32s(0xffffff00), simd.BroadcastUint32s(0xff)
	for n, block := range blocks {
		dst, src, unit := block.packed, block.vec, one.Div(simd.BroadcastUint32s(scales[n]).BitsToFloat32())
		for i := 0; i < VecBytes; i += step {
			a := floatsAt(src, i).Mul(unit).Mul(full).ConvertToInt32().ToBits().Add(round)
			b := floatsAt(src, i+stride).Mul(unit).Mul(full).ConvertToInt32().ToBits().Add(round)
			c := floatsAt(src, i+2*stride).Mul(unit).Mul(full).ConvertToInt32().ToBits().Add(round)
			d := floatsAt(src, i+3*stride).Mul(unit).Mul(full).ConvertToInt32().ToBits().Add(round)
			*wordsAt(dst, i) = a.And(high).Or(d.ShiftAllRight(8).And(low))
			*wordsAt(dst, i+VecBytes) = b.And(high).Or(d.ShiftAllRight(16).And(low))
			*wordsAt(dst, i+2*VecBytes) = c.And(high).Or(d.ShiftAllRight(24))
		}
		*(*uint32)(unsafe.Add(dst, 3*VecBytes)) = scales[n]
	}
}

// unpackBlocks undoes packBlocks.
func unpackBlocks(blocks []blockPair, stride int) {
	unit, high, low := simd.BroadcastFloat32s(1.0/fullScale), simd.BroadcastUint32s(0xffffff00), simd.BroadcastUint32s(0xff)
	for _, block := range blocks {
		dst, src := block.vec, block.packed
		scale := simd.BroadcastFloat32s(*(*float32)(unsafe.Add(src, 3*VecBytes)))
		for i := 0; i < VecBytes; i += vectorBytes(unit) {
			a, b, c := *wordsAt(src, i), *wordsAt(src, i+VecBytes), *wordsAt(src, i+2*VecBytes)
			d := a.And(low).ShiftAllLeft(8).Or(b.And(low).ShiftAllLeft(16)).Or(c.ShiftAllLeft(24))
			*floatsAt(dst, i) = a.And(high).BitsToInt32().ConvertToFloat32().Mul(unit).Mul(scale)
			*floatsAt(dst, i+stride) = b.And(high).BitsToInt32().ConvertToFloat32().Mul(unit).Mul(scale)
			*floatsAt(dst, i+2*stride) = c.And(high).BitsToInt32().ConvertToFloat32().Mul(unit).Mul(scale)
			*floatsAt(dst, i+3*stride) = d.BitsToInt32().ConvertToFloat32().Mul(unit).Mul(scale)
		}
	}
}

// weighBlocks is Weights.Sum in float32, for as many whole blocks as outer has.
func weighBlocks(z unsafe.Pointer, outer []complex64, w *Weights) (sum complex128, energy float64) {
	var total cx
	var squares simd.Float32s
	toRe, toIm, step := unsafe.Pointer(&w.toRe), unsafe.Pointer(&w.toIm), vectorBytes(squares)
	for n, factor := range outer {
		// Each block is summed apart: equal terms round the same way, so in one long
		// sum a tone's errors would add up.
		var block cx
		var blockSquares simd.Float32s
		for i := 0; i < 8*Block; i += 2 * step {
			x, y := *floatsAt(z, n*8*Block+i), *floatsAt(z, n*8*Block+i+step)
			block = block.add(cx{
				x.MulAdd(*floatsAt(toRe, i), y.Mul(*floatsAt(toRe, i+step))),
				x.MulAdd(*floatsAt(toIm, i), y.Mul(*floatsAt(toIm, i+step))),
			})
			blockSquares = blockSquares.Add(x.MulAdd(x, y.Mul(y)))
		}
		squares = squares.Add(blockSquares)
		total = total.add(block.times(simd.BroadcastFloat32s(real(factor)), simd.BroadcastFloat32s(imag(factor))))
	}
	var re, im, square [Lanes]float32
	total.re.Store(re[:])
	total.im.Store(im[:])
	squares.Store(square[:])
	for l := range squares.Len() {
		sum += complex(float64(re[l]), float64(im[l]))
		energy += float64(square[l])
	}
	return sum, energy
}
