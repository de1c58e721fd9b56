package plan

import (
	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/flow"
)

// layout says where a job's input is. Slices are fractions of it, by node.
type layout struct {
	bytes  float64
	pieces int
	// held counts either copy, and so sums to 2 when all nodes are up. supply
	// is what each node provides when reads are balanced between the copies.
	held, supply []float64
	holders      []int // the nodes with held > 0
}

// newLayout balances the pieces over their copies, or reads only first copies.
func newLayout(c *cluster, pieces []Piece, firstOnly bool) (*layout, error) {
	l := &layout{pieces: len(pieces), held: make([]float64, len(c.nodes)), supply: make([]float64, len(c.nodes))}
	copies := make([][2]int, len(pieces))
	for k, p := range pieces {
		a, upA := c.index[p.Nodes[0]]
		b, upB := c.index[p.Nodes[1]]
		switch {
		case !upA && !upB:
			return nil, errs.Unavailable.Errorf("both copies of some rows are on nodes that are down (%d and %d); start either of them", p.Nodes[0], p.Nodes[1])
		case !upA:
			a = b
		case !upB || firstOnly:
			b = a
		}
		copies[k] = [2]int{a, b}
		l.bytes += float64(p.Bytes)
	}
	if l.bytes <= 0 {
		return nil, errs.Invalid.Errorf("the signal has no stored samples; ingest some first")
	}
	finish := func(i int, part float64) float64 {
		n := &c.nodes[i]
		return (l.supply[i] + part) * max(n.wire, n.read, 2*n.handle/n.cores)
	}
	// Each piece goes to the copy that would finish sooner. Later passes let
	// early pieces move away from nodes that turned out to be popular.
	for pass := range 3 {
		for k, p := range pieces {
			part, pair := float64(p.Bytes)/l.bytes, &copies[k]
			if pass > 0 {
				l.supply[pair[0]] -= part
			} else if l.held[pair[0]] += part; pair[1] != pair[0] {
				l.held[pair[1]] += part
			}
			if finish(pair[1], part) < finish(pair[0], part) {
				pair[0], pair[1] = pair[1], pair[0]
			}
			l.supply[pair[0]] += part
		}
	}
	for i, held := range l.held {
		if held > 0 {
			l.holders = append(l.holders, i)
		}
	}
	return l, nil
}

// whole is the part of a task's rows that can be sure to be on its node.
// Neighbouring pieces are on different nodes, so a long task finds only one.
func (l *layout) whole(st *flow.Stage) float64 {
	if st.AtData {
		return 1
	}
	return min(1, float64(st.Tasks)/float64(l.pieces))
}

// evenLayout is the input after a rebalance, on as many nodes as it has pieces.
func evenLayout(order []int, pieces int, bytes float64) *layout {
	l := &layout{bytes: bytes, pieces: pieces, held: make([]float64, len(order)), supply: make([]float64, len(order))}
	l.holders = order[:min(len(order), pieces)]
	for _, i := range l.holders {
		l.supply[i] = 1 / float64(len(l.holders))
		l.held[i] = min(1, 2*l.supply[i])
	}
	return l
}
