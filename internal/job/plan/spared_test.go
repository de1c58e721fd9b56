package plan

import (
	"slices"
	"testing"
)

func TestJobsKeepOffTheCatalogOfALargeCluster(t *testing.T) {
	seats := []int{0, 1, 2, 3, 4, 5}
	if got := Spared(seats, 75, 2); got != nil {
		t.Errorf("75 nodes spare %v", got)
	}
	r := job{33, 2, 8, false, even}.on(rentedMachines(200), "")
	r.Spared = Spared(seats, 200, 2)
	c := choose(t, r)
	if len(c.Nodes) < 128 || c.Nodes[0] < 6 || !slices.Equal(c.SlowDisks, seats) {
		t.Errorf("the job has %v, and sends no copies to %v", c.Nodes, c.SlowDisks)
	}
	if r.Width = 200; len(choose(t, r).Nodes) != 200 {
		t.Error("a forced width is not kept")
	}

	r = job{28, 2, 8, false, paired}.on(rentedMachines(200), "")
	r.Spared, r.Placement = seats, Stay
	if c := choose(t, r); !slices.Equal(c.Nodes, seats) {
		t.Errorf("a job on rows that only they hold stays on %v", c.Nodes)
	}
}

func TestJobsKeepOffUnsoundNodesIfOthersWillDo(t *testing.T) {
	r := job{33, 2, 8, false, even}.on(rentedMachines(40), "")
	r.Nodes[7].Unsound = true
	if c := choose(t, r); slices.Contains(c.Nodes, 7) || !slices.Equal(c.SlowDisks, []int{7}) {
		t.Errorf("the job has %v, and sends no copies to %v", c.Nodes, c.SlowDisks)
	}
	r.Nodes, r.Placement = rentedMachines(100), Stay
	for i := range 40 {
		r.Nodes[i].Unsound = true
	}
	if c := choose(t, r); len(c.Nodes) != 40 {
		t.Errorf("with no sound holder, the job stays on %v", c.Nodes)
	}
}
