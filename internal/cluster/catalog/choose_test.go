package catalog

import (
	"maps"
	"slices"
	"testing"
)

func TestNodesSpreadEvenlyOverTheFitFollowers(t *testing.T) {
	const nodes, leader = 1000, 7
	for _, c := range []struct{ seats, unfit, called []int }{
		{[]int{0, 7, 14, 21}, nil, []int{leader}},
		{[]int{0, 7, 14, 21, 28}, nil, []int{0, 14, 21, 28}},
		{[]int{0, 7, 14, 21, 28, 35}, []int{leader}, []int{0, 14, 21, 28, 35}},
		{[]int{0, 7, 14, 21, 28, 35}, []int{0, 28}, []int{14, 21, 35}},
		{[]int{0, 7, 14, 21, 28}, []int{0, 14, 21, 28}, []int{leader}},
	} {
		var members []Member
		for _, node := range c.seats {
			members = append(members, Member{Node: node})
		}
		callers := map[int]int{}
		for node := range nodes {
			chosen := choose(node, members, leader, func(node int) bool { return !slices.Contains(c.unfit, node) })
			callers[chosen]++
			if own := members[ownMember(node, members)].Node; slices.Contains(c.called, own) && chosen != own {
				t.Errorf("%+v: node %d left member %d for %d", c, node, own, chosen)
			}
		}
		counts := slices.Collect(maps.Values(callers))
		if !slices.Equal(slices.Sorted(maps.Keys(callers)), c.called) || slices.Max(counts)-slices.Min(counts) > len(members) {
			t.Errorf("%+v: the members' callers number %v", c, callers)
		}
	}
}
