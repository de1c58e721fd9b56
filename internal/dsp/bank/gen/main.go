// Command gen writes the kernels of package bank, whose doc.go describes their layouts.
package main

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"
)

// These are as in package bank.
const (
	batch    = 64
	partRows = 83
)

// A design is the shape of a bank, as in package bank.
type design struct {
	name             string
	parts, hop, taps int
	halfOff          bool
}

func main() {
	emit.Main("bank", func(e *emit.Emitter) {
		g := gen{e}
		for _, radix := range []int{2, 3, 4, 5, 8} {
			g.acrossPasses(radix)
			g.alongPasses(radix)
		}
		g.core()
		g.chirp()
		g.turn()
		g.unpack()
		g.untangle()
		voltages, channels := design{"Voltages", 5, 4, 16, false}, design{"Channels", 4, 3, 10, true}
		for _, windows := range []int{1, 2} {
			g.fold(voltages, windows)
			g.fold(channels, windows)
		}
		g.unfold(voltages)
		g.keepHistory(voltages)
	})
}

type gen struct{ *emit.Emitter }

func (g gen) rowBytes() int { return 2 * g.Bytes() }

func fixed(a emit.Address) func() emit.Address { return func() emit.Address { return a } }

// bothWays emits a kernel for each direction.
func (g gen) bothWays(forward, inverse, params string, body func(inverse bool)) {
	g.Kernel(forward, params, func() { body(false) })
	g.Kernel(inverse, params, func() { body(true) })
}

// butterfly emits a step of decimation in frequency, or its inverse, on legs that are -back bytes apart.
func (g gen) butterfly(radix int, inverse bool, dst, src string, at func(p string) emit.Address, twiddle func(k int) emit.Address) {
	from, to := g.Legs(src, "back"), g.Legs(dst, "back")
	if dst == src {
		to = from
	} else if inverse {
		from, to = to, from
	}
	f := g.NewFlow(radix, true)
	for k := range radix {
		f.Get(k, func() emit.Address { return at(from(k)) })
	}
	f.Butterfly(emit.Count(0, 1, radix))
	for k := range radix {
		if k > 0 {
			f.Twiddle(k, fixed(twiddle(k-1)))
		}
		f.Put(k, func() emit.Address { return at(to(k)) })
	}
	f.Emit(inverse)
}

// acrossPasses emits a butterfly for each frame of a batch, all with the same radix-1 rows of twiddles.
func (g gen) acrossPasses(radix int) {
	g.bothWays(fmt.Sprint("across", radix), fmt.Sprint("unacross", radix), "p, w unsafe.Pointer, back int", func(inverse bool) {
		g.Block(fmt.Sprint("for range ", batch), func() {
			g.butterfly(radix, inverse, "p", "p", func(p string) emit.Address { return g.Row(p, 0) }, func(k int) emit.Address { return g.Row("w", k) })
			g.Step(g.rowBytes(), "p")
		})
	})
}
