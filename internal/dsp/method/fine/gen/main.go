// Command gen writes the kernels of package fine. They work on rows: one vector of real
// parts and then one of imaginary parts. Strides are negated, as package emit explains.
package main

import (
	"cmp"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"
)

const (
	tileFrames = 64 // as bank.Batch
	firstRadix = 8
)

func main() {
	emit.Main("fine", func(e *emit.Emitter) {
		g := gen{e}
		for _, radix := range []int{2, 3, 4, 5, 6, 8} {
			g.pass(radix)
			g.lastPass(radix)
		}
		g.fromSamples("fromInt8", 2*g.Lanes, func(p string) emit.Cx {
			parts := g.LoadInt8(p, 0, 2)
			return emit.Cx{Re: parts[0], Im: parts[1]}
		})
		g.fromSamples("fromFloat32", g.rowBytes(), func(p string) emit.Cx { return g.LoadComplex64(p, 0) })
		g.fromTiles()
		g.fromBins()
		g.squares()
		g.tileSums()
		for pols := 1; pols <= 2; pols++ {
			g.multiply(pols, false)
			g.multiply(pols, true)
			g.power(pols)
		}
		g.products()
	})
}

type gen struct{ *emit.Emitter }

func (g gen) rowBytes() int { return 2 * g.Bytes() }

// butterfly emits a step of decimation in frequency. It has a row of w for each output but the first.
func (g gen) butterfly(x []emit.Cx, leg func(int) string) {
	for k, y := range g.DFT(x) {
		if k > 0 {
			y = g.TimesFactor(y, g.Load(g.Row("w", k-1)))
		}
		g.Store(g.Row(leg(k), 0), y)
	}
}

// pass emits the butterflies of some spans, in place. All spans have the same twiddles.
func (g gen) pass(radix int) {
	g.Kernel(fmt.Sprint("pass", radix), "p, twiddles unsafe.Pointer, back, spans int", func() {
		g.Block("for ; spans > 0; spans--", func() {
			g.Block("for w, end := twiddles, unsafe.Add(p, -back); p != end; ", func() {
				leg, x := g.Legs("p", "back"), make([]emit.Cx, radix)
				for k := range x {
					x[k] = g.Load(g.Row(leg(k), 0))
				}
				g.butterfly(x, leg)
				g.Step(g.rowBytes(), "p")
				g.Step((radix-1)*g.rowBytes(), "w")
			})
			g.Step(fmt.Sprintf("-%d*back", radix-1), "p")
		})
	})
}

// lastPass is pass for spans that are one butterfly each. It keeps the twiddles in registers, if there are enough.
func (g gen) lastPass(radix int) {
	g.Kernel(fmt.Sprint("lastPass", radix), "p, w unsafe.Pointer, spans int", func() {
		twiddles := make([]emit.Cx, radix)
		for k := 1; k < min(radix, 14-radix) && g.Lanes == 16; k++ {
			twiddles[k] = g.Load(g.Row("w", k-1))
		}
		g.Block("for ; spans > 0; spans--", func() {
			x := make([]emit.Cx, radix)
			for k := range x {
				x[k] = g.Load(g.Row("p", k))
			}
			for k, y := range g.DFT(x) {
				if k > 0 {
					y = g.TimesFactor(y, cmp.Or(twiddles[k], g.Load(g.Row("w", k-1))))
				}
				g.Store(g.Row("p", k), y)
			}
			g.Step(radix*g.rowBytes(), "p")
		})
	})
}

// first emits a butterfly of a transform's first pass, whose inputs come from elsewhere.
func (g gen) first(input func(k int) emit.Cx) {
	x := make([]emit.Cx, firstRadix)
	for k := range x {
		x[k] = input(k)
	}
	g.butterfly(x, g.Legs("dst", "back"))
	g.Step(g.rowBytes(), "dst")
	g.Step((firstRadix-1)*g.rowBytes(), "w")
}

// fromSamples emits n butterflies of a first pass that reads samples.
func (g gen) fromSamples(name string, bytes int, load func(p string) emit.Cx) {
	g.Kernel(name, "dst, w unsafe.Pointer, back int, src unsafe.Pointer, srcBack, n int", func() {
		g.Block("for ; n > 0; n--", func() {
			leg := g.Legs("src", "srcBack")
			g.first(func(k int) emit.Cx { return load(leg(k)) })
			g.Step(bytes, "src")
		})
	})
}

