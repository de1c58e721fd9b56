package subbands

import (
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Series and results are packed in blocks that share a scale. The worst signal for both is a pulse that is
// hardly dispersed, beside samples that are half a step of that scale.
func TestALonePulseKeepsTheTolerance(t *testing.T) {
	for _, at := range []int{5000, 5016, 5033} {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			in := record(band(1<<15, 1, 1, signal.Complex64), 0, 0)
			samples := signal.As[complex64](in.Data)
			clear(samples)
			for i := at - 64; i < at+64; i++ {
				samples[i] = 1 + 1i
			}
			samples[at] = 1 << 24
			r := resolve(t, recipe.Args{DMs: []float64{1e-9}, Edges: recipe.Wrap}, in.Meta)
			verify(t, force(t, r, flow.Shape{Tasks: 8, TaskMemory: 64 << 20}, layout{1, 64, 384, true, 0}), in)
		})
	}
}
