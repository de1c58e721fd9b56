package service

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// ifStale is a short job on "raw".
func (c *testCluster) ifStale() api.JobRequest {
	request := c.request()
	request.Duration, request.IfStale = 0.005, true
	return request
}

// expectCurrent requires that a request makes no job, and names a version.
func (c *testCluster) expectCurrent(request api.JobRequest, result string) {
	c.t.Helper()
	job := c.submit(request)
	if named := (signal.Ref{Name: job.Signal, Version: job.Version}); !job.Current || job.State != api.Done || named.String() != result {
		c.t.Fatalf("job %s is %s, with %s; want none, since %s is current", job.ID, job.State, named, result)
	}
}

// expectStale requires that a request makes a version, and that it is then current.
func (c *testCluster) expectStale(request api.JobRequest, result string) {
	c.t.Helper()
	job := c.submit(request)
	if !job.IsOwn() {
		c.t.Fatalf("no job was made for %s: %s@%d stands for it", result, job.Signal, job.Version)
	}
	c.must(c.wait(0, job.ID).Err())
	c.expectCurrent(request, result)
}

func TestIfStaleFollowsTheRequestAndTheResult(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		ctx, store, request := t.Context(), c.nodes[0].Store, c.ifStale()
		plain := request
		plain.IfStale, plain.Definition = false, recipe.Definition-1
		c.run(plain)
		c.expectCurrent(request, "out@1") // though it was made without the option, and before an upgrade
		request.Definition, request.Key = recipe.Definition, "hourly"
		c.expectStale(request, "out@2")

		spelt := request
		spelt.Input, spelt.Edges, spelt.Bits, spelt.Method, spelt.Width, spelt.Label, spelt.Keep = "raw@1", recipe.Trim, 24, "", 0, "other", 3600
		c.expectCurrent(spelt, "out@2")

		later := request
		later.From = "0.01"
		c.expectStale(later, "out@3")
		c.expectCurrent(request, "out@2") // two stretches under one name don't displace each other

		_, err := store.Drop(ctx, alice, "out@2", 0)
		c.must(err)
		c.expectStale(request, "out@4")

		several := request
		several.DMs, several.Into = []float64{2, 1}, "two"
		c.expectStale(several, "two.dm2@1")
		_, err = store.Drop(ctx, alice, "two.dm1", 0)
		c.must(err)
		c.expectStale(several, "two.dm2@2")

		search := c.searchRequest()
		search.IfStale, search.Into, search.Duration = true, "found", 0.03
		c.expectStale(search, "found@1")

		c.must(store.SetQuota(ctx, alice.Name, new(int64(1))))
		c.expectCurrent(request, "out@4")
		request.From = "0.02"
		if _, err := c.nodes[0].Submit(ctx, alice, request); err == nil || !strings.Contains(err.Error(), "quota") {
			t.Errorf("a stale result over the quota gave %v", err)
		}
		request.Input = "out"
		if _, err := c.nodes[0].Submit(ctx, alice, request); !errors.Is(err, errs.Invalid) {
			t.Errorf("a result in the place of its input gave %v", err)
		}
	})
}

func TestIfStaleFollowsTheInput(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		ctx, store, request := t.Context(), c.nodes[0].Store, c.ifStale()
		c.expectStale(request, "out@1")

		_, err := store.Amend(ctx, alice, api.AmendRequest{Signal: "raw", BWMHz: -16})
		c.must(err)
		c.expectStale(request, "out@2")
		first := request
		first.Input = "raw@1"
		c.expectCurrent(first, "out@1")
		_, err = store.Purge(ctx, alice, "raw@2", 0)
		c.must(err)
		c.expectStale(request, "out@3") // or else the latest would be of the amendment

		_, err = store.Drop(ctx, alice, "raw", 0)
		c.must(err)
		if _, err := c.nodes[0].Submit(ctx, alice, request); !errors.Is(err, errs.NotFound) {
			t.Errorf("an input in the trash gave %v", err)
		}
		_, err = store.Undrop(ctx, alice, "raw", "")
		c.must(err)
		c.expectCurrent(request, "out@3")

		meta := c.input.Meta
		meta.Samples, meta.Start = 0, meta.Start.AddSamples(meta.Samples, meta.Rate)
		in, err := store.BeginIngest(ctx, alice, api.IngestRequest{Name: "raw", Meta: meta, Source: "more", Append: true})
		c.must(err)
		soFar := request
		soFar.SoFar = true
		c.expectStale(soFar, "out@4")
		c.must(store.PutBatch(ctx, alice, api.Batch{Ref: in.Ref, Samples: in.BatchSamples}, bytes.NewReader(bytes.Repeat([]byte{1, 2}, int(in.BatchSamples)))))
		c.expectStale(soFar, "out@5")
		_, err = store.CloseIngest(ctx, alice, api.CloseIngest{Ref: in.Ref, Samples: in.BatchSamples})
		c.must(err)
		c.expectCurrent(request, "out@5")
	})
}

