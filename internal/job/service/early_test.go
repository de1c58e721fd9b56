package service

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestWorkersJoinOnceBeforeAJobIsEnteredAndForgetOneThatIsNot(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		c.verify(0, c.wait(0, c.submit(c.request()).ID)) // by whose end there is an admitter
		admitter, _ := c.nodes[0].Members.Leader(admission)
		via := (admitter + 1) % 3
		var joins atomic.Int32
		c.on(worker.JoinPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			joins.Add(1)
			next.ServeHTTP(w, r)
		})
		request := c.request()
		request.Width, request.Key = 3, "once"
		job, err := c.nodes[via].Submit(t.Context(), alice, request)
		c.must(err)
		if job = c.wait(via, job.ID); job.Error != nil || joins.Load() != 3 {
			t.Errorf("%d joins; %v", joins.Load(), job.Error)
		}

		time.Sleep(time.Second)                                        // until the admitter has heard of its end, or the next would wait and join nobody
		again, err := c.nodes[via].Submit(t.Context(), alice, request) // whose key is found to be in use only by its commit
		c.must(err)
		if time.Sleep(time.Minute); again.ID != job.ID || joins.Load() != 6 {
			t.Errorf("job %s was repeated as %s, with %d joins in all", job.ID, again.ID, joins.Load())
		}
		for node, s := range c.nodes {
			if s.Monitor.Usage().Enlisted > 0 {
				t.Errorf("node %d still has a run", node)
			}
		}
	})
}
