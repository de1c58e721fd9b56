package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
)

// A duplicate is another node's task that a node also runs, for its own use, since the task's rows
// are fewer bytes than the part of its tiles that the node would fetch (journal/fewer-bytes.md).
//
// Invariant: no task's state depends on a duplicate. It only changes where its own node fetches.

const (
	// duplicateMargin is how many times its own price a duplicate must save.
	duplicateMargin = 1.1
	// endShare is what a task takes of the first and last tasks in a range, beside each of the others.
	endShare = 0.25
	// Under a sweep of more than widestDuplicated stretches, no node takes enough of any one task's tiles.
	widestDuplicated = 8
	// roomForTiles times a Worker's Memory is what it can hold beside its running tasks. Spilling costs more than duplicates save.
	roomForTiles = 1.75
)

// progress is how far a duplicate has got.
type progress uint8

const (
	unbegun progress = iota
	begun
	held
	spent // it has failed or been freed, and is not made again
)

func (p progress) live() bool { return p == begun || p == held }

// mayDuplicate reports whether a stage's tasks turn rows, and nothing else, into larger tiles for their neighbours.
func mayDuplicate(st *flow.Stage) bool {
	return st.Along && st.FetchBytes == 0 && st.StoreBytes == 0 && st.KeepBytes > st.ReadBytes
}

// seeksDuplicates reports whether any could pay in a lane. A packed signal's holders have no link to spare for them.
func (s *Schedule) seeksDuplicates(l *lane) bool {
	fits := func(stage int) bool {
		return l.duplicable[stage] != nil && slices.ContainsFunc(s.order, func(w *worker) bool { return s.furthestDuplicate(w, stage) > 0 })
	}
	return !s.isPacked() && s.stretchesInReach(l) <= widestDuplicated && slices.ContainsFunc(l.stages, fits)
}

// A tap is a node's fetching from a task on another node, which it names by its entry.
type tap struct{ node, maker int32 }

// demand is the bytes that pass through a tap.
type demand struct {
	bytes    float64
	distance float64 // on the axis, from the maker to the nearest taker
}

// farDemands returns what a solved snapshot's unbegun tasks would fetch from duplicable tasks on other nodes.
func (b *Snapshot) farDemands() map[tap]demand {
	demands := map[tap]demand{}
	for entry, t := range b.lane.tasks {
		st, node := &b.job.Stages[t.Stage], b.solution.Nodes[entry]
		if st.FetchBytes == 0 || b.state.Places[entry].Freedom != ledger.Idle {
			continue
		}
		var makers []int32
		for _, need := range b.job.Needs(t) {
			if entries := b.lane.duplicable[need.Stage]; entries != nil {
				makers = append(makers, entries[need.From:need.To]...)
			}
		}
		for k, maker := range makers {
			if b.solution.Nodes[maker] == node {
				continue
			}
			bytes := float64(st.FetchBytes) / float64(st.Tasks) / max(endShare, float64(len(makers))-2*(1-endShare))
			if k == 0 || k == len(makers)-1 {
				bytes *= endShare
			}
			d, known := demands[tap{node, maker}]
			if distance := math.Abs(b.position(b.lane.tasks[maker]) - b.position(t)); !known || distance < d.distance {
				d.distance = distance
			}
			d.bytes += bytes
			demands[tap{node, maker}] = d
		}
	}
	return demands
}

func (b *Snapshot) position(t flow.Task) float64 { return b.job.Stages[t.Stage].Position(t.Index) }

// chooseDuplicates sets those that each worker should make in a solved snapshot's lane.
func (s *Schedule) chooseDuplicates(b *Snapshot) {
	for _, w := range s.order {
		w.toDuplicate = slices.DeleteFunc(w.toDuplicate, func(t flow.Task) bool { return s.stages[t.Stage].lane == b.lane })
	}
	for tap, d := range b.demands {
		w, maker, t := s.workers[int(tap.node)], s.workers[int(b.solution.Nodes[tap.maker])], b.lane.tasks[tap.maker]
		if w == nil || maker == nil || w.duplicates[t] != unbegun || d.distance > s.furthestDuplicate(w, t.Stage) {
			continue
		}
		p := s.stages[t.Stage].prices()
		// In a crowd, other jobs compute while a link is busy, so a byte costs little more than its processor time.
		p.Send.Out = min(p.Send.Out, p.Send.CPU+(p.Send.Out-p.Send.CPU)/(1+s.graph.Crowding))
		own, far := p.Own.CPU*w.believed.CPU, 0.0
		for _, rows := range s.rowsOf(t) {
			switch from := s.sourceOf(t, rows, w); from {
			case nil:
				far = math.Inf(1)
			case w:
				own += rows.Bytes * p.Read.Disk * w.believed.Disk
			default:
				far += rows.Bytes * (from.rowSeconds(&p)*from.weight() + w.byteSeconds(&p))
			}
		}
		saved := (maker.byteSeconds(&p) + w.byteSeconds(&p)) / duplicateMargin
		if d.bytes*saved > own+far {
			w.toDuplicate = append(w.toDuplicate, t)
		}
	}
	for _, w := range s.order {
		slices.SortFunc(w.toDuplicate, func(a, b flow.Task) int { return cmp.Or(a.Stage-b.Stage, a.Index-b.Index) })
	}
}

