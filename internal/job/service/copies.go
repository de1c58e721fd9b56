package service

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// watchCopies sees that every stored piece has two copies on working disks of nodes that are up, so
// that the commit has nothing to move.
//
// A twin whose rows are lost is run again. Its stretch's other copy lies on one or two
// nodes, which would be slow to send it, whereas all nodes can recompute it. Sent copies
// are the other way round: scattered along the signal, so each would take a whole sweep
// to recompute, but on many nodes. So those are copied.
func (r *run) watchCopies() error {
	away, failed := map[int]bool{}, map[int]bool{} // by node, and by segment
	for node := range r.reports.nodes {
		if !r.reachable(node) {
			away[node], r.dropped[node] = true, true
		}
	}
	for segment := range r.Store.Files.Roster().Failed {
		if r.reports.segments[segment] {
			failed[segment] = true
		}
	}
	if len(away)+len(failed) > 0 {
		if err := r.forget(func(c replica.Copy) bool { return away[c.Node] || failed[c.Segment] }); err != nil {
			return errs.Unavailable.Errorf("%w, on nodes %v that node %d can't count on, or on failed disks %v", err, slices.Sorted(maps.Keys(away)), r.Peers.Self(), slices.Sorted(maps.Keys(failed)))
		}
	}
	if r.copying || len(r.reports.lone) == 0 {
		return nil
	}
	lone, writer := r.reports.takeLone(), r.record.writer()
	r.copying = true
	go func() {
		copied, err := r.copyPieces(writer, lone)
		r.post(func() error {
			r.copying = false
			r.reports.mended(lone)
			r.tracker.update(func(job *api.Job) { job.WireBytes += copied })
			if r.learnLosses(err) {
				return r.forgetGone()
			}
			return err
		})
	}()
	return nil
}

// forget gives up some copies, and has the tasks whose rows are left with none run again. It fails if that keeps happening to one.
func (r *run) forget(isLost func(replica.Copy) bool) error {
	for _, task := range r.reports.lose(isLost) {
		if maker := r.schedule.Holder(task); maker != schedule.Nobody && !r.reachable(maker) {
			r.rest(maker, longestPause) // one that has only lost the catalog would take the task again, and keep its rows again
		}
		r.schedule.Redo(task)
		if r.losses[task]++; r.losses[task] >= maxFailures {
			return errs.Unavailable.Errorf("the rows of task %d of stage %s keep being lost", task.Index, r.stages[task.Stage].Name)
		}
	}
	return nil
}

// forgetGone gives up the copies that are known to be gone. Workers go on listing those in their reports.
func (r *run) forgetGone() error {
	if len(r.gone) == 0 {
		return nil
	}
	return r.forget(func(c replica.Copy) bool { return r.gone[c] })
}

// learnLosses notes the copies that an error says are gone, and reports whether any is news.
func (d *driver) learnLosses(err error) bool {
	before := len(d.gone)
	if lost, ok := errors.AsType[*replica.LostError](err); ok {
		for _, c := range lost.Copies {
			d.gone[c] = true
		}
	}
	return len(d.gone) > before
}

// noteLost takes the error of a commit. If rows were lost, the next try runs their tasks again.
// If those are still missing then, they were an earlier section's, and only a new run can make them.
func (d *driver) noteLost(err error) error {
	if _, lost := errors.AsType[*replica.LostError](err); lost && !d.learnLosses(err) {
		return errs.Corrupt.Errorf("%w", err)
	}
	return err
}

// copyPieces gives each piece a second copy, and returns the bytes that it moved.
func (r *run) copyPieces(writer string, lone []lonePiece) (copied int64, _ error) {
	pieces := make([]replica.Piece, len(lone))
	for i := range lone {
		pieces[i] = lone[i].Piece
	}
	pieces, copied, err := r.Store.Files.AddSecondCopies(r.ctx, writer, pieces)
	for i, p := range pieces {
		lone[i].Piece = p
	}
	return copied, err
}

func byBox(a, b worker.Stored) int {
	x, y := a.Piece.Box, b.Piece.Box
	return cmp.Or(a.Result-b.Result, x.Stream-y.Stream, cmp.Compare(x.From, y.From))
}
