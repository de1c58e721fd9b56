package job

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// advise passes a worker's word to the run of a job. Nothing rests on it, so it is
// dropped if the run is behind, and may reach a later run than it was meant for.
func (s *Service) advise(job string, heed func(*run)) (any, error) {
	if d := s.driverOf(job); d != nil {
		select {
		case d.advice <- heed:
		default:
		}
	}
	return nil, nil
}

func (s *Service) complain(_ context.Context, c worker.Complaint) (any, error) {
	return s.advise(c.Job, func(r *run) {
		if r.schedule.Complain(c.Node, c.Holder) {
			r.shun(c.Holder)
		}
	})
}

func (s *Service) arrived(_ context.Context, a worker.Arrival) (any, error) {
	return s.advise(a.Job, func(r *run) {
		if a.Task.Stage < len(r.stages) && a.Task.Index < r.stages[a.Task.Stage].Tasks {
			r.schedule.Arrived(a.Task, a.Node, a.Took, r.clock())
		}
	})
}
