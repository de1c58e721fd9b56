package node

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// maxWait bounds one wait for a job; the client then asks again.
const maxWait = time.Minute

func (s *services) listJobs(c *call) (any, error) {
	filter := api.JobFilter{User: c.query.Get("user"), Label: c.query.Get("label"), Active: c.flag("active"), Limit: int(c.number("limit", 0))}
	jobs, err := s.jobs.ListWithProgress(c.ctx, filter)
	return api.JobList{Jobs: append([]api.Job{}, jobs...)}, err
}

func (s *services) getJob(c *call) (any, error) {
	return s.jobs.Wait(c.ctx, c.r.PathValue("id"), param(c, "wait", time.Duration(0)))
}

func (s *services) cancelJob(c *call) (any, error) {
	return s.jobs.Cancel(c.ctx, c.caller, c.r.PathValue("id"))
}

func (s *services) jobTimeline(c *call) (any, error) {
	spans, err := s.jobs.Timeline(c.ctx, c.r.PathValue("id"))
	return append([]api.Span{}, spans...), err
}

// submitJob gives a repeat its reply as a job, so that it too shows only what its caller may now see.
func (s *services) submitJob(c *call) (any, error) {
	return onceAs[api.Job](s, c, withBody(s.jobs.Submit))
}
