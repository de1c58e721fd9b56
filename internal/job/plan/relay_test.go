package plan

import "testing"

func TestInputIsRelayedPastManyBusyHolders(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, log2 int
		busy, want  bool
	}{
		"busy holders":          {300, 28, true, true},
		"idle holders":          {300, 28, false, false},
		"a small cluster":       {32, 26, true, false},
		"much from each holder": {300, 33, true, false},
	} {
		r := job{c.log2, 2, 8, false, even}.on(rentedMachines(c.nodes), Transpose)
		if r.Width = 8; c.busy {
			r.Admitted = []Admitted{{Nodes: first(c.nodes), Seconds: 10}}
		}
		if got := choose(t, r); got.Shape.Relay != c.want || got.Stages[0].AtData == c.want {
			t.Errorf("%s: %+v begins with %+v", name, got.Shape, got.Stages[0])
		}
	}
}

func TestFewHoldersAreNotAskedByHundreds(t *testing.T) {
	r := job{32, 2, 8, false, paired}.on(rentedMachines(300), Transpose)
	for width, want := range map[int]bool{64: false, 256: true} {
		if r.Width = width; choose(t, r).Shape.Relay != want {
			t.Errorf("on %d nodes, relaying is not %v", width, want)
		}
	}
	if r = (job{33, 2, 8, false, even}).on(rentedMachines(300), Transpose); choose(t, r).Shape.Relay {
		t.Error("an even signal is relayed")
	}
}
