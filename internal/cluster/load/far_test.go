package load

import (
	"slices"
	"testing"
	"time"
)

func TestSlowPeersAreFound(t *testing.T) {
	var d distances
	for range 5 {
		for peer, ms := range []time.Duration{10, 22, 12, 90, 100, 120} {
			d.reply(peer, 1e6, ms*time.Millisecond)
		}
		d.closeSpan(0.5)
	}
	if far, rate := d.report(); !slices.Equal(far, []int{3, 4, 5}) || !near(rate, 6e6) {
		t.Errorf("%v, at %.0f bytes a second", far, rate)
	}
}
