package dispatch

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

const (
	// joinGrace is how long a new run waits for its last nodes to join. The
	// first to join would otherwise take the tasks whose data is on the others.
	joinGrace = 300 * time.Millisecond
	// mostCanvassed is the largest cluster on which a new driver asks every node
	// what it holds. On a larger one the handshakes would silence the driver, and
	// then its successor, so work that was done outside the plan is done again.
	mostCanvassed = 128
	// firstRest is how long a node gets no tasks after a trouble that may pass.
	firstRest = 5 * time.Second
)

// workers is which nodes work on a run.
type workers struct {
	choice plan.Choice
	// reviewed is the last stage at which the nodes were looked at.
	reviewed int
	standby  []int // see admit.Loan
	joining  map[int]bool
	joined   map[int]time.Duration // when each last did
	slots    map[int]int
	resting  map[int]time.Duration // until when
	dropped  map[int]bool
	shunned  map[int]bool // too slow to have back, or with other kernels or another cut
	unlike   bool         // some node was left out for its kernels

	// These serve only while the run is Joining.
	began time.Duration
	held  map[int][]worker.Report
}

func newWorkers(choice plan.Choice) workers {
	return workers{
		choice: choice, joining: map[int]bool{}, joined: map[int]time.Duration{}, slots: map[int]int{},
		resting: map[int]time.Duration{}, dropped: map[int]bool{}, shunned: map[int]bool{}, held: map[int][]worker.Report{},
	}
}

// joinFirstWorkers asks the nodes that the run needs, and those that may hold its tasks from an earlier try.
func (r *Run) joinFirstWorkers() {
	r.state, r.reportAt, r.began = Joining, r.now+reportEvery, r.now
	if r.choice.Wait > 0 || r.config.Resumed { // to hear which nodes are busy
		r.emit(Report{admit.Progress{Nodes: r.choice.Nodes}})
	}
	needed := r.choice.Nodes
	if slices.ContainsFunc(r.stages, func(stage flow.Stage) bool { return stage.AtData }) {
		spared := r.cluster.Spared()
		needed = slices.Concat(needed, slices.DeleteFunc(slices.Clone(r.config.Holders), func(node int) bool { return slices.Contains(spared, node) }))
	}
	up := r.cluster.Up()
	for _, node := range up {
		if need := slices.Contains(needed, node); need || r.config.Resumed && (r.history.Enlisted[node] || len(up) <= mostCanvassed) {
			r.join(node, !need)
		}
	}
}

// hasGathered reports whether the first workers have been awaited for long enough. A resumed run hears from all, so as to repeat nothing.
func (r *Run) hasGathered() bool {
	return len(r.joining) == 0 || !r.config.Resumed && r.now-r.began >= joinGrace
}

// adopt ends the gathering. What later joiners hold does not count, since tasks are being ordered by then.
func (r *Run) adopt() error {
	r.emit(Adopt{r.held})
	r.state, r.held = Adopting, nil
	if r.config.Resumed || r.config.Run.Section > 0 {
		r.reviewed = -1
	}
	return r.forgetGone()
}

// join asks a node to work.
func (r *Run) join(node int, ifKnown bool) {
	r.joining[node], r.history.Enlisted[node] = true, true
	r.emit(Join{node, ifKnown})
}

func (r *Run) joinEnded(e Joined) error {
	delete(r.joining, e.Node)
	if e.Err != nil {
		return r.lost(e.Node, e.Err)
	}
	if e.Reply.New && r.history.lastJoined[e.Node] == r.config.Run {
		r.history.Littered = true
	}
	if e.Reply.Slots <= 0 {
		return nil
	}
	r.history.lastJoined[e.Node], r.history.Spills[e.Node] = r.config.Run, e.Reply.Spilled
	return r.welcome(e.Node, e.Reply)
}

func (r *Run) welcome(node int, reply worker.Joined) error {
	if reply.Cut != r.config.Cut {
		r.warn("a node cuts a job into other tasks than were planned, and is left out of it", "worker", node)
		r.shunned[node], r.trouble = true, errs.Unavailable.Errorf("node %d cuts the job into other tasks than were planned", node)
		return nil
	}
	// Twins agree only if all that leads to them was rounded alike.
	if kernels := r.config.Plan.Kernels; kernels != "" && kernels != reply.Load.Kernels && kernels != fft.Family(reply.Load.Kernels) {
		r.shunned[node], r.unlike = true, true
		return nil
	}
	var tasks []schedule.Finished
	if r.state == Joining {
		r.held[node] = reply.Held
		for _, report := range reply.Held {
			if tasks = append(tasks, schedule.Finished{Task: report.Task, Freed: report.Freed}); r.reports.Of(report.Task) != nil {
				continue
			}
			if err := r.reports.add(&report); err != nil {
				return err
			}
		}
	}
	r.joined[node], r.slots[node] = r.now, reply.Slots
	delete(r.dropped, node)
	joiner := r.choice.Worker(node, reply.Load.Cores, node == r.config.Self)
	joiner.Slots, joiner.Memory, joiner.Kept = reply.Slots, reply.Memory, reply.Kept
	r.schedule.Join(joiner, tasks)
	return nil
}

// stuck says why no node takes the run's tasks, and has the next try take others.
func (r *Run) stuck() error {
	r.history.tried = append(r.history.tried, r.choice.Nodes...)
	if r.unlike && len(r.joined) == 0 { // only a new run can use other kernels
		return errs.Corrupt.Errorf("no node is left with the %s kernels that the job began with", r.config.Plan.Kernels)
	}
	return errs.Unavailable.Errorf("no node can run the job's tasks: %w", r.trouble)
}

// lost acts on a failed call to a worker. An error stops the run.
func (r *Run) lost(node int, err error) error {
	if errors.Is(err, errs.Conflict) || errors.Is(err, errs.Invalid) || errors.Is(err, errs.Corrupt) {
		return err
	}
	r.trouble = err
	r.drop(node, err)
	return nil
}

func (r *Run) drop(node int, cause error) {
	if r.schedule.Has(node) {
		r.warn("a job lost a worker", "worker", node, "cause", cause)
		r.history.Littered = true
	}
	r.dropped[node] = true
	for _, a := range r.schedule.Drop(node) {
		r.retire(a, nil)
	}
}

// rest gives a node no tasks for a while, for a trouble that may pass.
func (r *Run) rest(node int, length time.Duration) {
	r.schedule.StandDown(node)
	r.resting[node] = r.now + length
}

func (r *Run) shun(node int) {
	r.shunned[node] = true
	r.drop(node, errors.New("the others were all waiting for its tiles"))
}

// avoided lists the nodes that should not be asked for rows, or given copies of them.
func (r *Run) avoided() []int {
	nodes := slices.AppendSeq(slices.Concat(r.choice.SlowDisks, r.schedule.Slow()), maps.Keys(r.dropped))
	slices.Sort(nodes[len(nodes)-len(r.dropped):])
	return nodes
}
