package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Get returns a job as the catalog has it, without live progress.
func (s *Service) Get(ctx context.Context, id string) (job api.Job, err error) {
	entries, err := s.Catalog.GetMany(ctx, endedPrefix+id, activePrefix+id, latePrefix+id)
	if err != nil {
		return job, err
	}
	defer func() { job.CancelledLate = entries[2].Rev != 0 }()
	for _, entry := range entries[:2] {
		if entry.Rev != 0 {
			err = entry.Decode(&job)
			return job, err
		}
	}
	if job, err = s.archive().Get(ctx, id); errors.Is(err, errs.NotFound) {
		err = errs.NotFound.Errorf("there is no job %q: `chirpdb jobs` lists those of the last %d days", id, historyDays)
	}
	return job, err
}

// Wait returns a job when it ends, or with its progress after maxWait.
func (s *Service) Wait(ctx context.Context, id string, maxWait time.Duration) (api.Job, error) {
	deadline := monotonic.Now().Add(maxWait)
	for {
		// Most clients wait at their job's driver, which knows if it has ended the job. Only the catalog knows that nobody else has.
		if live, err := s.progress(ctx, inquiry{ID: id, Wait: time.Until(deadline)}); err == nil && maxWait > 0 && live.Job.State.Ended() {
			return live.Job, nil
		}
		job, err := s.Get(ctx, id)
		if err != nil || job.State.Ended() {
			return job, err
		}
		var live progress
		if job.State == api.Running && s.Peers.Call(rpc.Hurried(ctx, true), job.Driver, progressPath, inquiry{ID: id, Wait: time.Until(deadline)}, &live) == nil {
			job = live.Job
		}
		if job.State.Ended() {
			return job, nil
		}
		// The longer a job has waited, the less often the catalog is asked about it.
		pause := min(max(2*time.Millisecond, s.Clock.Since(job.Submitted)/8), retryPause)
		var started bool
		if job.State == api.Queued && maxWait > 0 && s.askAdmitter(ctx, startPath, inquiry{ID: id, Wait: time.Until(deadline)}, &started) == nil && started {
			pause = 0
		}
		if !monotonic.Now().Before(deadline) || !sleep.For(ctx, pause) {
			age(&job, s.Clock.Now())
			s.addLack(ctx, &job)
			return job, ctx.Err()
		}
	}
}

// WithProgress brings a job that was read from the catalog up to date, but for its state.
// If its driver does not answer, it has the tasks of its last checkpoint.
func (s *Service) WithProgress(ctx context.Context, job api.Job) api.Job {
	if job.State.Ended() {
		return job
	}
	var live progress
	if job.State == api.Running && s.reachable(job.Driver) && s.Peers.Call(rpc.Hurried(ctx, true), job.Driver, progressPath, inquiry{ID: job.ID}, &live) == nil {
		if live.Job.State == job.State {
			job = live.Job
		} else { // it has ended since it was read
			job.Tasks, job.TasksDone = live.Job.Tasks, live.Job.TasksDone
		}
	}
	age(&job, s.Clock.Now())
	s.addLack(ctx, &job)
	return job
}

// ListWithProgress is List for those who show the jobs to a user.
func (s *Service) ListWithProgress(ctx context.Context, filter api.JobFilter) ([]api.Job, error) {
	const atOnce = 32
	jobs, err := s.List(ctx, filter)
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i := range jobs {
		asking.Go(func() error {
			jobs[i] = s.WithProgress(ctx, jobs[i])
			return nil
		})
	}
	return jobs, cmp.Or(err, asking.Wait())
}

// inquiry asks a driver how its job is going.
type inquiry struct {
	ID    string        `json:"id"`
	Wait  time.Duration `json:"wait"`
	Spans bool          `json:"spans"`
}

type progress struct {
	Job   api.Job    `json:"job"`
	Spans []api.Span `json:"spans,omitempty"`
}

func (s *Service) progress(ctx context.Context, q inquiry) (p progress, err error) {
	d := s.driverOf(q.ID)
	if d == nil {
		return p, errs.NotFound.Errorf("node %d is not driving job %s", s.Peers.Self(), q.ID)
	}
	select {
	case <-d.done:
	case <-d.published:
	case <-time.After(q.Wait):
	case <-ctx.Done():
	}
	if p.Job = d.tracker.status(); q.Spans {
		p.Spans = d.tracker.timeline()
	}
	return p, nil
}

// Timeline returns the attempts of a running job, or of a recent finished one.
func (s *Service) Timeline(ctx context.Context, id string) ([]api.Span, error) {
	job, err := s.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	var live progress
	if job.State != api.Queued && s.reachable(job.Driver) &&
		s.Peers.Call(ctx, job.Driver, progressPath, inquiry{ID: id, Spans: true}, &live) == nil {
		return live.Spans, nil
	}
	return s.keptTimeline(ctx, id)
}

// List returns the unfinished jobs and the latest ended ones, newest first, without live progress.
func (s *Service) List(ctx context.Context, filter api.JobFilter) ([]api.Job, error) {
	var jobs []api.Job
	usual := 100
	if filter.Label != "" {
		usual = api.MaxTogether
	}
	ended, read := min(cmp.Or(filter.Limit, usual), api.MaxTogether), math.MaxInt
	if filter.Active {
		read = 0
	} else if filter.User == "" && filter.Label == "" {
		read = ended
	}
	var held int // the bytes of jobs
	turn := sync.OnceValue(func() error { return s.takeLargeListing(ctx) })
	for job, err := range s.latest(ctx, read, filter.User) {
		if err != nil {
			return nil, err
		}
		if filter.Label != "" && job.Request.Label != filter.Label {
			continue
		}
		if jobs, held = append(jobs, job), held+bulk(job); filter.Limit > 0 && len(jobs) > filter.Limit && !job.State.Ended() {
			held -= bulk(jobs[0])
			jobs = slices.Delete(jobs, 0, 1) // the unfinished come first, from the oldest
		}
		if held > usualListing {
			if err := turn(); err != nil {
				return nil, err
			}
		}
		if job.State.Ended() {
			if ended--; ended <= 0 {
				break
			}
		}
	}
	slices.SortFunc(jobs, func(a, b api.Job) int { return cmp.Compare(b.ID, a.ID) })
	if filter.Limit > 0 {
		jobs = jobs[:min(len(jobs), filter.Limit)]
	}
	return jobs, nil
}

// Cancel ends a queued or running job without a result. It returns the job as it
// ended, which is Done if the commit came first.
func (s *Service) Cancel(ctx context.Context, caller api.Caller, id string) (api.Job, error) {
	for {
		job, err := s.Get(ctx, id)
		if err == nil && !caller.Owns(job.User) {
			return api.Job{}, errs.Denied.Errorf("job %s belongs to %s: only they or an admin can cancel it", id, job.User)
		}
		if err != nil || job.WasCancelled() {
			return job, err
		}
		if job.State.Ended() {
			if job.Request.Label != "" { // only those that are submitted together have to know
				_, err = s.Catalog.Commit(ctx, nil, catalog.Put(latePrefix+id, nil))
				job.CancelledLate = err == nil
			}
			return job, err
		}
		r, err := s.active(ctx, id)
		if err == nil {
			err = s.abort(ctx, r, r.Job, api.Cancelled, errs.Cancelled.Errorf("cancelled by %s", caller.Name))
		}
		if err == nil {
			go func() { _ = s.Peers.Call(s.life, r.Driver, stopPath, id, nil) }() // or it finds out by itself
		} else if !errors.Is(err, errs.NotFound) && !errors.Is(err, errs.Conflict) {
			return api.Job{}, err
		}
	}
}
