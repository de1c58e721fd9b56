package recipe

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestAStoredProfileResolvesThoughItsPolycoIsRefusedToNewJobs(t *testing.T) {
	input := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: 1 << 16, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 1, Rate: 1e6,
		Start: signal.FromMJD(60370, 43200), Header: map[string]string{"SOURCE": "B1919+21", "TELESCOPE": "DE601"}}
	args := Args{Op: Dedisperse, DMs: []float64{0}, Output: signal.Profile, Definition: Definition,
		Polyco: "1920+21 1-Mar-24 120000.00 60370.5 48.9 0.0 -7.0\n1000.25 44.0 t 60 1 1400\n0.0\n"}
	if _, err := Resolve(args, input, nil); err == nil {
		t.Error("a new job took another pulsar's polyco")
	}
	if _, err := Resolve(args.AsFolded(input), input, nil); err != nil {
		t.Error(err)
	}
}
