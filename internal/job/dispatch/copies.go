package dispatch

import (
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// watchCopies sees that every stored piece has two copies on working disks of nodes that are up, so
// that the commit has nothing to move.
//
// A twin whose rows are lost is run again. Its stretch's other copy lies on one or two
// nodes, which would be slow to send it, whereas all nodes can recompute it. Sent copies
// are the other way round: scattered along the signal, so each would take a whole sweep
// to recompute, but on many nodes. So those are copied.
func (r *Run) watchCopies() error {
	away, failed := map[int]bool{}, map[int]bool{} // by node, and by segment
	for node := range r.reports.nodes {
		if !r.cluster.Reachable(node) {
			away[node], r.dropped[node] = true, true
		}
	}
	for segment := range r.cluster.FailedDisks() {
		if r.reports.segments[segment] {
			failed[segment] = true
		}
	}
	if len(away)+len(failed) > 0 {
		if err := r.forget(func(c replica.Copy) bool { return away[c.Node] || failed[c.Segment] }); err != nil {
			return errs.Unavailable.Errorf("%w, on nodes %v that node %d can't count on, or on failed disks %v", err, slices.Sorted(maps.Keys(away)), r.config.Self, slices.Sorted(maps.Keys(failed)))
		}
	}
	if r.copying != nil || len(r.reports.lone) == 0 {
		return nil
	}
	if r.copying = r.reports.takeLone(); r.copying != nil {
		pieces := make([]replica.Piece, len(r.copying))
		for i := range pieces {
			pieces[i] = r.copying[i].Piece
		}
		r.emit(Copy{pieces})
	}
	return nil
}

func (r *Run) copied(e Copied) error {
	for i, piece := range e.Pieces {
		r.copying[i].Piece = piece
	}
	r.reports.mended(r.copying)
	if r.copying = nil; r.history.LearnLosses(e.Err) {
		return r.forgetGone()
	}
	return e.Err
}

// forget gives up some copies, and has the tasks whose rows are left with none run again. It fails if that keeps happening to one.
func (r *Run) forget(isLost func(replica.Copy) bool) error {
	for _, task := range r.reports.lose(isLost) {
		if maker := r.schedule.Holder(task); maker != schedule.Nobody && !r.cluster.Reachable(maker) {
			r.rest(maker, firstRest) // one that has only lost the catalog would take the task again, and keep its rows again
		}
		r.schedule.Redo(task)
		if r.losses[task]++; r.losses[task] >= MaxFailures {
			return errs.Unavailable.Errorf("the rows of task %d of stage %s keep being lost", task.Index, r.stages[task.Stage].Name)
		}
	}
	return nil
}

// forgetGone gives up the copies that are known to be gone. Workers go on listing those in their reports.
func (r *Run) forgetGone() error {
	if len(r.history.gone) == 0 {
		return nil
	}
	return r.forget(func(c replica.Copy) bool { return r.history.gone[c] })
}
