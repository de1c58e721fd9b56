package recipe

import (
	"math"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestAFoldKeepsItsPhaseAcrossALeapSecond(t *testing.T) {
	// The blocks' middles are 675 s of the clock either side of midnight, and so 1351 s apart.
	const text = "a b c 57753.9921875\n0 1.25 7 30 1 1400\n0\na b c 57754.0078125\n1688.75 1.25 7 30 1 1400\n0\n"
	m := voltages(1400, 16, 1, 8*16e6)
	m.Start = signal.FromMJD(57753, 86396)
	result := mustResolve(t, Args{Op: Dedisperse, DMs: []float64{0}, Edges: Wrap, Output: signal.Profile, Polyco: text}, m).Results[0]
	for second := range int64(8) {
		phase, _, _ := result.Detection.Fold.Piece(second * 16e6)
		if off := math.Remainder(float64(phase)/(1<<64)-1.25*float64(671+second), 1); math.Abs(off) > 1e-8 {
			t.Errorf("after %d s the phase is off by %g turns", second, off)
		}
	}
}