// weight returns what a second of a node's time counts for. A late node's may delay the whole job.
func (w *worker) weight() float64 { return math.Pow(max(1, w.lateness), 2) }

// furthestDuplicate returns how far beyond each end of its stretch a node has room to duplicate.
func (s *Schedule) furthestDuplicate(w *worker, stage int) float64 {
	st := &s.stages[stage]
	own := min(float64(st.Tasks)/float64(len(s.order)), 2*s.reach(st.lane)*float64(st.Tasks/st.Copies())+float64(w.Slots))
	return (roomForTiles*float64(w.Memory)/float64(st.streamedBytes()) - own) / 2 / float64(st.Tasks/st.Copies())
}

// rowsOf returns those of a task whose lane has been solved.
func (s *Schedule) rowsOf(t flow.Task) []ledger.Rows {
	return s.stages[t.Stage].lane.graph.Task(int(s.task(t).entry)).Rows
}

// rowSeconds returns a node's time to read and send a byte.
func (w *worker) rowSeconds(p *ledger.Prices) float64 {
	return max(w.byteSeconds(p), p.Read.Disk*w.believed.Disk)
}

// sourceOf returns the node from which one would get some of a task's rows soonest, which may be itself, or nil if none is known.
func (s *Schedule) sourceOf(t flow.Task, rows ledger.Rows, w *worker) *worker {
	if w.Kept.Has(t) {
		return w
	}
	p := &s.stages[t.Stage].advice.Prices
	first, second := s.sender(rows.Nodes[0]), s.sender(rows.Nodes[1])
	seconds := func(from *worker) float64 {
		return (float64(1+from.loans)*rows.Bytes*from.rowSeconds(p) + from.sending) * (1 + from.stalled)
	}
	if first != w && second != nil && (first == nil || second == w || seconds(second) < seconds(first)) {
		return second
	}
	return first
}

// lacks reports whether a node has yet to make a duplicate that it should.
func (s *Schedule) lacks(w *worker, t flow.Task) bool {
	task := s.task(t)
	return w.duplicates[t] <= begun && task.needers > 0 && s.HolderFor(t, w.Node) != w.Node && int(task.owner) != w.Node
}

// nextDuplicate returns the first that a node should begin in a lane.
func (s *Schedule) nextDuplicate(w *worker, l *lane) (flow.Task, bool) {
	for _, t := range w.toDuplicate {
		if s.stages[t.Stage].lane == l && w.duplicates[t] == unbegun && s.lacks(w, t) {
			return t, !s.tooFarAhead(w, t.Stage) && !slices.ContainsFunc(s.rowsOf(t), func(rows ledger.Rows) bool {
				from := s.sourceOf(t, rows, w)
				return from != nil && from != w && s.isAwaited(from, t.Stage)
			})
		}
	}
	return flow.Task{}, false
}

// awaitsDuplicate reports whether a task should wait for one of its node's.
func (s *Schedule) awaitsDuplicate(t flow.Task, w *worker) bool {
	awaited := func(other flow.Task) bool {
		return other.Stage < t.Stage && s.lacks(w, other) && slices.ContainsFunc(s.graph.Needs(t), func(n flow.Need) bool { return n.Has(other) })
	}
	return slices.ContainsFunc(w.toDuplicate, awaited) || slices.ContainsFunc(w.running, func(a *Attempt) bool { return a.Duplicate && awaited(a.Task) })
}

func (s *Schedule) startDuplicate(t flow.Task, w *worker) *Attempt {
	a := s.begin(t, w)
	a.Duplicate, w.duplicates[t] = true, begun
	p := &s.stages[t.Stage].advice.Prices
	for _, rows := range s.rowsOf(t) {
		switch from := s.sourceOf(t, rows, w); {
		case from == w:
			a.read += rows.Bytes
		case from != nil:
			a.lender = from
			credit(from, w, rows.Bytes, p)
			a.Avoid = slices.DeleteFunc(append(a.Avoid, rows.Nodes[:]...), func(node int) bool { return node == from.Node })
		}
	}
	if a.lender != nil {
		a.lender.loans++
	}
	return a
}

func (s *Schedule) finishDuplicate(a *Attempt) {
	w := a.worker
	w.duplicates[a.Task], w.streamed = held, w.streamed+s.stages[a.Stage].streamedBytes()
	s.duplicators[a.Task] = append(s.duplicators[a.Task], w)
	if !s.stale {
		s.freeIfUnneeded(a.Task)
	}
}

// freeDuplicates frees those of a task that nothing needs.
func (s *Schedule) freeDuplicates(t flow.Task) {
	for _, w := range s.duplicators[t] {
		w.duplicates[t], w.free, w.streamed = spent, append(w.free, t), w.streamed-s.stages[t.Stage].streamedBytes()
	}
	delete(s.duplicators, t)
}

// HolderFor returns the node from which one should fetch a task's tiles: itself if it has them.
func (s *Schedule) HolderFor(t flow.Task, node int) int {
	if int(s.task(t).former) == node || s.Has(node) && s.workers[node].duplicates[t] == held {
		return node
	}
	return s.Holder(t)
}
