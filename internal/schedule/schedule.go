// Package schedule decides which node runs which task of a job, and what must
// be done again when a node is lost.
//
// It does no I/O and reads no clock: the driver reports events and asks for
// work, so that a job on 1,000 nodes is an ordinary deterministic test. Books
// are kept on tasks, never on tiles.
//
// A task is wanted if it has never finished, or if its tiles are lost and a
// wanted task needs them. Only the earliest stage with a wanted task is open.
// So every tile that an offered task needs is held by some node, and recovery
// is the ordinary path: a loss reopens an earlier stage.
package schedule

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/flow"
)

// Nobody is the holder of tiles that are lost or not yet made.
const Nobody = -1

// Graph is what the scheduler needs to know of a program and its input.
type Graph struct {
	Stages []flow.Stage
	Needs  func(flow.Task) []flow.Need
	// Near lists the nodes that store most of what a task reads, best first.
	Near func(flow.Task) []int
	// Deal fixes each node's share in advance and never runs a task twice. It is
	// the naive plan that benchmarks compare with.
	Deal bool
	// Advice may be nil.
	Advice func(stage int) Advice
}

// Attempt is one run of a task on a node.
type Attempt struct {
	flow.Task
	Node  int
	Start time.Duration
	// Spare marks a second attempt, which a busy node should refuse.
	Spare bool

	lender *worker // from whose backlog the task was stolen, or nil
}

type task struct {
	finished bool // at least once, so its proof and rows are known
	wanted   bool
	holder   int
	attempts []*Attempt
}

type worker struct {
	slots int
	// chosen is false for a node that only serves its tiles and runs AtData tasks.
	chosen  bool
	running map[*Attempt]struct{}
	lent    int // running attempts that were stolen from it
	// accuses is the holder that this node could not reach, itself if it has
	// stood down for its own reasons, or Nobody.
	accuses int
}

// Schedule is the state of one job. It is not safe for concurrent use.
type Schedule struct {
	graph   Graph
	tasks   [][]task
	wanted  []int // for each stage
	workers map[int]*worker
	order   []int // the workers' numbers, sorted
	round   *round
	evicted int
}

// New returns a schedule with nothing done and no workers.
func New(graph Graph) *Schedule {
	s := &Schedule{graph: graph, workers: map[int]*worker{}, wanted: make([]int, len(graph.Stages))}
	for _, stage := range graph.Stages {
		s.tasks = append(s.tasks, slices.Repeat([]task{{holder: Nobody}}, stage.Tasks))
	}
	s.review()
	return s
}

func (s *Schedule) task(t flow.Task) *task { return &s.tasks[t.Stage][t.Index] }

// Join adds a worker that runs up to slots tasks at once, and has already
// finished the held ones.
func (s *Schedule) Join(node, slots int, chosen bool, held []flow.Task) {
	s.workers[node] = &worker{slots: slots, chosen: chosen, running: map[*Attempt]struct{}{}, accuses: Nobody}
	s.order = slices.Sorted(maps.Keys(s.workers))
	for _, t := range held {
		if task := s.task(t); task.holder == Nobody {
			task.finished, task.holder = true, node
		}
	}
	if len(held) > 0 {
		s.review()
	} else if s.round != nil {
		s.round.queues = nil // so that it gets the tasks that are near it
	}
}

// Choose sets which workers take tasks from now on, and gives those that had
// stood down another chance. The nodes are in ascending order.
func (s *Schedule) Choose(nodes []int) {
	for node, w := range s.workers {
		_, w.chosen = slices.BinarySearch(nodes, node)
		w.accuses = Nobody
	}
	if s.round != nil {
		s.round.queues = nil
	}
}

// Has reports whether a node is a worker.
func (s *Schedule) Has(node int) bool { return s.workers[node] != nil }

// Stage returns the open stage, which is len(Stages) when the job is done.
func (s *Schedule) Stage() int {
	if i := slices.IndexFunc(s.wanted, func(n int) bool { return n > 0 }); i >= 0 {
		return i
	}
	return len(s.wanted)
}

// Done reports whether every task has finished.
func (s *Schedule) Done() bool { return s.Stage() == len(s.wanted) }

// Holder returns the node that has a task's tiles, or Nobody.
func (s *Schedule) Holder(t flow.Task) int { return s.task(t).holder }

// Finish records a successful attempt. It reports whether the attempt counts,
// and returns the task's other attempts, which should be stopped.
func (s *Schedule) Finish(a *Attempt, now time.Duration) (counts bool, beaten []*Attempt) {
	if !s.end(a) {
		return false, nil
	}
	t := s.task(a.Task)
	beaten = slices.Clone(t.attempts)
	for _, other := range beaten {
		s.end(other)
	}
	if s.round != nil && s.round.stage == a.Stage {
		s.round.observe(a.Node, now-a.Start)
	}
	t.finished, t.holder = true, a.Node
	if t.wanted {
		t.wanted = false
		s.wanted[a.Stage]--
	}
	return true, beaten
}

// Fail records an attempt that did not finish. The task is offered again.
func (s *Schedule) Fail(a *Attempt) {
	if !s.end(a) || s.round == nil || s.round.stage != a.Stage {
		return
	}
	if a.Spare {
		s.round.declined[a.Node] = true
	}
	if s.idle(a.Task) {
		s.round.queues = nil
	}
}

// idle reports whether a task is waiting to be offered.
func (s *Schedule) idle(t flow.Task) bool {
	task := s.task(t)
	return task.wanted && len(task.attempts) == 0
}

func (s *Schedule) start(t flow.Task, node int, now time.Duration) *Attempt {
	task := s.task(t)
	a := &Attempt{Task: t, Node: node, Start: now, Spare: len(task.attempts) > 0}
	task.attempts = append(task.attempts, a)
	s.workers[node].running[a] = struct{}{}
	s.round.gave(a)
	return a
}

// end takes an attempt off the books, and reports whether it was on them.
func (s *Schedule) end(a *Attempt) bool {
	t := s.task(a.Task)
	i := slices.Index(t.attempts, a)
	if i < 0 {
		return false
	}
	t.attempts = slices.Delete(t.attempts, i, i+1)
	delete(s.workers[a.Node].running, a)
	if a.lender != nil {
		a.lender.lent--
	}
	return true
}

// review works out afresh which tasks are wanted, from the last stage back.
func (s *Schedule) review() {
	// The running sum of edges[stage] counts the wanted tasks that need a task.
	edges := make([][]int, len(s.tasks))
	for stage := range edges {
		edges[stage] = make([]int, len(s.tasks[stage])+1)
	}
	for stage, tasks := range slices.Backward(s.tasks) {
		s.wanted[stage] = 0
		needers := 0
		for i := range tasks {
			t := &tasks[i]
			needers += edges[stage][i]
			if t.wanted = !t.finished || t.holder == Nobody && needers > 0; !t.wanted {
				continue
			}
			s.wanted[stage]++
			for _, need := range s.graph.Needs(flow.Task{Stage: stage, Index: i}) {
				edges[need.Stage][need.From]++
				edges[need.Stage][need.To]--
			}
		}
	}
	if s.round != nil {
		s.round.queues = nil
	}
}
