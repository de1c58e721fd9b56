package plan

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// layout says where a job's input is. Slices are fractions of it, by node.
type layout struct {
	bytes      float64
	pieces     int
	runs       int // of neighbouring pieces with their first copies on one node
	mirrorRuns int // the same for their second copies
	lone       int // the pieces with one holder, as when they are sealed
	// mostFirst is the most first copies on one node, of the movable pieces: those of the signal, and not of a response.
	mostFirst, movable int
	// held counts either copy, and so sums to 2 when all nodes are up. supply
	// is what each node provides when reads by others are balanced between the
	// copies, and local the same when each node reads for itself.
	held, supply, local []float64
	holders             []int // the nodes with held > 0
	// sending is the seconds that they take together to send a byte.
	sending float64

	decoding decoding
	// kept is the part of the rows that a node would fetch, but has cached for earlier jobs.
	kept float64
}

// newLayout balances the pieces over their copies, or reads only first copies.
func newLayout(c *cluster, pieces []Piece, firstOnly bool) (*layout, error) {
	l := &layout{pieces: len(pieces), held: make([]float64, len(c.nodes)), decoding: newDecoding(c, pieces)}
	copies, firsts := make([][2]int, len(pieces)), map[int]int{}
	for k, p := range pieces {
		a, upA := c.index[p.Nodes[0]]
		b, upB := c.index[p.Nodes[1]]
		switch {
		case !upA && p.Nodes[0] == p.Nodes[1]:
			return nil, errs.Unavailable.Errorf("some rows are on node %d, which is down, as are too many others of their stripe; start some of them", p.Nodes[0])
		case !upA && !upB:
			return nil, errs.Unavailable.Errorf("both copies of some rows are on nodes that are down (%d and %d); start either of them", p.Nodes[0], p.Nodes[1])
		case !upA:
			a = b
		case !upB || firstOnly:
			b = a
		}
		if p.Nodes[0] == p.Nodes[1] {
			l.lone++
		}
		if !p.OfResponse {
			firsts[p.Nodes[0]]++
			l.movable++
		}
		copies[k], l.mostFirst = [2]int{a, b}, max(l.mostFirst, firsts[p.Nodes[0]])
		if l.bytes += float64(p.Bytes); k == 0 || p.Nodes[0] != pieces[k-1].Nodes[0] {
			l.runs++
		}
		if k == 0 || p.Nodes[1] != pieces[k-1].Nodes[1] {
			l.mirrorRuns++
		}
	}
	if l.bytes <= 0 {
		return nil, errs.Invalid.Errorf("the signal has no stored samples; ingest some first")
	}
	parts := make([]float64, len(pieces))
	for k, pair := range copies {
		parts[k] = float64(pieces[k].Bytes) / l.bytes
		if l.held[pair[0]] += parts[k]; pair[1] != pair[0] {
			l.held[pair[1]] += parts[k]
		}
	}
	for i, held := range l.held {
		if held > 0 {
			l.holders = append(l.holders, i)
		}
	}
	reading, sending := make([]float64, len(c.nodes)), make([]float64, len(c.nodes))
	for i := range c.nodes {
		reading[i], sending[i] = c.nodes[i].reading(), c.nodes[i].sending()
	}
	l.local, l.supply = balance(copies, parts, reading), balance(copies, parts, sending)
	l.setSending(c)
	return l, nil
}

// reading and sending return a node's seconds for a byte of its rows.
func (n *node) reading() float64 { return max(n.read, (1+n.diskPass)*n.handle/n.cores) }
func (n *node) sending() float64 { return max(n.reading(), n.wire) }

func (l *layout) setSending(c *cluster) {
	for _, i := range l.holders {
		l.sending = max(l.sending, l.supply[i]*c.nodes[i].sending())
	}
}

// balance gives each part to the copy that would finish it sooner, at the
// nodes' costs, and returns their totals. Later passes let early parts move
// away from nodes that turned out to be popular.
func balance(copies [][2]int, parts, cost []float64) []float64 {
	total := make([]float64, len(cost))
	for pass := range 3 {
		for k, part := range parts {
			pair := &copies[k]
			if pass > 0 {
				total[pair[0]] -= part
			}
			if (total[pair[1]]+part)*cost[pair[1]] < (total[pair[0]]+part)*cost[pair[0]] {
				pair[0], pair[1] = pair[1], pair[0]
			}
			total[pair[0]] += part
		}
	}
	return total
}

// run returns the usual number of pieces in a run. Those at the ends may be short.
func (l *layout) run() int { return (l.pieces + l.runs/2) / l.runs }

// isLone reports whether most of the input has no second copy for twins to read.
func (l *layout) isLone() bool { return 2*l.lone > l.pieces }

// pairedRuns returns flow.Shape's PairedRuns. A few pieces may have strayed from their runs.
// If a seal has moved any, the runs no longer go round the holders, and tasks that joined pieces would have to fetch them.
func (l *layout) pairedRuns() int {
	if l.mirrorRuns > 2*l.runs || l.isLone() && l.runs%len(l.holders) != 0 {
		return 0
	}
	return l.runs
}

// whole is the part of a task's rows that can be sure to be on its node.
// Neighbouring runs are on different nodes, so a long task finds only one. So does a
// stretch, unless the runs are long enough to be stretches themselves.
func (l *layout) whole(st *flow.Stage, nodes int) float64 {
	if st.AtData {
		return 1
	}
	if st.Along && l.run() == 1 {
		return min(1, float64(nodes)/float64(l.runs))
	}
	return min(1, float64(st.Tasks)/float64(l.runs))
}

// holding counts those of some nodes that have any of the input.
func (l *layout) holding(nodes []int) (holders int) {
	for _, i := range nodes {
		if l.held[i] > 0 {
			holders++
		}
	}
	return holders
}

// evenOn reports whether some nodes are the holders, and none must read much more than its share.
func (l *layout) evenOn(nodes []int) bool {
	return len(nodes) == len(l.holders) && l.holding(nodes) == len(nodes) && slices.Max(l.local)*float64(len(nodes)) < 1.3
}

// evenLayout is the input after a rebalance: in runs of at least two pieces, on as many nodes as that allows.
func (c *cluster) evenLayout(order []int, pieces int, bytes float64) *layout {
	l := &layout{bytes: bytes, pieces: pieces, held: make([]float64, len(c.nodes)), supply: make([]float64, len(c.nodes))}
	l.runs = min(len(order), pieces, max(2, pieces/2))
	l.holders, l.local, l.mostFirst = order[:l.runs], l.supply, (pieces+l.runs-1)/l.runs
	for _, i := range l.holders {
		l.supply[i] = 1 / float64(len(l.holders))
		l.held[i] = min(1, 2*l.supply[i])
	}
	l.setSending(c)
	return l
}
