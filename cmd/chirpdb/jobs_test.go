package main

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func TestASubmissionIsCancelledThoughItsJobsHaveFinished(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	var requests []client.JobRequest
	for i := range byte(4) {
		input := s.ingest(fmt.Sprint("scan", i), i, client.IngestOptions{})
		requests = append(requests, client.JobRequest{Args: client.Args{Op: client.FFT}, Input: input.Name, Key: "night"})
	}
	jobs, _, err := api.Queue{Get: s.admin.Job, Cancel: s.admin.Cancel, Submit: func(ctx context.Context, r client.JobRequest) (client.Job, error) {
		if r.Input == "scan1" {
			s.run(true, "jobs", "--label", "night", "--cancel")
		}
		return s.admin.Run(ctx, r, nil)
	}}.SubmitAll(t.Context(), requests)
	if !errors.Is(err, client.ErrCancelled) || len(jobs) != 2 {
		t.Errorf("%d jobs were submitted: %v", len(jobs), err)
	}
	if jobs, _, err = s.admin.SubmitAll(t.Context(), requests, nil); err != nil || len(jobs) != len(requests) {
		t.Errorf("when it was made again, the submission had %d jobs: %v", len(jobs), err)
	}
}
