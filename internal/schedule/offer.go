package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/flow"
)

const (
	// sweepShare spreads the cost of looking at every node over many events: it is
	// done once in as many as there are attempts running, over this.
	sweepShare = 32
	// idleFactor is how many times later than the others a node must be with a
	// task, before its cores are better left idle.
	idleFactor = 1.3
)

// round is the open stage.
type round struct {
	stage int
	// queued is false when the workers' queues and backlogs must be made again.
	queued bool
	advice Advice

	work, moves, took mean
	// rate is the tasks a second of all the nodes that take them, at the last sweep.
	rate    float64
	slow    []int
	slots   int     // of those nodes
	unswept int     // events since then
	median  float64 // of the seconds between results, over the nodes at work
	turn    int
}

// Offer starts tasks on the workers that have room. Call it after every few
// events, and every so often when there are none.
func (s *Schedule) Offer(now time.Duration) (started []*Attempt) {
	s.now = now
	stage := s.Stage()
	if stage == len(s.tasks) {
		return nil
	}
	if s.round == nil || s.round.stage != stage {
		s.retime(s.round)
		s.round = &round{stage: stage}
		for _, w := range s.order {
			w.declined, w.took, w.finished = false, 0, 0
		}
	}
	r, changed := s.round, s.changed
	s.changed = nil
	if r.unswept += len(changed); r.queued && len(changed) > 0 && r.unswept*sweepShare < s.running {
		return s.serve(changed, nil, s.wants)
	}
	if !r.queued {
		s.fillQueues()
	}
	r.turn, r.unswept = r.turn+1, 0
	s.survey()
	started = s.serve(s.quickestFirst(), s.victims(), s.wants)
	if s.running == 0 { // each node has left the tasks to the others
		started = s.serve(s.quickestFirst(), nil, (*worker).hasRoom)
	}
	return append(started, s.offerSpares()...)
}

// quickestFirst returns the workers with room, by how soon they would end another task.
func (s *Schedule) quickestFirst() (free []*worker) {
	for i := range s.order {
		if w := s.order[(i+s.round.turn)%len(s.order)]; w.hasRoom() {
			free, w.rank = append(free, w), s.next(w)
		}
	}
	slices.SortStableFunc(free, func(a, b *worker) int { return cmp.Compare(a.rank, b.rank) })
	return free
}

// serve gives the willing of some workers one task each in turn. In each turn,
// every node takes what is near it before any takes another's.
func (s *Schedule) serve(free []*worker, all victims, willing func(*worker) bool) (started []*Attempt) {
	for len(free) > 0 {
		var served, unserved []*worker
		for _, w := range free {
			if s.workers[w.node] != w || !willing(w) {
				continue
			}
			if t, ok := s.takeFrom(w, w); ok {
				started, served = append(started, s.start(t, w, nil)), append(served, w)
			} else if w.takesTasks() {
				unserved = append(unserved, w)
			}
		}
		for i := 0; i < len(all) && len(served) > 0; i++ {
			all[i].gain = s.gain(all[i].worker)
		}
		for _, w := range unserved {
			if !willing(w) {
				continue
			}
			a := s.takeHomeless(w)
			if a == nil {
				a = s.steal(all, w)
			}
			if a != nil {
				started, served = append(started, a), append(served, w)
			}
		}
		free = served
	}
	return started
}

// wants reports whether a node has room for a task, and would end it no later
// than the others would end the stage. A slow node so takes fewer tasks at once
// as the end nears, and at last none.
func (s *Schedule) wants(w *worker) bool {
	if !w.hasRoom() || s.graph.Deal {
		return w.hasRoom()
	}
	r := s.round
	// Its own tasks can leave only as fast as its link takes them.
	end := max(float64(s.wanted[r.stage])/r.rate, float64(w.work.width)*r.usual()) + w.own*s.move(w)
	atData := s.graph.Stages[r.stage].AtData
	if atData { // only the nodes with the other copies can help
		end += float64(len(w.queue)) / 2 * r.usual()
	}
	if len(w.running) < w.work.width {
		return atData || s.next(w) <= idleFactor*(end+r.usual())
	}
	return s.next(w) <= end+r.usual()
}

// takeHomeless starts a task that is near no node.
func (s *Schedule) takeHomeless(w *worker) *Attempt {
	var lender *worker
	if s.graph.Sources > 0 && s.graph.Stages[s.round.stage].ReadBytes > 0 {
		if lender = &s.anywhere; !s.mayLend(lender) {
			return nil
		}
	}
	if t, ok := s.takeFrom(&s.anywhere, w); ok {
		return s.start(t, w, lender)
	}
	return nil
}

// takeFrom returns the first idle task of one worker's queue that another may run.
func (s *Schedule) takeFrom(owner, w *worker) (t flow.Task, ok bool) {
	tasks, passed := owner.queue, []int(nil)
	for i, index := range tasks {
		switch t = (flow.Task{Stage: s.round.stage, Index: index}); {
		case !s.idle(t):
		case !s.barred(t, w.node):
			owner.queue = tasks[i+1-len(passed):]
			copy(owner.queue, passed)
			return t, true
		case owner == &s.anywhere:
			passed = append(passed, index)
		default: // its own node never will
			s.anywhere.queue = append(s.anywhere.queue, index)
		}
	}
	owner.queue = passed
	return t, false
}

func (s *Schedule) fillQueues() {
	r := s.round
	if r.queued = true; s.graph.Advice != nil {
		r.advice = s.graph.Advice(r.stage)
	}
	for _, w := range append(s.order, &s.anywhere) {
		w.queue, w.backlog, w.own = nil, nil, 0
	}
	chosen := slices.DeleteFunc(slices.Clone(s.order), func(w *worker) bool { return !w.takesTasks() })
	second := map[*worker][]int{}
	for index := range s.tasks[r.stage] {
		t := flow.Task{Stage: r.stage, Index: index}
		if s.task(t).claims = nil; !s.idle(t) {
			continue
		}
		near := s.near(t)
		switch {
		case s.graph.Deal && len(near) > 0:
			near = near[:1]
		case s.graph.Deal && len(chosen) > 0:
			near = []*worker{chosen[index%len(chosen)]}
		case len(near) == 0:
			near = []*worker{&s.anywhere}
		case !s.graph.Stages[r.stage].AtData:
			s.claim(t, near)
		}
		near[0].queue = append(near[0].queue, index)
		for _, w := range near[1:] {
			second[w] = append(second[w], index)
		}
	}
	// A node helps another from the far end of that one's queue.
	for w, indexes := range second {
		slices.Reverse(indexes)
		w.queue = append(w.queue, indexes...)
	}
}

// near returns the workers that could run a task without moving its data.
func (s *Schedule) near(t flow.Task) (near []*worker) {
	nodes, stage := s.graph.Near(t), &s.graph.Stages[t.Stage]
	if len(nodes) == 0 && stage.ReadBytes == 0 {
		// A task that needs few others goes where the middle one's tiles are.
		for _, need := range s.graph.Needs(t) {
			if n := need.To - need.From; n > 0 && n <= 3 {
				nodes = []int{s.tasks[need.Stage][need.From+n/2].holder}
				break
			}
		}
	}
	if stage.Twins {
		nodes = ownCopy(t, nodes)
	}
	for _, node := range nodes {
		if w := s.workers[node]; w != nil && w.accuses == Nobody && (w.chosen || stage.AtData) {
			near = append(near, w)
		}
	}
	return near
}
