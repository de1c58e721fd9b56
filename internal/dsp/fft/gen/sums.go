package main

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"
)

// dot emits kernels that sum each lane of some rows: p[i] * w[i] and |p[i]|^2, or only |p[i]|^2.
func (g gen) dot() {
	downRows := func(body func(x emit.Cx)) {
		g.Block("for i, row := 0, row; i < len(p); i++", func() {
			body(g.load("row"))
			g.Step(vecBytes, "row")
		})
	}
	g.Kernel("dot", "sum *Vec, powers *[Lanes]float32, p []Vec, w []complex64", func() {
		g.Line("w = w[:len(p)]\nrow, toSum, toPowers := address(p), unsafe.Pointer(sum), unsafe.Pointer(powers)")
		g.EachVector(func() {
			byRe, byIm := g.total("byRe"), g.total("byIm")
			g.Line("var power Vf")
			downRows(func(x emit.Cx) {
				k := g.broadcast("w[i]")
				g.set(byRe, g.Add(byRe, g.Scale(x, k.Re)))
				g.set(byIm, g.Add(byIm, g.Scale(x, k.Im)))
				g.Line("power = %s", g.Op("Add", "power", g.Power(x)))
			})
			_, sum := g.Turned(byRe, byIm)
			g.store("toSum", sum)
			g.Line("%s = power", emit.Mem("Vf", "toPowers", 0))
		}, "row", "toSum", "toPowers")
	})
	g.Kernel("squares", "powers *[Lanes]float32, p []Vec", func() {
		g.Line("row, to := address(p), unsafe.Pointer(powers)")
		g.EachVector(func() {
			g.Line("var power Vf")
			downRows(func(x emit.Cx) { g.Line("power = %s", g.Op("Add", "power", g.Power(x))) })
			g.Line("%s = power", emit.Mem("Vf", "to", 0))
		}, "row", "to")
	})
}

// addPowers emits AddPowers.
func (g gen) addPowers() {
	g.Kernel("addPowers", "sums, p []Vec", func() {
		g.Line("row, to := address(p), address(sums)")
		g.Block("for range sums", func() {
			g.EachVector(func() {
				sum, power := g.load("to"), g.Power(g.load("row"))
				g.store("to", emit.Cx{Re: g.Op("Add", sum.Re, power), Im: g.Op("MulAdd", power, power, sum.Im)})
			}, "row", "to")
			g.Step(vecBytes, "row", "to")
		})
	})
}

// fourVectors loads values of a size in bytes, which are too large by the gain.
func (g gen) fourVectors(p string, size int) (x [4]string, gain float64) {
	if size == 1 {
		return g.LoadFourInt8(p)
	}
	for i := range x {
		x[i] = g.floats(p, i*g.Bytes())
	}
	return x, 1
}

// addProducts adds, to a variable, the sum of the products of four pairs of vectors.
func (g gen) addProducts(total string, a, b [4]string) {
	var sum string
	for i := range a {
		sum = g.AddProduct(sum, a[i], b[i])
	}
	g.Line("%s = %s", total, g.Op("Add", total, sum))
}

// runSquares emits kernels that sum the squares of each run of n values, a multiple of 64.
func (g gen) runSquares() {
	for _, size := range []int{1, 4} {
		g.Kernel(map[int]string{1: "runSquaresInt8", 4: "runSquaresFloat32"}[size], "sums [][4]float32, x unsafe.Pointer, n int", func() {
			_, gain := g.fourVectors("x", size) // which leaves its constants outside the loops
			g.Block("for i := range sums", func() {
				g.Line("var sum Vf")
				g.Block(fmt.Sprint("for n := n; n > 0; n -= ", 4*g.Lanes), func() {
					x, _ := g.fourVectors("x", size)
					g.addProducts("sum", x, x)
					g.Step(4*g.Lanes*size, "x")
				})
				g.StoreTotal("unsafe.Pointer(&sums[i])", g.Op("Mul", "sum", g.Splat(1/(gain*gain))))
			})
		})
	}
}

