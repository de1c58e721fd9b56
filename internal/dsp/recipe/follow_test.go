package recipe

import (
	"fmt"
	"strings"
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
	args.Definition, args.Par = 2, "PSR B1919+21\nF0 44\nDM 48.9\n"
	if r, err := Resolve(args.ToFoldAgain(input, input), input, nil); err != nil || r.Args.Par != args.Par {
		t.Errorf("it can't be folded again with its ephemeris: %v", err)
	}
}

func TestAFoldWhosePhaseWouldJumpIsRefused(t *testing.T) {
	// The input lasts for a minute on each side of MJD 60370.5. The pulsar turns a whole number of times in 0.01 days.
	input := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: 120_000, NChan: 1, NPol: 1, FreqMHz: 430, BWMHz: 0.001, Rate: 1000,
		Start: signal.FromMJD(60370, 43140)}
	block := func(mjd, phase, mhz float64) string {
		return fmt.Sprintf("1937+21 1-Mar-24 120000.00 %.3f 71.0 0.0 -7.0\n%g 44.0 1 60 1 %g\n0.0\n", mjd, phase, mhz)
	}
	for name, c := range map[string]struct{ polyco, refusal string }{
		"two frequencies":              {block(60370.5, 0.25, 430) + block(60370.5, 0.251, 1410), "one frequency"},
		"one frequency after another":  {block(60370.48, 0.25, 430) + block(60370.52, 0.251, 0), "one frequency"},
		"two runs for one time":        {block(60370.5, 0.25, 430) + block(60370.5, 0.251, 430), "one run"},
		"one run after another":        {block(60370.48, 0.25, 430) + block(60370.52, 0.35, 430), "one run"},
		"two frequencies that agree":   {block(60370.5, 0.25, 430) + block(60370.5, 7.25, 1410), ""},
		"neighbours with loose fits":   {block(60370.48, 0.25, 430) + block(60370.52, 0.251, 430), ""},
		"another frequency, a day off": {block(60370.5, 0.25, 430) + block(60371.5, 0.35, 1410), ""},
	} {
		args := Args{Op: Dedisperse, DMs: []float64{0}, Output: signal.Profile, Definition: Definition, Polyco: c.polyco}
		if _, err := Resolve(args, input, nil); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s gave %v, want %q", name, err, c.refusal)
		}
	}
}

func TestASecondPulsarIsVerifiedUnderTheNameThatItWasGiven(t *testing.T) {
	input := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: 1 << 16, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 1, Rate: 1e6,
		Start: signal.FromMJD(60370, 43200), Header: map[string]string{"SOURCE": "J1939+2449"}}
	args := Args{Op: Dedisperse, DMs: []float64{0}, Output: signal.Profile, Definition: Definition, Pulsar: "J1939+2134",
		Polyco: "1937+21 1-Mar-24 120000.00 60370.5 71.0 0.0 -7.0\n1000.25 44.0 1 60 1 1400\n0.0\n"}
	for _, args := range []Args{args, args.AsFolded(input)} {
		r, err := Resolve(args, input, nil)
		if err != nil {
			t.Fatal(err)
		}
		if source := r.Results[0].Meta.Header["SOURCE"]; source != "J1939+2134" {
			t.Errorf("its source is %s", source)
		}
	}
}
