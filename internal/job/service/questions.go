package service

import (
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// complain passes a worker's complaint to the run of a job. Nothing rests on it, so it is
// dropped if the run is behind, and may reach a later run than it was meant for.
func (s *Service) complain(_ context.Context, c worker.Complaint) (any, error) {
	if d := s.driverOf(c.Job); d != nil {
		select {
		case d.calls <- func(r *run) { r.step(dispatch.Complained(c)) }:
		default:
		}
	}
	return nil, nil
}

// locate tells a worker who holds some tiles, where that was too long for its order.
func (s *Service) locate(ctx context.Context, w worker.Where) (worker.Holders, error) {
	d := s.driverOf(w.Run.Job)
	if d == nil {
		return nil, errs.Unavailable.Errorf("node %d no longer drives job %s", s.Peers.Self(), w.Run.Job)
	}
	answer := make(chan worker.Holders, 1)
	for calls := d.calls; ; calls = nil {
		select {
		case calls <- func(r *run) {
			if d.record.run() == w.Run {
				answer <- worker.ListHolders(w.Need, r.core.Holder, math.MaxInt)
			}
		}:
		case holders := <-answer:
			return holders, nil
		case <-ctx.Done(): // as it will be if the run has stopped
			return nil, ctx.Err()
		}
	}
}
