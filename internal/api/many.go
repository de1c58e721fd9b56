package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	// MaxTogether is the most jobs that are submitted, or listed, together.
	MaxTogether = 10_000
	// InputName stands for the name of a request's input in its Into.
	InputName = "{}"
)

// together makes one set of some requests. Those with no label share one, which is their
// key or else is made up. A key becomes KEY/INPUT, so that the whole set is safe to repeat.
// The second request of one input that differs from the first gets KEY/2/INPUT, and so on.
func together(requests []JobRequest) error {
	if len(requests) > MaxTogether {
		return errs.Invalid.Errorf("at most %d jobs are submitted together, and these are %d", MaxTogether, len(requests))
	}
	label, inputOf := strings.ToLower(rand.Text()[:8]), map[string]string{}
	numbers := map[string]map[[sha256.Size]byte]int{} // of each distinct request, by KEY/INPUT
	for i := range requests {
		r := &requests[i]
		if r.Into != "" && !strings.Contains(r.Into, InputName) && !strings.Contains(r.Into, SourceName) {
			if other, taken := inputOf[r.Into]; taken {
				return errs.Invalid.Errorf("the results of %s and %s would both be called %s: put %s in that name to stand for the input's", other, r.Input, r.Into, InputName)
			}
			inputOf[r.Into] = r.Input
		}
		r.LabelMadeUp = r.IfStale && r.Label == "" && r.Key == ""
		if r.Label = cmp.Or(r.Label, r.Key, label); r.Key != "" {
			r.Key = keyAmong(numbers, *r)
		} else {
			r.Key = rand.Text() // a try that was given up on may yet commit, while the next waits for room
		}
	}
	return nil
}

// keyAmong returns a request's key in its set, and numbers the request if it is new.
func keyAmong(numbers map[string]map[[sha256.Size]byte]int, r JobRequest) string {
	key := r.Key + "/" + r.Input
	if numbers[key] == nil {
		numbers[key] = map[[sha256.Size]byte]int{}
	}
	text, _ := json.Marshal(r) // one with a NaN is refused when it is submitted
	same := sha256.Sum256(text)
	n := cmp.Or(numbers[key][same], len(numbers[key])+1)
	if numbers[key][same] = n; n == 1 {
		return key
	}
	return fmt.Sprint(r.Key, "/", n, "/", r.Input)
}

// Queue is where jobs are submitted, by a client or on a node.
type Queue struct {
	Submit func(context.Context, JobRequest) (Job, error)
	Get    func(ctx context.Context, id string) (Job, error)
	Cancel func(ctx context.Context, id string) (Job, error)
	// Prepare, unless nil, completes in place the first of some requests, and any more that it can do meanwhile. It returns their number.
	Prepare func(context.Context, []JobRequest) int
	// Waiting, unless nil, is told how many jobs have been submitted whenever the queue is found full.
	Waiting func(submitted int)
}

// SubmitAll submits requests as one set, in order, and waits whenever the queue is full. One that is
// refused is noted in refused, and the others go on. It stops with an error if the cluster
// can't be reached, or if it finds one of its jobs cancelled. Among the jobs are any that are Current or UnderWay.
func (q Queue) SubmitAll(ctx context.Context, requests []JobRequest) (jobs []Job, refused Failures, _ error) {
	requests = slices.Clone(requests)
	if err := together(requests); err != nil {
		return nil, nil, err
	}
	var unfinished []string
	for unprepared := len(requests); len(requests) > 0; {
		if q.Prepare != nil && unprepared == len(requests) {
			unprepared -= q.Prepare(ctx, requests)
		}
		if err := context.Cause(ctx); err != nil {
			return jobs, refused, err
		}
		job, err := q.Submit(ctx, requests[0])
		if err == nil {
			jobs = append(jobs, job)
		}
		// The check follows the submission, so either it sees a cancellation or the canceller's last look sees the job.
		if stop := q.checkOldest(ctx, &unfinished); stop != nil {
			if err == nil && job.IsOwn() && errors.Is(stop, errs.Cancelled) {
				if job, err = q.Cancel(ctx, job.ID); err == nil {
					jobs[len(jobs)-1] = job
				}
			}
			if err != nil && (ctx.Err() != nil || errors.Is(err, errs.Unavailable)) {
				stop = err // which leaves a job in doubt
			}
			return jobs, refused, stop
		}
		switch {
		case err == nil:
			if job.IsOwn() && !job.WasCancelled() { // or else it is an earlier submission's, found by its key
				unfinished = append(unfinished, job.ID)
			}
		case ctx.Err() != nil || errors.Is(err, errs.Unavailable):
			return jobs, refused, err
		case errs.From(err).RetryAfter > 0:
			if q.Waiting != nil {
				q.Waiting(len(jobs))
			}
			sleep.For(ctx, time.Duration(errs.From(err).RetryAfter*float64(time.Second)))
			if err := q.checkOldest(ctx, &unfinished); err != nil { // a short job could end before it was cancelled
				return jobs, refused, cmp.Or(context.Cause(ctx), err)
			}
			continue
		default:
			refused = append(refused, fmt.Errorf("%s: %w", requests[0].Input, err))
		}
		requests = requests[1:]
	}
	return jobs, refused, nil
}

