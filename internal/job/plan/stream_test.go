package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// stream plans the jobs of users who each submit again when their job ends, on
// one-core machines. It returns the later jobs' mean width, and the node-seconds
// for which each would hold its nodes if it had them to itself.
func stream(t *testing.T, nodes, users int) (width, held float64) {
	random := rand.New(rand.NewPCG(5, 6))
	reports := machines(nodes)
	for i := range reports {
		reports[i].Cores, reports[i].Rates = 1, rented
	}
	r := job{26, 2, 8, false, even}.on(reports, Transpose)
	r.SecondCopy = Sent
	for k := range 3 * users {
		r.Seed = random.Uint64()
		c := choose(t, r)
		if r.Admitted = append(r.Admitted, Admitted{c.Nodes, c.Seconds * random.Float64(), c.Memory}); len(r.Admitted) == users {
			r.Admitted = slices.Delete(r.Admitted, 0, 1)
		}
		if k >= 2*users {
			alone := c.Seconds
			for _, st := range c.Stages {
				alone -= st.Predicted.Queue
			}
			width, held = width+float64(len(c.Nodes)), held+alone*float64(len(c.Nodes))
		}
	}
	return width / float64(users), held / float64(users)
}

func TestAFullClusterIsUsedAsWellAsASmallOne(t *testing.T) {
	_, small := stream(t, 16, 2)
	if width, large := stream(t, 160, 20); small/large < 0.9 {
		t.Errorf("a job holds %.1f node-seconds on %.0f nodes, against %.1f on a small cluster", large, width, small)
	}
}
