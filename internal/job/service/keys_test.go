package service

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestAKeyOfASetStandsForItsInputAsItIsNow(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		ctx, store := t.Context(), c.nodes[0].Store
		ofSet, lone := c.request(), c.request()
		ofSet.Key, ofSet.Duration, lone.Key, lone.Duration, lone.Into = "hourly/raw", 0.005, "once/raw", 0.005, "lone"
		ofSet.Label = "hourly"
		first := c.run(lone)
		var last api.Job
		expectOneJob := func(input string) {
			t.Helper()
			last = c.run(ofSet)
			if made := c.describe("out").Made; made.Input.String() != input || made.Job != last.ID || c.run(ofSet).ID != last.ID {
				t.Fatalf("the result is of %s, by job %s; want it of %s, by job %s alone", made.Input, made.Job, input, last.ID)
			}
			if again := c.run(lone); again.ID != first.ID {
				t.Errorf("a lone job's key gave a second job, %s", again.ID)
			}
		}
		expectOneJob("raw@1")

		_, err := store.Amend(ctx, alice, api.AmendRequest{Signal: "raw", BWMHz: -16})
		c.must(err)
		expectOneJob("raw@2")

		_, err = store.Purge(ctx, alice, "raw@2", 0)
		c.must(err)
		expectOneJob("raw@1")

		_, err = store.Purge(ctx, alice, "raw", 0)
		c.must(err)
		if job := c.run(ofSet); job.ID != last.ID {
			t.Errorf("with its input gone, the key gave job %s, and not %s", job.ID, last.ID)
		}
		c.record("raw")
		expectOneJob("raw@3")
	})
}

func TestWhichVersionsAJobStandsFor(t *testing.T) {
	old := api.Job{Submitted: time.Unix(100, 0)}
	inPlace := api.Job{Refs: []signal.Ref{{Name: "a", Version: 1}}, Results: []api.JobResult{{Signal: "a", Version: 2}}}
	soFar := api.Job{Refs: inPlace.Refs, Request: api.JobRequest{SoFar: true}, InputSamples: 5}
	for name, c := range map[string]struct {
		job  api.Job
		now  api.Signal
		want bool
	}{
		"older than an earlier release's job": {old, api.Signal{Created: time.Unix(99, 0)}, true},
		"newer than that":                     {old, api.Signal{Created: time.Unix(101, 0)}, false},
		"its own result":                      {inPlace, api.Signal{Name: "a", Version: 2}, true},
		"still growing":                       {soFar, api.Signal{Name: "a", Version: 1, Open: true, Meta: signal.Meta{Samples: 7}}, true},
		"closed as it was":                    {soFar, api.Signal{Name: "a", Version: 1, Meta: signal.Meta{Samples: 5}}, true},
		"closed longer":                       {soFar, api.Signal{Name: "a", Version: 1, Meta: signal.Meta{Samples: 7}}, false},
	} {
		if hasRead(&c.job, c.now) != c.want {
			t.Errorf("for a version that is %s, want %t", name, c.want)
		}
	}
}
