package main

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"
)

const (
	// fullScale is what a block's largest number becomes. It stops short of 2^31
	// so that rounding can't overflow.
	fullScale = 1<<31 - 1<<10
	// leastScale is the smallest normal float32, whose reciprocal is finite.
	leastScale = 1 << 23
	high       = 0xffffff00
)

// eachPart emits body for each vector of a Vec's 32 numbers, given its offset from the pointers.
func (g gen) eachPart(body func(offset int), pointers ...string) {
	g.EachVector(func() {
		body(0)
		body(half)
	}, pointers...)
}

// findScales emits the arrays scales and units: each block's largest number, and its reciprocal.
// Finding a scale is a long chain of steps, so each step is done for all the blocks.
func (g gen) findScales() {
	g.Line("var peaks [blockRun][%d]uint32\nvar scales [blockRun]uint32\nvar units [blockRun]float32", g.Lanes)
	magnitude, least := g.Word(1<<31-1), g.Word(leastScale)
	g.Block("for n := range blocks[:min(len(blocks), blockRun)]", func() {
		g.Line("src, peak := blocks[n].Vecs, %s", least)
		g.eachPart(func(offset int) {
			leg := g.Legs("src", "back")
			size := func(i int) string { return g.Op("And", g.words(leg(i), offset), magnitude) }
			g.Line("peak = %s", g.Op("Max", "peak", g.Op("Max", g.Op("Max", size(0), size(1)), g.Op("Max", size(2), size(3)))))
		}, "src")
		g.Line("*(*Vu)(unsafe.Pointer(&peaks[n])) = peak")
	})
	g.Block(fmt.Sprint("for n := 0; n < min(len(blocks), blockRun); n += ", g.Lanes), func() {
		g.Line("group := unsafe.Pointer(&peaks[n])")
		scale := g.Reduce("Max", func(i int) string { return g.floats("group", i*g.Bytes()) })
		g.Line("*(*Vf)(unsafe.Pointer(&scales[n])), *(*Vf)(unsafe.Pointer(&units[n])) = %s, %s", scale, g.Op("Div", g.Splat(1), scale))
	})
}

// packBlocks emits the kernel that packs blocks whose four Vecs are -back bytes apart. The first three
// keep their places, in the high 24 bits of each word, and the fourth is spread over their low
// bytes. So no number changes its lane.
func (g gen) packBlocks() {
	g.Kernel("packBlocks", "blocks []BlockPair, back int", func() {
		g.findScales()
		// One factor would overflow for a tiny scale.
		full, round, high, low := g.Splat(fullScale), g.Word(1<<7), g.Word(high), g.Word(0xff)
		g.Block("for n, block := range blocks", func() {
			g.Line("dst, src := block.Packed, block.Vecs")
			unit := g.Let("BroadcastVf(units[n])")
			g.eachPart(func(offset int) {
				leg := g.Legs("src", "back")
				whole := func(i int) string {
					return g.Op("Add", g.Let("%s.ConvertToInt32().ToBits()", g.Op("Mul", g.Op("Mul", g.floats(leg(i), offset), unit), full)), round)
				}
				fourth := whole(3)
				for i := range 3 {
					spread := g.Op("ShiftAllRight", fourth, fmt.Sprint(8+8*i))
					if i < 2 {
						spread = g.Op("And", spread, low)
					}
					g.Line("%s = %s", emit.Mem("Vu", "dst", offset+i*vecBytes), g.Op("Or", g.Op("And", whole(i), high), spread))
				}
			}, "dst", "src")
			g.Line("*(*uint32)(unsafe.Add(dst, 3*VecBytes)) = scales[n]")
		})
	})
}

// unpackBlocks emits the inverse of packBlocks, for a list of blocks and for n that lie end to end.
func (g gen) unpackBlocks() {
	g.Kernel("unpackBlocks", "blocks []BlockPair, back int", func() {
		g.unpackingConstants()
		g.Block("for _, block := range blocks", func() {
			g.Line("dst, src := block.Vecs, block.Packed")
			g.unpackBlock()
		})
	})
	g.Kernel("unpackRun", "dst, src unsafe.Pointer, n int", func() {
		g.Line("const back = -VecBytes")
		g.unpackingConstants()
		g.Block("for ; n > 0; n--", func() {
			g.unpackBlock()
			g.Step("PackedBytes", "src")
			g.Step(4*vecBytes, "dst")
		})
	})
}

// unpackingConstants keeps its values in registers, if it is first called outside the loops.
func (g gen) unpackingConstants() (unit, highBytes, lowByte string) {
	return g.Splat(1.0 / fullScale), g.Word(high), g.Word(0xff)
}

// scale loads that of the packed block at src.
func (g gen) scale() string { return g.Let("BroadcastVf(*(*float32)(unsafe.Add(src, 3*VecBytes)))") }

// unscaled loads a vector from each Vec of the packed block at src.
func (g gen) unscaled(offset int) (x [4]string) {
	_, high, low := g.unpackingConstants()
	a, b, c := g.words("src", offset), g.words("src", offset+vecBytes), g.words("src", offset+2*vecBytes)
	d := g.Op("Or", g.Op("ShiftAllLeft", g.Op("And", a, low), "8"), g.Op("ShiftAllLeft", g.Op("And", b, low), "16"))
	d = g.Op("Or", d, g.Op("ShiftAllLeft", c, "24"))
	for i, whole := range []string{g.Op("And", a, high), g.Op("And", b, high), g.Op("And", c, high), d} {
		x[i] = g.Let("%s.BitsToInt32().ConvertToFloat32()", whole)
	}
	return x
}

