package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// gradeStep is the ratio of speeds between one grade of nodes and the next.
// Within a grade differences are noise, and must not move a job off warm nodes.
const gradeStep = 1.4

// rank enters in t which nodes are slow at some stages, and which are spared. It
// returns the rest, the quickest first, and of equals those that hold the input.
func (c *cluster) rank(t *Alternatives, stages []flow.Stage, in *layout) (order []int) {
	var seconds, moved, stored float64
	for s := range stages {
		st := &stages[s]
		seconds += c.arithmetic(st)
		moved += float64(st.ReadBytes + st.FetchBytes + st.StoreBytes)
		stored += float64(2 * st.StoreBytes)
	}
	alone := func(n *node) float64 {
		return (seconds*n.compute+2*moved*n.handle)/n.cores + moved*n.wire + stored*n.write + nothing
	}
	usual, room := median(c.nodes, alone), median(c.nodes, func(n *node) float64 { return n.disk })
	grades := make([]float64, len(c.nodes))
	t.Slowness = map[int]float64{}
	for i := range c.nodes {
		n := &c.nodes[i]
		if c.spares(i, in) {
			t.Spared = append(t.Spared, n.id)
			continue
		}
		order, grades[i] = append(order, i), math.Round(math.Log(alone(n)/usual)/math.Log(gradeStep))
		if n.disk < room/2 { // results stay where they are made, so the favourites fill first
			grades[i] += 0.5
		}
		if grades[i] != 0 {
			t.Slowness[n.id] = math.Pow(gradeStep, grades[i])
		}
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(grades[a], grades[b]), cmp.Compare(in.held[b], in.held[a]), b-a)
	})
	return order
}
