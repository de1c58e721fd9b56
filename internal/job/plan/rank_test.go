package plan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

func TestLoneJobsKeepToWarmNodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r := job{26, 2, 8, false, even}.on(machines(300), Transpose)
	r.Width = 8
	for i := range r.Nodes {
		r.Nodes[i].Rates, r.Nodes[i].Worked = load.Rates{}, 0
	}
	first := choose(t, r)
	for range 10 {
		// Nodes that have worked know how slow they are, and every share is noisy.
		for _, id := range first.Nodes {
			r.Nodes[id].Rates, r.Nodes[id].CPU = rented, 1-0.15*random.Float64()
			r.Nodes[id].Worked++
		}
		r.Seed = random.Uint64()
		revised, err := Revise(r, first, []map[int]int64{{0: 1 << 27}})
		if next := choose(t, r); err != nil || !slices.Equal(next.Nodes, first.Nodes) || !slices.Equal(revised.Nodes, first.Nodes) {
			t.Fatalf("%v became %v in mid-job (%v), and %v in the next", first.Nodes, revised.Nodes, err, next.Nodes)
		}
	}
	for _, id := range first.Nodes {
		r.Nodes[id].DiskFree /= 3
	}
	if next := choose(t, r); slices.Contains(first.Nodes, next.Nodes[0]) {
		t.Errorf("jobs go on filling the disks of %v", next.Nodes)
	}
}

func TestAStreamOfJobsGetsWholeBlocks(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	r := job{26, 2, 8, false, even}.on(machines(128), Transpose)
	r.Width = 8
	for range 50 {
		r.Seed = random.Uint64()
		c := choose(t, r)
		taken := slices.ContainsFunc(r.Admitted, func(a Admitted) bool { return a.Nodes[0] == c.Nodes[0] })
		if taken || c.Nodes[0]%8 != 0 || c.Nodes[7] != c.Nodes[0]+7 {
			t.Fatalf("got %v beside %v", c.Nodes, r.Admitted)
		}
		if !slices.Contains(r.Likely(first(128))[:load.MostAsked], c.Nodes[7]) {
			t.Fatalf("%v were not asked for their load", c.Nodes)
		}
		if r.Admitted = append(r.Admitted, Admitted{c.Nodes, c.Seconds, c.Memory}); len(r.Admitted) == 16 {
			gone := random.IntN(16)
			r.Admitted = slices.Delete(r.Admitted, gone, gone+1)
		}
	}
}

func TestJobsPlannedAtOneMomentPart(t *testing.T) {
	r := job{26, 2, 8, false, even}.on(machines(300), Transpose)
	r.Width = 8
	c := choose(t, r)
	r.Admitted = slices.Repeat([]Admitted{{c.Nodes, c.Seconds, c.Memory}}, 9)
	blocks := map[int]bool{}
	for r.Seed = 0; r.Seed < 10*997; r.Seed += 997 {
		revised, err := Revise(r, c, []map[int]int64{{0: 1 << 27}})
		if err != nil {
			t.Fatal(err)
		}
		blocks[revised.Nodes[0]] = true
	}
	if len(blocks) < 7 || blocks[c.Nodes[0]] {
		t.Errorf("ten jobs that began on %v went to %v", c.Nodes, blocks)
	}
}

func first(n int) (ids []int) {
	for id := range n {
		ids = append(ids, id)
	}
	return ids
}

func TestOnACrowdedClusterAJobKeepsItsNodes(t *testing.T) {
	r := job{28, 2, 8, false, even}.on(rentedMachines(128), Transpose)
	r.Width = 16
	c := choose(t, r)
	for range manyJobs {
		r.Admitted = append(r.Admitted, Admitted{Nodes: []int{8, 9}, Seconds: 10})
	}
	for _, id := range c.Nodes {
		r.Nodes[id].CPU = 0.3
	}
	if got, err := Revise(r, c, nil); err != nil || !slices.Equal(got.Nodes, c.Nodes) {
		t.Errorf("%v became %v: %v", c.Nodes, got.Nodes, err)
	}
	r.Admitted = nil
	if got, err := Revise(r, c, nil); err != nil || slices.Equal(got.Nodes, c.Nodes) {
		t.Errorf("alone, it stayed on hogged nodes: %v", err)
	}
}
