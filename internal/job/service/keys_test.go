package service

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func TestAKeyOfASetStandsForItsInputAsItIsNow(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 1<<30)
	ctx, store := t.Context(), c.nodes[0].Store
	ofSet, lone := c.request(), c.request()
	ofSet.Key, ofSet.Duration, lone.Key, lone.Duration, lone.Into = "hourly/raw", 0.005, "once", 0.005, "lone"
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
}

func TestAnEarlierReleasesJobHasNotReadAVersionThatIsNewerThanIt(t *testing.T) {
	job := &api.Job{Submitted: time.Unix(100, 0)}
	if !hasRead(job, api.Signal{Created: time.Unix(99, 0)}) || hasRead(job, api.Signal{Created: time.Unix(101, 0)}) {
		t.Error("it is not judged by the times")
	}
}
