package schedule

import (
	"cmp"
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
	// These are rebuilt with queues. Backlogs hold the tasks that may be stolen.
	advice   Advice
	slots    int              // of the nodes that take tasks; never 0
	backlogs map[int]*backlog // by node
	claims   map[int]claim    // by idle task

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
		s.round = &round{
			stage: stage, pace: map[int]time.Duration{},
			declined: map[int]bool{}, complaints: map[int]map[int]bool{},
		}
	}
	r := s.round
	if r.queues == nil {
		s.fillQueues(r)
	}
	r.turn++
	var free []int
	for i := range s.order {
		if node := s.order[(i+r.turn)%len(s.order)]; s.hasRoom(node) && !s.lags(r, node, now) {
			free = append(free, node)
		}
	}
	// In each turn, every node takes what is near it before any takes another's.
	for len(free) > 0 {
		var served, unserved []int
		offer := func(a *Attempt) {
			if started = append(started, a); s.hasRoom(a.Node) && !s.lags(r, a.Node, now) {
				served = append(served, a.Node)
			}
		}
		for _, node := range free {
			if index, ok := s.takeFrom(r, node, node); ok {
				offer(s.start(flow.Task{Stage: stage, Index: index}, node, now))
			} else if s.workers[node].takesTasks() {
				unserved = append(unserved, node)
			}
		}
		victim, wait, known := Nobody, 0.0, false
		for _, node := range unserved {
			if index, ok := s.takeFrom(r, Nobody, node); ok {
				offer(s.start(flow.Task{Stage: stage, Index: index}, node, now))
				continue
			}
			if !known {
				victim, wait = s.victim(r, now)
				known = true
			}
			// The thief's own tasks share its link too.
			if victim != Nobody && float64(len(s.workers[node].running)+1)*float64(r.advice.Move) <= wait {
				if a := s.steal(r, victim, node, now); a != nil {
					offer(a)
					known = false
				}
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

// takeFrom returns the first idle task of a queue that a node may run.
func (s *Schedule) takeFrom(r *round, queue, node int) (index int, ok bool) {
	tasks, passed := r.queues[queue], []int(nil)
	for i, index := range tasks {
		switch t := (flow.Task{Stage: r.stage, Index: index}); {
		case !s.idle(t):
		case !s.barred(t, node):
			r.queues[queue] = tasks[i+1-len(passed):]
			copy(r.queues[queue], passed)
			return index, true
		case queue == Nobody:
			passed = append(passed, index)
		default: // its own node never will
			r.queues[Nobody] = append(r.queues[Nobody], index)
		}
	}
	r.queues[queue] = passed
	return 0, false
}

func (s *Schedule) fillQueues(r *round) {
	r.queues, r.backlogs, r.claims = map[int][]int{}, map[int]*backlog{}, map[int]claim{}
	if s.graph.Advice != nil {
		r.advice = s.graph.Advice(r.stage)
	}
	atData := s.graph.Stages[r.stage].AtData
	chosen := slices.DeleteFunc(slices.Clone(s.order), func(node int) bool { return !s.workers[node].takesTasks() })
	r.slots = 1
	for _, node := range chosen {
		r.slots += s.workers[node].slots
	}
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
			c := claim{cmp.Or(r.backlogs[near[0]], &backlog{}), 1 / float64(len(near))}
			c.tasks, c.own = append(c.tasks, index), c.own+c.weight
			r.backlogs[near[0]], r.claims[index] = c.backlog, c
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
}

// near returns the workers that could run a task without moving its data.
func (s *Schedule) near(t flow.Task) []int {
	nodes := slices.Clone(s.graph.Near(t))
	if len(nodes) == 0 && s.graph.Stages[t.Stage].ReadBytes == 0 {
		// A task that needs few others goes where the middle one's tiles are.
		for _, need := range s.graph.Needs(t) {
			if n := need.To - need.From; n > 0 && n <= 3 {
				nodes = append(nodes, s.tasks[need.Stage][need.From+n/2].holder)
				break
			}
		}
	}
	if s.graph.Stages[t.Stage].Twins {
		nodes = ownCopy(t, nodes)
	}
	return slices.DeleteFunc(nodes, func(node int) bool {
		w := s.workers[node]
		return w == nil || w.accuses != Nobody || !w.chosen && !s.graph.Stages[t.Stage].AtData
	})
}
