package main

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"
)

// unpack emits kernels that make n rows from samples that are stride bytes apart.
func (g gen) unpack() {
	kernel := func(name string, load func() emit.Cx) {
		g.Kernel(name, "dst, src unsafe.Pointer, stride, n int", func() {
			g.Block("for ; n > 0; n--", func() {
				g.Store(g.Row("dst", 0), load())
				g.Step(g.rowBytes(), "dst")
				g.Step("stride", "src")
			})
		})
	}
	kernel("unpackInt8", func() emit.Cx {
		parts := g.LoadInt8("src", 0, 2)
		return emit.Cx{Re: parts[0], Im: parts[1]}
	})
	kernel("unpackFloat32", func() emit.Cx { return g.LoadComplex64("src", 0) })
}

// tile is how many frames the window kernels take at once: as many as the registers hold.
func (g gen) tile(windows int) int {
	if g.Lanes == 16 && windows == 1 {
		return 2
	}
	return 1
}

// weigh emits a loop over a batch, for one column. With the window g and the strip x counted in rows,
//
//	part j of frame t = the sum of g[i] x[hop*t+i] for all i that are j modulo parts
//
// Real samples are taken in pairs, as if complex, and each of a pair has its own window.
func (g gen) weigh(d design, windows int, finish func(t int, parts []emit.Cx)) {
	frames, length := g.tile(windows), d.parts*d.taps
	g.Block(fmt.Sprint("for range ", batch/frames), func() {
		sums := make([][]emit.Cx, frames)
		for t := range sums {
			sums[t] = make([]emit.Cx, d.parts)
		}
		for row := range length + d.hop*(frames-1) {
			x := g.Load(g.Row("x", row))
			for t := range frames {
				if i := row - d.hop*t; i >= 0 && i < length {
					sum := &sums[t][i%d.parts]
					sum.Re = g.accumulate(sum.Re, x.Re, g.Once("%s", emit.Mem("Vf", "g", i*windows*g.Bytes())))
					sum.Im = g.accumulate(sum.Im, x.Im, g.Once("%s", emit.Mem("Vf", "g", ((i+1)*windows-1)*g.Bytes())))
				}
			}
		}
		for t := range frames {
			g.Forget()
			finish(t, sums[t])
		}
		g.Step(frames*g.rowBytes(), "dst")
		g.Step(d.hop*frames*g.rowBytes(), "x")
	})
}

func (g gen) accumulate(sum, x, weight string) string {
	if sum == "" {
		return g.Op("Mul", x, weight)
	}
	return g.Op("MulAdd", x, weight, sum)
}

func forCoding(name string, windows int) string {
	return name + [...]string{1: "", 2: "Real"}[windows]
}

// fold emits the first step of the split: weigh, a butterfly across the parts, and its twiddles w, a row for each part.
func (g gen) fold(d design, windows int) {
	g.Kernel(forCoding("fold"+d.name, windows), "dst, x, g, w unsafe.Pointer", func() {
		g.weigh(d, windows, func(t int, parts []emit.Cx) {
			for j := 0; j < d.parts && d.halfOff; j++ {
				parts[j] = g.Rotate(parts[j], -0.5*float64(j)/float64(d.parts))
			}
			for k, y := range g.DFT(parts) {
				if k > 0 || d.halfOff {
					y = g.TimesFactor(y, g.Load(g.Row("w", k)))
				}
				g.Store(g.Row("dst", k*partRows+t), y)
			}
		})
	})
}

// eachLanes emits a loop over a batch of a series, Lanes frames at a time. The frames are -back
// bytes into the batch, and p has a row for each.
func (g gen) eachLanes(body func()) {
	g.Block(fmt.Sprintf("for back := 0; back > %d; ", -batch*8), func() {
		body()
		g.Step(g.Lanes*g.rowBytes(), "p")
		g.Line("back -= %d\nback -= -back & %d", g.Bytes(), emit.VecBytes/2)
	})
}

