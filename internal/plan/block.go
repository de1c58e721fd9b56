package plan

import (
	"cmp"
	"os"
	"slices"
)

// team returns the nodes for a transpose of some width, from an order by rank.
//
// Its every stage waits for all its nodes, so on a crowded cluster it is held up
// by each job with which it shares any. The least busy nodes lie here and there,
// and taking those would tie every job to several others. So it takes the least
// busy aligned block, which it shares whole or not at all. The best of the rest
// stand in for nodes that the block lacks, or that are hogged.
func (c *cluster) team(order []int, width int) []int {
	if c.jobs < manyJobs || 2*width > len(order) || os.Getenv("TEAM") == "0" {
		return order[:width]
	}
	limit := gradeStep * gradeStep * median(c.nodes, func(n *node) float64 { return n.chore })
	last := slices.MaxFunc(c.nodes, func(a, b node) int { return a.id - b.id }).id
	blocks := make([]block, last/width+1)
	for _, i := range order {
		if n := &c.nodes[i]; n.chore <= limit {
			blocks[(last-n.id)/width].add(i, c)
		}
	}
	blocks = slices.DeleteFunc(blocks, func(b block) bool { return 2*len(b.nodes) <= width || os.Getenv("TEAM") == "2" && len(b.nodes) < width })
	if len(blocks) == 0 {
		return order[:width]
	}
	nodes := slices.MinFunc(blocks, func(a, b block) int {
		return cmp.Or(cmp.Compare(a.crowd(), b.crowd()), a.place-b.place)
	}).nodes
	for _, i := range order {
		if len(nodes) < width && !slices.Contains(nodes, i) {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// block is the fit nodes of one aligned run of numbers.
type block struct {
	nodes       []int
	jobs, place int // summed over them, and of any one
}

func (b *block) add(i int, c *cluster) {
	b.nodes, b.jobs, b.place = append(b.nodes, i), b.jobs+len(c.nodes[i].others), c.places[i]
}

// crowd is how many jobs most of the block has.
func (b *block) crowd() int { return (2*b.jobs + len(b.nodes)) / (2 * len(b.nodes)) }
