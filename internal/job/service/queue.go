package service

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const queuePath = rpc.Prefix + "job/queue"

// Queue sums up the unfinished jobs.
type Queue struct {
	Queued, Running int
	// OldestWait is the seconds since the oldest queued job was submitted.
	OldestWait float64
}

// Queue asks the admitter, which has them in memory.
func (s *Service) Queue(ctx context.Context) (q Queue, err error) {
	err = s.askAdmitter(ctx, queuePath, struct{}{}, &q)
	return q, err
}

func (s *Service) serveQueue(context.Context, struct{}) (q Queue, _ error) {
	a := s.admitter.Load()
	if a == nil {
		return q, s.notAdmitting()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range a.mu.jobs {
		if e.record != nil && e.record.State == api.Queued {
			q.Queued, q.OldestWait = q.Queued+1, max(q.OldestWait, s.Clock.Since(e.record.Submitted).Seconds())
		} else {
			q.Running++
		}
	}
	return q, nil
}

// Failures counts the jobs that this node has ended as failed since it started.
func (s *Service) Failures() int64 { return s.failed.Load() }
