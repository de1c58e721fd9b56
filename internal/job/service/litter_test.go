package service

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// A worker stores some rows and restarts, so nobody knows of them. The disks are then full for as long as they have any of that run's.
func TestAJobThatItsOwnLostRowsCrowdOutStartsAfreshWithoutThem(t *testing.T) {
	t.Parallel()
	t.Run("whole", func(t *testing.T) {
		t.Parallel()
		crowdOut(t, (*testCluster).request, 0, 0)
	})
	t.Run("with a checkpoint", func(t *testing.T) {
		t.Parallel()
		crowdOut(t, (*testCluster).longRequest, 1, 0)
	})
}

func TestAJobThatGaveUpItsCheckpointStillWaitsForDisksThatOthersHaveFilled(t *testing.T) {
	t.Parallel()
	crowdOut(t, (*testCluster).longRequest, 1, stallLimit+2*longestPause)
}

// crowdOut has the worker restart in a section, or a later one. The disks stay full for a while after the job's files have gone.
func crowdOut(t *testing.T, request func(*testCluster) api.JobRequest, section int, stayFull time.Duration) {
	c := newCluster(t, 3, smallMemory)
	var restarted atomic.Bool
	c.on("/run", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		var order worker.Order
		_ = json.Unmarshal(body, &order)
		r.Body = io.NopCloser(bytes.NewReader(body))
		reply := httptest.NewRecorder()
		next.ServeHTTP(reply, r)
		// Only once a task has run is there sure to be a call at which the job has stored rows. The driver never hears the answer to one that it has hung up.
		if order.Run.Section >= section && !restarted.Load() && c.filesOf(order.Run.Job) > 0 && r.Context().Err() == nil && !restarted.Swap(true) {
			c.disksFull.Store(true)
			httperr.Write(w, errs.NotFound.Errorf("node %d has restarted", node))
			return
		}
		w.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(w)
	})
	job := c.submit(request(c))
	makeRoom := sync.OnceFunc(func() {
		if stayFull > 0 {
			c.expectAnotherDriverToWait(job.ID)
		}
		time.AfterFunc(stayFull, func() { c.disksFull.Store(false) })
	})
	for ; !job.State.Ended(); job, _ = c.nodes[0].Wait(t.Context(), job.ID, 100*time.Millisecond) {
		if c.disksFull.Load() && c.filesOf(job.ID) == 0 {
			makeRoom()
		}
	}
	if !restarted.Load() {
		t.Fatal("no task stored any rows")
	}
	c.verify(0, job)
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
