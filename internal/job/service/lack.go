package service

// This file has the admitter's dealings with queued jobs that lack room: it tells their users, and fails those that will never fit.

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
)

// lackShownAfter spares the admitter questions about the many jobs that wait only for a moment.
const lackShownAfter = time.Second

// addLack has a queued job say what room it waits for, if any.
func (s *Service) addLack(ctx context.Context, job *api.Job) {
	if job.State != api.Queued || job.QueuedSeconds < lackShownAfter.Seconds() {
		return
	}
	asking, cancel := context.WithTimeout(rpc.Hurried(ctx, true), offerTimeout)
	defer cancel()
	_ = s.askAdmitter(asking, lackPath, job.ID, &job.Error) // it is only news
}

func (s *Service) serveLack(_ context.Context, id string) (*errs.Error, error) {
	a := s.admitter.Load()
	if a == nil {
		return nil, s.notAdmitting()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if e := a.mu.jobs[id]; e != nil && e.Lack != nil {
		return errs.From(e.Lack), nil
	}
	return nil, nil
}

// write is some of a job's results, and when the admitter heard of them.
type write struct {
	at    time.Time
	bytes int64
}

// noteWritten enters how much of its results a job has now written. The lock must be held.
func (a *admitter) noteWritten(e *entry, written int64) {
	if written > e.Written {
		a.mu.writes = append(a.mu.writes, write{monotonic.Now(), written - e.Written})
	}
	e.Written = written
}

// writtenWithin sums the writes of the last so long, and forgets the earlier ones. The lock must be held.
func (a *admitter) writtenWithin(age time.Duration) (bytes int64) {
	a.mu.writes = slices.DeleteFunc(a.mu.writes, func(w write) bool { return time.Since(w.at) > age })
	for _, w := range a.mu.writes {
		bytes += w.bytes
	}
	return bytes
}

// failUnfit ends the queued jobs that have not fitted the disks for stallLimit. That is time enough for dropped signals' room to come back.
func (a *admitter) failUnfit(ctx context.Context) {
	for r, cause := range a.unfitJobs() {
		if err := a.abort(ctx, r, r.Job, api.Failed, cause, a.fence); err != nil {
			slog.Warn("could not fail a job that does not fit the disks", "job", r.ID, "cause", err)
			return
		}
	}
}

func (a *admitter) unfitJobs() map[*record]error {
	a.mu.Lock()
	defer a.mu.Unlock()
	unfit, cluster := map[*record]error{}, sync.OnceValue(a.cluster)
	for _, e := range a.mu.jobs {
		var cause error
		if e.Lack != nil && e.record != nil {
			cause = admit.CheckDisk(e.Alternatives, cluster())
		}
		switch {
		case cause == nil || a.someDisksMayReturn():
			e.unfit = time.Time{}
		case e.unfit.IsZero():
			e.unfit = monotonic.Now()
		case time.Since(e.unfit) > stallLimit:
			r, _ := decodeRecord(e.stored) // as enter has
			unfit[r] = cause
		}
	}
	return unfit
}

// someDisksMayReturn reports whether some node has been down for less time than a restart may take.
func (a *admitter) someDisksMayReturn() bool {
	return slices.ContainsFunc(a.Members.Nodes(), func(n member.Node) bool {
		down := a.Members.DownSince(n.ID)
		return n.State != member.Removed && !down.IsZero() && time.Since(down) < lateStart
	})
}
