package node

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// maxWait bounds one wait for a job; the client then asks again.
const maxWait = time.Minute

func (s *services) listJobs(c *call) (any, error) {
	filter := api.JobFilter{User: c.query.Get("user"), Label: c.query.Get("label"), Active: c.flag("active"), Limit: int(c.number("limit", 0))}
	if c.bad != nil {
		return nil, c.bad
	}
	jobs, err := s.jobs.ListWithProgress(c.ctx, filter)
	return api.JobList{Jobs: append([]api.Job{}, jobs...)}, err
}

func (s *services) getJob(c *call) (any, error) {
	wait := param(c, "wait", 0, func(seconds string) (time.Duration, error) { return time.ParseDuration(seconds + "s") })
	if c.bad != nil {
		return nil, c.bad
	}
	return s.jobs.Wait(c.ctx, c.r.PathValue("id"), max(0, min(wait, maxWait)))
}

func (s *services) cancelJob(c *call) (any, error) {
	return s.jobs.Cancel(c.ctx, c.caller, c.r.PathValue("id"))
}

func (s *services) jobTimeline(c *call) (any, error) {
	spans, err := s.jobs.Timeline(c.ctx, c.r.PathValue("id"))
	return append([]api.Span{}, spans...), err
}
