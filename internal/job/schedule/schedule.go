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
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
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
	// Sources is how many nodes store the input, or 0 if that is not known.
	Sources int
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
	// Away marks one whose rows come from other nodes. Report their arrival.
	Away bool

	worker *worker
	lender *worker // whose link its rows are crossing, or nil
	// It began to wait for that link, or else for its node, in a company of so many.
	began      time.Duration
	company    int
	complaints []complaint
}

type task struct {
	finished bool // at least once, so its proof and rows are known
	wanted   bool
	holder   int
	attempts []*Attempt
	claims   []*worker // whose backlogs it is in, while idle
}

// on returns the task's attempt on a node, or nil.
func (t *task) on(node int) *Attempt {
	if i := slices.IndexFunc(t.attempts, func(a *Attempt) bool { return a.Node == node }); i >= 0 {
		return t.attempts[i]
	}
	return nil
}

type worker struct {
	node, slots int
	// chosen is false for a node that only serves its tiles and runs AtData tasks.
	chosen  bool
	running []*Attempt // the oldest first
	// accuses is the holder that this node could not reach, itself if it has
	// stood down for its own reasons, or Nobody.
	accuses int
	// slowness is its time for a task over the usual one, in the stages before.
	slowness float64
	// blameless is when the others were last not waiting for its tiles.
	blameless time.Duration

	// The rest is about the open stage.
	work, link meter
	// queue holds the idle tasks near it, and backlog those that may be stolen. A task
	// may be in several, so entries are checked as they are taken.
	queue, backlog []int
	own            float64 // the backlog's idle tasks, one near two nodes as a half
	slow           bool
	took           time.Duration // its last attempt
	finished       int
	declined       bool    // a spare attempt
	rank           float64 // scratch for sorting
}

func newWorker(node, slots int, chosen bool) worker {
	// A node has two slots for each core, and two more.
	return worker{
		node: node, slots: slots, chosen: chosen, accuses: Nobody, slowness: 1,
		work: meter{width: max(1, slots/2-1), memory: max(slots, window)}, link: meter{width: 1, memory: window},
	}
}

func (w *worker) hasRoom() bool { return len(w.running) < w.slots && w.accuses == Nobody }

// Schedule is the state of one job. It is not safe for concurrent use.
type Schedule struct {
	graph   Graph
	tasks   [][]task
	wanted  []int // for each stage
	workers map[int]*worker
	order   []*worker // by number
	// anywhere stands in as the holder of the tasks that are near no node.
	anywhere  worker
	running   int           // attempts
	changed   []*worker     // by the events since the last offer
	now       time.Duration // of the latest event
	round     *round
	usuals    []float64 // of the stages that have been open
	won, lost float64   // spare attempts
	evicted   int
}

// New returns a schedule with nothing done and no workers.
func New(graph Graph) *Schedule {
	s := &Schedule{
		graph: graph, workers: map[int]*worker{},
		wanted: make([]int, len(graph.Stages)), usuals: make([]float64, len(graph.Stages)),
		anywhere: newWorker(Nobody, 0, false),
	}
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
	w := newWorker(node, slots, chosen)
	i, _ := slices.BinarySearchFunc(s.order, node, func(w *worker, node int) int { return w.node - node })
	s.workers[node], s.order = &w, slices.Insert(s.order, i, &w)
	for _, t := range held {
		if task := s.task(t); task.holder == Nobody {
			task.finished, task.holder = true, node
		}
	}
	if len(held) > 0 {
		s.review()
	}
	s.requeue() // so that it gets the tasks that are near it
}

func (s *Schedule) requeue() {
	if s.round != nil {
		s.round.queued = false
	}
}

// Choose sets which workers take tasks from now on, and gives those that had
// stood down another chance. The nodes are in ascending order.
func (s *Schedule) Choose(nodes []int) {
	for node, w := range s.workers {
		_, w.chosen = slices.BinarySearch(nodes, node)
		w.accuses = Nobody
	}
	s.requeue()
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
	s.arrived(a, now-a.Start, now) // in case that word was lost
	if !s.end(a) {
		return false, nil
	}
	t := s.task(a.Task)
	beaten = slices.Clone(t.attempts)
	if a.Spare && len(beaten) > 0 {
		s.won++
	}
	for _, other := range beaten {
		if other.Spare {
			s.lost++
		}
		s.end(other)
	}
	if s.round != nil && s.round.stage == a.Stage {
		s.round.work.add(a.worker.work.mark(1, now))
		a.worker.took, a.worker.finished = now-a.Start, a.worker.finished+1
		s.round.took.add(a.worker.took.Seconds())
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
		a.worker.declined = true
	}
	if s.idle(a.Task) {
		s.requeue()
	}
}

// idle reports whether a task is waiting to be offered.
func (s *Schedule) idle(t flow.Task) bool {
	task := s.task(t)
	return task.wanted && len(task.attempts) == 0
}

// start begins an attempt. Its rows come from the lender, if there is one.
func (s *Schedule) start(t flow.Task, w, lender *worker) *Attempt {
	task := s.task(t)
	a := &Attempt{Task: t, Node: w.node, Start: s.now, Spare: len(task.attempts) > 0, worker: w}
	task.attempts = append(task.attempts, a)
	task.unclaim()
	w.running = append(w.running, a)
	s.running++
	if lender == nil || s.graph.Stages[t.Stage].ReadBytes == 0 || slices.Contains(s.graph.Near(t), w.node) {
		s.begin(a)
		return a
	}
	lender.link.add(1, s.now)
	a.Away, a.lender, a.began, a.company = true, lender, s.now, lender.link.busy
	return a
}

// begin counts an attempt that has its rows as its node's work.
func (s *Schedule) begin(a *Attempt) {
	a.worker.work.add(1, s.now)
	a.began, a.company = s.now, a.worker.work.busy
}

// end takes an attempt off the books, and reports whether it was on them.
func (s *Schedule) end(a *Attempt) bool {
	t := s.task(a.Task)
	i := slices.Index(t.attempts, a)
	if i < 0 {
		return false
	}
	t.attempts = slices.Delete(t.attempts, i, i+1)
	w := a.worker
	w.running = slices.DeleteFunc(w.running, func(b *Attempt) bool { return a == b })
	s.running, s.changed = s.running-1, append(s.changed, w)
	if a.lender == nil {
		w.work.add(-1, s.now)
	} else {
		a.lender.link.add(-1, s.now)
		a.lender = nil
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
	s.requeue()
}
