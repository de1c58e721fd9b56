package plan

// Every job and lease waits for the few nodes that keep the catalog, and their duty
// grows with the cluster. Where it is large for their cores, they are left to that.
const (
	// nodesPerCore is the size of cluster, for each core of a node, from which they are.
	nodesPerCore = 60
	// mostCores bounds those cores, since jobs also fill a node's link and disks.
	mostCores = 4
	// muchHeld is the share of the input with which one works on a job all the same.
	muchHeld = 0.1
)

// Spared returns which of the catalog's nodes jobs should keep off, with so many
// nodes of so many cores: all or none.
func Spared(seats []int, nodes, cores int) []int {
	if nodes < nodesPerCore*min(cores, mostCores) {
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
