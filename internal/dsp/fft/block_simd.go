//go:build go1.27 && goexperiment.simd && arm64

package fft

import (
	"simd"
	"unsafe"
)

// packBlocksKernel packs blocks whose four Vecs are stride bytes apart. The first three
// keep their places, in the high 24 bits of each word, and the fourth is spread
// over their low bytes. So no number changes its lane.
//
// Finding a scale is a long chain of steps, so each step is done for all the blocks.
//
//go:norace
//go:nocheckptr
func packBlocksKernel(blocks []BlockPair, stride int) {
	magnitude, least := simd.BroadcastUint32s(1<<31-1), simd.BroadcastUint32s(leastScale)
	step := vectorBytes(cx{}.re)
	var lanes [blockRun][Lanes]uint32
	for n, block := range blocks {
		peaks, src := least, block.Vecs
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
		dst, src, unit := block.Packed, block.Vecs, one.Div(simd.BroadcastUint32s(scales[n]).BitsToFloat32())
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

// unpackBlocksKernel undoes packBlocks.
//
//go:norace
//go:nocheckptr
func unpackBlocksKernel(blocks []BlockPair, stride int) {
	unit, high, low := simd.BroadcastFloat32s(1.0/fullScale), simd.BroadcastUint32s(0xffffff00), simd.BroadcastUint32s(0xff)
	for _, block := range blocks {
		dst, src := block.Vecs, block.Packed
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

// weighBlocksKernel is Weights.Sum in float32, for as many whole blocks as outer has. It
// leaves parts of the sum and of the energy in as many lanes as a vector has.
//
//go:norace
//go:nocheckptr
func weighBlocksKernel(sum *Vec, powers *[Lanes]float32, z unsafe.Pointer, outer []complex64, w *Weights) {
	var total cx
	var energy simd.Float32s
	const toIm = 8 * Block // from a weight in w.toRe
	step := vectorBytes(energy)
	for n, factor := range outer {
		// Each block is summed apart: equal terms round the same way, so in one long
		// sum a tone's errors would add up.
		var block cx
		var blockSquares simd.Float32s
		for at, z := unsafe.Pointer(&w.toRe), unsafe.Add(z, n*8*Block); at != unsafe.Pointer(&w.toIm); at, z = unsafe.Add(at, 2*step), unsafe.Add(z, 2*step) {
			x, y := *floatsAt(z, 0), *floatsAt(z, step)
			block = block.add(cx{
				x.MulAdd(*floatsAt(at, 0), y.Mul(*floatsAt(at, step))),
				x.MulAdd(*floatsAt(at, toIm), y.Mul(*floatsAt(at, toIm+step))),
			})
			blockSquares = blockSquares.Add(x.MulAdd(x, y.Mul(y)))
		}
		energy = energy.Add(blockSquares)
		total = total.add(block.times(simd.BroadcastFloat32s(real(factor)), simd.BroadcastFloat32s(imag(factor))))
	}
	total.store(unsafe.Pointer(sum))
	*floatsAt(unsafe.Pointer(powers), 0) = energy
}
