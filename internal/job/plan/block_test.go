package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBlocksStayWholeOnAFullClusterOfAnySize(t *testing.T) {
	for _, nodes := range []int{75, 300, 1000} {
		random := rand.New(rand.NewPCG(7, 8))
		r := job{26, 2, 8, false, even}.on(rentedMachines(nodes), Transpose)
		r.Width, r.Spared = 16, Spared(first(6), nodes, 2)
		for range nodes / 4 {
			for i := range r.Nodes {
				r.Nodes[i].CPU = 1 - 0.3*random.Float64()
			}
			r.Seed = random.Uint64()
			c := choose(t, r)
			if len(r.Admitted) < manyJobs { // these begin a fresh cluster's blocks
				c.Nodes = first(nodes - 16*len(r.Admitted))[nodes-16*len(r.Admitted)-16:]
			}
			sharing := 0
			for _, other := range r.Admitted {
				if other.Nodes[0] == c.Nodes[0] {
					sharing++
				}
			}
			if (nodes-c.Nodes[0])%16 != 0 || c.Nodes[15] != c.Nodes[0]+15 || sharing > 2 {
				t.Fatalf("of %d nodes, a job got %v, with %d others", nodes, c.Nodes, sharing)
			}
			if r.Admitted = append(r.Admitted, Admitted{c.Nodes, c.Seconds, c.Memory}); len(r.Admitted) == nodes/8 {
				gone := random.IntN(len(r.Admitted))
				r.Admitted = slices.Delete(r.Admitted, gone, gone+1)
			}
		}
	}
}

func TestHoggedNodesAreLeftOutOfBlocks(t *testing.T) {
	for name, hogged := range map[string]func(id int) bool{
		"one in each block":        func(id int) bool { return id%16 == 3 },
		"a third of all but one's": func(id int) bool { return id%3 == 0 && id >= 16 },
	} {
		r := job{26, 2, 8, false, even}.on(rentedMachines(128), Transpose)
		r.Width, r.Admitted = 16, slices.Repeat([]Admitted{{Nodes: first(16), Seconds: 10}}, manyJobs)
		for id := range r.Nodes {
			if hogged(id) {
				r.Nodes[id].CPU = 0.3
			}
		}
		if c := choose(t, r); len(c.Nodes) != 16 || c.Nodes[0] < 16 || slices.ContainsFunc(c.Nodes, hogged) {
			t.Errorf("%s: got %v", name, c.Nodes)
		}
	}
}
