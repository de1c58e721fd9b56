package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// window is how many tasks' rows may be on their way from one node. It takes a
// few to keep a link full. More would only share it, so that all arrive late, and
// would commit tasks to the link before its speed is known.
const window = 6

// Advice is what the planner expects of a stage. It counts until the stage has
// timed some tasks of its own.
type Advice struct {
	// Move is how long one task's data keeps a node's link busy.
	Move time.Duration `json:"move,omitempty"`
	// Work is a node's time for each task whose data it has.
	Work time.Duration `json:"work,omitempty"`
}

// Arrived records that a node has the rows of a task that is Away, and took so long
// to read them. The rest of the attempt's time was spent waiting on that node.
func (s *Schedule) Arrived(t flow.Task, node int, took, now time.Duration) {
	if a := s.task(t).on(node); a != nil {
		s.arrived(a, took, now)
	}
}

func (s *Schedule) arrived(a *Attempt, took, now time.Duration) {
	s.now = now
	if l := a.lender; l != nil {
		cost := l.link.mark(min(1, float64(took+1)/float64(now-a.Start+1)), now)
		if l != &s.anywhere {
			s.round.moves.add(cost)
		}
		l.link.add(-1, now)
		a.lender = nil
		s.begin(a)
		s.changed = append(s.changed, a.worker)
	}
}

// mayLend reports whether a node's link has room for another task's rows.
func (s *Schedule) mayLend(w *worker) bool {
	if w == &s.anywhere {
		return w.link.busy < window*s.graph.Sources
	}
	return w.link.busy < window
}

// lender returns the node that would send the rows of a task near w. Readers avoid slow ones.
func (s *Schedule) lender(t flow.Task, w *worker) *worker {
	for _, node := range s.graph.Near(t) {
		if other := s.workers[node]; w.slow && other != nil && !other.slow {
			return other
		}
	}
	return w
}

// loan returns how soon another task's rows would have left a node.
func (s *Schedule) loan(w *worker) float64 { return float64(w.link.busy+1) * s.move(w) }

// wait returns how soon a node would end its backlog by itself.
func (s *Schedule) wait(w *worker) float64 {
	return max(w.own+float64(len(w.running)), float64(w.work.width)) * s.each(w)
}

// victims holds, for each node that may lose tasks, what it would gain by losing
// one to a node that took no time.
type victims []victim

type victim struct {
	*worker
	gain float64
}

func (s *Schedule) gain(w *worker) float64 {
	switch {
	case w.own < 1e-6:
		return 0
	case w.slow: // the rows come from their other copy
		return s.wait(w) - s.round.moves.or(s.round.advice.Move)
	case !s.mayLend(w):
		return 0
	}
	return s.wait(w) - s.loan(w)
}

func (s *Schedule) victims() (all victims) {
	for _, w := range s.order {
		if gain := s.gain(w); gain > 0 {
			all = append(all, victim{w, gain})
		}
	}
	return all
}

// steal gives a thief the last idle task of the node that gains most, if the task
// would end sooner that way. It returns nil otherwise.
func (s *Schedule) steal(all victims, thief *worker) *Attempt {
	// What the thief is already fetching shares its link.
	cost := s.next(thief) + float64(len(thief.running)-thief.work.busy)*s.move(thief)
	var best *victim
	var at int
	for i := range all {
		if v := &all[i]; v.gain > cost && v.worker != thief && (best == nil || v.gain > best.gain) {
			if last := s.lastFor(v.worker, thief); last >= 0 {
				best, at = v, last
			}
		}
	}
	if best == nil {
		return nil
	}
	t := flow.Task{Stage: s.round.stage, Index: best.backlog[at]}
	best.backlog = slices.Delete(best.backlog, at, at+1)
	a := s.start(t, thief, s.lender(t, best.worker))
	best.gain = s.gain(best.worker)
	return a
}

// lastFor returns the place of the last task of a backlog that a thief may run, or -1.
func (s *Schedule) lastFor(w, thief *worker) int {
	for i, index := range slices.Backward(w.backlog) {
		switch t := (flow.Task{Stage: s.round.stage, Index: index}); {
		case !s.idle(t):
			w.backlog = slices.Delete(w.backlog, i, i+1)
		case !s.barred(t, thief.node) && s.mayLend(s.lender(t, w)):
			return i
		}
	}
	return -1
}

// claim enters an idle task in the backlogs of the nodes near it.
func (s *Schedule) claim(t flow.Task, near []*worker) {
	s.task(t).claims = near
	for _, w := range near {
		w.backlog, w.own = append(w.backlog, t.Index), w.own+1/float64(len(near))
	}
}

// unclaim takes it off their counts.
func (t *task) unclaim() {
	for _, w := range t.claims {
		w.own -= 1 / float64(len(t.claims))
	}
	t.claims = nil
}
