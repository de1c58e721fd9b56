// Command gen writes the kernels of package pulse.
package main

import (
	"fmt"
	"math"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func main() {
	emit.Main("pulse", func(e *emit.Emitter) {
		sumWeights(e)
		sumDeviations(e)
		quantise(e)
		subtractDithered(e)
		addLevels(e)
		sumChannels(e)
		sumGroups(e)
		accumulate(e)
		boxcarExcess(e)
	})
}

// shorts returns the number of int16s in a Vs.
func shorts(e *emit.Emitter) int {
	if e.Lanes == 1 {
		return 1
	}
	return 2 * e.Lanes
}

// variables declares n zero vectors, and returns their names.
func variables(e *emit.Emitter, name, vector string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(name, i))
	}
	e.Line("var %s %s", strings.Join(names, ", "), vector)
	return names
}

func add(e *emit.Emitter, sum, x string) { e.Line("%s = %s", sum, e.Op("Add", sum, x)) }

// store puts vectors of some size end to end at dst.
func store(e *emit.Emitter, vector string, size int, values []string) {
	for i, v := range values {
		e.Line("%s = %s", emit.Mem(vector, "dst", i*size), v)
	}
}

// widen returns the numbers of a Vs, in order, as Vis.
func widen(e *emit.Emitter, x string) []string {
	switch e.Lanes {
	case 1:
		return []string{e.Let("Vi(%s)", x)}
	case 4:
		return []string{e.Let("%s.ExtendLo4ToInt32()", x), e.Let("%s.HiToLo().ExtendLo4ToInt32()", x)}
	}
	return []string{e.Let("%s.GetLo().ExtendToInt32()", x), e.Let("%s.GetHi().ExtendToInt32()", x)}
}

// storeNarrow stores the numbers of a Vi, which are small, as int16s.
func storeNarrow(e *emit.Emitter, p, x string) {
	e.Line(map[int]string{
		1:  "*(*int16)(%s) = int16(%s)",
		4:  "*(*uint64)(%s) = %s.TruncToInt16().ToBits().ReshapeToUint64s().GetElem(0)",
		8:  "*(*archsimd.Int16x8)(%s) = %s.GetLo().SaturateToInt16Concat(%[2]s.GetHi())",
		16: "*(*archsimd.Int16x16)(%s) = %s.TruncToInt16()",
	}[e.Lanes], p, x)
}

// extreme emits the method Min or Max.
func extreme(e *emit.Emitter, method, x, y string) string {
	if e.Lanes == 1 {
		return e.Let("%s(%s, %s)", strings.ToLower(method), x, y)
	}
	return e.Op(method, x, y)
}

// eachSample emits body for each vector of n samples of power and weights, with their numbers from 0.
func eachSample(e *emit.Emitter, body func(power, weight, time string)) {
	step := e.Splat(float64(e.Lanes))
	e.Line("time := %s.BitsToFloat32()", e.Words(func(lane int) uint32 { return math.Float32bits(float32(lane)) }))
	e.Block(fmt.Sprint("for ; n > 0; n -= ", e.Lanes), func() {
		body(e.Let("%s", emit.Mem("Vf", "power", 0)), e.Let("%s", emit.Mem("Vf", "weights", 0)), "time")
		add(e, "time", step)
		e.Step(e.Bytes(), "power", "weights")
	})
}

// sumWeights emits a kernel that stores four vectors. Their lanes add up to the number of
// weights that are not 0, and to the sums of w, w t and w x.
func sumWeights(e *emit.Emitter) {
	e.Kernel("sumWeights", "dst, power, weights unsafe.Pointer, n int", func() {
		sums, one, large := variables(e, "sum", "Vf", 4), e.Splat(1), e.Splat(2/recipe.MinWeight)
		eachSample(e, func(x, w, t string) {
			add(e, sums[0], extreme(e, "Min", e.Op("Mul", w, large), one))
			add(e, sums[1], w)
			add(e, sums[2], e.Op("Mul", w, t))
			add(e, sums[3], e.Op("Mul", w, x))
		})
		store(e, "Vf", e.Bytes(), sums)
	})
}