// turn emits the last step of a batch's transforms, and its inverse. Each row of p is a frame, to be
// transformed across its lanes. Series i gets bin turnBins[i] of each frame.
func (g gen) turn() {
	f, radix := g.NewFlow(g.Lanes, false), min(4, g.Lanes)
	groups := g.Lanes / radix
	home := func(row int) func() emit.Address { return fixed(g.Row("p", row)) }
	// Half of the rows wait in their own places. The compiler's spills would not be aligned.
	waits := func(row int) bool { return row%groups < groups/2 }
	for group := range groups {
		rows := emit.Count(group, groups, radix)
		for _, row := range rows {
			f.Get(row, home(row))
		}
		f.AcrossLanes(rows)
		for _, row := range rows {
			if waits(row) {
				f.Put(row, home(row))
			}
		}
	}
	var bins []int
	for first := 0; first < g.Lanes; first += groups {
		rows := emit.Count(first, 1, groups)
		for _, row := range rows {
			if waits(row) {
				f.Get(row, home(row))
			}
		}
		f.AcrossLanes(rows)
		for _, row := range rows {
			f.Put(row, func() emit.Address { return g.Vec(g.Let("unsafe.Add(series[%d], -back)", row), 0) })
			bins = append(bins, f.Bin(row, 0))
		}
	}
	g.Ints("turnBins", bins)
	g.bothWays("scatter", "gather", "p unsafe.Pointer, series []unsafe.Pointer", func(inverse bool) {
		g.Line("_ = series[%d]", g.Lanes-1)
		g.eachLanes(func() { f.Emit(inverse) })
	})
}

// untangle emits the step that turns a batch of two mirrored series of pairs, a and b, into those of real samples:
//
//	even, odd = (a + conj(b)) / 2, (a - conj(b)) / 2i
//	dstA, dstB = even + w odd, conj(even - w odd)
//
// The halves are left out, and are in the window.
func (g gen) untangle() {
	g.Kernel("untangle", "dstA, dstB, a, b unsafe.Pointer, turn complex64", func() {
		w := emit.Cx{Re: g.Let("BroadcastVf(real(turn))"), Im: g.Let("BroadcastVf(imag(turn))")}
		g.Block(fmt.Sprint("for range ", batch/16), func() {
			g.EachVector(func() {
				a, b := g.Load(g.Vec("a", 0)), g.Load(g.Vec("b", 0))
				even := emit.Cx{Re: g.Op("Add", a.Re, b.Re), Im: g.Op("Sub", a.Im, b.Im)}
				odd := g.Times(emit.Cx{Re: g.Op("Add", a.Im, b.Im), Im: g.Op("Sub", b.Re, a.Re)}, w)
				g.Store(g.Vec("dstB", 0), emit.Cx{Re: g.Op("Sub", even.Re, odd.Re), Im: g.Op("Sub", odd.Im, even.Im)})
				g.Store(g.Vec("dstA", 0), g.Add(even, odd))
			}, "dstA", "dstB", "a", "b")
			g.Step(emit.VecBytes, "dstA", "dstB", "a", "b")
		})
	})
}

// unfold emits the last step of the join, for one column of a batch. Rows of the result are -back bytes apart.
//
//	row hop*t+r of the result = the sum of g[i] (part i%parts of frame t - i/hop) for all i that are r modulo hop
func (g gen) unfold(d design) {
	frames, length := g.tile(1), d.parts*d.taps
	g.Kernel("unfold", "dst, frames, g unsafe.Pointer, back int", func() {
		g.Block(fmt.Sprint("for range ", batch/frames), func() {
			sums := make([]emit.Cx, d.hop*frames)
			for from := frames - 1; d.hop*from > -length; from-- {
				for row := range sums {
					if i := row - d.hop*from; i >= 0 && i < length {
						at := g.Row("frames", i%d.parts*partRows+from)
						x := emit.Cx{Re: g.Once("%s", emit.Mem("Vf", "frames", at.Re)), Im: g.Once("%s", emit.Mem("Vf", "frames", at.Im))}
						sums[row] = g.MulAdd(x, g.Once("%s", emit.Mem("Vf", "g", i*g.Bytes())), sums[row])
					}
				}
			}
			for _, sum := range sums {
				g.StoreComplex64("dst", 0, sum)
				g.Step("-back", "dst")
			}
			g.Step(frames*g.rowBytes(), "frames")
		})
	})
}
