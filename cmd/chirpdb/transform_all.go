package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// runAll makes a job of each name or, if there are none, of each recording that is found.
func (s *submission) runAll(ctx context.Context, c *client.Client, names []string, files *optionFiles) error {
	if len(names) == 0 {
		s.find.Kind = api.Recording
		found, err := listAll(ctx, c, s.find)
		if err != nil || len(found) == 0 {
			return cmp.Or(err, errs.NotFound.Errorf("no recording meets these conditions: try them with `chirpdb list`"))
		}
		for i, recording := range found {
			names, files.described[recording.Name] = append(names, recording.Name), &found[i]
		}
	}
	var requests []client.JobRequest
	var unmade client.Failures
	for _, name := range names {
		switch request, err := files.requestFor(ctx, c, s.JobRequest, name); {
		case err == nil:
			requests = append(requests, request)
		case ctx.Err() != nil || errors.Is(err, errs.Unavailable):
			return err
		default:
			unmade = append(unmade, fmt.Errorf("%s: %w", name, err))
		}
	}
	bar := newProgress("waiting for room in the queue")
	jobs, refused, err := c.SubmitAll(ctx, requests, func(submitted int) { bar.Set(int64(submitted), int64(len(names))) })
	set, refused := api.SetOf(jobs), append(unmade, refused...)
	switch bar.Close(); {
	case len(jobs) == 0 || err != nil && len(set.Jobs) == 0:
		return cmp.Or(err, refused.Of(len(names)))
	case err != nil:
		return fmt.Errorf("stopped after submitting %d of %d jobs (%w): %s", len(set.Jobs), len(names), err, seeLabel(set.Label()))
	case s.detach:
		return cmp.Or(report(set, func(w io.Writer) {
			if label := set.Label(); label != "" {
				fmt.Fprintln(w, label)
			}
		}), refused.Of(len(names)))
	}
	return awaitAll(ctx, c, set, refused)
}