// IsOwn is false for a job that only stands for the one which a request with IfStale did not need. Cancelling that request leaves it alone.
func (j Job) IsOwn() bool { return !j.Current && !j.UnderWay }

// SetOf returns the list of a set that has been submitted.
func SetOf(jobs []Job) JobList {
	set := JobList{Jobs: []Job{}}
	for _, job := range jobs {
		if !job.Current {
			set.Jobs = append(set.Jobs, job)
			continue
		}
		for _, result := range job.Results {
			set.Current = append(set.Current, signal.Ref{Name: result.Signal, Version: result.Version})
		}
	}
	return set
}

// Label returns the label of a set's own jobs or, if it has none, of the first that was under way.
func (l JobList) Label() string {
	if len(l.Jobs) == 0 {
		return ""
	}
	return l.Jobs[max(0, slices.IndexFunc(l.Jobs, Job.IsOwn))].Request.Label
}

// WasCancelled reports whether anyone has cancelled the job, in time or not.
func (j Job) WasCancelled() bool { return j.State == Cancelled || j.CancelledLate }

// checkOldest removes the jobs that have ended from the front of a list, and fails at one that was
// cancelled. Whoever cancels a whole label reaches the oldest, but may never catch up with the newest.
// The last stays though it has ended, since a cancellation that comes later is seen only as its mark.
func (q Queue) checkOldest(ctx context.Context, ids *[]string) error {
	for ; len(*ids) > 0; *ids = (*ids)[1:] {
		job, err := q.Get(ctx, (*ids)[0])
		if err != nil || !job.State.Ended() {
			return err
		} else if job.WasCancelled() {
			return errs.Cancelled.Errorf("job %s has been cancelled, so no more are submitted", job.ID)
		} else if len(*ids) == 1 {
			break
		}
	}
	return nil
}

// Latecomers returns the jobs that a cancellation may have missed because their submission was still going on, given
// those that were unfinished before it and are now. It has cancelled others of their label, and spared none that it could see.
func Latecomers(before, cancelled, now []Job) (late []Job) {
	type set struct{ user, label string }
	stopped, old := map[set]bool{}, map[string]bool{}
	for _, job := range cancelled {
		if job.State == Cancelled && job.Request.Label != "" {
			stopped[set{job.User, job.Request.Label}] = true
		}
	}
	for _, job := range before {
		old[job.ID] = true
	}
	for _, job := range now {
		if old[job.ID] {
			delete(stopped, set{job.User, job.Request.Label})
		}
	}
	for _, job := range now {
		if stopped[set{job.User, job.Request.Label}] {
			late = append(late, job)
		}
	}
	return late
}

// Failures are those of some jobs of a set.
type Failures []error

// Of returns nil if there are none, or an error of the first one's kind that lists the first few.
func (f Failures) Of(jobs int) error {
	const listed = 5
	if len(f) == 0 {
		return nil
	}
	rest := ""
	for _, err := range f[1:min(len(f), listed)] {
		rest += "\n  " + err.Error()
	}
	if len(f) > listed {
		rest += fmt.Sprintf("\n  and %d more", len(f)-listed)
	}
	return fmt.Errorf("%d of %d jobs did not succeed:\n  %w%s", len(f), jobs, f[0], rest)
}
