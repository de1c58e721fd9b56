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