// inner emits kernels that sum w[i] x[i] and x[i]^2 over some periods of n values, a multiple of 64, each with the same weights.
func (g gen) inner() {
	for _, size := range []int{1, 4} {
		g.Kernel(map[int]string{1: "innerInt8", 4: "innerFloat32"}[size], "sums *[2][4]float32, w, x unsafe.Pointer, n, periods int", func() {
			g.Line("var sum, energy Vf")
			_, gain := g.fourVectors("x", size) // which leaves its constants outside the loops
			g.Block("for range periods", func() {
				g.Block(fmt.Sprint("for n, w := n, w; n > 0; n -= ", 4*g.Lanes), func() {
					x, _ := g.fourVectors("x", size)
					w, _ := g.fourVectors("w", 4)
					g.addProducts("sum", w, x)
					g.addProducts("energy", x, x)
					g.Step(4*g.Bytes(), "w")
					g.Step(4*g.Lanes*size, "x")
				})
			})
			g.StoreTotal("unsafe.Pointer(&sums[0])", g.Op("Mul", "sum", g.Splat(1/gain)))
			g.StoreTotal("unsafe.Pointer(&sums[1])", g.Op("Mul", "energy", g.Splat(1/(gain*gain))))
		})
	}
}

// weighBlocks emits Weights.Sum in float32, for as many whole blocks as outer has. It leaves
// parts of the sum and of the energy in as many lanes as a vector has.
func (g gen) weighBlocks() {
	g.Kernel("weighBlocks", "sum *Vec, powers *[Lanes]float32, z unsafe.Pointer, outer []complex64, w *Weights", func() {
		const toIm = 8 * 64 // from a weight in w.toRe
		total := g.total("total")
		g.Line("var energy Vf")
		g.Block("for _, factor := range outer", func() {
			// Each block is summed apart: equal terms round the same way, so in one long
			// sum a tone's errors would add up.
			block := g.total("block")
			g.Line("var power Vf")
			g.Block("for at := unsafe.Pointer(&w.toRe); at != unsafe.Pointer(&w.toIm); ", func() {
				x := g.Load(g.Row("z", 0))
				weigh := func(offset int) string {
					return g.Op("MulAdd", g.floats("at", offset), x.Re, g.Op("Mul", x.Im, g.floats("at", offset+g.Bytes())))
				}
				g.set(block, g.Add(block, emit.Cx{Re: weigh(0), Im: weigh(toIm)}))
				g.Line("power = %s", g.Op("Add", "power", g.Power(x)))
				g.Step(2*g.Bytes(), "at", "z")
			})
			g.Line("energy = %s", g.Op("Add", "energy", "power"))
			g.set(total, g.Add(total, g.Times(block, g.broadcast("factor"))))
		})
		g.store("unsafe.Pointer(sum)", total)
		g.Line("%s = energy", emit.Mem("Vf", "unsafe.Pointer(powers)", 0))
	})
}

// filterTaps emits: ring[(first+tap)%Taps] += the sum of row i of src * weights[i][tap], for four taps. That is
// as many as the first 15 registers hold, and the compiler spills sums that are in the others.
// A row is a Vec, or in filterTapsInt8 16 complex samples.
func (g gen) filterTaps() {
	const taps = 8
	sums := make([]emit.Cx, 4)
	kernel := func(name string, rowBytes int, load func() emit.Cx) {
		g.Kernel(name, "ring *[Taps]Vec, first, tap int, src unsafe.Pointer, weights [][Taps][Lanes]float32", func() {
			g.Line("w, base := unsafe.Add(address(weights), tap*half), unsafe.Pointer(ring)")
			g.EachVector(func() {
				for i := range sums {
					sums[i] = g.total(fmt.Sprint("sum", i))
				}
				g.Block("for n, row, w := len(weights), src, w; n > 0; n--", func() {
					x := load()
					for i, sum := range sums {
						weight := g.floats("w", i*half)
						g.set(sum, emit.Cx{Re: g.Op("MulAdd", weight, x.Re, sum.Re), Im: g.Op("MulAdd", weight, x.Im, sum.Im)})
					}
					g.Step(rowBytes, "row")
					g.Step(taps*half, "w")
				})
				for i, sum := range sums {
					to := g.Let("unsafe.Add(base, (first+tap+%d)&(Taps-1)*VecBytes)", i)
					g.store(to, g.Add(sum, g.load(to)))
				}
				g.Step(min(rowBytes, half)*g.Lanes/16, "src")
			}, "w", "base")
		})
	}
	kernel("filterTaps", vecBytes, func() emit.Cx { return g.load("row") })
	kernel("filterTapsInt8", 32, func() emit.Cx {
		parts := g.LoadInt8("row", 0, 2)
		return emit.Cx{Re: parts[0], Im: parts[1]}
	})
}
