package fine

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// No kernel runs while a program is built, so any processor can build it for any width.
func TestTheCutDoesNotDependOnTheWidthOfVectors(t *testing.T) {
	defer func(own int) { lanes, rowBytes = own, 8*own }(lanes)
	in := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 22, NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 16, Rate: 16e6}
	for dm := 1.0; dm < 500; dm *= 1.5 {
		r, err := recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMs: []float64{dm}, Output: signal.Filterbank, Channels: 32}, in, nil)
		if err != nil {
			t.Fatal(err)
		}
		cuts := map[uint64]int{}
		for _, width := range []int{1, 4, 8, 16} {
			lanes, rowBytes = width, 8*width
			program, err := New(r, flow.Shape{Tasks: 10, TaskMemory: 1 << 26})
			if err != nil {
				t.Fatal(err)
			}
			cuts[flow.CutOf(program)] = width
		}
		if len(cuts) != 1 {
			t.Errorf("at DM %g these widths cut the job differently: %v", dm, cuts)
		}
	}
}