func TestIfStaleAwaitsAJobUnderWayAndRepeatsOneThatEndedBadly(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		ctx, request := t.Context(), c.request()
		request.IfStale = true
		last, release := c.holdLastStage()
		for _, end := range []func() error{
			func() error { _, err := c.nodes[0].Cancel(ctx, alice, last.ID); return err },
			func() error { return c.nodes[0].FailUnfinished(ctx, catalog.Cond{Key: "absent"}) }, // as a restore with loss does
			func() error { release(); return c.wait(0, last.ID).Err() },
		} {
			if job, err := c.nodes[1].Submit(ctx, alice, request); err != nil || job.ID != last.ID || !job.UnderWay {
				t.Fatalf("with job %s under way, the request gave job %s: %v", last.ID, job.ID, err)
			}
			for err := end(); err != nil; err = end() { // its driver may have saved it meanwhile
				if !errors.Is(err, errs.Conflict) {
					t.Fatal(err)
				}
			}
			if c.wait(0, last.ID).State != api.Done {
				if last = c.submit(request); !last.IsOwn() {
					t.Fatalf("job %s stands for one that did not succeed", last.ID)
				}
			}
		}
		c.expectCurrent(request, "out@1")
		c.verify(0, c.wait(0, last.ID))
	})
}

// overtaken runs a rival just before each of a submission's commits that writes under a prefix.
type overtaken struct {
	prefix string
	rival  func()
}

func (overtaken) Get([]string) {}

func (o overtaken) Commit(ops []catalog.Op) func(error) {
	if slices.ContainsFunc(ops, func(op catalog.Op) bool { return strings.HasPrefix(op.Key(), o.prefix) }) {
		o.rival()
	}
	return func(error) {}
}

//proves:submit-if-stale-alone
func TestTwoRequestsIfStaleAtOnceMakeOneJob(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		for into, finishes := range map[string]bool{"begun": false, "finished": true} {
			request := c.ifStale()
			request.Into = into
			var rival api.Job
			ctx := catalog.WithTracer(t.Context(), overtaken{activePrefix, sync.OnceFunc(func() {
				if rival = c.submit(request); finishes {
					c.wait(0, rival.ID)
				}
			})})
			job, err := c.nodes[1].Submit(ctx, alice, request)
			if c.must(err); job.ID != rival.ID || job.IsOwn() || !rival.IsOwn() {
				t.Fatalf("a request that job %s overtook, and had %s, gave job %s", rival.ID, into, job.ID)
			}
			c.must(c.wait(0, job.ID).Err())
			c.expectCurrent(request, into+"@1")
		}
	})
}

