package service

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// newClusterOfOneCore has nodes that take few tasks at once, whatever the machine. So some are left for a node that comes later.
func newClusterOfOneCore(t *testing.T, nodes int) *testCluster {
	return newClusterOn(t, slices.Repeat([]load.Config{{Cores: 1, Machine: load.Idle{Cores: 1, Free: 1 << 40}}}, nodes), smallMemory)
}

func refuseForRoom(w http.ResponseWriter) {
	_ = json.NewEncoder(w).Encode(worker.Outcome{Error: errs.From(errs.Overloaded.Errorf("the disks are full"))})
}

func TestAJobIsAsWideAfterAStallAsBefore(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const width = 3
		c := newClusterOfOneCore(t, width+1)
		var stalled atomic.Bool
		var ordered sync.Map // the nodes, since then
		var working atomic.Int32
		released := make(chan struct{})
		c.on("", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			switch {
			case r.URL.Path == worker.JoinPath && !stalled.Load() && c.driving(orderIn(r).Run.Job).tracker.status().Error != nil:
				stalled.Store(true)
			case r.URL.Path != worker.RunPath || orderIn(r).Task.Stage == 0: // which runs at the rows
			case !stalled.Load():
				refuseForRoom(w)
				return
			default:
				if _, before := ordered.LoadOrStore(node, nil); !before {
					working.Add(1)
				}
				select {
				case <-released:
				case <-r.Context().Done():
				}
			}
			next.ServeHTTP(w, r)
		})
		request := c.request()
		request.Width = width
		job := c.submit(request)
		c.await("three nodes work again", func() bool { return working.Load() >= width })
		close(released)
		c.verify(0, c.wait(0, job.ID))
	})
}

func TestANodeThatLackedRoomGetsTasksAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newClusterOfOneCore(t, 3)
		var refused atomic.Int64 // the version of node 0's first orders
		var job api.Job
		submitted, back := make(chan struct{}), make(chan struct{})
		comeBack := sync.OnceFunc(func() { close(back) })
		c.on(worker.RunPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if <-submitted; orderIn(r).Task.Stage < len(job.Stages)-1 { // only the last has more tasks than the others can hold
				next.ServeHTTP(w, r)
				return
			}
			if version := orderIn(r).Version; node == 0 && (refused.CompareAndSwap(0, version) || version <= refused.Load()) {
				refuseForRoom(w)
				return
			} else if node == 0 {
				comeBack()
			}
			select {
			case <-back:
			case <-r.Context().Done():
			}
			next.ServeHTTP(w, r)
		})
		request := c.request()
		request.Method, request.DMs = method.Subbands, []float64{1}
		job = c.submit(request)
		close(submitted)
		if tasks := job.Stages[len(job.Stages)-1].Tasks; tasks < 4*schedule.Slots(1) {
			t.Fatalf("the last stage has only %d tasks", tasks)
		}
		c.verify(0, c.wait(0, job.ID))
	})
}

// The others are still at their first tasks when node 0 refuses the same one for the third time.
func TestOneNodeThatKeepsLackingRoomStopsNoOthersTasks(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newClusterOfOneCore(t, 3)
		var mu sync.Mutex
		refusals, tries := map[flow.Task]int{}, map[int64]bool{}
		var job api.Job
		submitted, thrice := make(chan struct{}), make(chan struct{})
		release := sync.OnceFunc(func() { close(thrice) })
		c.on(worker.RunPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			order := orderIn(r)
			if <-submitted; order.Task.Stage < len(job.Stages)-1 {
				next.ServeHTTP(w, r)
				return
			}
			mu.Lock()
			tries[order.Version/dispatch.VersionsPerRun] = true
			if node == 0 {
				if refusals[order.Task]++; refusals[order.Task] == dispatch.MaxFailures {
					defer release()
				}
			}
			mu.Unlock()
			if node == 0 {
				refuseForRoom(w)
				return
			}
			select {
			case <-thrice:
			case <-r.Context().Done():
			}
			next.ServeHTTP(w, r)
		})
		request := c.request()
		request.Method, request.DMs = method.Subbands, []float64{1}
		job = c.submit(request)
		close(submitted)
		c.verify(0, c.wait(0, job.ID))
		mu.Lock()
		defer mu.Unlock()
		if len(tries) != 1 {
			t.Errorf("the run was begun %d times", len(tries))
		}
	})
}
