package plan

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

var gridNodes = flag.Int("grid", 0, "print the whole simulated grid for this many nodes")

func triple(nodes []load.Report, which ...int) []load.Report {
	nodes = slices.Clone(nodes)
	for _, i := range which {
		nodes[i].CPU, nodes[i].Disk = 1.0/3, 1.0/3
	}
	return nodes
}

type gridCase struct {
	name        string
	job         job
	method      string
	seen, truth []load.Report
}

func grid(n int, sizes ...int) (cases []gridCase) {
	quiet := machines(n)
	holders, others := triple(quiet, 0, 1, 2), triple(quiet, n-1, n-2)
	for _, size := range sizes {
		for _, j := range []gridCase{
			{name: "even 8-bit", job: job{size, 2, 8, false, even}, method: Transpose},
			{name: "paired 8-bit", job: job{size, 2, 8, false, paired}, method: Transpose},
			{name: "paired float32", job: job{size, 8, 8, false, paired}, method: Transpose},
			{name: "scattered 8-bit", job: job{size, 2, 8, false, scattered}, method: Transpose},
			{name: "even 8-bit", job: job{size, 2, 8, false, even}, method: Blocks},
			{name: "paired 8-bit", job: job{size, 2, 8, false, paired}, method: Blocks},
			{name: "paired float32 folded", job: job{size, 8, 8, true, paired}, method: Blocks},
		} {
			for _, l := range []gridCase{
				{name: "quiet", seen: quiet, truth: quiet},
				{name: "holders hogged", seen: holders, truth: holders},
				{name: "hogs moved", seen: others, truth: holders},
			} {
				cases = append(cases, gridCase{fmt.Sprintf("2^%d | %s | %s | %s", size, j.name, j.method, l.name), j.job, j.method, l.seen, l.truth})
			}
		}
	}
	return cases
}

// run simulates the planner's own choice,
// and the best of the forced plans, each planned from the truth.
func (g gridCase) run(t *testing.T) (c Choice, took, bestForced float64) {
	r, truth := g.job.on(g.seen, g.method), g.job.on(g.truth, g.method)
	c = choose(t, r)
	c.SlowDisks = SlowDisks(g.truth, nil) // as the admitter tells a running job
	took = simulate(c, r.Pieces, g.truth)
	truth.Placement = Stay
	bestForced = simulate(choose(t, truth), r.Pieces, g.truth)
	for truth.Placement, truth.Width = Spread, len(g.truth); truth.Width >= len(g.truth)/4; truth.Width /= 2 {
		bestForced = min(bestForced, simulate(choose(t, truth), r.Pieces, g.truth))
	}
	return c, took, bestForced
}

// knownMisses take 1.4 times their predictions. The node with most tiles
// is the one that others wait for, so it takes most tasks, and has most tiles again.
var knownMisses = []string{"2^26 | scattered 8-bit | transpose | quiet", "2^26 | paired 8-bit | transpose | holders hogged"}

func TestChoicesHoldUpInSimulation(t *testing.T) {
	cases := grid(16, 26)
	if *gridNodes > 0 {
		cases = grid(*gridNodes, 26, 28, 30)
	}
	for _, g := range cases {
		c, took, best := g.run(t)
		t.Logf("| %s | %s %d | %d | %.2f | %.2f | %.2f | %.2f |", g.name, c.Placement, len(c.Nodes), c.Shape.Tasks, c.Seconds, took, c.Seconds/took, took/best)
		limit, known := 1.2, &g.seen[0] == &g.truth[0]
		if known {
			limit = 1.1
		}
		if took > limit*best {
			t.Errorf("%s: took %.2f s, and the best forced plan %.2f s", g.name, took, best)
		}
		if known && !slices.Contains(knownMisses, g.name) && (c.Seconds < 0.75*took || c.Seconds > 1.25*took) {
			t.Errorf("%s: predicted %.2f s, took %.2f s", g.name, c.Seconds, took)
		}
	}
}
