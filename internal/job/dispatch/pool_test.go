package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
)

func loanOf(waits map[int]float64, nodes ...int) Advised {
	return Advised{Loan: admit.Loan{Due: time.Unix(1, 0), Lent: nodes, Waits: waits}}
}

func TestARunKeepsItsInvariantsWhateverItIsLent(t *testing.T) {
	for seed := range uint64(200) {
		troubled(t, seed, func(g *rig) {
			if node := g.random.IntN(g.nodes + 2); g.random.IntN(20) == 0 {
				g.step(loanOf(map[int]float64{g.random.IntN(g.nodes): g.random.Float64()}, node))
			}
		})
	}
}

func TestLentNodesWorkInThisRunAndTheNext(t *testing.T) {
	g := newRig(t, shape{nodes: 2, tasks: 200, stretches: true}, 1)
	g.until(g.hasStored, nil)
	g.step(loanOf(nil, 2, 3))
	g.finish()
	g.require(len(g.done[2]) > 20 && len(g.done[3]) > 20, "they did %d and %d tasks", len(g.done[2]), len(g.done[3]))
	g.begin(g.history, false)
	g.require(slices.Equal(g.Nodes(), []int{0, 1, 2, 3}), "the next run has %v", g.Nodes())
}

func TestTasksLeaveANodeThatAnotherJobHas(t *testing.T) {
	done := func(waits map[int]float64) int {
		g := newRig(t, shape{nodes: 4, tasks: 80, stretches: true}, 1)
		g.step(Turn{})
		g.step(loanOf(waits))
		g.finish()
		return len(g.done[1])
	}
	if free, taken := done(nil), done(map[int]float64{1: 1000}); 4*taken > free {
		t.Errorf("the node does %d tasks, and %d when it is free", taken, free)
	}
}
