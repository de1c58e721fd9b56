// Command gen writes the kernels of package detect.
package main

import (
	"fmt"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"
)

func main() {
	emit.Main("detect", func(e *emit.Emitter) {
		sumRuns(e, 1)
		sumRuns(e, 4)
		addProducts(e)
		sumProducts(e)
		countStates(e)
		scaleStates(e)
	})
}

// The kernels for 2-bit samples take n runs of 16 values, and treat each place in a run apart.
// They compare sizes as bits. A value is high if its size is over between.
const runBytes = 64

// size returns the bits of the size of vector v of a run.
func size(e *emit.Emitter, v int) string {
	return e.Op("And", e.Word(1<<31-1), emit.Mem("Vu", "values", v*e.Bytes()))
}

// countStates emits a kernel that sets 16 uint32s to the number of values that are not 0, plus 2^16 for each that is high.
func countStates(e *emit.Emitter) {
	e.Kernel("countStates", "counts, values unsafe.Pointer, n int, between uint32", func() {
		limit := e.Let("BroadcastVu(between)")
		for v := range runBytes / e.Bytes() {
			e.Line("var count%d Vu", v)
		}
		e.Block("for ; n > 0; n--", func() {
			for v := range runBytes / e.Bytes() {
				x := size(e, v)
				high := e.Op("ShiftAllLeft", e.Op("ShiftAllRight", e.Op("Sub", limit, x), "31"), "16")
				valid := e.Op("ShiftAllRight", e.Op("Sub", e.Word(0), x), "31")
				e.Line("count%d = %s", v, e.Op("Add", fmt.Sprint("count", v), e.Op("Or", high, valid)))
			}
			e.Step(runBytes, "values")
		})
		for v := range runBytes / e.Bytes() {
			e.Line("%s = count%d", emit.Mem("Vu", "counts", v*e.Bytes()), v)
		}
	})
}

// scaleStates emits a kernel that multiplies low values by a run of scales, and high ones by the next run.
func scaleStates(e *emit.Emitter) {
	e.Kernel("scaleStates", "scales, values unsafe.Pointer, n int, between uint32", func() {
		limit := e.Let("BroadcastVu(between)")
		e.Block("for ; n > 0; n--", func() {
			for v := range runBytes / e.Bytes() {
				at := v * e.Bytes()
				high := e.Op("ToBits", e.Op("ShiftAllRight", e.Op("BitsToInt32", e.Op("Sub", limit, size(e, v))), "31"))
				scale := e.Let("%s", emit.Mem("Vu", "scales", at))
				scale = e.Op("Xor", scale, e.Op("And", high, e.Op("Xor", scale, emit.Mem("Vu", "scales", runBytes+at))))
				e.Line("%s = %s", emit.Mem("Vf", "values", at), e.Op("Mul", e.Op("BitsToFloat32", scale), emit.Mem("Vf", "values", at)))
			}
			e.Step(runBytes, "values")
		})
	})
}

// sumRuns emits a kernel that sets four float32s at dst for each of ends. They are the sums of each
// plane of values, from the end before. Planes are -back bytes apart, and missing ones count as zero.
// masks points just past some words of all ones, to as many zeros.
func sumRuns(e *emit.Emitter, planes int) {
	e.Kernel(fmt.Sprint("sumRuns", planes), "dst, values unsafe.Pointer, back int, masks unsafe.Pointer, from int, ends []int32", func() {
		e.Block("for _, to := range ends", func() {
			e.Line("odd := (int(to) - from) & %d", e.Lanes-1)
			e.Line("last := unsafe.Add(values, 4*(int(to)-odd))")
			sums := [4]string{"Vf{}", "Vf{}", "Vf{}", "Vf{}"}
			mask, plane := e.Let("%s", emit.Mem("Vu", "unsafe.Add(masks, -4*odd)", 0)), e.Legs("last", "back")
			for i := range planes {
				sums[i] = fmt.Sprint("sum", i)
				e.Line("%s := %s", sums[i], e.Op("BitsToFloat32", e.Op("And", mask, emit.Mem("Vu", plane(i), 0))))
			}
			addRun(e, sums[:planes])
			storeTotals(e, sums, planes)
			e.Line("dst, from = unsafe.Add(dst, 16), int(to)")
		})
	})
}

