package signal

import (
	"math"
	"testing"
)

func TestChannelsOversampledByTwoAreNotTakenForRealSamples(t *testing.T) {
	for factor, want := range map[string]float64{"2/1": 1400.3, "1/1": 1399.8, "": 1399.8} {
		m := Meta{Kind: Spectrum, Coding: Complex64, Samples: 100, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 1, Rate: 2e6, Header: map[string]string{"OS_FACTOR": factor}}
		if got := m.SkyMHz(0, 15); math.Abs(got-want) > 1e-9 {
			t.Errorf("with OS_FACTOR %q, the bin is at %g MHz, want %g", factor, got, want)
		}
	}
}
