package schedule

import (
	"cmp"
	"slices"
)

const (
	// A task is run again if that should take less than its remaining time over
	// spareFactor, and save leastGain seconds. Less would be lost in the noise.
	spareFactor = 1.3
	leastGain   = 0.015
	// outlierFactor times the mean length of an attempt is beyond the usual scatter.
	outlierFactor = 1.5
	// stuckFactor times that length is still to go for a task that is stuck.
	stuckFactor = 4
	// shareFactor times an even share of a stage's tiles is enough for one node.
	shareFactor = 1.3
	// trust is how many spares are counted as won and as lost before any is.
	trust = 16
	// maxAttempts bounds the attempts at one task that run together.
	maxAttempts = 3
)

// late is a running task, and how soon the first of its attempts should end.
type late struct {
	*Attempt
	remaining float64
}

// offerSpares runs the tasks that should end last again, on nodes that have room
// left and should end them well before.
func (s *Schedule) offerSpares() (started []*Attempt) {
	if s.graph.Deal || s.round.work.n == 0 {
		return nil
	}
	free := slices.DeleteFunc(s.quickestFirst(), func(w *worker) bool { return !s.takesSpares(w) })
	if len(free) == 0 {
		return nil
	}
	for _, l := range s.later(s.worthwhile(free[0].rank)) {
		w, lender := s.rescuer(l, free)
		if w == nil {
			continue
		}
		started = append(started, s.start(l.Task, w, lender))
		if i := slices.Index(free, w); i >= 0 {
			free = slices.Delete(free, i, i+1)
		}
		if w.rank = s.next(w); s.takesSpares(w) {
			i, _ := slices.BinarySearchFunc(free, w.rank, func(w *worker, rank float64) int { return cmp.Compare(w.rank, rank) })
			free = slices.Insert(free, i, w)
		}
	}
	return started
}

// worthwhile returns the remaining time above which a spare of some length pays.
// If spares have been losing, what holds up the tasks is shared by all nodes, and
// more attempts only add to it.
func (s *Schedule) worthwhile(spare float64) float64 {
	return max(spareFactor*spare, spare+leastGain) * max(1, (s.lost+trust)/(s.won+trust))
}

func (s *Schedule) takesSpares(w *worker) bool { return w.takesTasks() && !w.declined && s.wants(w) }

// harms reports whether a spare on a node would cost others the time that it saved.
// It would if all are drawing on a packed signal's few links, or if the node would
// come to hold so many tiles that the next stage waited for its link.
func (s *Schedule) harms(w *worker) bool {
	r := s.round
	stage := &s.graph.Stages[r.stage]
	if stage.FetchBytes <= stage.ReadBytes {
		return stage.Relay // whose time is all the holders'
	}
	return s.packed() && r.stage > 0 && s.graph.Stages[r.stage-1].AtData ||
		stage.KeepBytes > 0 && float64((w.finished+len(w.running))*r.slots) >= shareFactor*float64(stage.Tasks*w.slots)
}

// standsOut reports whether there is evidence against an attempt's node. A pace is
// not enough: tasks that share a link end in a burst, and after the first of them
// their node looks several times slower than it is.
func (s *Schedule) standsOut(a *Attempt) bool {
	w := a.worker
	oldest := max(w.took, s.now-w.running[0].Start)
	return w.slowness > slowFactor || oldest.Seconds() > outlierFactor*s.round.took.or(0)
}

// later returns the open stage's tasks that should take longer than some time, the latest first.
func (s *Schedule) later(than float64) (all []late) {
	for _, w := range s.order {
		for i, a := range w.running {
			attempts := s.task(a.Task).attempts
			if a.Stage != s.round.stage || a != attempts[0] || len(attempts) == maxAttempts || !s.standsOut(a) {
				continue
			}
			remaining := s.remaining(w, i)
			for _, other := range attempts[1:] {
				remaining = min(remaining, s.remaining(other.worker, slices.Index(other.worker.running, other)))
			}
			if remaining > than {
				all = append(all, late{a, remaining})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b late) int { return cmp.Compare(b.remaining, a.remaining) })
	return all
}

// rescuer returns the node that would end a late task soonest, if that pays, and
// any node that would have to send it the rows.
func (s *Schedule) rescuer(l late, free []*worker) (best, lender *worker) {
	stuck := l.remaining > stuckFactor*s.round.took.or(0)
	fit := func(w *worker) bool {
		return (stuck || !s.harms(w)) && !s.task(l.Task).isOn(w.node) && !s.barred(l.Task, w.node)
	}
	near, soonest := s.near(l.Task), l.remaining
	for _, w := range near {
		if !w.declined && s.wants(w) && s.next(w) < soonest && fit(w) {
			best, soonest = w, s.next(w)
		}
	}
	// A task that only cuts up rows leaves them if its holder is slow or stuck.
	stays := s.graph.Stages[l.Stage].AtData && !l.worker.slow && l.remaining < float64(2*l.worker.slots)*s.round.usual()
	if i := slices.IndexFunc(free, fit); i >= 0 && !stays {
		var from *worker
		trip := 0.0
		if len(near) > 0 {
			from = s.lender(l.Task, near[0])
			trip = s.loan(from)
		}
		if (from == nil || s.mayLend(from)) && trip+free[i].rank < soonest {
			best, lender, soonest = free[i], from, trip+free[i].rank
		}
	}
	// A node that has been quick was likely lucky.
	if best == nil || l.remaining < s.worthwhile(max(soonest, float64(best.work.width)*s.round.usual())) {
		return nil, nil
	}
	return best, lender
}
