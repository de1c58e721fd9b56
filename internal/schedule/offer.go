package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/flow"
)

// round is the open stage: who should get which task, and how fast each goes.
type round struct {
	stage int
	// queues holds the idle tasks near each node, and under Nobody those near
	// none. A task may be in two, so entries are checked as they are taken. It is
	// nil when it must be rebuilt.
	queues map[int][]int
	// stealable has the idle tasks that any chosen node may take once its own are
	// gone, those that their own node would reach last at the front.
	stealable []int

	took       []time.Duration // sorted
	pace       map[int]time.Duration
	declined   map[int]bool // refused a spare attempt
	complaints map[int]map[int]bool
	turn       int
}

// Offer starts tasks on the workers that have room, one each in turn.
func (s *Schedule) Offer(now time.Duration) (started []*Attempt) {
	stage := s.Stage()
	if stage == len(s.tasks) {
		return nil
	}
	if s.round == nil || s.round.stage != stage {
		s.round = &round{stage: stage, pace: map[int]time.Duration{}, declined: map[int]bool{}, complaints: map[int]map[int]bool{}}
	}
	r := s.round
	if r.queues == nil {
		s.fillQueues(r)
	}
	r.turn++
	var free []int
	for i := range s.order {
		if node := s.order[(i+r.turn)%len(s.order)]; s.hasRoom(node) {
			free = append(free, node)
		}
	}
	// In each turn, every node takes what is near it before any takes another's.
	for len(free) > 0 {
		var served, unserved []int
		offer := func(node, index int) {
			started = append(started, s.start(flow.Task{Stage: stage, Index: index}, node, now))
			if s.hasRoom(node) {
				served = append(served, node)
			}
		}
		for _, node := range free {
			if index, ok := s.takeFrom(r, node); ok {
				offer(node, index)
			} else if s.workers[node].takesTasks() {
				unserved = append(unserved, node)
			}
		}
		for _, node := range unserved {
			index, ok := s.takeFrom(r, Nobody)
			if !ok {
				index, r.stealable, ok = s.take(r.stage, r.stealable)
			}
			if ok {
				offer(node, index)
			}
		}
		free = served
	}
	return append(started, s.offerSpares(r, now)...)
}

func (s *Schedule) hasRoom(node int) bool {
	w := s.workers[node]
	return len(w.running) < w.slots && w.accuses == Nobody
}

func (s *Schedule) takeFrom(r *round, queue int) (index int, ok bool) {
	if len(r.queues[queue]) > 0 {
		index, r.queues[queue], ok = s.take(r.stage, r.queues[queue])
	}
	return index, ok
}

// take returns the first idle task of a queue, and what follows it.
func (s *Schedule) take(stage int, queue []int) (index int, rest []int, ok bool) {
	for i, index := range queue {
		if s.idle(flow.Task{Stage: stage, Index: index}) {
			return index, queue[i+1:], true
		}
	}
	return 0, nil, false
}

func (s *Schedule) fillQueues(r *round) {
	r.queues, r.stealable = map[int][]int{}, nil
	atData := s.graph.Stages[r.stage].AtData
	chosen := slices.DeleteFunc(slices.Clone(s.order), func(node int) bool { return !s.workers[node].takesTasks() })
	second := map[int][]int{}
	for index := range s.tasks[r.stage] {
		t := flow.Task{Stage: r.stage, Index: index}
		if !s.idle(t) {
			continue
		}
		near := s.near(t)
		switch {
		case s.graph.Deal && len(near) > 0:
			near = near[:1]
		case s.graph.Deal && len(chosen) > 0:
			near = []int{chosen[index%len(chosen)]}
		case len(near) == 0:
			near = []int{Nobody}
		case !atData:
			r.stealable = append(r.stealable, index)
		}
		r.queues[near[0]] = append(r.queues[near[0]], index)
		for _, node := range near[1:] {
			second[node] = append(second[node], index)
		}
	}
	// A node helps another from the far end of that one's queue.
	for node, indexes := range second {
		slices.Reverse(indexes)
		r.queues[node] = append(r.queues[node], indexes...)
	}
	slices.Reverse(r.stealable)
}

// near returns the workers that could run a task without moving its data.
func (s *Schedule) near(t flow.Task) []int {
	nodes := slices.Clone(s.graph.Near(t))
	if len(nodes) == 0 {
		// A task that needs few others goes where the middle one's tiles are.
		for _, need := range s.graph.Needs(t) {
			if n := need.To - need.From; n > 0 && n <= 3 {
				nodes = append(nodes, s.tasks[need.Stage][need.From+n/2].holder)
				break
			}
		}
	}
	return slices.DeleteFunc(nodes, func(node int) bool {
		w := s.workers[node]
		return w == nil || w.accuses != Nobody || !w.chosen && !s.graph.Stages[t.Stage].AtData
	})
}
