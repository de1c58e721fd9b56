package service

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestWorkersThatJoinBeforeAJobHasADriverAreNotAskedAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		var joins, early atomic.Int32
		c.on(worker.JoinPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if joins.Add(1); c.driving(orderIn(r).Run.Job) == nil {
				early.Add(1)
			}
			next.ServeHTTP(w, r)
		})
		request := c.request()
		request.Width = 3
		c.verify(0, c.wait(0, c.submit(request).ID)) // by whose end there is an admitter
		admitter, _ := c.nodes[0].Members.Leader(admission)
		joins.Store(0)
		early.Store(0)
		job, err := c.nodes[(admitter+1)%3].Submit(t.Context(), alice, request)
		c.must(err)
		if c.verify(0, c.wait(0, job.ID)); joins.Load() != 3 || early.Load() == 0 {
			t.Errorf("%d joins, of which %d were early", joins.Load(), early.Load())
		}
	})
}
