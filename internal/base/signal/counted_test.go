package signal

import "testing"

func TestOnlyASweptGapOfDedispersedVoltagesCountsBeyondAnEnd(t *testing.T) {
	recording := Meta{Kind: Voltage, Coding: Complex64, Samples: 100, NChan: 1, NPol: 1, FreqMHz: 400, BWMHz: 1}
	dedispersed := recording
	dedispersed.Dedispersed = &Dedispersion{DM: 1}
	plain, swept, clipped := Gap{Streams: 1, From: 90, To: 120}, Gap{Streams: 1, From: 90, To: 120, Swept: true}, Gap{Streams: 1, From: 90, To: 100}
	for _, c := range []struct {
		m            Meta
		stored, want Gap
	}{{dedispersed, swept, swept}, {dedispersed, plain, clipped}, {recording, swept, clipped}} {
		if got, ok := c.m.Counted(c.stored); !ok || got != c.want {
			t.Errorf("%+v counts as %+v, not %+v", c.stored, got, c.want)
		}
	}
}