// addRun adds to each plane's sum its whole vectors, from value number from up to last. Equal
// terms round the same way, so with few lanes they are added in parts.
func addRun(e *emit.Emitter, sums []string) {
	addVectors := func(loop string, sums []string) {
		e.Block(loop, func() {
			plane := e.Legs("p", "back")
			for i, sum := range sums {
				e.Line("%s = %s", sum, e.Op("Add", sum, emit.Mem("Vf", plane(i), 0)))
			}
		})
	}
	if e.Lanes >= 8 {
		addVectors(fmt.Sprintf("for p := unsafe.Add(values, 4*from); p != last; p = unsafe.Add(p, %d)", e.Bytes()), sums)
		return
	}
	e.Block("for p := unsafe.Add(values, 4*from); p != last; ", func() {
		parts := []string{"part0", "part1", "part2", "part3"}[:len(sums)]
		e.Line("var %s Vf", strings.Join(parts, ", "))
		addVectors(fmt.Sprintf("for n := 32; n > 0 && p != last; n, p = n-1, unsafe.Add(p, %d)", e.Bytes()), parts)
		for i, sum := range sums {
			e.Line("%s = %s", sum, e.Op("Add", sum, parts[i]))
		}
	})
}

// addProducts emits a kernel that adds each frame of four planes, -back bytes apart, to the first four
// of the float32s in its cell, which has size bytes. The number of frames is a multiple of 16.
func addProducts(e *emit.Emitter) {
	e.Kernel("addProducts", "all, values unsafe.Pointer, back, size int, cells []int32", func() {
		e.Block(fmt.Sprintf("for ; len(cells) >= %d; cells = cells[%[1]d:]", e.Lanes), func() {
			plane, x := e.Legs("values", "back"), make([]string, 4)
			for i := range x {
				x[i] = e.Let("%s", emit.Mem("Vf", plane(i), 0))
			}
			if e.Lanes > 1 { // transpose each four lanes, so that x[i] has frames i, i+4 and so on
				x[0], x[2] = e.Exchange(x[0], x[2], 2)
				x[1], x[3] = e.Exchange(x[1], x[3], 2)
				x[0], x[1] = e.Exchange(x[0], x[1], 1)
				x[2], x[3] = e.Exchange(x[2], x[3], 1)
			}
			for frame := range e.Lanes {
				cell := e.Let("unsafe.Add(all, size*int(cells[%d]))", frame)
				if e.Lanes == 1 {
					for i, product := range x {
						e.Line("%s += %s", emit.Mem("Vf", cell, 4*i), product)
					}
				} else {
					products := x[frame%4]
					for half := e.Lanes / 2; half >= 4; half /= 2 {
						products = e.Once("%s.%s()", products, [2]string{"GetLo", "GetHi"}[frame/half%2])
					}
					sums := emit.Mem("archsimd.Float32x4", cell, 0)
					e.Line("%s = %s", sums, e.Op("Add", products, sums))
				}
			}
			e.Step(e.Bytes(), "values")
		})
	})
}

// sumProducts emits a kernel that sets four float32s at dst to the sums of |p|^2, |q|^2, and Re and Im
// of conj(p) q, over n complex64s of each. n is a multiple of 16.
func sumProducts(e *emit.Emitter) {
	e.Kernel("sumProducts", "dst, p, q unsafe.Pointer, n int", func() {
		e.Line("var pp, qq, re, im Vf")
		e.Block(fmt.Sprint("for ; n > 0; n -= ", e.Lanes), func() {
			x, y := e.LoadComplex64("p", 0), e.LoadComplex64("q", 0)
			cross := e.Times(emit.Cx{Re: x.Re, Im: e.Op("Sub", e.Splat(0), x.Im)}, y)
			e.Line("pp, qq = %s, %s", e.Op("Add", "pp", e.Power(x)), e.Op("Add", "qq", e.Power(y)))
			e.Line("re, im = %s, %s", e.Op("Add", "re", cross.Re), e.Op("Add", "im", cross.Im))
			e.Step(2*e.Bytes(), "p", "q")
		})
		storeTotals(e, [4]string{"pp", "qq", "re", "im"}, 4)
	})
}

// storeTotals stores the sum of the lanes of each of four vectors.
func storeTotals(e *emit.Emitter, sums [4]string, planes int) {
	if e.Lanes == 1 {
		e.Line("*(*[4]Vf)(dst) = [4]Vf{%s}", strings.Join(sums[:planes], ", "))
		return
	}
	fold := func(a, b string, bit int) string {
		a, b = e.Exchange(a, b, bit)
		return e.Op("Add", a, b)
	}
	total := fold(fold(sums[0], sums[2], 2), fold(sums[1], sums[3], 2), 1)
	for lanes := e.Lanes; lanes > 4; lanes /= 2 {
		total = e.Op("Add", e.Op("GetLo", total), e.Op("GetHi", total))
	}
	e.Line("%s = %s", emit.Mem("archsimd.Float32x4", "dst", 0), total)
}