func (g gen) unpackBlock() {
	unit, _, _ := g.unpackingConstants()
	scale := g.scale()
	g.eachPart(func(offset int) {
		leg := g.Legs("dst", "back")
		for i, x := range g.unscaled(offset) {
			g.Line("%s = %s", emit.Mem("Vf", leg(i), offset), g.Op("Mul", g.Op("Mul", x, unit), scale))
		}
	}, "dst", "src")
}

// innerPacked emits InnerPacked, for n blocks.
func (g gen) innerPacked() {
	g.Kernel("innerPacked", "total *[4]float32, w, src unsafe.Pointer, n int", func() {
		unit, _, _ := g.unpackingConstants()
		g.Line("var sum Vf")
		g.Block("for ; n > 0; n--", func() {
			g.Line("var block Vf")
			g.eachPart(func(offset int) {
				var sum string
				for i, x := range g.unscaled(offset) {
					sum = g.AddProduct(sum, x, g.floats("w", offset+i*vecBytes))
				}
				g.Line("block = %s", g.Op("Add", "block", sum))
			}, "w", "src")
			g.Line("sum = %s", g.Op("MulAdd", g.Op("Mul", "block", unit), g.scale(), "sum"))
			g.Step("PackedBytes", "src")
		})
		g.StoreTotal("unsafe.Pointer(total)", "sum")
	})
}

// packNarrow emits the kernel that rounds blocks of 64 complex64s to 16 or 8 bits a number. A word has a number
// from each of two or four Vecs, so no number changes its lane. It also sums the squares of each block's numbers, in steps.
func (g gen) packNarrow(bits int) {
	g.Kernel(fmt.Sprint("packNarrow", bits), "blocks []BlockPair, scalesOut, energies *[blockRun]float32", func() {
		g.Line("const back = -VecBytes")
		g.findScales()
		g.Line("*scalesOut = *(*[blockRun]float32)(unsafe.Pointer(&scales))")
		// Adding 3 * 2^22 rounds a number, and leaves it in the low bits.
		full, round, low := g.Splat(float64(int(1)<<(bits-1)-1)), g.Splat(3<<22), g.Word(1<<bits-1)
		g.Block("for n, block := range blocks", func() {
			g.Line("dst, src := block.Packed, block.Vecs\nvar energy Vf")
			unit := g.Let("BroadcastVf(units[n])")
			g.eachPart(func(offset int) {
				var word, squares string
				for i := range 4 {
					x, shift := g.Op("Mul", g.Op("Mul", g.floats("src", offset+i*vecBytes), unit), full), i*bits%32
					if i == 0 {
						squares = g.Op("Mul", x, x)
					} else {
						squares = g.Op("MulAdd", x, x, squares)
					}
					if whole := g.Op("And", g.Op("ToBits", g.Op("Add", x, round)), low); shift == 0 {
						word = whole
					} else {
						word = g.Op("Or", word, g.Op("ShiftAllLeft", whole, fmt.Sprint(shift)))
					}
					if shift+bits == 32 {
						g.Line("%s = %s", emit.Mem("Vu", "dst", offset+i*bits/32*vecBytes), word)
					}
				}
				g.Line("energy = %s", g.Op("Add", "energy", squares))
			}, "dst", "src")
			g.Line("*(*uint32)(unsafe.Add(dst, %d*VecBytes)) = scales[n]", bits/8)
			g.Line("*(*Vf)(unsafe.Pointer(&peaks[n])) = energy")
		})
		g.Block(fmt.Sprint("for n := 0; n < min(len(blocks), blockRun); n += ", g.Lanes), func() {
			g.Line("group := unsafe.Pointer(&peaks[n])")
			g.Line("*(*Vf)(unsafe.Pointer(&energies[n])) = %s", g.Reduce("Add", func(i int) string { return g.floats("group", i*g.Bytes()) }))
		})
	})
}

// unpackNarrow emits the inverse of packNarrow.
func (g gen) unpackNarrow(bits int) {
	g.Kernel(fmt.Sprint("unpackNarrow", bits), "blocks []BlockPair", func() {
		unit := g.Splat(1 / float64(int(1)<<(bits-1)-1))
		g.Block("for _, block := range blocks", func() {
			g.Line("dst, src := block.Vecs, block.Packed")
			scale := g.Let("BroadcastVf(*(*float32)(unsafe.Add(src, %d*VecBytes)))", bits/8)
			g.eachPart(func(offset int) {
				for i := range 4 {
					top := g.Op("ShiftAllLeft", g.words("src", offset+i*bits/32*vecBytes), fmt.Sprint(32-bits-i*bits%32))
					whole := g.Let("%s.BitsToInt32().ShiftAllRight(%d).ConvertToFloat32()", top, 32-bits)
					g.Line("%s = %s", emit.Mem("Vf", "dst", offset+i*vecBytes), g.Op("Mul", g.Op("Mul", whole, unit), scale))
				}
			}, "dst", "src")
		})
	})
}
