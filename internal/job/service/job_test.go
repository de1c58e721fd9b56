package service

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// smallMemory makes the planner cut the test's signal into many tasks.
const smallMemory = 8 << 20

func (c *testCluster) submit(request api.JobRequest) api.Job {
	job, err := c.nodes[0].Submit(c.t.Context(), alice, request)
	c.must(err)
	return job
}

// holdLastStage stops tasks of a job's last stage until release is called, and
// returns when the first has been stopped.
func (c *testCluster) holdLastStage() (job api.Job, release func()) {
	reached, released := make(chan struct{}), make(chan struct{})
	arrive := sync.OnceFunc(func() { close(reached) })
	c.on("/run", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		var order worker.Order
		_ = json.Unmarshal(body, &order)
		if job, err := c.nodes[node].Get(r.Context(), order.Run.Job); err == nil && order.Task.Stage == len(job.Stages)-1 {
			arrive()
			select {
			case <-released:
			case <-r.Context().Done():
			}
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	})
	job = c.submit(c.request())
	<-reached
	job, err := c.nodes[0].Get(c.t.Context(), job.ID)
	c.must(err)
	return job, func() { close(released) }
}

// Only on the wall clock does computing take time.
func TestAJobLargerThanMemorySpillsInRealTime(t *testing.T) {
	c := newCluster(t, 2, 4<<20)
	job := c.wait(1, c.submit(c.request()).ID)
	c.verify(1, job)
	spans, err := c.nodes[1].Timeline(t.Context(), job.ID)
	c.must(err)
	if job.SpilledBytes == 0 || job.WireBytes == 0 || job.TasksDone != job.Tasks || len(spans) < job.Tasks {
		t.Errorf("%d spans for %+v", len(spans), job)
	}
	if spent := job.CoreSeconds; spent.Computing == 0 || !slices.ContainsFunc(spans, func(s api.Span) bool { return s.Spent.Total() > 0 }) {
		t.Errorf("the job's record does not say how its time was spent: %#v", spent)
	}
}

func TestLosingAnyNodeKeepsTheOthersWork(t *testing.T) {
	for _, role := range []string{"driver", "other"} {
		t.Run(role, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newCluster(t, 4, smallMemory)
				job, release := c.holdLastStage()
				victim := job.Driver
				if role != "driver" {
					victim = (victim + 1) % 4
				}
				c.kill(victim)
				release()
				survivor := (victim + 1) % 4
				job = c.wait(survivor, job.ID)
				c.verify(survivor, job)
				if before := job.Tasks - job.Stages[len(job.Stages)-1].Tasks; job.Driver == victim || job.TasksRedone >= before {
					t.Errorf("node %d was lost; node %d drove, and redid %d of %d tasks", victim, job.Driver, job.TasksRedone, before)
				}
			})
		})
	}
}

func TestADamagedTileStartsANewRun(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		var damaged atomic.Bool
		c.on("/tiles", func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			reply := httptest.NewRecorder()
			next.ServeHTTP(reply, r)
			body := reply.Body.Bytes()
			if len(body) > 100 && reply.Code == http.StatusOK && !damaged.Swap(true) {
				body[50] ^= 4
			}
			w.Header()["Content-Length"] = reply.Header()["Content-Length"]
			w.WriteHeader(reply.Code)
			_, _ = w.Write(body)
		})
		c.verify(0, c.wait(0, c.submit(c.request()).ID))
		if !damaged.Load() {
			t.Error("no tile crossed the wire")
		}
	})
}

func TestACancelledJobCommitsNothing(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		job, release := c.holdLastStage()
		if _, err := c.nodes[1].Cancel(t.Context(), api.Caller{Name: "bob"}, job.ID); !errors.Is(err, errs.Denied) {
			t.Fatalf("another user's cancel: %v", err)
		}
		// The driver is not told, so it runs on into its fence.
		driver := c.nodes[job.Driver].driverOf(job.ID)
		record, err := c.nodes[1].active(t.Context(), job.ID)
		c.must(err)
		c.must(c.nodes[1].abort(t.Context(), record, record.Job, api.Cancelled, errs.Cancelled.Errorf("cancelled")))
		release()
		<-driver.done
		if job, err = c.nodes[1].Cancel(t.Context(), alice, job.ID); err != nil || job.State != api.Cancelled {
			t.Errorf("the job is %s: %v", job.State, err)
		}
		if _, err := c.nodes[1].Store.Info(t.Context(), "out"); !errors.Is(err, errs.NotFound) {
			t.Errorf("looking for the result: %v", err)
		}
	})
}

func TestAKeyMakesOneJobUntilItIsForgotten(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1<<30)
		request := c.request()
		request.Key = "night 1/scan 3"
		ids := make([]string, len(c.nodes))
		var submitting sync.WaitGroup
		for i, node := range c.nodes {
			submitting.Go(func() {
				job, err := node.Submit(t.Context(), alice, request)
				if ids[i] = job.ID; err != nil {
					t.Error(err)
				}
			})
		}
		submitting.Wait()
		if ids[0] != ids[1] || ids[1] != ids[2] {
			t.Fatalf("one key made the jobs %v", ids)
		}
		c.verify(0, c.wait(0, ids[0]))

		request.DMs = []float64{11}
		if _, err := c.nodes[0].Submit(t.Context(), alice, request); !errors.Is(err, errs.Exists) {
			t.Errorf("the key with another DM: %v", err)
		}
		c.must(c.nodes[0].prune(t.Context(), time.Now().AddDate(0, 0, historyDays+1)))
		next := c.wait(0, c.submit(request).ID)
		jobs, err := c.nodes[0].List(t.Context(), api.JobFilter{User: alice.Name})
		if err != nil || next.Version != 2 || len(jobs) != 1 || jobs[0].ID != next.ID {
			t.Errorf("after pruning: version %d, jobs %+v, error %v", next.Version, jobs, err)
		}
	})
}
