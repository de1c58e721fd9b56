package main

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"
)

// grids emits the kernels that move a grid's numbers between its Vecs and its samples.
func (g gen) grids() {
	kernel := func(name, params string, size int, move func(vec emit.Address, offset int)) {
		g.Kernel(name, params, func() {
			g.Block("for panel := range g.panels", func() {
				g.Line("first, samples := g.at(0, panel, %d)\nv := unsafe.Pointer(first)", size)
				g.Block("for range g.rows", func() {
					for i := range 16 / g.Lanes {
						move(g.Vec("v", i), i*g.Lanes*size)
					}
					g.Step(vecBytes, "v")
					g.Step("g.stride", "samples")
				})
			})
		})
	}
	kernel("unpackInt8", "g grid", 1, func(vec emit.Address, offset int) {
		g.Store(vec, emit.Cx{Re: g.LoadInt8("samples", offset, 1)[0], Im: g.Splat(0)})
	})
	kernel("unpackFloat32", "g grid", 4, func(vec emit.Address, offset int) {
		g.Store(vec, emit.Cx{Re: g.floats("samples", offset), Im: g.Splat(0)})
	})
	kernel("unpackComplexInt8", "g grid", 2, func(vec emit.Address, offset int) {
		parts := g.LoadInt8("samples", offset, 2)
		g.Store(vec, emit.Cx{Re: parts[0], Im: parts[1]})
	})
	kernel("unpackComplex64", "g grid", 8, func(vec emit.Address, offset int) { g.Store(vec, g.LoadComplex64("samples", offset)) })
	kernel("packComplex64", "g grid", 8, func(vec emit.Address, offset int) { g.StoreComplex64("samples", offset, g.Load(vec)) })
	// These copy the Vecs as they are.
	asVec := func(vec emit.Address) emit.Address { return emit.Address{Pointer: "samples", Re: vec.Re, Im: vec.Im} }
	kernel("saveRows", "g grid", 8, func(vec emit.Address, _ int) { g.Store(asVec(vec), g.Load(vec)) })
	kernel("restoreRows", "g grid", 8, func(vec emit.Address, _ int) { g.Store(vec, g.Load(asVec(vec))) })
}

// transpose emits: lane j of row i of dst = lane i of row j of src. They must not overlap.
//
// The rows of one side may be a power of two apart, and then a cache holds only eight of them.
// So it finishes with each group of that side's rows before it turns to the next.
func (g gen) transpose() {
	groups := 16 / g.Lanes
	g.Kernel("transposeRows", "dst, src square", func() {
		g.Block(fmt.Sprint("for n := range uint(", 2*groups*groups, ")"), func() {
			g.Line("s, d, part := n/%d%%%d, n%%%[2]d, n/%[2]d%%2*half", 2*groups, groups)
			g.Line("if src.rows == &inOrder {\ns, d = d, s\n}")
			g.Line("from, to := unsafe.Add(unsafe.Pointer(src.panel), part+%d*d), unsafe.Add(unsafe.Pointer(dst.panel), part+%[1]d*s)", g.Bytes())
			g.Line("fromRows, toRows := (*[%d]int32)(src.rows[%[1]d*s:]), (*[%[1]d]int32)(dst.rows[%[1]d*d:])", g.Lanes)
			rows := make([]string, g.Lanes)
			for i := range rows {
				rows[i] = g.Let("*(*Vf)(unsafe.Add(from, int(fromRows[%d])*VecBytes))", i)
			}
			for i, row := range g.Transpose(rows) {
				g.Line("*(*Vf)(unsafe.Add(to, int(toRows[%d])*VecBytes)) = %s", i, row)
			}
		})
	})
}