func TestIfStaleTellsNothingOfOthersResults(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		ctx, store, bob := t.Context(), c.nodes[0].Store, api.Caller{Name: "bob"}
		right, wrong := c.ifStale(), c.ifStale()
		wrong.DMs = []float64{11}
		c.expectStale(right, "out@1")
		_, err := store.Set(ctx, alice, api.SetRequest{Signal: "out", Project: new(api.OwnerOnly)})
		c.must(err)
		answer := func(ctx context.Context, request api.JobRequest) string {
			job, err := c.nodes[1].Submit(ctx, bob, request)
			if !errors.Is(err, errs.Denied) {
				t.Fatalf("bob got job %q: %v", job.ID, err)
			}
			return err.Error()
		}
		if a, b := answer(ctx, right), answer(ctx, wrong); a != b {
			t.Errorf("a right guess gave %q, and a wrong one %q", a, b)
		}
		for v, err := range c.nodes[1].resultsCalled(ctx, bob, "out") {
			t.Errorf("bob's request is compared with %s: %v", v.Ref(), err)
		}

		// Nor does another's job stand for his, though its result is to have the same name.
		request := c.request()
		request.IfStale = true
		_, err = store.Purge(ctx, alice, "out", 0)
		c.must(err)
		hers, release := c.holdLastStage()
		defer release()
		if his, err := c.nodes[1].Submit(ctx, bob, request); err != nil || his.ID == hers.ID {
			t.Errorf("bob got job %s, and alice's is %s: %v", his.ID, hers.ID, err)
		}
	})
}

func TestIfStaleMakesAgainWhatAnUndoneOptionDisplaced(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		right, slip, byHand := c.ifStale(), c.ifStale(), c.ifStale()
		slip.DMs, byHand.Duration, byHand.IfStale = []float64{11}, 0, false
		c.expectStale(right, "out@1")
		c.expectStale(slip, "out@2")
		c.expectStale(right, "out@3")
		c.run(byHand)
		c.expectStale(right, "out@5")
	})
}

func TestACurrentResultLastsAsLongAsWasAskedAndCanBeRead(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		ctx, store, request := t.Context(), c.nodes[0].Store, c.ifStale()
		for _, step := range []struct{ keep, lasts time.Duration }{{time.Hour, time.Hour}, {time.Minute, time.Hour}, {3 * time.Hour, 3 * time.Hour}, {0, 0}, {time.Minute, 0}} {
			request.Keep = step.keep.Seconds()
			if job := c.submit(request); job.IsOwn() {
				c.must(c.wait(0, job.ID).Err())
			}
			v, err := store.Resolve(ctx, "out")
			c.must(err)
			if left := time.Until(v.Expires); v.Version != 1 || v.Expires.IsZero() != (step.lasts == 0) || step.lasts != 0 && (left-step.lasts).Abs() > 10*time.Minute {
				t.Fatalf("after a request to keep it for %v, %s expires at %v", step.keep, v.Ref(), v.Expires)
			}
		}
		c.loseRows("out")
		c.expectStale(request, "out@2")
	})
}

//proves:retain-record
func TestAResultThatGoesWhileItIsFoundCurrentIsMadeAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		request := c.ifStale()
		c.expectStale(request, "out@1")
		request.Label = "other"
		drop := sync.OnceFunc(func() { _, err := c.nodes[0].Store.Drop(t.Context(), alice, "out", 0); c.must(err) })
		job, err := c.nodes[1].Submit(catalog.WithTracer(t.Context(), overtaken{version.RecordPrefix, drop}), alice, request)
		if c.must(err); !job.IsOwn() {
			t.Fatalf("%s@%d stands for the request", job.Signal, job.Version)
		}
	})
}

func TestIfStaleMakesAgainWhatALaterDefinitionCorrected(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		search := c.searchRequest()
		search.IfStale, search.Into, search.Duration, search.Definition = true, "found", 0.03, 5
		c.expectStale(search, "found@1")
		search.Definition = 0
		c.expectStale(search, "found@2")
	})
}

func TestIfStaleAtOnceForOneNameAndInputAllGetThrough(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		request, rivals := c.ifStale(), 0
		ctx := catalog.WithTracer(t.Context(), overtaken{activePrefix, func() {
			if rivals++; rivals <= 2*maxRaces {
				rival := request
				rival.From = fmt.Sprint(0.001 * float64(rivals))
				c.submit(rival)
			}
		}})
		job, err := c.nodes[1].Submit(ctx, alice, request)
		c.must(err)
		c.must(c.wait(0, job.ID).Err())
	})
}

