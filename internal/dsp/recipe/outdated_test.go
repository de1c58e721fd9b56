package recipe

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestAResultIsOutdatedOnlyIfALaterDefinitionMayHaveCorrectedIt(t *testing.T) {
	const par = "PSRJ J0900-4500\nF0 640.1\nDM 1.25\n"
	for name, c := range map[string]struct {
		args   Args
		bits   int
		gapped bool
		// sound is the first definition whose result stays current.
		sound int
	}{
		"plain voltages":            {sound: 3},
		"finer channels":            {args: Args{Output: signal.Filterbank, Channels: 8}, sound: 4},
		"a profile beside gaps":     {args: Args{Output: signal.Profile}, gapped: true, sound: 5},
		"a far reference":           {args: Args{Reference: "2000"}, sound: 5},
		"an ephemeris":              {args: Args{Par: par}, sound: 5},
		"an ephemeris with DMX":     {args: Args{Par: par + "DMX_0001 0.02\n"}, sound: 6},
		"2-bit samples":             {bits: 2, sound: 6},
		"a search":                  {args: Args{Op: Search}, sound: 6},
		"a response beside gaps":    {args: Args{Op: Filter}, gapped: true, sound: 6},
		"a response and no gaps":    {args: Args{Op: Filter}, sound: 3},
		"a part of a gapped band":   {args: Args{Selection: Selection{Band: "1399:1401"}}, gapped: true, sound: 6},
		"interference behind an RM": {args: Args{Interference: Interference{SK: true}, Polarimetry: Polarimetry{RM: 5}}, sound: 6},
	} {
		input := signal.Meta{Coding: signal.Coding{Bits: c.bits}, NChan: 1, FreqMHz: 1400, BWMHz: 16}
		for c.args.Definition = FirstDefinition; c.args.Definition <= Definition; c.args.Definition++ {
			if got := c.args.Outdated(input, c.gapped); got != (c.args.Definition < c.sound) {
				t.Errorf("%s, by definition %d: outdated is %t", name, c.args.Definition, got)
			}
		}
	}
}
