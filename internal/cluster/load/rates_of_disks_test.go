package load

import "testing"

func TestASlowLinkIsNotTakenForASlowDisk(t *testing.T) {
	for fetched, want := range map[float64]float64{20e6: Prior().Write, 200e6: 30e6} {
		var m Monitor
		m.meters[Store].samples, m.meters[Fetch].samples = []float64{15e6}, []float64{fetched}
		if got := m.rates().Write; got != want {
			t.Errorf("with fetches at %g, writes run at %g", fetched, got)
		}
	}
}