// sumDeviations emits a kernel that stores two vectors. Their lanes add up to the sums of w d and w d^2, where d is (x - about) scale.
func sumDeviations(e *emit.Emitter) {
	e.Kernel("sumDeviations", "dst, power, weights unsafe.Pointer, n int, about, scale float32", func() {
		sums, about, scale := variables(e, "sum", "Vf", 2), e.Let("BroadcastVf(about)"), e.Let("BroadcastVf(scale)")
		eachSample(e, func(x, w, _ string) {
			d := e.Op("Mul", e.Op("Sub", x, about), scale)
			weighted := e.Op("Mul", d, w)
			add(e, sums[0], weighted)
			add(e, sums[1], e.Op("Mul", weighted, d))
		})
		store(e, "Vf", e.Bytes(), sums)
	})
}

// quantise emits a kernel that sets n int16s to gain w (x - base - slope t), limited and rounded.
func quantise(e *emit.Emitter) {
	const rounder = 3 << 22 // a float32 of this size has its units in the lowest bit
	e.Kernel("quantise", "dst, power, weights unsafe.Pointer, n int, base, slope, gain float32", func() {
		base, slope, gain := e.Let("BroadcastVf(base)"), e.Let("BroadcastVf(slope)"), e.Let("BroadcastVf(gain)")
		least, most, round := e.Splat(-recipe.MostLevel), e.Splat(recipe.MostLevel), e.Splat(rounder)
		eachSample(e, func(x, w, t string) {
			level := e.Op("Mul", e.Op("Mul", e.Op("Sub", e.Op("Sub", x, base), e.Op("Mul", slope, t)), gain), w)
			level = e.Op("Add", extreme(e, "Min", extreme(e, "Max", level, least), most), round)
			storeNarrow(e, "dst", e.Op("BitsToInt32", e.Op("Sub", e.Op("ToBits", level), e.Op("ToBits", round))))
			e.Step(2*e.Lanes, "dst")
		})
	})
}

// subtractDithered emits a kernel that takes (mean + dither) >> 6 from each of n levels, and limits them.
func subtractDithered(e *emit.Emitter) {
	e.Kernel("subtractDithered", "levels, means unsafe.Pointer, n int, dither int16", func() {
		dither, least, most := e.Let("BroadcastVs(dither)"), e.Let("BroadcastVs(%d)", -recipe.MostLevel), e.Let("BroadcastVs(%d)", recipe.MostLevel)
		e.Block(fmt.Sprint("for ; n > 0; n -= ", shorts(e)), func() {
			level := e.Op("Sub", emit.Mem("Vs", "levels", 0), e.Op("ShiftAllRight", e.Op("Add", dither, emit.Mem("Vs", "means", 0)), "6"))
			e.Line("%s = %s", emit.Mem("Vs", "levels", 0), extreme(e, "Min", extreme(e, "Max", level, least), most))
			e.Step(2*shorts(e), "levels", "means")
		})
	})
}

// addLevels emits a kernel that adds n int16s to as many int32s.
func addLevels(e *emit.Emitter) {
	e.Kernel("addLevels", "dst, levels unsafe.Pointer, n int", func() {
		e.Block(fmt.Sprint("for ; n > 0; n -= ", shorts(e)), func() {
			for i, x := range widen(e, e.Let("%s", emit.Mem("Vs", "levels", 0))) {
				add(e, emit.Mem("Vi", "dst", i*e.Bytes()), x)
			}
			e.Step(2*shorts(e), "levels")
			e.Step(4*shorts(e), "dst")
		})
	})
}

// sumChannels emits a kernel that sets n int16s to the sum of some runs of levels. The first starts at levels, and
// steps has the bytes from each run to the next. The compiler folds offsets into loads only from a pointer that the loop carries.
func sumChannels(e *emit.Emitter) {
	const vectors = 8
	size := 2 * shorts(e)
	e.Kernel("sumChannels", "dst, levels unsafe.Pointer, n int, steps []int32", func() {
		e.Block(fmt.Sprint("for ; n > 0; n -= ", vectors*shorts(e)), func() {
			sums := variables(e, "sum", "Vs", vectors)
			e.Line("p := levels")
			e.Block("for _, step := range steps", func() {
				for i, sum := range sums {
					add(e, sum, emit.Mem("Vs", "p", i*size))
				}
				e.Step("step", "p")
			})
			store(e, "Vs", size, sums)
			e.Step(vectors*size, "dst", "levels")
		})
	})
}