// addPower returns sum + |x|^2. An empty sum is zero.
func (g gen) addPower(sum string, x emit.Cx) string {
	return g.AddProduct(g.AddProduct(sum, x.Re, x.Re), x.Im, x.Im)
}

// fromTiles emits a first pass that reads a series. Each entry of tiles has a tile for each leg.
func (g gen) fromTiles() {
	g.Kernel("fromTiles", "dst, w unsafe.Pointer, back int, pool unsafe.Pointer, tiles [][8]int", func() {
		g.Block("for i := range tiles", func() {
			g.Block(fmt.Sprintf("for left, legs, pool := %d, &tiles[i], pool; left > 0; left--", tileFrames/16), func() {
				g.EachVector(func() {
					g.first(func(k int) emit.Cx { return g.Load(g.Vec(g.Let("unsafe.Add(pool, -legs[%d])", k), 0)) })
				}, "pool")
				g.Step(emit.VecBytes, "pool")
			})
		})
	})
}

// fromBins emits a first pass that reads five eighths of its rows, and takes the rest as zero.
func (g gen) fromBins() {
	g.Kernel("fromBins", "dst, w unsafe.Pointer, back int, src unsafe.Pointer, srcBack int", func() {
		g.Block("for end := unsafe.Add(src, -srcBack); src != end; ", func() {
			leg := g.Legs("src", "srcBack")
			g.first(func(k int) emit.Cx {
				if k >= 5 {
					return emit.Cx{}
				}
				return g.Load(g.Row(leg(k), 0))
			})
			g.Step(g.rowBytes(), "src")
		})
	})
}

// squares emits a transform's last step. It takes as many rows at a time as there are lanes, and
// transforms each across its lanes. Then the i-th has bin squareBins[i] of them all, one in each lane.
func (g gen) squares() {
	home := func(row int) emit.Address { return g.Row(g.Let("square[%d]", row), 0) }
	f, bins := g.Square(home, home)
	g.Ints("squareBins", bins)
	g.Kernel("squares", "rows []unsafe.Pointer", func() {
		g.Block(fmt.Sprintf("for ; len(rows) >= %d; rows = rows[%[1]d:]", g.Lanes), func() {
			g.Line("square := (*[%d]unsafe.Pointer)(rows)", g.Lanes)
			f.Emit(false)
		})
	})
}

// tileSums emits a kernel that sets a float32 for each of some tiles, a multiple of 16: the sum of
// its values times a tile of weights.
func (g gen) tileSums() {
	g.Kernel("tileSums", "sums, weights, pool unsafe.Pointer, tiles []int", func() {
		g.Line("var lanes [%d]Vf", g.Lanes)
		g.Block(fmt.Sprintf("for ; len(tiles) >= %d; tiles = tiles[%[1]d:]", g.Lanes), func() {
			g.Block("for i := range lanes", func() {
				tile := g.Let("unsafe.Add(pool, -tiles[i])")
				var sums [2]string
				for v := range 2 * tileFrames / g.Lanes {
					sums[v%2] = g.AddProduct(sums[v%2], g.Let("%s", emit.Mem("Vf", tile, v*g.Bytes())), g.Let("%s", emit.Mem("Vf", "weights", v*g.Bytes())))
				}
				g.Line("lanes[i] = %s", g.Op("Add", sums[0], sums[1]))
			})
			g.Line("%s = %s", emit.Mem("Vf", "sums", 0), g.Reduce("Add", func(i int) string { return g.Let("lanes[%d]", i) }))
			g.Step(g.Bytes(), "sums")
		})
	})
}

