package worker

import (
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// An activity is what a task spends each second on. A sum of activities counts the tasks that are doing each.
type activity = api.Spent

var (
	nothing   = activity{}
	computing = activity{Computing: 1}
	reading   = activity{Reading: 1}
	fetching  = activity{Fetching: 1}
	storing   = activity{Storing: 1}
	queued    = activity{Queued: 1}
)

// timesheet records what a node's cores do for one run. It only informs users: nothing is decided by it.
type timesheet struct {
	cores int

	mu    sync.Mutex
	tasks activity
	spent api.Spent // since the last take
	at    time.Time // when that was brought up to date
}

// coreUse returns how some cores spend each second. The idle ones are charged to the
// waiting tasks equally, one core each at most. Invariant: its Total is cores.
func coreUse(cores float64, tasks activity) (use api.Spent) {
	busy := min(cores, tasks.Computing)
	tasks.Computing = 0
	waiting := tasks.Total()
	stalled := min(cores-busy, waiting)
	use.Add(tasks, stalled/max(1, waiting))
	use.Computing, use.Unassigned = busy, cores-busy-stalled
	return use
}

// change notes that a task has gone from one activity to another.
func (s *timesheet) change(from, to activity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := monotonic.Now()
	s.spent.Add(coreUse(float64(s.cores), s.tasks), now.Sub(s.at).Seconds())
	s.tasks.Add(from, -1)
	s.tasks.Add(to, 1)
	s.at = now
}

// take returns the core-seconds since the last call, of which a task that has just ended was preempted for some.
func (s *timesheet) take(preempted float64) (spent api.Spent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	spent, s.spent = s.spent, api.Spent{}
	spent.Computing, spent.Preempted = spent.Computing-preempted, preempted
	return spent
}

// turnTo notes what the task does from now on.
func (t *task) turnTo(next activity) {
	now := monotonic.Now()
	t.spent.Add(t.doing, now.Sub(t.doingSince).Seconds())
	t.run.timesheet.change(t.doing, next)
	t.doing, t.doingSince = next, now
}

// clockOut ends the task's last activity. It returns the task's own seconds, and the run's core-seconds that no outcome has yet reported.
func (t *task) clockOut() (own, cores api.Spent) {
	t.turnTo(nothing)
	own = t.spent
	own.Preempted = max(0, own.Computing-t.computed.Seconds())
	own.Computing -= own.Preempted
	return own, t.run.timesheet.take(own.Preempted)
}
