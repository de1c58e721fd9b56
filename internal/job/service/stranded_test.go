package service

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestADriverThatCannotReachTheRowsHandsOver(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		var first sync.Once
		c.on(drivePath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			first.Do(func() { c.links[node].Stranded.Store(true) })
			next.ServeHTTP(w, r)
		})
		job := c.wait(0, c.submit(c.request()).ID)
		c.verify(job.Driver, job)
	})
}

// The driver reaches that worker, and so has no other reason to replace it.
func TestAnOnlyWorkerThatCannotReachTheRowsIsReplaced(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 1<<30)
		var first sync.Once
		var cutOff int
		c.on(worker.RunPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if first.Do(func() { cutOff = node }); node != cutOff {
				next.ServeHTTP(w, r)
				return
			}
			_ = json.NewEncoder(w).Encode(worker.Outcome{Error: errs.From(errs.Unavailable.Errorf("no copy can be read"))})
		})
		request := c.request()
		request.Width, request.Method = 1, "transpose"
		c.awaitAndVerify(0, c.submit(request))
	})
}

// The admitter's call to it stays open, though it can neither commit nor resign.
func TestADriverThatCannotReachTheCatalogIsReplaced(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		job, release := c.holdLastStage()
		c.members.Stop(job.Driver)
		release()
		c.awaitAndVerify((job.Driver+1)%4, job)
	})
}

// A new driver waits for every node to say what it holds, and one that has lost the catalog may not.
func TestAWorkerThatCannotReachTheCatalogIsNotWaitedFor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, smallMemory)
		job, release := c.holdLastStage()
		var first sync.Once
		stopped := make(chan int, 1)
		c.on("/join", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			body, _ := io.ReadAll(r.Body)
			var join worker.Join
			_ = json.Unmarshal(body, &join)
			stuck := false
			if join.Driver != job.Driver && join.Driver != node {
				first.Do(func() { stuck = true })
			}
			if stuck {
				stopped <- node
				<-r.Context().Done()
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			next.ServeHTTP(w, r)
		})
		c.members.Stop(job.Driver)
		victim := <-stopped
		c.members.Stop(victim)
		release()
		c.awaitAndVerify(slices.IndexFunc([]int{0, 1, 2}, func(n int) bool { return n != job.Driver && n != victim }), job)
	})
}

func (c *testCluster) awaitAndVerify(via int, job api.Job) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	defer cancel()
	for !job.State.Ended() && sleep.For(ctx, 10*time.Millisecond) {
		var err error
		job, err = c.nodes[via].Get(c.t.Context(), job.ID)
		c.must(err)
	}
	c.verify(via, job)
}

func TestAWidthThatTheClusterHasIsNotRefusedWhileANodeIsDown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		c.kill(3)
		request := c.request()
		c.verify(0, c.wait(0, c.submit(request).ID))
		request.Width++
		if _, err := c.nodes[0].Submit(t.Context(), alice, request); !errors.Is(err, errs.Invalid) {
			t.Errorf("a width of %d: %v", request.Width, err)
		}
	})
}
