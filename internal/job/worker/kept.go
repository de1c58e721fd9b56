package worker

import (
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

// kept lists a run's tasks whose rows this node has, if the job's nodes keep what they read.
func (w *Worker) kept(r *run) schedule.Kept {
	if !r.keeps {
		return nil
	}
	return schedule.ListKept(r.stages, func(t flow.Task) (has, lacks bool) {
		for _, read := range r.program.Reads(t) {
			for piece, shared := range r.problem.overlaps(read) {
				if shared > 0 && !w.Store.Files.HasAtHand(piece) {
					return has, true
				}
				has = true
			}
		}
		return has, false
	})
}
