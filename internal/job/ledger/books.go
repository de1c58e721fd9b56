package ledger

import (
	"math"
	"slices"
)

// account is all that a node has still to do, for its own tasks and for others'.
type account struct {
	Node
	Usage
	sends   float64 // bytes of rows and tiles
	cost    float64 // its end to the eighth power, as last settled
	movable []int32 // its tasks that are not Fixed, ascending
	changed bool    // since it was settled
	stuck   bool    // no move relieves it
}

// books prices an assignment of tasks to nodes, and keeps the price as tasks move.
type books struct {
	*Graph
	*State
	accounts []*account
	byID     []*account
	on       []*account // by task; nil for None
	sources  Sources
	changed  []*account
	// longest is the most that one task takes of a core. Work of that size does not divide among cores.
	longest float64
	// traffic is the processor time, in seconds of whole nodes, that goes on moving bytes and remaking tiles.
	traffic float64
	steps   int
}

// open enters every task where it is.
func open(g *Graph, s *State) *books {
	b := &books{Graph: g, State: s, on: make([]*account, len(g.tasks)), sources: make(Sources, g.firstRow[len(g.tasks)])}
	copy(b.sources, s.Sources)
	for _, n := range s.Nodes {
		a := &account{Node: n}
		b.accounts, b.byID = append(b.accounts, a), append(append(b.byID, make([]*account, n.ID-len(b.byID))...), a)
		b.charge(a, 1, &n.Before)
	}
	var copies Usage
	for i, place := range s.Places {
		if b.on[i] = b.account(int(place.Node)); b.on[i] != nil && place.Freedom != Fixed {
			b.on[i].movable = append(b.on[i].movable, int32(i))
		}
		if p := b.prices(int32(i)); place.Left > 0 && !g.tasks[i].Empty {
			copies.Add(float64(place.Left), &p.Copy)
			b.longest = max(b.longest, p.Own.CPU)
		}
	}
	for _, a := range b.accounts {
		if a.Mirrors {
			b.charge(a, 1, &copies)
		}
	}
	for i, a := range b.on {
		if a != nil {
			b.post(int32(i), 1, s.Sources == nil)
		}
	}
	b.settle()
	return b
}

func (b *books) account(id int) *account {
	if id < 0 || id >= len(b.byID) {
		return nil
	}
	return b.byID[id]
}

func (b *books) prices(task int32) *Prices { return &b.Prices[b.tasks[task].Stage] }

// left returns the part of a task that is to do on its present node.
func (b *books) left(task int32) float64 {
	if place, a := &b.Places[task], b.on[task]; a == nil || a.ID == int(place.Node) {
		return float64(place.Left)
	}
	return 1
}

func (b *books) charge(a *account, times float64, u *Usage) {
	b.steps++
	if a.Add(times, u); !a.changed {
		a.changed, b.changed = true, append(b.changed, a)
	}
}

// carry charges both ends for some bytes, if those cross the wire.
func (b *books) carry(from, to *account, bytes float64, p *Prices) {
	if from != to && from != nil && to != nil && bytes != 0 {
		b.charge(from, bytes, &p.Send)
		b.charge(to, bytes, &p.Receive)
		from.sends += bytes
		b.traffic += bytes * (p.Send.CPU + p.Receive.CPU) / float64(to.Cores)
	}
}

// hasOwn reports whether a node has a task's tiles wherever the task is.
func (b *books) hasOwn(a *account, task int32) bool {
	return a != nil && slices.Contains(b.Places[task].Also, a.ID)
}

// post enters a task on its node, or takes it out if sign is -1. It may first choose the copies to read.
func (b *books) post(task int32, sign float64, choose bool) {
	t, on, p, times := &b.tasks[task], b.on[task], b.prices(task), sign*b.left(task)
	if b.steps++; t.Empty || times == 0 {
		return
	}
	b.charge(on, times*(1+on.Stalled), &p.Own)
	if b.Places[task].Freedom == Remakable {
		b.traffic += times * p.Own.CPU / float64(on.Cores)
	}
	sources := b.sources.Of(b.Graph, int(task))
	for k := range t.Rows {
		rows := &t.Rows[k]
		if choose {
			sources[k] = b.source(rows, on, p)
		}
		if from := b.account(int(sources[k])); from != nil {
			b.charge(from, times*rows.Bytes, &p.Read)
			b.carry(from, on, times*rows.Bytes, p)
		}
	}
	for _, tile := range t.Tiles {
		if !b.hasOwn(on, tile.Task) {
			b.carry(b.on[tile.Task], on, times*float64(tile.Bytes), p)
		}
	}
	b.steps += len(t.Tiles)
}