// sumGroups emits a kernel that sets n int32s to the sum of the runs of int16s that start at some bytes after rows.
// Their number is even, and each pair is added in 16 bits.
func sumGroups(e *emit.Emitter) {
	const vectors = 4
	size := 2 * shorts(e)
	e.Kernel("sumGroups", "dst, rows unsafe.Pointer, n int, starts []int", func() {
		e.Block(fmt.Sprint("for ; n > 0; n -= ", vectors*shorts(e)), func() {
			sums := variables(e, "sum", "Vi", vectors*shorts(e)/e.Lanes)
			e.Line("p, q := unsafe.Add(rows, starts[0]), unsafe.Add(rows, starts[1])")
			e.Block("for rest := starts[2:]; ; rest = rest[2:]", func() {
				for i := range vectors {
					halves := widen(e, e.Op("Add", emit.Mem("Vs", "p", i*size), emit.Mem("Vs", "q", i*size)))
					for h, half := range halves {
						add(e, sums[i*len(halves)+h], half)
					}
				}
				e.Line("if len(rest) < 2 {\nbreak\n}")
				e.Line("p, q = unsafe.Add(rows, rest[0]), unsafe.Add(rows, rest[1])")
			})
			store(e, "Vi", e.Bytes(), sums)
			e.Step(vectors*size, "rows")
			e.Step(2*vectors*size, "dst")
		})
	})
}

// accumulate emits a kernel that sets n int32s to the running totals of a series. They may wrap, and their differences
// are still exact. With four lanes it reads the three numbers before the series, which must be 0.
func accumulate(e *emit.Emitter) {
	e.Kernel("accumulate", "dst, series unsafe.Pointer, n int", func() {
		e.Line("var total Vi")
		e.Block(fmt.Sprint("for ; n > 0; n -= ", e.Lanes), func() {
			x := e.Let("%s", emit.Mem("Vi", "series", 0))
			if e.Lanes <= 4 { // each lane adds the samples since its last total
				for back := 1; back < e.Lanes; back++ {
					x = e.Op("Add", x, emit.Mem("Vi", "series", -4*back))
				}
				add(e, "total", x)
				store(e, "Vi", 0, []string{"total"})
			} else {
				for by := 1; by < e.Lanes; by *= 2 {
					moved := e.Op("Permute", x, e.Words(func(lane int) uint32 { return uint32(max(lane-by, 0)) }))
					kept := e.Words(func(lane int) uint32 { return uint32((by - 1 - lane) >> 31) })
					x = e.Op("Add", x, e.Op("And", moved, e.Op("BitsToInt32", kept)))
				}
				store(e, "Vi", 0, []string{e.Op("Add", x, "total")})
				add(e, "total", e.Op("Permute", x, e.Word(uint32(e.Lanes-1))))
			}
			e.Step(e.Bytes(), "dst", "series")
		})
	})
}

// boxcarExcess emits a kernel that compares the boxcars at n starts with the least sum for each width. It stores
// 16 int32s for each 64 starts, of which the greatest is the most by which any boxcar there exceeds its least.
func boxcarExcess(e *emit.Emitter) {
	const vectors = 4
	e.Kernel("boxcarExcess", "dst, totals unsafe.Pointer, n int, widths []int, least []int32", func() {
		none := e.Let("BroadcastVi(-1)")
		e.Line("least = least[:len(widths)]")
		e.Block(fmt.Sprint("for ; n > 0; n -= ", vectors*e.Lanes), func() {
			var before, sums [vectors]string
			for i := range before {
				before[i] = e.Let("%s", emit.Mem("Vi", "totals", i*e.Bytes()))
			}
			e.Line("excess, p := %s, unsafe.Add(totals, 4*widths[0])", none)
			e.Block("for i := 1; ; i++", func() {
				for i := range sums {
					sums[i] = e.Op("Sub", emit.Mem("Vi", "p", i*e.Bytes()), before[i])
				}
				// With none among them, the difference below can't wrap.
				best := extreme(e, "Max", extreme(e, "Max", extreme(e, "Max", sums[0], none), sums[1]), extreme(e, "Max", sums[2], sums[3]))
				e.Line("excess = %s", extreme(e, "Max", "excess", e.Op("Sub", best, "BroadcastVi(least[i-1])")))
				e.Line("if i >= len(widths) {\nbreak\n}")
				e.Line("p = unsafe.Add(totals, 4*widths[i])")
			})
			store(e, "Vi", 0, []string{"excess"})
			e.Step(e.Bytes(), "dst")
			e.Step(vectors*e.Bytes(), "totals")
		})
	})
}
