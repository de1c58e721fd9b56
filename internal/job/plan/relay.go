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
	// mostPeers is how many nodes one core can work with at once. With many more, it
	// falls so far behind with handshakes and requests that it is taken for dead.
	mostPeers = 64
)

func (n *node) peers() float64 { return mostPeers * n.cores }

// relays reports whether a transpose on some nodes should relay its input.
func (c *cluster) relays(nodes []int, in *layout) bool {
	if len(c.nodes) <= mostFamiliar {
		return false
	}
	thin := in.bytes < leastPair*float64(len(in.holders)*len(nodes))
	if thin && float64(len(in.holders)) > 2*max(float64(len(nodes)), c.nodes[nodes[0]].peers()) {
		return true
	}
	busy := 0.0 // the part of the input that is on other jobs' nodes, and not on these
	for _, i := range in.holders {
		if len(c.nodes[i].others) > 0 && !slices.Contains(nodes, i) {
			busy += in.supply[i]
		}
	}
	if thin && busy > 0.5 {
		return true
	}
	// A holder with no more than a node's usual share is asked no more than any node is later.
	return slices.ContainsFunc(in.holders, func(i int) bool {
		return float64(len(nodes)) > c.nodes[i].peers() && in.supply[i]*float64(len(nodes)) > 4
	})
}
