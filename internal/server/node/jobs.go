package node

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// maxWait bounds one wait for a job; the client then asks again.
const maxWait = time.Minute

func (s *services) listJobs(c *call) (any, error) {
	filter := api.JobFilter{User: c.query.Get("user"), Label: c.query.Get("label"), Active: c.flag("active"), Limit: int(c.number("limit", 0))}
	if c.bad != nil {
		return nil, c.bad
	}
	jobs, err := s.jobs.ListWithProgress(c.ctx, filter)
	viewer := access.NewViewer(s.store, c.caller)
	for i, job := range jobs {
		jobs[i] = viewer.Job(c.ctx, job)
	}
	return api.JobList{Jobs: append([]api.Job{}, jobs...)}, err
}

func (s *services) getJob(c *call) (any, error) {
	wait := param(c, "wait", 0, func(seconds string) (time.Duration, error) { return time.ParseDuration(seconds + "s") })
	if c.bad != nil {
		return nil, c.bad
	}
	job, err := s.jobs.Wait(c.ctx, c.r.PathValue("id"), max(0, min(wait, maxWait)))
	return access.NewViewer(s.store, c.caller).Job(c.ctx, job), err
}

func (s *services) cancelJob(c *call) (any, error) {
	job, err := s.jobs.Cancel(c.ctx, c.caller, c.r.PathValue("id"))
	return access.NewViewer(s.store, c.caller).Job(c.ctx, job), err
}

func (s *services) jobTimeline(c *call) (any, error) {
	spans, err := s.jobs.Timeline(c.ctx, c.r.PathValue("id"))
	return append([]api.Span{}, spans...), err
}
