package main

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"
)

// pass emits the kernel for one radix of Columns. Only the forward butterfly is written out. An inverse
// one is the same with outputs 1 to radix-1 in reverse order. The loops are over spans, and a span's butterflies.
func (g gen) pass(radix int) {
	g.Kernel(fmt.Sprint("radix", radix), "p unsafe.Pointer, bytes int, s *pass, twiddles unsafe.Pointer", func() {
		g.Line("in, back, first, out, eachRow := s.in, s.back, s.first, s.out, s.eachRow")
		spans := func(twiddled bool) {
			g.Block(fmt.Sprintf("for ; bytes > 0; bytes -= %d*in", radix), func() {
				g.Block("for w, end := twiddles, unsafe.Add(p, in); p != end; w = unsafe.Add(w, eachRow)", func() {
					g.EachVector(func() { g.butterfly(radix, twiddled) }, "p")
					g.Step(vecBytes, "p")
				})
				g.Step(fmt.Sprintf("%d*in", radix-1), "p")
				g.Step("s.eachSpan", "twiddles")
			})
		}
		g.Line("_ = out")
		g.Block("if s.plain", func() { spans(false) })
		spans(true)
	})
}

func (g gen) butterfly(radix int, twiddled bool) {
	from, x := g.Legs("p", "back"), make([]emit.Cx, radix)
	for i := range x {
		x[i] = g.load(from(i))
	}
	y := g.DFT(x)
	g.store("p", y[0])
	to := g.Legs(g.Let("unsafe.Add(p, -first)"), "out")
	for k, y := range y[1:] {
		if twiddled {
			y = g.Times(y, g.broadcast(fmt.Sprintf("(*[%d]complex64)(w)[%d]", radix-1, k)))
		}
		g.store(to(k), y)
	}
}

// multiply emits: dst[i] = x[i] * h[i].
func (g gen) multiply() {
	g.Kernel("multiply", "dst, x, h []Vec", func() {
		g.Line("d, a, b := address(dst), address(x[:len(dst)]), address(h[:len(dst)])")
		g.eachVec("dst", func() { g.store("d", g.Times(g.load("a"), g.load("b"))) }, "d", "a", "b")
	})
}

// twiddleSquare emits: p[i] *= near[i] * far, or by the conjugate of that if sign is -1.
func (g gen) twiddleSquare() {
	g.Kernel("twiddleSquare", "p []Vec, near *[Lanes]Vec, far *Vec, sign float32", func() {
		g.Line("to, from, factor := address(p), address(near[:len(p)]), unsafe.Pointer(far)")
		g.EachVector(func() {
			f, flip := g.load("factor"), g.Let("BroadcastVf(sign)")
			a, b, c, d := f.Re, g.Op("Mul", f.Im, flip), g.Op("Mul", f.Re, flip), g.Op("Mul", f.Im, g.Splat(-1))
			g.Block("for n, to, from := len(p), to, from; n > 0; n--", func() {
				w := g.load("from")
				re, im := g.Op("Mul", w.Re, a), g.Op("Mul", w.Im, c)
				g.store("to", g.Times(g.load("to"), emit.Cx{Re: g.Op("MulAdd", w.Im, d, re), Im: g.Op("MulAdd", w.Re, b, im)}))
				g.Step(vecBytes, "to", "from")
			})
		}, "to", "from", "factor")
	})
}

// rotate emits: dst[i] = src[i] * gain * exp(2 pi i turns[i] / 2^32).
func (g gen) rotate() {
	g.Kernel("rotate", "dst, src []Vec, turns []phases, gain float32", func() {
		g.Line("d, s, t := address(dst), address(src[:len(dst)]), address(turns[:len(dst)])")
		scale := g.Let("BroadcastVf(gain).ToBits()")
		g.eachVec("dst", func() {
			w := g.Phasor(g.words("t", 0), scale, false)
			g.store("d", g.Times(g.load("s"), w))
			g.Step(g.Bytes(), "t")
		}, "d", "s")
	})
}

// ramps emits: lane l of dst[i] = rows[i] * (first + l*step).
func (g gen) ramps() {
	g.Kernel("ramps", "dst []phases, rows []int32, first, step Turn", func() {
		g.Block("for i, row := range rows[:len(dst)]", func() {
			from, by := g.Let("BroadcastVu(first.Times(int64(row)).short())"), g.Let("BroadcastVu(step.Times(int64(row)).short())")
			g.Line("to, lanes := unsafe.Pointer(&dst[i]), unsafe.Pointer(&laneNumbers)")
			g.EachVector(func() {
				g.Line("%s = %s", emit.Mem("Vu", "to", 0), g.Op("Add", g.Op("Mul", g.words("lanes", 0), by), from))
			}, "to", "lanes")
		})
	})
}

// chirpPhases emits: dst[i] = the phases of the Vec whose rank by bin in its piece is ranks[i].
func (g gen) chirpPhases() {
	g.Kernel("chirpPhases", "dst []phases, ranks []float64, c *chirpRun", func() {
		each := func(x string) string { return g.Let("BroadcastVd(%s)", x) }
		a, b, delay, one := each("c.a"), each("c.b"), each("c.delay"), each("1")
		length, nyquist, rankBins, rankShift := each("c.length"), each("c.nyquist"), each("c.rankBins"), each("c.rankShift")
		whole := each("3 << 51") // adding it rounds to an integer
		g.Block("for i, r := range ranks[:len(dst)]", func() {
			rank := each("r")
			g.Line("to, bins, start := unsafe.Pointer(&dst[i]), unsafe.Pointer(&c.bins), unsafe.Pointer(&c.start)")
			g.EachVector(func() {
				g.Line("%s = %s", emit.Mem("Vu", "to", 0), g.LowWords(func(h int) string {
					k := g.Op("Add", g.Op("Mul", rank, rankBins), emit.Mem("Vd", "bins", h*g.Bytes()))
					k = g.Op("IfElse", k, g.Op("Less", k, nyquist), g.Op("Sub", k, length))
					slope := g.Op("MulAdd", g.Op("Div", a, g.Op("MulAdd", b, k, one)), k, delay)
					fraction := g.Op("MulAdd", slope, k, g.Op("Sub", whole, g.Op("MulAdd", slope, k, whole)))
					return g.Op("Add", fraction, g.Op("MulAdd", rank, rankShift, emit.Mem("Vd", "start", h*g.Bytes())))
				}))
				g.Step(2*g.Bytes(), "bins", "start")
			}, "to")
		})
	})
}
