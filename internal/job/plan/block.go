package plan

import (
	"cmp"
	"slices"
)

// team returns the nodes for a spread of some width, from an order by rank.
//
// Each stage of a transpose waits for all its nodes, and so for every job with which
// it shares any. On a crowded cluster the least busy nodes lie here and there, and
// taking those would tie each job to several others. So it takes the least busy aligned
// block, which it shares whole or not at all. The best of the rest fill a few gaps.
func (c *cluster) team(allToAll bool, order []int, width int) []int {
	best := order[:width]
	if !allToAll || !c.crowded() || 2*width > len(order) {
		return best
	}
	blocks := slices.DeleteFunc(c.blocks(order, width), func(block []int) bool { return 4*len(block) < 3*width })
	if len(blocks) == 0 {
		return best
	}
	nodes := slices.MinFunc(blocks, func(a, b []int) int {
		return cmp.Or(c.jobsOn(a)-c.jobsOn(b), c.places[a[0]]-c.places[b[0]])
	})
	if c.jobsOn(nodes) > c.jobsOn(best)+1 { // most blocks are broken
		return best
	}
	for _, i := range order {
		if len(nodes) < width && !slices.Contains(nodes, i) {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// blocks deals nodes into runs of numbers, counted from the last. It leaves out those
// that are hogged, slow to store, or short of disk.
func (c *cluster) blocks(order []int, width int) [][]int {
	chore, room := median(c.nodes, func(n *node) float64 { return n.chore }), median(c.nodes, func(n *node) float64 { return n.disk })
	last := slices.Max(c.ids(order))
	blocks := make([][]int, last/width+1)
	for _, i := range order {
		if n := &c.nodes[i]; n.chore < 2*chore && n.mirror > 0 && n.disk >= room/2 {
			k := (last - n.id) / width
			blocks[k] = append(blocks[k], i)
		}
	}
	return blocks
}

// jobsOn returns the other jobs on each of some nodes, as a rounded mean.
func (c *cluster) jobsOn(nodes []int) int {
	jobs := len(nodes) / 2
	for _, i := range nodes {
		jobs += len(c.nodes[i].others)
	}
	return jobs / len(nodes)
}
