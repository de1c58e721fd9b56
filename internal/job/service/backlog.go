package service

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// reportLasts is how long a driver's report of what is left of its job is believed. A job that is held up uses no nodes.
const reportLasts = 3 * time.Second

// workLeft is a driver's report, with admit.Job's Written.
type workLeft struct {
	ID string `json:"id"`
	admit.Progress
	Written int64 `json:"written,omitempty"`
}

// report sends the work that is left. Nothing waits for it, so a run outlives the admitter.
func (d *driver) report(progress admit.Progress) {
	left := workLeft{d.id, progress, written(&d.record.Plan, d.tracker.status().Stages)}
	go func() {
		ctx, cancel := context.WithTimeout(d.life, reportLasts)
		defer cancel()
		var advice dispatch.Advised
		if d.askAdmitter(ctx, reportPath, left, &advice) == nil {
			d.advice.Store(&advice)
		}
	}()
}

// serveReport answers with what the job is lent.
func (s *Service) serveReport(_ context.Context, left workLeft) (advice dispatch.Advised, _ error) {
	a := s.admitter.Load()
	if a == nil {
		return advice, s.notAdmitting()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if e := a.mu.jobs[left.ID]; e != nil && e.Grant != nil {
		e.Report(left.Progress)
		a.noteWritten(e, left.Written)
		e.heard = monotonic.Now()
		if time.Since(a.mu.lent) >= admit.LendEvery || !e.HasLoan() {
			c, now := a.cluster(), a.Clock.Now().Add(-a.lag())
			a.start(c)
			admit.Lend(a.jobs(), c, now)
			a.mu.lent = monotonic.Now()
		}
		advice.Loan = e.TakeLoan()
	}
	a.survey()
	advice.SlowDisks = a.mu.slowDisks
	return advice, nil
}

// survey brings slowDisks up to date, once a second at most. The lock must be held.
func (a *admitter) survey() {
	if time.Since(a.mu.surveyed) > time.Second {
		a.mu.slowDisks, a.mu.surveyed = plan.SlowDisks(a.Picture.Cached(a.up()), a.Spared()), monotonic.Now()
	}
}
