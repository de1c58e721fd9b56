package service

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// advise passes a worker's word on a task to the run of a job. Nothing rests on it, so it is
// dropped if the run is behind, and may reach a later run than it was meant for.
func (s *Service) advise(job string, t flow.Task, heed func(*run)) (any, error) {
	checked := func(r *run) {
		if t.Stage < len(r.stages) && t.Index < r.stages[t.Stage].Tasks {
			heed(r)
		}
	}
	if d := s.driverOf(job); d != nil {
		select {
		case d.advice <- checked:
		default:
		}
	}
	return nil, nil
}

func (s *Service) complain(_ context.Context, c worker.Complaint) (any, error) {
	return s.advise(c.Job, c.Task, func(r *run) {
		r.schedule.Complain(c.Task, c.Node, c.Holder, r.clock())
	})
}

func (s *Service) arrived(_ context.Context, a worker.Arrival) (any, error) {
	return s.advise(a.Job, a.Task, func(r *run) {
		r.schedule.Arrived(a.Task, a.Node, a.Took, r.clock())
	})
}
