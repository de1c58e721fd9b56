package schedule

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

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
		nodes = ownCopy(2*t.Index/stage.Tasks, nodes)
	}
	for _, node := range nodes {
		if w := s.workers[node]; w != nil && w.accuses == Nobody && (w.chosen || stage.AtData) {
			near = append(near, w)
		}
	}
	return near
}
