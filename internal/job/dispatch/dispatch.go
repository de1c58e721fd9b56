// Package dispatch makes a driver's decisions while it runs a job's tasks: whom to join,
// what to order, whom to blame, and which rows to copy.
//
// A Run is a state machine. It does no I/O, starts no goroutine and reads no clock. So the
// same code drives real workers (package service) and simulated ones (bench/model), and
// the same seed and events always give the same commands.
//
// The caller's duties:
//
//  1. Use a Run from one goroutine, with times that never go back.
//  2. Carry out each step's commands in order, before the next step reuses their slice.
//  3. Answer each command that names an event with exactly one, at any later time and in any
//     order. A Call that has been hung up may go unanswered.
//  4. Send Turn first, and again whenever no other event is waiting. Only then are tasks
//     ordered, so a driver that is behind catches up before it looks at the schedule.
//  5. Send Tick about every TickEvery.
//  6. Stop when the State has Ended, and hang up all that is under way. The caller may also
//     abandon a run at any time.
//
// A job may take many runs: one for each section, and another after each failure. What must
// outlast a run is in its History.
package dispatch

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

const (
	// TickEvery is how often the copies and the holders are looked at. The Turn that follows finds spare attempts when nothing else happens.
	TickEvery = 10 * time.Millisecond
	// MaxFailures is how many nodes may fail at one task, or how often its rows may be lost, before the run fails.
	MaxFailures = 3
	// VersionsPerRun is more than one schedule uses.
	VersionsPerRun = 1 << 24
)

// State is how far a run has come. It goes through these in order, but can fail from any.
type State int

const (
	// Fresh awaits the first Turn.
	Fresh State = iota
	// Joining awaits the first workers. What they hold counts as done.
	Joining
	// Adopting awaits Adopted.
	Adopting
	// Running orders tasks, and second copies of their rows.
	Running
	// Done says that every task has finished, and every stored piece has two copies.
	Done
	// Failed has its cause in Err.
	Failed
)

// Ended reports whether the run takes no more events.
func (s State) Ended() bool { return s >= Done }

// Config describes a run.
type Config struct {
	Run worker.Run
	// Epoch counts the job's drivers, and Self is this one's node.
	Epoch, Self int
	// Resumed says that workers may hold tasks of the run, for this driver or one before it.
	Resumed bool
	// Cut is the worker.Joined's that a node must have.
	Cut uint64
	// Plan has the same stages as Graph, whose Deal, Advice and Crowding are taken from it.
	Plan  plan.Choice
	Graph schedule.Graph
	// Holders lists, in order, the nodes with a copy of any of the input.
	Holders []int
	// Due and Size are admit.Job's.
	Due  time.Time
	Size float64
	// Apart reports whether two nodes will do for a piece's copies.
	Apart   func(a, b int) bool
	Cluster Cluster
	History *History
	Seed    uint64
}

// Cluster is what the driver's node believes of the others. Its methods answer from memory,
// and their answers may change at any time. A run changes only the slice from Up.
type Cluster interface {
	// Reachable reports whether a node is fit to be given work, and Up lists those that are, in order.
	Reachable(node int) bool
	Up() []int
	// Spared lists the nodes that should not work on jobs.
	Spared() []int
	// FailedDisks is by segment.
	FailedDisks() map[int]bool
}

// Run is one try at the tasks of a job, or of one of its sections.
type Run struct {
	config   Config
	history  *History
	cluster  Cluster
	stages   []flow.Stage
	schedule *schedule.Schedule
	random   *rand.Rand

	state    State
	err      error
	now      time.Duration // of the present step
	commands []Command     // of the present step

	workers
	// attempts has the call of each running attempt. Invariant: those are the schedule's.
	attempts map[*schedule.Attempt]*Call
	// versions is added to the schedule's, so that no two runs use the same.
	versions int64
	reportAt time.Duration // next, to the admitter
	reports  *Reports
	copying  []lonePiece // the pieces of the Copy that is under way
	backups  backups
	// failures counts how often each node has failed at each task, and losses how often its rows were lost.
	failures map[flow.Task]map[int]int
	losses   map[flow.Task]int
	// trouble is the last thing that went wrong, to explain a dead end.
	trouble error
}

// New returns a Fresh run.
func New(c Config) *Run {
	c.Graph.Deal, c.Graph.Advice, c.Graph.Crowding = c.Plan.Placement == plan.Naive, c.Plan.Advice, c.Plan.Crowding
	c.History.begin()
	c.Plan.Nodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Plan.Nodes, c.History.Lent))))
	return &Run{
		config: c, history: c.History, cluster: c.Cluster, stages: c.Graph.Stages, schedule: schedule.New(c.Graph), random: rand.New(rand.NewPCG(c.Seed, 0)),
		workers: newWorkers(c.Plan), attempts: map[*schedule.Attempt]*Call{}, versions: c.History.Serial,
		reports: newReports(c.Graph.Stages, c.Apart), backups: backups{map[int][]*worker.Report{}, map[int]backup{}},
		failures: map[flow.Task]map[int]int{}, losses: map[flow.Task]int{}, trouble: errors.New("none is up"),
	}
}

// Step takes in an event, at some time since the job's submission, and returns what to do about it.
func (r *Run) Step(now time.Duration, event Event) []Command {
	if r.state.Ended() {
		return nil
	}
	clear(r.commands)
	r.now, r.commands = now, r.commands[:0]
	if r.err = event.apply(r); r.err != nil {
		r.state = Failed
	}
	return r.commands
}

func (r *Run) emit(c Command) { r.commands = append(r.commands, c) }

// turn does all that is due.
func (r *Run) turn() error {
	if r.state == Fresh {
		r.joinFirstWorkers()
	}
	if r.state == Joining && r.hasGathered() {
		return r.adopt()
	}
	if r.state != Running {
		return nil
	}
	if r.schedule.Done() {
		if err := r.watchCopies(); err != nil {
			return err
		}
		if r.schedule.Done() && r.copying == nil {
			r.state = Done
			return nil
		}
	}
	r.tend()
	r.backUp()
	if snapshot := r.schedule.Snapshot(r.now); snapshot != nil {
		r.emit(Solve{snapshot})
	}
	r.launch(r.schedule.Offer(r.now))
	if len(r.attempts) == 0 && r.copying == nil && len(r.joining) == 0 && r.schedule.Stuck() {
		return r.stuck()
	}
	return nil
}

// tick looks for what no event tells of.
func (r *Run) tick() error {
	if r.state == Fresh || r.state == Joining && r.now-r.began < joinGrace {
		return nil
	}
	if err := r.watchCopies(); err != nil {
		return err
	}
	if holder := r.schedule.Laggard(r.now); holder != schedule.Nobody {
		r.shun(holder)
	}
	return nil
}

// State says how far the run has come.
func (r *Run) State() State { return r.state }

// Err says why a run has Failed.
func (r *Run) Err() error { return r.err }

// Reports returns those of the finished tasks.
func (r *Run) Reports() *Reports { return r.reports }

// Holder returns the node that has a task's tiles, or schedule.Nobody.
func (r *Run) Holder(t flow.Task) int { return r.schedule.Holder(t) }

// HolderFor is Holder for one reader, which may have a duplicate of its own.
func (r *Run) HolderFor(t flow.Task, reader int) int { return r.schedule.HolderFor(t, reader) }
