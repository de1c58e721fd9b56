package main

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Every node is killed at once, with a third of a job saved. One such crash is followed by a restore of the catalog.
func TestALongJobGoesOnAfterEveryNodeIsKilled(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t, 3), t.Context()
	s.run(true, "generate", "-o", "long.dada", "--samples", "8000000", "--bw", "16", "--dm", "3", "--period", "0.01")
	s.run(true, "ingest", "long", "long.dada")
	s.run(true, "catalog", "backup", "before.gz")
	for _, args := range []client.Args{
		{Output: signal.Voltage},
		{Output: signal.Filterbank, Channels: 32, Average: 16},
		{Output: signal.Profile, Period: 0.01, Bins: 64},
	} {
		args.Op, args.DMs = client.Dedisperse, []float64{3}
		name := string(args.Output)
		job, err := s.admin.Submit(ctx, client.JobRequest{Args: args, Input: "long", Into: name, Method: "subbands", Checkpoint: 0.002})
		succeed(t, err)
		for err == nil && !job.State.Ended() && 3*job.TasksSaved < job.Tasks {
			job, err = s.admin.Job(ctx, job.ID)
		}
		succeed(t, err)
		if args.Output == signal.Profile {
			s.restore("before.gz")
		} else {
			for _, n := range s.Members() {
				s.Kill(n.ID)
			}
		}
		killed := time.Since(job.Submitted).Seconds()
		s.Restart()

		saved := job.TasksSaved
		job, err = s.admin.Wait(ctx, job.ID, nil)
		succeed(t, err)
		s.run(true, "verify", name)
		spans, err := s.admin.Timeline(ctx, job.ID)
		succeed(t, err)
		again := map[[2]int]bool{}
		for _, span := range spans {
			again[[2]int{span.Stage, span.Task}] = true
		}
		t.Logf("%s: %d of %d tasks were saved at %.2f s, and %d ran later", name, saved, job.Tasks, killed, len(again))
		if job.Version != 1 || job.TasksDone != job.Tasks || job.Seconds > killed && len(again) > job.Tasks-saved {
			t.Errorf("%s: %d tasks were saved, and %d ran after the restart of %+v", name, saved, len(again), job)
		}
	}
}
