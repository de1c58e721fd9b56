package service

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

// submitRelayed queues a job as the planner would on a large, busy cluster.
func (c *testCluster) submitRelayed(request api.JobRequest) *draft {
	d, err := c.nodes[0].draft(c.t.Context(), alice, request, toQueue)
	c.must(err)
	d.Plan.Shape.Relay = true
	c.must(c.nodes[0].enqueue(c.t.Context(), d))
	return d
}

func TestARelayedJobLeavesTheHoldersOut(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		request := c.request()
		request.Width = 1
		d := c.submitRelayed(request)
		c.verify(0, c.wait(0, d.ID))
		spans, err := c.nodes[0].Timeline(t.Context(), d.ID)
		c.must(err)
		if len(spans) == 0 || spans[0].Stage != 0 || spans[0].Node != d.Plan.Nodes[0] {
			t.Errorf("a job on %v ran %+v", d.Plan.Nodes, spans)
		}
	})
}

func TestARelayedJobSurvivesTheLossOfANode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		victim := make(chan int, 1)
		var orders, fatal atomic.Int64
		submitted := make(chan struct{})
		c.on("/run", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if <-submitted; orders.Add(1) == fatal.Load() {
				victim <- node
				panic(http.ErrAbortHandler)
			}
			next.ServeHTTP(w, r)
		})
		d := c.submitRelayed(c.request())
		fatal.Store(int64(d.Tasks / 2)) // by which time it holds tiles of the first stages
		close(submitted)
		dead := <-victim
		c.kill(dead)
		via := (dead + 1) % len(c.nodes)
		c.verify(via, c.wait(via, d.ID))
	})
}
