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
	// The first definition counted no leap second, so it reached the later block's phases a second early.
	for definition, early := range map[int]float64{Definition: 0, FirstDefinition: 1} {
		args := Args{Op: Dedisperse, DMs: []float64{0}, Edges: Wrap, Output: signal.Profile, Polyco: text, Definition: definition}
		fold := mustResolve(t, args, m).Results[0].Detection.Fold
		for second := range int64(8) {
			seconds := float64(671 + second)
			if second >= 4 {
				seconds += early
			}
			phase, _, _ := fold.Piece(second * 16e6)
			if off := math.Remainder(float64(phase)/(1<<64)-1.25*seconds, 1); math.Abs(off) > 1e-8 {
				t.Errorf("by definition %d, after %d s the phase is off by %g turns", definition, second, off)
			}
		}
	}
}

func TestATrimCountsALeapSecond(t *testing.T) {
	m := voltages(100, 1, 1, 1<<24)
	args := Args{Op: Dedisperse, DMs: []float64{600}}
	head := mustResolve(t, args, m).Results[0].Meta.Start.Sub(m.Start)
	m.Start = signal.FromMJD(57753, 86399)
	day, seconds := mustResolve(t, args, m).Results[0].Meta.Start.MJD()
	if day != 57754 || math.Abs(seconds-(head-2)) > 1e-9 {
		t.Errorf("%g s after 23:59:59 the result starts on day %d at %g s", head, day, seconds)
	}
}
