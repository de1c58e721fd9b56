package plan

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

func oneCoreMachines(n int) []load.Report {
	nodes := rentedMachines(n)
	for i := range nodes {
		nodes[i].Cores = 1
	}
	return nodes
}

func TestALoneTransposeIsNoWiderThanACoreCanBear(t *testing.T) {
	for log2, want := range map[int][2]int{30: {64, 64}, 33: {128, 256}} {
		c := choose(t, job{log2, 2, 8, false, even}.on(oneCoreMachines(1000), Transpose))
		if width := len(c.Nodes); width < want[0] || width > want[1] {
			t.Errorf("2^%d samples get %d nodes", log2, width)
		}
	}
}

func TestAQueueOfRivalsNarrowsATranspose(t *testing.T) {
	r := job{28, 2, 8, false, even}.on(oneCoreMachines(75), Transpose)
	alone := choose(t, r)
	r.Admitted = []Admitted{{alone.Nodes, alone.Seconds, alone.Memory}}
	r.Queued = slices.Repeat([]int64{alone.Memory}, 7)
	if c := choose(t, r); len(alone.Nodes) < 64 || len(c.Nodes) != 16 {
		t.Errorf("it takes %d nodes alone, and %d before a queue", len(alone.Nodes), len(c.Nodes))
	}
}
