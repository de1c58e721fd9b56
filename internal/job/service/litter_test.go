package service

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// A worker stores some rows and restarts, so nobody knows of them. The disks are then full for as long as they have any of that run's.
func TestAJobThatItsOwnLostRowsCrowdOutStartsAfreshWithoutThem(t *testing.T) {
	t.Run("whole", func(t *testing.T) {
		memnet.Test(t, func(t *testing.T) {
			crowdOut(t, (*testCluster).request, 0, afterTask, 0)
		})
	})
	t.Run("between calls", func(t *testing.T) {
		memnet.Test(t, func(t *testing.T) {
			crowdOut(t, (*testCluster).longRequest, 0, beforeTask, 0)
		})
	})
	t.Run("with a checkpoint", func(t *testing.T) {
		memnet.Test(t, func(t *testing.T) {
			crowdOut(t, (*testCluster).longRequest, 1, afterTask, 0)
		})
	})
}

func TestAJobThatGaveUpItsCheckpointStillWaitsForDisksThatOthersHaveFilled(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		crowdOut(t, (*testCluster).longRequest, 1, afterTask, stallLimit+2*longestPause)
	})
}

// restartTime is when a worker restarts.
type restartTime int

const (
	afterTask  restartTime = iota // it has stored rows, and yet to say so
	beforeTask                    // at its first task after it has said so
)

// crowdOut has the worker restart in a section, or a later one. The disks stay full for a while after the job's files have gone.
func crowdOut(t *testing.T, request func(*testCluster) api.JobRequest, section int, when restartTime, stayFull time.Duration) {
	c := newCluster(t, 3, smallMemory)
	type task struct {
		worker.Run
		flow.Task
	}
	var first atomic.Pointer[task] // to store rows. Each worker that does so for it restarts, so no spare can end the section.
	fillDisks := sync.OnceFunc(func() { c.disksFull.Store(true) })
	stored := make([]atomic.Bool, len(c.nodes))
	c.on(worker.RunPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		run, reply := orderIn(r).Run, httptest.NewRecorder()
		restart := func() {
			c.restartWorker(node, run)
			fillDisks()
			httperr.Write(w, errs.NotFound.Errorf("node %d has restarted", node))
		}
		if when == beforeTask && stored[node].Load() && first.CompareAndSwap(nil, &task{Run: run}) {
			restart()
			return
		}
		next.ServeHTTP(reply, r)
		var outcome worker.Outcome
		_ = json.Unmarshal(reply.Body.Bytes(), &outcome)
		for _, o := range append(outcome.With, outcome) {
			if run.Section < section || len(o.Report.Stored) == 0 {
				continue
			}
			stored[node].Store(true)
			if this := (task{run, o.Report.Task}); when == afterTask && (first.CompareAndSwap(nil, &this) || *first.Load() == this) {
				restart()
				return
			}
		}
		w.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(w)
	})
	job, deadline := c.submit(request(c)), time.Now().Add(5*time.Minute)
	for id, gone := job.ID, false; !job.State.Ended(); job, _ = c.nodes[0].Wait(t.Context(), id, 100*time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the job is still %s, with %d files, and the disks are full: %t", job.State, c.filesOf(id), c.disksFull.Load())
		}
		if gone || !c.disksFull.Load() || c.filesOf(id) > 0 {
			continue
		}
		gone = true
		if stayFull > 0 {
			c.expectAnotherDriverToWait(id)
		}
		time.AfterFunc(stayFull, func() { c.disksFull.Store(false) })
	}
	if first.Load() == nil {
		t.Fatal("no task stored any rows")
	}
	c.verify(0, job)
}

// restartWorker has a worker lose all that it knew of a run.
func (c *testCluster) restartWorker(node int, run worker.Run) {
	body, _ := json.Marshal(run)
	reply := httptest.NewRecorder()
	c.links[node].Mux.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, worker.ForgetPath, bytes.NewReader(body)))
	if reply.Code != http.StatusOK {
		c.t.Errorf("node %d did not forget the run: %s", node, reply.Body)
	}
}

// expectAnotherDriverToWait checks that a job's record alone has a driver wait for room for longer than stallLimit.
func (c *testCluster) expectAnotherDriverToWait(id string) {
	r, err := c.nodes[0].active(c.t.Context(), id)
	if err != nil {
		c.t.Fatal(err)
	}
	if next := (&driver{Service: c.nodes[0], record: r}); !next.mayWait(&stall{since: time.Now().Add(-2 * stallLimit)}, errs.Overloaded) {
		c.t.Error("another driver would fail the job")
	}
}

// No call fails, so only the next try's joins can show the restart.
func TestAWorkerThatRestartsWhileItsJobWaitsForRoomMayHaveLeftRows(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		c.disksFull.Store(true)
		joined := make([]atomic.Bool, len(c.nodes))
		c.on(worker.JoinPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if joined[node].Swap(true) {
				c.restartWorker(node, orderIn(r).Run)
			}
			next.ServeHTTP(w, r)
		})
		job := c.submit(c.request())
		var d *driver
		c.await("the job to be held up", func() bool {
			return slices.ContainsFunc(c.nodes, func(s *Service) bool {
				d = s.driverOf(job.ID)
				return d != nil && d.tracker.status().Error != nil
			})
		})
		c.disksFull.Store(false)
		c.verify(0, c.wait(0, job.ID))
		<-d.done
		if !d.crowdedByItself(errs.Overloaded) {
			t.Error("the job would not have started afresh on full disks")
		}
	})
}
