package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/flow"
)

// Advice is what the planner knows about taking a stage's tasks away from
// their data. With the zero value, any free node takes any task.
type Advice struct {
	// Move is how long one task's data keeps a node's link busy.
	Move time.Duration `json:"move,omitempty"`
	// Work is a node's time for each task whose data it has, until it is timed.
	Work time.Duration `json:"work,omitempty"`
}

// backlog is the idle tasks that are nearest to one node.
type backlog struct {
	tasks []int // the node takes from the front and others from the back
	// own counts those that are still idle, a task near two nodes as a half.
	own float64
}

// claim is a task's entry in a backlog.
type claim struct {
	*backlog
	weight float64
}

// victim returns the node that would gain most by losing a task, and how long
// it would take over its backlog. It returns Nobody if every node will reach
// its tasks sooner than it could send them.
func (s *Schedule) victim(r *round, now time.Duration) (victim int, wait float64) {
	victim, gain := Nobody, -1.0
	for node, b := range r.backlogs {
		if b.own < 1e-6 {
			delete(r.backlogs, node)
			continue
		}
		w := s.workers[node]
		each := cmp.Or(r.pace[node]/time.Duration(w.slots), r.advice.Work, 1)
		for a := range w.running {
			each = max(each, (now-a.Start)/time.Duration(w.slots))
		}
		left := b.own * float64(each)
		// Tasks already on their way share the link.
		if g := left - float64(w.lent+1)*float64(r.advice.Move); g >= 0 && (g > gain || g == gain && node < victim) {
			victim, wait, gain = node, left, g
		}
	}
	return victim, wait
}

// steal starts the victim's last idle task on another node. It returns nil if
// the thief may run none of them.
func (s *Schedule) steal(r *round, victim, thief int, now time.Duration) *Attempt {
	b := r.backlogs[victim]
	for i := len(b.tasks) - 1; i >= 0; i-- {
		t := flow.Task{Stage: r.stage, Index: b.tasks[i]}
		if s.idle(t) && s.barred(t, thief) {
			continue
		}
		if b.tasks = slices.Delete(b.tasks, i, i+1); s.idle(t) {
			a := s.start(t, thief, now)
			a.lender = s.workers[victim]
			a.lender.lent++
			return a
		}
	}
	return nil
}

// gave keeps the open stage's books when a task starts.
func (r *round) gave(a *Attempt) {
	if c, ok := r.claims[a.Index]; ok {
		c.own -= c.weight
		delete(r.claims, a.Index)
	}
}
