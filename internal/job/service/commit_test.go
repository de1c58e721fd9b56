package service

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// timelineWatch notes whether a job's end was ever sent before its timeline had been kept.
type timelineWatch struct{ kept, late atomic.Bool }

func (*timelineWatch) Get([]string) {}

func (w *timelineWatch) Commit(ops []catalog.Op) func(error) {
	under := func(prefix string) bool {
		return slices.ContainsFunc(ops, func(op catalog.Op) bool { return strings.HasPrefix(op.Key(), prefix) })
	}
	if under(endedPrefix) && !w.kept.Load() {
		w.late.Store(true)
	}
	return func(err error) {
		if err == nil && under(timelinePrefix) {
			w.kept.Store(true)
		}
	}
}

func TestALongTimelineIsKeptBeforeItsJobEnds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var watch timelineWatch
		c := newClusterUnder(catalog.WithTracer(t.Context(), &watch), t, make([]load.Config, 3), smallMemory)
		lengthened := make(chan struct{})
		c.on(worker.RunPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			<-lengthened
			next.ServeHTTP(w, r)
		})
		job := c.submit(c.request())
		tracker, random := &c.driving(job.ID).tracker, rand.New(rand.NewPCG(1, 1))
		tracker.mu.Lock()
		for range shortTimeline {
			tracker.spans = append(tracker.spans, api.Span{Start: random.Float64()})
		}
		tracker.mu.Unlock()
		close(lengthened)
		c.verify(0, c.wait(0, job.ID))
		if spans, err := c.nodes[0].keptTimeline(t.Context(), job.ID); err != nil || len(spans) <= shortTimeline || watch.late.Load() {
			t.Errorf("it has %d spans (%v), and its end came first: %t", len(spans), err, watch.late.Load())
		}
	})
}
