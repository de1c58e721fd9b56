package plan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

func rentedMachines(n int) []load.Report {
	nodes := machines(n)
	for i := range nodes {
		nodes[i].Rates = rented
	}
	return nodes
}

// The planner is told nothing, so the scheduler alone must keep the pace.
func TestOneSlowNodeCostsLittleInSimulation(t *testing.T) {
	quiet := rentedMachines(16)
	for _, log2 := range []int{28, 30} {
		for _, method := range []string{Blocks, Transpose} {
			r := job{log2, 2, 8, false, even}.on(quiet, method)
			r.SecondCopy = Computed
			c := choose(t, r)
			usual := simulate(c, r.Pieces, quiet)
			var ratios []float64
			for _, slow := range [][2]float64{{1.0 / 3, 1}, {1, 0.025}, {1, 0.01}} {
				nodes := slices.Clone(quiet)
				nodes[5].CPU, nodes[5].Disk = slow[0], slow[1]
				ratios = append(ratios, simulate(c, r.Pieces, nodes)/usual)
			}
			t.Logf("2^%d %s %d tasks: %.2f s, %.2f", log2, method, c.Shape.Tasks, usual, ratios)
			if slices.Max(ratios) > 1.5 {
				t.Errorf("2^%d by %s: a hog and two slow disks make it %.2f times as long", log2, method, ratios)
			}
		}
	}
}

// Pulled tasks let a slow node do its little part, so noise in the reports of a
// few nodes is no reason to leave them out.
func TestAnEvenSignalKeepsItsHolders(t *testing.T) {
	random, narrowed := rand.New(rand.NewPCG(1, 1)), 0
	for range 100 {
		nodes := machines(4)
		for i := range nodes {
			n := &nodes[i]
			n.Machine, n.Pool, n.Cores, n.CPU = 1, uint64(i+1), 8, 0.3+0.7*random.Float64()
			n.Rates = load.Rates{Compute: 0.3, Handle: 5e8, Read: 4e9, Write: 1e9 + 2e9*random.Float64()}
		}
		c := choose(t, job{28, 2, 8, false, even}.on(nodes, Blocks))
		if len(c.Nodes) < len(nodes) {
			narrowed++
		}
		if c.Shape.Twice {
			t.Fatal("a second copy is computed to spare a wire that is not there")
		}
	}
	if narrowed > 5 {
		t.Errorf("%d of 100 jobs left a holder out", narrowed)
	}
}

// On real machines the holders sent twice as fast as the learnt rate, and then 8
// nodes took 10.1 s and 32 took 6.5.
func TestAPackedSignalGetsMoreNodesThanJustKeepUp(t *testing.T) {
	r := job{30, 8, 8, false, paired}.on(rentedMachines(75), Blocks)
	r.Placement = Spread
	if c := choose(t, r); len(c.Nodes) < 16 {
		t.Errorf("%d nodes", len(c.Nodes))
	}
}