// multiply emits a kernel that gathers rows of each polarisation's spectrum, multiplies them by
//
//	gain exp(2 pi i (c[0] + c[1] x + c[2] x^2 / (1 + c[3] x)))
//
// and stores them, or adds them, with their parts swapped. x starts at c[4] plus the float64s at lanes.
func (g gen) multiply(pols int, add bool) {
	name := fmt.Sprint(map[bool]string{false: "multiply", true: "multiplyAdd"}[add], pols)
	g.Kernel(name, "dst unsafe.Pointer, dstBack int, src unsafe.Pointer, srcBack int, rows []int, gains, lanes unsafe.Pointer, c *[5]float64", func() {
		var c [5]string
		for i := range c {
			c[i] = g.Let("BroadcastVd(c[%d])", i)
		}
		one, step, halves := g.Let("BroadcastVd(1)"), g.Let("BroadcastVd(%d)", g.Lanes), min(2, g.Lanes)
		for h := range halves {
			g.Line("x%d := %s", h, g.Op("Add", g.Let("%s", emit.Mem("Vd", "lanes", h*g.Bytes())), c[4]))
		}
		nextPhase := func() string {
			return g.LowWords(func(h int) string {
				x := fmt.Sprint("x", h)
				turns := g.Horner(x, c[0], c[1], g.Op("Div", c[2], g.Op("Add", g.Op("Mul", x, c[3]), one)))
				g.Line("%s = %s", x, g.Op("Add", x, step))
				return turns
			})
		}
		// Each phase is made a row ahead, since the processor can't overlap chains as long as the whole.
		g.Line("phase := %s", nextPhase())
		g.Block("for _, row := range rows", func() {
			w := g.Phasor("phase", g.Let("%s", emit.Mem("Vu", "gains", 0)), true)
			g.Line("phase = %s", nextPhase())
			from, to := g.Legs(g.Let("unsafe.Add(src, -row)"), "srcBack"), g.Legs("dst", "dstBack")
			for pol := range pols {
				y := g.TimesFactor(g.Load(g.Row(from(pol), 0)), w).Swapped()
				if add {
					y = g.Add(y, g.Load(g.Row(to(pol), 0)))
				}
				g.Store(g.Row(to(pol), 0), y)
			}
			g.Step(g.rowBytes(), "dst")
			g.Step(g.Bytes(), "gains")
		})
	})
}

// detector emits a kernel that makes a vector of frames from each pair of rows, whose parts are
// swapped. add adds a sample of each polarisation to the sums, which go to planes of dst. A vector of
// checks, for each polarisation, gets parts of the sum of its rows times those of weights.
func (g gen) detector(name string, pols int, add func(sums []string, x []emit.Cx) []string) {
	g.Kernel(name, "dst unsafe.Pointer, dstBack int, src unsafe.Pointer, srcBack int, rows [][2]int, weights, checks unsafe.Pointer", func() {
		for pol := range pols {
			g.Line("var check%d Vf", pol)
		}
		g.Block("for i := range rows", func() {
			sums, weighed := make([]string, 4), make([]string, pols)
			for sample := range 2 {
				from, x := g.Legs(g.Let("unsafe.Add(src, -rows[i][%d])", sample), "srcBack"), make([]emit.Cx, pols)
				w := g.Load(g.Row("weights", sample))
				for pol := range x {
					row := g.Load(g.Row(from(pol), 0))
					x[pol], weighed[pol] = row.Swapped(), g.AddProduct(g.AddProduct(weighed[pol], w.Re, row.Re), w.Im, row.Im)
				}
				sums = add(sums, x)
			}
			plane := g.Legs("dst", "dstBack")
			for i, sum := range sums {
				g.Line("%s = %s", emit.Mem("Vf", plane(i), 0), sum)
			}
			for pol, sum := range weighed {
				g.Line("check%d = %s", pol, g.Op("Add", fmt.Sprint("check", pol), sum))
			}
			g.Step(g.Bytes(), "dst")
			g.Step(2*g.rowBytes(), "weights")
		})
		for pol := range pols {
			g.Line("%s = check%d", emit.Mem("Vf", "checks", pol*g.Bytes()), pol)
		}
	})
}

// power emits the detector of total power.
func (g gen) power(pols int) {
	g.detector(fmt.Sprint("power", pols), pols, func(sums []string, x []emit.Cx) []string {
		for _, v := range x {
			sums[0] = g.addPower(sums[0], v)
		}
		return sums[:1]
	})
}

// products emits the detector of |P|^2, |Q|^2, and Re and Im of conj(P) Q.
func (g gen) products() {
	g.detector("products", 2, func(sums []string, x []emit.Cx) []string {
		p, q := x[0], x[1]
		im := g.Op("Sub", g.AddProduct(sums[3], p.Re, q.Im), g.Op("Mul", p.Im, q.Re))
		re := g.AddProduct(g.AddProduct(sums[2], p.Re, q.Re), p.Im, q.Im)
		return []string{g.addPower(sums[0], p), g.addPower(sums[1], q), re, im}
	})
}
