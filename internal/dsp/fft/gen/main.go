// Command gen writes the kernels of package fft.
package main

import "github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"

const vecBytes, half = emit.VecBytes, emit.VecBytes / 2

type gen struct{ *emit.Emitter }

func main() {
	emit.Main("fft", func(e *emit.Emitter) {
		g := gen{e}
		for _, radix := range []int{2, 3, 4, 5, 8} {
			g.pass(radix)
		}
		g.multiply()
		g.twiddleSquare()
		g.rotate()
		g.ramps()
		g.chirpPhases()
		g.dot()
		g.inner()
		g.addPowers()
		g.runSquares()
		g.weighBlocks()
		g.filterTaps()
		g.grids()
		g.transpose()
		g.packBlocks()
		g.unpackBlocks()
		g.innerPacked()
		for _, bits := range []int{16, 8} {
			g.packNarrow(bits)
			g.unpackNarrow(bits)
		}
	})
}

// load loads the vector of a Vec that p points to, and store stores it.
func (g gen) load(p string) emit.Cx     { return g.Load(g.Vec(p, 0)) }
func (g gen) store(p string, x emit.Cx) { g.Store(g.Vec(p, 0), x) }

func (g gen) floats(p string, offset int) string { return g.Let("%s", emit.Mem("Vf", p, offset)) }
func (g gen) words(p string, offset int) string  { return g.Let("%s", emit.Mem("Vu", p, offset)) }

// broadcast returns a complex64 in every lane.
func (g gen) broadcast(z string) emit.Cx {
	return emit.Cx{Re: g.Let("BroadcastVf(real(%s))", z), Im: g.Let("BroadcastVf(imag(%s))", z)}
}

// eachVec emits body for each vector of n Vecs, at which all the pointers point.
func (g gen) eachVec(n string, body func(), pointers ...string) {
	g.Block("for range "+n, func() {
		g.EachVector(body, pointers...)
		g.Step(vecBytes, pointers...)
	})
}

// total declares a variable for a complex sum, from zero.
func (g gen) total(name string) emit.Cx {
	g.Line("var %sRe, %[1]sIm Vf", name)
	return emit.Cx{Re: name + "Re", Im: name + "Im"}
}

func (g gen) set(variable, x emit.Cx) {
	g.Line("%s, %s = %s, %s", variable.Re, variable.Im, x.Re, x.Im)
}
