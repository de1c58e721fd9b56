package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// gradeStep is the ratio of speeds between one grade of nodes and the next.
// Within a grade differences are noise, and must not move a job off warm nodes.
const gradeStep = 1.4

// places orders equally good nodes for a job: the lower its place, the sooner a
// node is taken.
//
// A place is the node's number, counted from the last, XOR an anchor. So the
// first 2^k places are always an aligned block, whose nodes have worked together
// before and have their connections open. A lone job's anchor is 0, which finds
// the memory that the last one left warm, away from the catalog's members.
// Beside other jobs the anchor is drawn from twice as many nodes as they use, so
// that jobs planned at one moment part, and yet no more nodes are woken than needed.
func places(ids []int, others []Admitted, seed uint64) []int {
	if len(ids) == 0 {
		return nil
	}
	last, used := slices.Max(ids), 0
	for _, job := range others {
		used += len(job.Nodes)
	}
	anchor := int(seed % uint64(1+min(last, 2*used)))
	places := make([]int, len(ids))
	for i, id := range ids {
		places[i] = (last - id) ^ anchor
	}
	return places
}

// Likely orders the nodes that are up by how much the plan needs their reports:
// some holders of the input, and then the free nodes that it would take first.
func (r *Request) Likely(up []int) []int {
	key := make(map[int]int, len(up))
	for i, place := range places(up, r.Admitted, r.Seed) {
		key[up[i]] = place
	}
	const tier = 1 << 16 // past any place
	for _, job := range r.Admitted {
		for _, id := range job.Nodes {
			key[id] += tier
		}
	}
	holders := map[int]bool{}
	for _, piece := range r.Pieces {
		for _, id := range piece.Nodes {
			if len(holders) < load.MostAsked/2 {
				holders[id], key[id] = true, -1
			}
		}
	}
	return slices.SortedFunc(slices.Values(up), func(a, b int) int { return cmp.Compare(key[a], key[b]) })
}

// rank orders the nodes, but for spared ones, from the most useful for these stages
// to the least. It also counts those that are not much slower than the median.
func (c *cluster) rank(stages []flow.Stage, in *layout) (order []int, healthy int) {
	var seconds, moved, stored float64
	var readsAnywhere bool
	for s := range stages {
		st := &stages[s]
		seconds += c.arithmetic(st)
		moved += float64(st.ReadBytes + st.FetchBytes + st.StoreBytes)
		stored += float64(2 * st.StoreBytes)
		readsAnywhere = readsAnywhere || !st.AtData && !st.Relay && st.ReadBytes > 0
	}
	quiet := func(n *node) float64 {
		return (seconds*n.compute+2*moved*n.handle)/n.cores + moved*n.wire + stored*n.write + nothing
	}
	usual, room := median(c.nodes, quiet), median(c.nodes, func(n *node) float64 { return n.disk })
	order = make([]int, len(c.nodes))
	alone, grade := make([]float64, len(c.nodes)), make([]float64, len(c.nodes))
	for i := range c.nodes {
		n := &c.nodes[i]
		order[i], alone[i] = i, quiet(n)
		alone[i] *= n.crowd(max(alone[i]/float64(len(c.nodes)), stageSeconds), 1)
		grade[i] = math.Round(math.Log(alone[i]*(1-0.5*min(1, in.held[i]))/usual) / math.Log(gradeStep))
		if n.disk < room/2 { // results stay where they are made, so the favourites fill first
			grade[i] += 0.5
		}
		if readsAnywhere && in.held[i] > 0 {
			grade[i] -= 0.25
		}
	}
	order = slices.DeleteFunc(order, func(i int) bool { return c.spares(i, in) })
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(grade[a], grade[b]), c.places[a]-c.places[b]) })
	limit := gradeStep * alone[order[(len(order)-1)/2]]
	for healthy < len(order) && alone[order[healthy]] <= limit {
		healthy++
	}
	return order, healthy
}
