package checkup

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

// ring says who watches whom.
//
// Invariant: while two nodes are live, every node has a warden, and is among that warden's charges.
type ring struct {
	order []int
	live  []bool // by place in order
}

func newRing(order []int, live func(node int) bool) ring {
	r := ring{order, make([]bool, len(order))}
	for place, node := range order {
		r.live[place] = live(node)
	}
	return r
}

// walk goes from a node in steps of 1 or -1, until it has met health.Witnesses live nodes. It returns all that it met, and those.
func (r ring) walk(from, step int) (all, live []int) {
	start, n := slices.Index(r.order, from), len(r.order)
	for k := 1; start >= 0 && k < n && len(live) < health.Witnesses; k++ {
		at := (start + n + k*step) % n
		if all = append(all, r.order[at]); r.live[at] {
			live = append(live, r.order[at])
		}
	}
	return all, live
}

// charges returns the nodes that a witness judges: the next few that are live, and any that are down among them.
func (r ring) charges(witness int) []int {
	all, _ := r.walk(witness, 1)
	return all
}

// warden returns the witness that publishes the verdicts on a node: the nearest that is sound, or else the nearest. It is -1 if there is none.
func (r ring) warden(node int, picture *health.Picture) int {
	_, witnesses := r.walk(node, -1)
	if len(witnesses) == 0 {
		return -1
	}
	return witnesses[max(0, slices.IndexFunc(witnesses, func(w int) bool { return picture.Node(w) == health.Sound }))]
}