// loseRows removes both copies of a piece of a name's latest version.
func (c *testCluster) loseRows(name string) {
	snap, err := c.nodes[0].Store.Peek(c.t.Context(), name)
	c.must(err)
	for p, err := range snap.Pieces(c.t.Context(), 0, 1) {
		c.must(err)
		for _, file := range p.Copies {
			c.must(os.Remove(c.pathOf(file)))
		}
	}
}

// stall submits a job on one node, whose tasks wait until it is released.
func (c *testCluster) stall(request api.JobRequest) (job api.Job, release func()) {
	reached, released := make(chan struct{}), make(chan struct{})
	var stalled atomic.Pointer[string]
	c.on("/run", func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		var order worker.Order
		_ = json.Unmarshal(body, &order)
		if stalled.CompareAndSwap(nil, &order.Run.Job) {
			close(reached)
		}
		if *stalled.Load() == order.Run.Job {
			select {
			case <-released:
			case <-r.Context().Done():
			}
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	})
	job = c.submit(request)
	<-reached
	return job, func() { close(released) }
}

func TestAnEarlierJobThatEndsLastTakesNoCurrentResultsPlace(t *testing.T) {
	for name, test := range map[string]struct {
		// between comes after the slow job's submission.
		between func(c *testCluster, slow *api.JobRequest)
		stored  bool
	}{
		"an amendment": {between: func(c *testCluster, _ *api.JobRequest) {
			_, err := c.nodes[0].Store.Amend(c.t.Context(), alice, api.AmendRequest{Signal: "raw", BWMHz: -16})
			c.must(err)
		}},
		"an option that is changed back": {between: func(_ *testCluster, slow *api.JobRequest) { slow.DMs = []float64{9} }},
		"another night's scan of that name": {stored: true, between: func(c *testCluster, _ *api.JobRequest) {
			_, err := c.nodes[0].Store.Purge(c.t.Context(), alice, "raw", 0)
			c.must(err)
			c.record("raw")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newCluster(t, 3, 1<<30)
				request := c.ifStale()
				request.Width, request.DMs = 1, []float64{9}
				c.expectStale(request, "out@1")
				request.DMs = []float64{10}
				slow, release := c.stall(request)
				test.between(c, &request)
				c.expectStale(request, "out@2")
				release()
				slow = c.wait(0, slow.ID)
				if err := slow.Err(); test.stored {
					c.must(err)
					if kept := c.describe(slow.Signal); kept.Made.Job != slow.ID || kept.Name == "out" {
						t.Errorf("the slow job made %s", kept.Ref())
					}
				} else if !errors.Is(err, errs.Exists) {
					t.Errorf("the slow job gave %v", err)
				}
				c.expectCurrent(request, "out@2")
			})
		})
	}
}

func TestAResultOfRulesThatNoDefinitionHasIsNeitherCurrentNorRemade(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		input, err := c.nodes[0].Store.Peek(t.Context(), "raw")
		c.must(err)
		for release, differs := range map[string]bool{"0.4.0": true, "0.5.0": false} {
			made := &api.Provenance{Release: release, Input: input.Ref()}
			made.Request.Op, made.Request.Definition, made.Request.ZapTime = recipe.Filter, 5, "0:0.001"
			refusal := c.nodes[0].checkRulesKept(t.Context(), &api.Signal{Name: "old", Version: 1, Made: made})
			if isOutdated(made.Request, made, input) != differs || errors.Is(refusal, errs.Conflict) != differs {
				t.Errorf("a result of %s is refused with %v", release, refusal)
			}
		}
	})
}

//proves:if-stale-not-late
func TestALateRequestIfStaleReplacesNoLaterOnesResult(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		right, slip := c.ifStale(), c.ifStale()
		slip.DMs = []float64{11}
		for _, later := range []func(api.JobRequest, string){c.expectStale, c.expectCurrent} {
			page, err := c.nodes[0].Store.List(t.Context(), api.ListRequest{})
			c.must(err)
			later(right, "out@1")
			if job, err := c.nodes[1].Submit(catalog.AsOf(t.Context(), page.Revision), alice, slip); !errors.Is(err, catalog.ErrOvertaken) {
				t.Fatalf("the late request gave job %q: %v", job.ID, err)
			}
		}
	})
}