// source returns the node from which one should read some rows: itself, or else the holder to which that costs less.
func (b *books) source(rows *Rows, reader *account, p *Prices) int32 {
	first, second := b.account(rows.Nodes[0]), b.account(rows.Nodes[1])
	rise := func(a *account) float64 {
		u := a.Usage
		u.Add(rows.Bytes, &p.Read)
		u.Add(rows.Bytes, &p.Send)
		return b.costOf(a, &u) - b.costOf(a, &a.Usage)
	}
	if first != reader && second != nil && (first == nil || second == reader || rise(second) < rise(first)) {
		return int32(second.ID)
	}
	return int32(rows.Nodes[0])
}

// move gives a task to a node. It reads from the sources given, or else from the best.
func (b *books) move(task int32, to *account, sources []int32) {
	from := b.on[task]
	if from != nil {
		b.post(task, -1, false)
	}
	for _, taker := range b.takers[task] {
		if b.Places[taker.Task].Freedom != Idle || b.hasOwn(b.on[taker.Task], task) {
			continue
		}
		bytes, p := float64(taker.Bytes), b.prices(taker.Task)
		b.carry(from, b.on[taker.Task], -bytes, p)
		b.carry(to, b.on[taker.Task], bytes, p)
	}
	b.on[task], b.steps = to, b.steps+len(b.takers[task])
	copy(b.sources.Of(b.Graph, int(task)), sources)
	b.post(task, 1, sources == nil)
}

func fourth(x float64) float64 { return x * x * x * x }

// costOf returns the eighth power of the time that a node takes for some usage.
func (b *books) costOf(a *account, u *Usage) float64 {
	cpu := max(u.CPU/float64(a.Cores), min(u.CPU, b.longest))
	end := fourth(cpu*a.Slow.CPU) + fourth(u.Disk*a.Slow.Disk) + fourth(max(u.In, u.Out)*a.Slow.Link)
	return end * end
}

// settle brings the costs up to date, and returns by how much their sum has risen.
func (b *books) settle() (rise float64) {
	for _, a := range b.changed {
		cost := b.costOf(a, &a.Usage)
		rise, a.cost, a.changed = rise+cost-a.cost, cost, false
	}
	b.changed = b.changed[:0]
	return rise
}

func (a *account) end() float64 { return math.Sqrt(math.Sqrt(math.Sqrt(a.cost))) }

// meanEnd returns that of the nodes that take tasks.
func (b *books) meanEnd() float64 {
	var sum, takers float64
	for _, a := range b.accounts {
		if a.Takes {
			sum, takers = sum+a.end(), takers+1
		}
	}
	return sum / max(1, takers)
}

func (b *books) solution() *Solution {
	out := &Solution{Nodes: make([]int32, len(b.on)), Sources: b.sources, Feeds: make([]bool, len(b.on)), Mean: b.meanEnd(), Steps: b.steps}
	for i, a := range b.on {
		if out.Nodes[i] = b.Places[i].Node; a != nil {
			out.Nodes[i] = int32(a.ID)
		}
	}
	for _, a := range b.accounts {
		out.End, out.Ends, out.Sends = max(out.End, a.end()), append(out.Ends, a.end()), append(out.Sends, a.sends)
		for _, task := range b.feeders(a) {
			out.Feeds[task] = true
		}
	}
	return out
}

// feeders returns a node's unbegun tasks whose tiles other nodes need, once those are a quarter of all
// that it has yet to make. Until then the others have work of their own, and the ends of its stretch may move.
func (b *books) feeders(a *account) (feeders []int32) {
	makers := 0
	far := func(t Tile) bool { return b.on[t.Task] != a && b.Places[t.Task].Freedom == Idle }
	for _, task := range a.movable {
		if len(b.takers[task]) == 0 || b.left(task) == 0 {
			continue
		}
		if makers++; slices.ContainsFunc(b.takers[task], far) {
			feeders = append(feeders, task)
		}
	}
	if 4*len(feeders) < makers {
		return nil
	}
	return feeders
}
