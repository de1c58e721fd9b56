// Command gen writes the kernel of package detect.
package main

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/emit"
)

func main() { emit.Main("detect", sumRuns) }

// sumRuns emits the kernel of SumRuns. masks points just past some words of all ones, to as many zeros.
func sumRuns(e *emit.Emitter) {
	e.Kernel("sumRuns", "dst, values, masks unsafe.Pointer, ends []int32", func() {
		e.Line("var sums [%d]Vf\nfrom := 0", e.Lanes)
		e.Block("for len(ends) > 0", func() {
			e.Line("some := ends[:min(len(ends), len(sums))]")
			e.Block("for i, to := range some", func() {
				e.Line("p, odd := unsafe.Add(values, 4*from), (int(to)-from)&%d", e.Lanes-1)
				e.Line("last := unsafe.Add(values, 4*(int(to)-odd))")
				e.Line("sum := %s", e.Op("BitsToFloat32", e.Op("And", emit.Mem("Vu", "last", 0), emit.Mem("Vu", "unsafe.Add(masks, -4*odd)", 0))))
				e.Block(fmt.Sprintf("for ; p != last; p = unsafe.Add(p, %d)", e.Bytes()), func() {
					e.Line("sum = %s", e.Op("Add", "sum", emit.Mem("Vf", "p", 0)))
				})
				e.Line("sums[i], from = sum, int(to)")
			})
			e.Line("%s = %s", emit.Mem("Vf", "dst", 0), e.Reduce("Add", func(i int) string { return e.Let("sums[%d]", i) }))
			e.Step(e.Bytes(), "dst")
			e.Line("ends = ends[len(some):]")
		})
	})
}
