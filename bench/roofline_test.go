package bench

import (
	"math"
	"testing"

	"github.com/kestrel-ridge/chirpdb/bench/probe"
)

func TestRooflineOfSeventyFiveSlowLinks(t *testing.T) {
	rates := probe.Rates{Wire: 75 * 144e6, Write: 75 * 2e9, WireProcessor: 150 / 5e-9, Split: 150 / 3e-9, Voltages: 150 / 8e-9, Power: 150 / 5e-9}
	even := Work{Samples: 1 << 33, Sweep: 1 << 25, DMs: 1, InputBytes: 2 << 33, ResultBytes: 8 << 33, Nodes: 75, Holders: 75}
	long, packed, profile := even, even, even
	long.Sweep, packed.Holders, profile.Detected, profile.ResultBytes = 1<<28, 6, true, 8<<20
	for name, c := range map[string]struct {
		Work
		seconds, bytes float64
	}{"even": {even, 1.42, 0.55}, "long": {long, 3.49, 4.4}, "packed": {packed, 18.3, 10.4}, "profile": {profile, 0.46, 0}} {
		got := c.Roofline(rates)
		if math.Abs(got.Seconds()/c.seconds-1) > 0.02 || math.Abs(got.WireBytes-c.bytes) > 0.1 {
			t.Errorf("%s: %v, want %g s and %g bytes a sample", name, got, c.seconds, c.bytes)
		}
	}
}
