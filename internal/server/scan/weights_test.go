package scan

import (
	"math"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestTheScatterOfWeightedSamplesDoesNotDependOnHowTheyAreCut(t *testing.T) {
	row, weights := []float32{21, 18, 25, 9, 12, 3, 20}, []float32{1, 1, 1, 0.5, 0.25, 0.125, 1}
	for _, kind := range []signal.Kind{signal.Voltage, signal.Filterbank} {
		meta := signal.Meta{Kind: kind, Coding: signal.Float32}
		whole := measureValid(row, weights, signal.Box{}, meta)
		for cut := 1; cut < len(row); cut++ {
			m := measureValid(row[:cut], weights[:cut], signal.Box{}, meta)
			if m.merge(measureValid(row[cut:], weights[cut:], signal.Box{}, meta)); math.Abs(m[scatter]-whole[scatter]) > 1e-9 {
				t.Errorf("a %s cut at %d has the scatter %g, and whole %g", kind, cut, m[scatter], whole[scatter])
			}
		}
	}
}
