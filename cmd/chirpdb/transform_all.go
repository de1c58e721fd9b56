package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// runAll makes a job of each name or, if there are none, of each recording that is found.
func (s *submission) runAll(ctx context.Context, c *client.Client, names []string, files *optionFiles) error {
	if len(names) == 0 {
		found, err := s.findInputs(ctx, c)
		if err != nil {
			return err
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

// findInputs returns whole recordings or extracts, and never both. An extract has its source's header, and its samples would count twice.
func (s *submission) findInputs(ctx context.Context, c *client.Client) ([]client.Signal, error) {
	s.find.Kind = api.Recording
	found, err := listAll(ctx, c, s.find)
	all := len(found)
	found = slices.DeleteFunc(found, func(v client.Signal) bool { return (v.Extracted != nil) != s.extracts })
	switch {
	case err != nil:
		return nil, err
	case s.extracts && len(found) == 0:
		return nil, errs.NotFound.Errorf("no extract meets these conditions: try them with `chirpdb list`")
	case all == 0:
		return nil, errs.NotFound.Errorf("no recording meets these conditions: try them with `chirpdb list`")
	case len(found) == 0:
		return nil, errs.NotFound.Errorf("only extracts meet these conditions: give --extracts to take those")
	case !s.extracts && len(found) < all:
		fmt.Fprintf(os.Stderr, "note: %s left out, for want of --extracts\n", countText(all-len(found), "extract is", "extracts are"))
	}
	return withoutOverlaps(ctx, c, found)
}
