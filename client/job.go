package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// A node answers a wait as soon as the job ends, and otherwise after this many
// seconds: few enough to move a progress bar, and to leave a node that has lost
// touch with the job.
const waitSeconds = 0.25

// queuedSeconds replaces it for a job in the queue, which has no progress to
// show and may be one of a thousand.
const queuedSeconds = 2.0

func jobPath(id string) string { return "/v1/jobs/" + url.PathEscape(id) }

// finite refuses the numbers that JSON cannot carry to a node.
func finite(r JobRequest) error {
	for _, o := range r.Options() {
		var values []float64
		for _, field := range r.Fields(o) {
			switch field := field.(type) {
			case *float64:
				values = append(values, *field)
			case *[]float64:
				values = *field
			}
		}
		for _, v := range values {
			if math.IsNaN(v) || math.IsInf(v, 0) {
				return errs.Invalid.Errorf("the %s is %v: give a finite number", strings.ReplaceAll(o.Name, "dm", "DM"), v)
			}
		}
	}
	return nil
}

// Submit queues a job, which then outlives the client. A request without a key
// is given a random one, so that repeating the call cannot make two jobs.
// With IfStale, a job that is returned as Current is not to be waited for.
func (c *Client) Submit(ctx context.Context, r JobRequest) (Job, error) {
	r, err := c.prepare(ctx, r)
	if err != nil {
		return Job{}, err
	}
	if r.IfStale { // which uses no key
		return setting[Job](ctx, c, post("/v1/jobs", r).once())
	}
	if r.Key == "" {
		r.Key = rand.Text()
	}
	return call[Job](ctx, c, brief, post("/v1/jobs", r))
}

// SubmitAll queues jobs under one label, and waits whenever the queue is full, of which it tells
// waiting. A request that is refused does not stop the others. With an error, it returns the jobs so far.
func (c *Client) SubmitAll(ctx context.Context, requests []JobRequest, waiting func(submitted int)) ([]Job, Failures, error) {
	return api.Queue{Prepare: c.prepareSome, Submit: c.Submit, Get: c.Job, Cancel: c.Cancel, Waiting: waiting}.SubmitAll(ctx, requests)
}

// Wait returns a job once it has ended, with its error if it failed or was
// cancelled. progress, unless nil, is shown the job from time to time.
func (c *Client) Wait(ctx context.Context, id string, progress func(Job)) (Job, error) {
	for seconds := waitSeconds; ; {
		job, err := call[Job](ctx, c, lasting, get(fmt.Sprintf("%s?wait=%g", jobPath(id), seconds)))
		switch {
		case err != nil:
			return Job{ID: id}, err
		case job.State.Ended():
			return job, job.Err()
		case progress != nil:
			progress(job)
		}
		if seconds = waitSeconds; job.State == api.Queued {
			seconds = queuedSeconds
		}
	}
}

// Run is Submit and then Wait.
func (c *Client) Run(ctx context.Context, r JobRequest, progress func(Job)) (Job, error) {
	job, err := c.Submit(ctx, r)
	if err != nil || job.Current {
		return job, err
	}
	return c.Wait(ctx, job.ID, progress)
}

// Explain prices a job's plans without running it.
func (c *Client) Explain(ctx context.Context, r JobRequest) (Explanation, error) {
	r, err := c.prepare(ctx, r)
	if err != nil {
		return Explanation{}, err
	}
	return call[Explanation](ctx, c, brief, post("/v1/explain", r))
}

// Job returns a job as it is now.
func (c *Client) Job(ctx context.Context, id string) (Job, error) {
	return call[Job](ctx, c, brief, get(jobPath(id)))
}

// Jobs lists jobs, the newest first.
func (c *Client) Jobs(ctx context.Context, f JobFilter) ([]Job, error) {
	query := url.Values{"user": {f.User}, "label": {f.Label}, "active": {strconv.FormatBool(f.Active)}, "limit": {strconv.Itoa(f.Limit)}}
	list, err := call[api.JobList](ctx, c, brief, get("/v1/jobs?"+query.Encode()))
	return list.Jobs, err
}

// Cancel stops a job that has not ended, and returns it.
func (c *Client) Cancel(ctx context.Context, id string) (Job, error) {
	return call[Job](ctx, c, brief, remove(jobPath(id)))
}

// Timeline returns every attempt at a job's tasks.
func (c *Client) Timeline(ctx context.Context, id string) ([]Span, error) {
	return call[[]Span](ctx, c, brief, get(jobPath(id)+"/timeline"))
}
