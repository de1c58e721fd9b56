package plan

import "slices"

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

// spare marks those nodes, and any that are not sound, unless the job can't do without them.
func (c *cluster) spare(r Request) {
	var marked []int
	for i := range r.Nodes {
		if r.Nodes[i].Unsound || slices.Contains(r.Spared, r.Nodes[i].Node) {
			marked = append(marked, i)
		}
	}
	for _, i := range marked {
		c.nodes[i].spared = max(2, r.Width) <= len(c.nodes)-len(marked)
	}
}

// spares reports whether a job on some input keeps off a node. It never keeps off all of the holders.
func (c *cluster) spares(i int, in *layout) bool {
	idles := func(i int) bool { return c.nodes[i].spared && in.held[i] < muchHeld }
	return idles(i) && slices.ContainsFunc(in.holders, func(holder int) bool { return !idles(holder) })
}
