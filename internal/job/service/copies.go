package service

import (
	"cmp"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// watchCopies sees that every stored piece has two copies on nodes that are up, so
// that the commit has nothing to move.
//
// A twin whose rows are lost is run again. Its stretch's other copy lies on one or two
// nodes, which would be slow to send it, whereas all nodes can recompute it. Sent copies
// are the other way round: scattered along the signal, so each would take a whole sweep
// to recompute, but on many nodes. So those are copied.
func (r *run) watchCopies() {
	var lost []int
	for node := range r.reports.nodes {
		if !r.reachable(node) {
			lost, r.dropped[node] = append(lost, node), true
		}
	}
	for _, task := range r.reports.lose(lost) {
		r.schedule.Redo(task)
	}
	if r.copying || len(r.reports.lone) == 0 {
		return
	}
	lone, writer := r.reports.takeLone(), r.record.writer()
	r.copying = true
	go func() {
		copied, err := r.copyPieces(writer, lone)
		r.post(func() error {
			r.copying = false
			if err == nil {
				r.reports.mended(lone)
				r.tracker.update(func(job *api.Job) { job.WireBytes += copied })
			}
			return err
		})
	}()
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
