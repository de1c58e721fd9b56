package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// presentKey returns the key under which a request's job is, or will be.
//
// A key K/INPUT, as each job of a set has, stands for the input as it is now. If its job read another version, the next
// job takes K/INPUT#2, and so on. Only the last counts, since its result is the latest. Any other key stands for one job.
func (s *Service) presentKey(ctx context.Context, caller api.Caller, request api.JobRequest) (string, error) {
	if request.Label == "" || !strings.HasSuffix(request.Key, "/"+request.Input) { // every job of a set has a label
		return request.Key, nil
	}
	var last *api.Job
	unused := request.Key
	for n := 2; ; n++ {
		job, err := s.jobOfKey(ctx, caller, unused)
		if errors.Is(err, errs.NotFound) {
			break
		} else if err != nil {
			return "", err
		}
		last, unused = &job, fmt.Sprint(request.Key, "#", n)
	}
	if last == nil {
		return unused, nil
	}
	for _, name := range inputNames(last.Request) {
		now, err := s.Store.Resolve(ctx, name)
		if err != nil && !errors.Is(err, errs.NotFound) {
			return "", err
		} else if err == nil && !hasRead(last, now.Signal) {
			return unused, nil
		}
	}
	return last.Request.Key, nil
}

// hasRead reports whether a job stands for an input that is now some version.
func hasRead(job *api.Job, v api.Signal) bool {
	switch {
	case slices.ContainsFunc(job.Results, func(r api.JobResult) bool { return r.Signal == v.Name }):
		return true // it worked in place, and another job would work on its result
	case job.Refs == nil: // it is from before 0.4.0.dev1
		return !v.Created.After(job.Submitted)
	case job.Request.SoFar && job.Request.InputSamples == 0 && job.Refs[0] == v.Ref():
		return v.Open || v.Samples == job.InputSamples
	}
	return slices.Contains(job.Refs, v.Ref())
}

// inputNames returns the signal that a request names, and then any response or taps.
func inputNames(request api.JobRequest) []string {
	if second := cmp.Or(request.Response, request.Taps); second != "" {
		return []string{request.Input, second}
	}
	return []string{request.Input}
}

func (s *Service) jobOfKey(ctx context.Context, caller api.Caller, key string) (api.Job, error) {
	if key == "" || len(key) > maxKey {
		return api.Job{}, errs.NotFound
	}
	id, err := s.jobWithKey(ctx, caller.Name, key)
	if err != nil || id == "" {
		return api.Job{}, cmp.Or[error](err, errs.NotFound)
	}
	return s.Get(ctx, id)
}

// resubmitted returns the job that has the key of a request that met a failure.
func (s *Service) resubmitted(ctx context.Context, caller api.Caller, request api.JobRequest, failure error) (api.Job, error) {
	if request.Key == "" || len(request.Key) > maxKey {
		return api.Job{}, errs.NotFound
	}
	unavailable := errors.Is(failure, errs.Unavailable)
	if unavailable { // the catalog may have been waited for once already
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, retryPause)
		defer cancel()
	}
	id, err := s.jobWithKey(ctx, caller.Name, request.Key)
	if err != nil && unavailable {
		return api.Job{}, failure // so short a wait says nothing against the catalog
	} else if err != nil {
		return api.Job{}, err
	}
	if id == "" {
		return api.Job{}, errs.NotFound
	}
	job, err := s.Get(ctx, id)
	if errors.Is(err, errs.NotFound) {
		return api.Job{}, errs.Exists.Errorf("key %q belongs to job %s, which has ended and is no longer on record: look for its result with `chirpdb list`, or use a new key", request.Key, id)
	}
	if err == nil && !job.Request.Same(request) {
		return api.Job{}, errs.Exists.Errorf("key %q belongs to job %s, which asked for something else: use a new key", request.Key, job.ID)
	}
	return job, err
}
