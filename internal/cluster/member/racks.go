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
