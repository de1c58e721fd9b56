package plan

// On a large cluster every job and lease waits for the few nodes that keep the
// catalog, and their cores are a small part of all. So they are left to that.
const (
	// nodesPerSeat is the size of cluster, for each of them, from which they are.
	nodesPerSeat = 20
	// muchHeld is the share of the input with which one works on a job all the same.
	muchHeld = 0.1
)

// Spared returns which of the catalog's nodes jobs should keep off, with so many up: all or none.
func Spared(seats []int, up int) []int {
	if up < nodesPerSeat*len(seats) {
		return nil
	}
	return seats
}

// spare marks those nodes, unless a forced width needs them.
func (c *cluster) spare(r Request) {
	for _, id := range r.Spared {
		if i, up := c.index[id]; up && r.Width <= len(c.nodes)-len(r.Spared) {
			c.nodes[i].spared = true
		}
	}
}

// spares reports whether a job on some input keeps off a node.
func (c *cluster) spares(i int, in *layout) bool { return c.nodes[i].spared && in.held[i] < muchHeld }
