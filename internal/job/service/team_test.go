package service

import (
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func refuseForRoom(w http.ResponseWriter) {
	_ = json.NewEncoder(w).Encode(worker.Outcome{Error: errs.From(errs.Overloaded.Errorf("the disks are full"))})
}

func TestAJobIsAsWideAfterAStallAsBefore(t *testing.T) {
	t.Parallel()
	const width = 3
	c := newCluster(t, width+1, smallMemory)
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
}

func TestANodeThatLackedRoomGetsTasksAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallMemory)
	var refused atomic.Int64 // the version of node 0's first orders
	back := make(chan struct{})
	comeBack := sync.OnceFunc(func() { close(back) })
	c.on(worker.RunPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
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
	c.verify(0, c.wait(0, c.submit(request).ID))
}
