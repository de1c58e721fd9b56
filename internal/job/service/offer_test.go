package service

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestOfABurstOnlyTheJobsThatFitSkipTheQueue(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, smallMemory) // one job takes it all
		c.on(worker.JoinPath, func(_ int, _ http.ResponseWriter, r *http.Request, _ http.Handler) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		})
		for c.nodes[0].admitter.Load() == nil && c.nodes[1].admitter.Load() == nil {
			time.Sleep(time.Millisecond)
		}
		var burst sync.WaitGroup
		var running atomic.Int64
		began := time.Now()
		for i := range 8 {
			burst.Go(func() {
				if job, err := c.nodes[i%2].Submit(t.Context(), alice, c.request()); err != nil {
					t.Error(err)
				} else if job.State == api.Running {
					running.Add(1)
				}
			})
		}
		burst.Wait()
		if most := 1 + int64(time.Since(began)/promiseLasts); running.Load() > most {
			t.Errorf("%d jobs started at once, with room for one", running.Load())
		}
	})
}

func TestRoomIsNotKeptForAJobThatWasNeverWritten(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, smallMemory) // one job takes it all
		for c.nodes[0].admitter.Load() == nil && c.nodes[1].admitter.Load() == nil {
			time.Sleep(time.Millisecond)
		}
		_, err := c.nodes[0].draft(t.Context(), alice, c.request(), toQueue)
		c.must(err)
		c.verify(0, c.wait(0, c.submit(c.request()).ID))
	})
}

func TestBetweenAdmittersAJobDoesNotQueueBehindItself(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, smallMemory)
		s := c.nodes[0]
		c.on(offerPath, func(_ int, w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			httperr.Write(w, s.notAdmitting())
		})
		d, err := s.draft(t.Context(), alice, c.request(), toExplain)
		c.must(err)
		d.Due = d.Submitted
		d.start(d.Submitted)
		for _, stop := range c.stops { // or it would be run
			stop()
		}
		_, err = s.Catalog.Commit(t.Context(), nil, catalog.PutJSON(activePrefix+d.ID, d.record))
		c.must(err)
		v, err := s.offer(t.Context(), d.record, toExplain)
		if c.must(err); slices.ContainsFunc(v.Prices, func(p plan.Price) bool { return p.Wait > 0 }) {
			t.Errorf("its prices are %v", v.Prices)
		}
	})
}
