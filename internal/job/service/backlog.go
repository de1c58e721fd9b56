package service

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// reportLasts is how long a driver's report of what is left of its job is believed. A job that is held up uses no nodes.
const reportLasts = 3 * time.Second

// workLeft is a driver's report: the seconds that its job still needs of each node, and admit.Job's Written.
type workLeft struct {
	ID      string          `json:"id"`
	Work    map[int]float64 `json:"work"`
	Written int64           `json:"written,omitempty"`
}

// report sends the work that is left. Nothing waits for it, so a run outlives the admitter.
func (d *driver) report(work map[int]float64) {
	left := workLeft{d.id, work, written(&d.record.Plan, d.tracker.status().Stages)}
	go func() {
		ctx, cancel := context.WithTimeout(d.life, reportLasts)
		defer cancel()
		var slow []int
		if d.askAdmitter(ctx, reportPath, left, &slow) == nil {
			d.slowDisks.Store(&slow)
		}
	}()
}

// serveReport answers with the nodes that should now get no second copies.
func (s *Service) serveReport(_ context.Context, left workLeft) (slowDisks []int, _ error) {
	a := s.admitter.Load()
	if a == nil {
		return nil, s.notAdmitting()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if e := a.mu.jobs[left.ID]; e != nil && e.Grant != nil {
		e.Report(left.Work)
		e.Written, e.heard = left.Written, monotonic.Now()
		a.nudge()
	}
	a.survey()
	return a.mu.slowDisks, nil
}

// survey brings slowDisks and hogged up to date, once a second at most. The lock must be held.
func (a *admitter) survey() {
	if time.Since(a.mu.surveyed) > time.Second {
		reports := a.Picture.Cached(a.up())
		a.mu.slowDisks, a.mu.hogged, a.mu.surveyed = plan.SlowDisks(reports, a.Spared()), load.Hogged(reports), monotonic.Now()
	}
}
