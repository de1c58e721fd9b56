package dispatch

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// answered acts on the answer to each of a call's orders.
func (r *Run) answered(e *Answered) error {
	for i, a := range e.Call.Attempts {
		if r.attempts[a] == nil {
			continue // it was stopped
		}
		var err error
		switch {
		case e.Err != nil:
			err = r.lost(a.Node, e.Err)
		case i == 0:
			err = r.ended(a, &e.Outcome)
		case i <= len(e.Outcome.With):
			err = r.ended(a, &e.Outcome.With[i-1])
		default:
			err = r.lost(a.Node, errs.Internal.Errorf("node %d answered only %d of %d orders", a.Node, 1+len(e.Outcome.With), len(e.Call.Attempts)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ended acts on an attempt's outcome.
func (r *Run) ended(a *schedule.Attempt, outcome *worker.Outcome) error {
	if outcome.Error != nil {
		r.schedule.Fail(a)
		r.retire(a, nil)
		return r.failed(a, outcome)
	}
	a.OnCore, a.OnDisk = outcome.OnCore, outcome.OnDisk
	_, beaten := r.schedule.Finish(a, r.now)
	r.retire(a, outcome)
	for _, other := range beaten {
		r.retire(other, nil)
	}
	if a.Duplicate {
		return nil
	}
	if r.stages[a.Stage].Backed {
		r.backups.waiting[a.Node] = append(r.backups.waiting[a.Node], &outcome.Report)
	}
	return r.reports.add(&outcome.Report)
}

// retire forgets an attempt that the schedule has ended, and hangs up its call if that has no others.
func (r *Run) retire(a *schedule.Attempt, outcome *worker.Outcome) {
	call := r.attempts[a]
	delete(r.attempts, a)
	if call.wanted--; call.wanted == 0 {
		r.emit(HangUp{call})
	}
	r.emit(Retire{a, outcome})
}

// failed works out who is to blame for a task's error.
func (r *Run) failed(a *schedule.Attempt, outcome *worker.Outcome) error {
	cause := outcome.Error
	switch {
	case a.Duplicate, a.Spare && cause.Kind == errs.Overloaded:
	case outcome.Holder != nil:
		holder := *outcome.Holder
		if r.joined[holder] > a.Start {
			break // it has been dropped, and has come back since
		}
		r.trouble = cause
		if cause.Kind != errs.Unavailable || !r.cluster.Reachable(holder) || r.schedule.Accuse(a.Node, holder) {
			r.drop(holder, cause)
		}
	case cause.Kind == errs.Invalid || cause.Kind == errs.Corrupt:
		return cause
	default:
		r.warn("a task failed", "worker", a.Node, "task", a.Task, "cause", cause)
		r.trouble = cause
		if r.failures[a.Task] == nil {
			r.failures[a.Task] = map[int]int{}
		}
		byNode := r.failures[a.Task]
		if r.schedule.StandDown(a.Node); cause.Kind == errs.Overloaded {
			// The rests grow, so that nodes which take turns to fail come to rest together, and the run is stuck.
			r.rest(a.Node, firstRest<<byNode[a.Node])
		}
		if byNode[a.Node]++; len(byNode) >= MaxFailures {
			return cause
		}
	}
	return nil
}
