package recipe

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestWhatIsDerivedIsKeptOnlyForTheSameRecipe(t *testing.T) {
	input := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 16, NChan: 4, NPol: 1, FreqMHz: 1400, BWMHz: 4, Rate: 1e6}
	r, err := Resolve(Args{Op: Dedisperse, DMs: []float64{10}, Output: signal.Profile, Period: 0.01}, input, nil)
	if err != nil {
		t.Fatal(err)
	}
	first, changed := r.Voltages(), *r
	if r.Voltages() != first || changed.Voltages() == first {
		t.Error("a recipe should keep its voltages, and a copy should not share them")
	}
	if err := r.SetGaps(nil); err != nil || r.Voltages() == first {
		t.Errorf("they were kept past a change of gaps: %v", err)
	}
}
