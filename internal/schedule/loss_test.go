package schedule

import "testing"

func TestOnlyAHolderThatStandsOutIsEvicted(t *testing.T) {
	const nodes = 16
	evictions := func(complains func(node, holder int) bool) (n int) {
		s := simulate(t, transposes(nodes, 16), nodes)
		s.Offer(0)
		for node := range nodes {
			for holder := range nodes {
				if node != holder && complains(node, holder) && s.Complain(node, holder) {
					s.Drop(holder)
					n++
				}
			}
		}
		return n
	}
	if n := evictions(func(_, holder int) bool { return holder == 3 || holder == 9 }); n != 2 {
		t.Errorf("two slow holders: %d evicted", n)
	}
	if n := evictions(func(node, holder int) bool { return (node+holder)%3 > 0 }); n != 0 {
		t.Errorf("a congested network: %d evicted", n)
	}
}
