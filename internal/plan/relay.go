package plan

import "slices"

// A transpose's first exchange joins every holder of the input to every node of
// the job. Where those pairs are too many, the nodes read whole pieces instead, and
// exchange among themselves: see flow.Shape.Relay. What is saved are connections
// and queues, which the prices don't know, so this is a rule.
const (
	// mostFamiliar is the largest cluster in which all nodes soon have connections to all.
	mostFamiliar = 32
	// leastPair is the bytes for which a connection to a stranger pays.
	leastPair = 1 << 20
	// mostServed is how many nodes can ask one core of a holder at once, before
	// its answers wait so long that it is taken for dead.
	mostServed = 64
)

// relays reports whether a transpose on some nodes should relay its input.
func (c *cluster) relays(nodes []int, in *layout) bool {
	if len(c.nodes) <= mostFamiliar {
		return false
	}
	busy := 0.0 // the part of the input that is on other jobs' nodes, and not on these
	for _, i := range in.holders {
		if len(c.nodes[i].others) > 0 && !slices.Contains(nodes, i) {
			busy += in.supply[i]
		}
	}
	if busy > 0.5 && in.bytes < leastPair*float64(len(in.holders)*len(nodes)) {
		return true
	}
	// A holder with no more than a node's usual share is asked no more than any node is later.
	return slices.ContainsFunc(in.holders, func(i int) bool {
		return float64(len(nodes)) > mostServed*c.nodes[i].cores && in.supply[i]*float64(len(nodes)) > 4
	})
}
