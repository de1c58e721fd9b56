package member

import "slices"

// AcrossRacks returns the nodes in rounds, each of which takes the next node of every rack, in their given order.
// A node that names no rack is alone in its own.
//
// Invariant: every prefix of the result is spread over the racks as evenly as so many of these nodes can be.
func AcrossRacks(nodes []Node) []Node {
	var rounds [][]Node
	taken := map[string]int{}
	for _, n := range nodes {
		round := taken[n.Rack]
		if n.Rack != "" {
			taken[n.Rack]++
		}
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], n)
	}
	return slices.Concat(rounds...)
}

// RingOf returns the numbers of the nodes that have not been removed, taken AcrossRacks.
func RingOf(nodes []Node) (ring []int) {
	for _, n := range AcrossRacks(slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.State == Removed })) {
		ring = append(ring, n.ID)
	}
	return ring
}
