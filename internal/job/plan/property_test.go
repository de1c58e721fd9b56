package plan

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

func voltages(log2 int, dm float64, place mirror) dedispersion {
	return dedispersion{log2, 1, 1, dm, signal.Voltage, place}
}

// unequal returns rented machines whose rates each differ by up to some factor.
func unequal(n int, factor float64, random *rand.Rand) []load.Report {
	nodes := rentedMachines(n)
	for i := range nodes {
		for _, rate := range rateFields(&nodes[i].Rates) {
			*rate *= math.Pow(factor, random.Float64()-0.5)
		}
		nodes[i].CPU = 1 - random.Float64()/2
	}
	return nodes
}

// A slow node does a small share, which is still better than none.
func TestALongJobTakesEveryIdleNode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 8 {
		for _, c := range []struct {
			nodes int
			job   dedispersion
		}{{15, voltages(30, 45, even)}, {15, voltages(30, 315, even)}, {75, voltages(33, 71, even)}} {
			if got, e, _ := best(c.job.on(t, unequal(c.nodes, 4, random))); len(got.Nodes) < c.nodes {
				t.Fatalf("it takes %d nodes of %d:\n%s", len(got.Nodes), c.nodes, e.Text())
			}
		}
	}
}

// After a job on a packed signal, only its holders have shown what a link can do.
func TestIdleLinksAreNotTakenForSlowOnes(t *testing.T) {
	for _, n := range []int{15, 75} {
		nodes := rentedMachines(n)
		want := choose(t, voltages(30, 45, paired).on(t, nodes))
		for i := range nodes {
			nodes[i].Rates.Wire *= 6 / float64(n)
			if nodes[i].Reached = nodes[i].Rates.Wire; i < 6 {
				nodes[i].Reached = rented.Wire
			}
		}
		got := choose(t, voltages(30, 45, paired).on(t, nodes))
		if got.Method != want.Method || len(got.Nodes) != len(want.Nodes) || got.Seconds > 1.1*want.Seconds {
			t.Errorf("%s on %d nodes in %.1f s, not %s on %d in %.1f s", got.Method, len(got.Nodes), got.Seconds, want.Method, len(want.Nodes), want.Seconds)
		}
	}
}

func TestASlowLinkIsBelieved(t *testing.T) {
	nodes := rentedMachines(15)
	nodes[3].Rates.Wire /= 10
	if c := choose(t, voltages(30, 45, even).on(t, nodes)); c.Worker(3, 2, false).Speed > 0.5 {
		t.Errorf("its node is given %.2f of a usual share", c.Worker(3, 2, false).Speed)
	}
}

func TestASlowerClusterCutsAJobNoFiner(t *testing.T) {
	for _, d := range []dedispersion{voltages(28, 10, even), {28, 1, 1, 71, signal.Profile, even}} {
		nodes := rentedMachines(15)
		usual := choose(t, d.on(t, nodes))
		for i := range nodes {
			for _, rate := range rateFields(&nodes[i].Rates) {
				*rate /= 8
			}
		}
		if slow := choose(t, d.on(t, nodes)); slow.Shape.Tasks > usual.Shape.Tasks {
			t.Errorf("%s: %d tasks became %d", d.output, usual.Shape.Tasks, slow.Shape.Tasks)
		}
	}
}

func TestSharesEndTogether(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		p, nodes, longest := &pricer{burdens: make([]burden, 20), share: make([]float64, 20)}, random.Perm(20)[:1+random.IntN(20)], 0.0
		for _, i := range nodes {
			draw := func(mean float64) usage {
				return usage{}.plus(mean, usage{random.ExpFloat64(), random.ExpFloat64(), random.ExpFloat64(), random.ExpFloat64()})
			}
			p.burdens[i].own, p.burdens[i].serving = draw(50), draw(1)
			longest = max(longest, p.burdens[i].serving.most())
		}
		p.divide(nodes, longest)
		sum, first, last := 0.0, math.Inf(1), 0.0
		for _, i := range nodes {
			u := p.burdens[i].serving.plus(p.share[i], p.burdens[i].own)
			ends := u.most()
			sum, first, last = sum+p.share[i], min(first, ends), max(last, ends)
		}
		if math.Abs(sum-1) > 1e-9 || last > 1.01*max(first, longest) {
			t.Fatalf("shares sum to %v, and end from %v to %v", sum, first, last)
		}
	}
}

// A node that waits for rows splits few, and so has few series to join.
func TestAStretchIsSplitAndJoinedByOneNode(t *testing.T) {
	nodes := rentedMachines(12)
	for i := range nodes {
		nodes[i].Rates.Wire = 10e6
	}
	r := voltages(30, 45, func(k, _ int, _ *rand.Rand) [2]int { return paired(k/32, 0, nil) }).on(t, nodes)
	r.SecondCopy, r.Width = Computed, 12
	c := choose(t, r)
	if holder, other := c.Worker(0, 2, false).Speed, c.Worker(11, 2, false).Speed; holder < 2*other {
		t.Errorf("a holder gets %.2f of a usual share, and another %.2f", holder, other)
	}
	split, join := c.Stages[2].Predicted, c.Stages[3].Predicted
	r.Width, r.Placement = 0, Stay
	stay := choose(t, r).Stages
	if a, b := split.CPU/stay[2].Predicted.CPU, join.CPU/stay[3].Predicted.CPU; b < 0.8*a {
		t.Errorf("six more nodes leave the holders %.2f of the splits, but %.2f of the joins", a, b)
	}
}
