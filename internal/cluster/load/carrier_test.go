package load

import (
	"math"
	"testing"
)

func TestATunnelIsNotAHog(t *testing.T) {
	var c carrier
	if got := c.cost(1, 0, 0.25); got != 0 {
		t.Errorf("an idle link cost %v", got)
	}
	for range 10 {
		c.cost(1, 400e6, 0.25+1)
	}
	// Half the traffic, and a hog on one more core.
	if got := c.cost(1, 200e6, 0.25+0.5+1); math.Abs(got-0.5) > 1e-9 {
		t.Errorf("the tunnel is charged %v cores, not 0.5", got)
	}
}

func TestATunnelMakesSocketsDearerButNotFiles(t *testing.T) {
	s := newSpeeds()
	s.transfer(Fetch, 1e9)
	s.transfer(Write, 10e9)
	s.closeSpan(&counters{}, &counters{ownCPU: 1 + 10*DiskPass, received: 1e9}, 4)
	var r Rates
	if r.Handle, r.Carried = s.handling(); !near(r.Handle, 2e8) || !near(r.Handle/FileShare(r), 1e9/DiskPass) {
		t.Errorf("%+v", r)
	}
}
