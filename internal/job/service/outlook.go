package service

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// The admitter has the whole queue decoded, so other nodes put their questions
// about it there. Asking the catalog costs more the longer the queue is, which
// is just when the cluster has least to spare. The answers may be a moment old,
// and nothing that commits depends on them.

// queueView is the admitter's copy of the unfinished jobs. It never changes.
type queueView struct {
	records []*record
	nodes   int // that are up
}

// outlook is what one job needs to know of the others.
type outlook struct {
	Admitted []plan.Admitted `json:"admitted"`
	// Queued has the memory of each that is waiting to be.
	Queued []int64 `json:"queued,omitempty"`
	// Full says why its user may not queue another.
	Full *errs.Error `json:"full,omitempty"`
}

type asker struct {
	ID   string `json:"id"`
	User string `json:"user"`
}

func (v *queueView) outlook(job asker, now time.Time) outlook {
	var o outlook
	o.Admitted, o.Queued = admitted(v.records, job.ID, now)
	if err := admit.CheckQueue(demands(v.records), job.User, v.nodes); err != nil {
		o.Full = errs.From(err)
	}
	return o
}

// outlookFor asks the admitter, or between admitters the catalog.
func (s *Service) outlookFor(ctx context.Context, job asker) (o outlook, err error) {
	if s.askAdmitter(ctx, outlookPath, job, &o) == nil {
		return o, nil
	}
	records, err := s.allActive(ctx)
	return (&queueView{records, len(s.up())}).outlook(job, s.Clock.Now()), err
}

func (s *Service) askAdmitter(ctx context.Context, path string, in, out any) error {
	node, ok := s.Members.Leader(admission)
	if !ok || !s.reachable(node) {
		return errs.Unavailable.Errorf("no node is admitting jobs")
	}
	return s.Peers.Call(ctx, node, path, in, out)
}

func (s *Service) notAdmitting() error {
	return errs.NotFound.Errorf("node %d is not admitting jobs", s.Peers.Self())
}

func (s *Service) serveOutlook(_ context.Context, job asker) (outlook, error) {
	if a := s.admitter.Load(); a != nil {
		return a.view.Load().outlook(job, s.Clock.Now()), nil
	}
	return outlook{}, s.notAdmitting()
}

// awaitStart answers when a job has left the queue, or after the wait. It says
// whether it saw the job leave, and answers at once for one that it doesn't have.
func (s *Service) awaitStart(ctx context.Context, q inquiry) (left bool, err error) {
	a := s.admitter.Load()
	if a == nil {
		return false, s.notAdmitting()
	}
	leaves, ok := a.waiting.Load(q.ID)
	if !ok {
		return false, nil
	}
	select {
	case <-leaves.(chan struct{}):
		return true, nil
	case <-time.After(q.Wait):
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}
