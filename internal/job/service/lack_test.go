package service

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
)

func TestAQueuedJobThatNoLongerFitsSaysSoAndFailsWithoutStarting(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, smallMemory)
		s := c.nodes[0]
		d, err := s.draft(t.Context(), alice, c.request(), toExplain)
		c.must(err)
		for k := range d.Alternatives.Plans { // as if the room had gone since it was priced
			d.Alternatives.Plans[k].Disk = 1 << 50
		}
		c.must(s.enqueue(t.Context(), d))
		c.verify(0, c.wait(0, c.submit(c.request()).ID))
		waiting, err := s.Wait(t.Context(), d.ID, 2*lackShownAfter)
		if c.must(err); waiting.State != api.Queued || waiting.Error == nil || !strings.Contains(waiting.Error.Message, "of disk") {
			t.Errorf("the job is %s, and says %v", waiting.State, waiting.Error)
		}
		if job := c.wait(0, d.ID); job.State != api.Failed || job.Error.Kind != errs.Overloaded || job.TasksDone > 0 {
			t.Errorf("the job is %s after %d tasks, and says %v", job.State, job.TasksDone, job.Error)
		}
	})
}

func TestARepeatedKeyLeavesNothingInTheQueue(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, smallMemory)
		request := c.request()
		request.Key = "once"
		first := c.wait(0, c.submit(request).ID)
		time.Sleep(2 * promiseLasts)
		for range 3 {
			if again := c.submit(request); again.ID != first.ID {
				t.Fatalf("the key made job %s", again.ID)
			}
		}
		if q, err := c.nodes[0].Queue(t.Context()); err != nil || q != (Queue{}) {
			t.Errorf("the admitter has %+v (%v)", q, err)
		}
	})
}

func TestASubmissionIsPricedAgainIfItsNodesHaveChanged(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, smallMemory)
		c.await("an admitter", func() bool { return c.nodes[0].admitter.Load() != nil || c.nodes[1].admitter.Load() != nil })
		var offers atomic.Int32
		c.on(offerPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if offers.Add(1) > 1 {
				next.ServeHTTP(w, r)
				return
			}
			rpc.JSON(func(context.Context, offer) (verdict, error) { // a grant of a node that has just died
				return verdict{Grant: &admit.Grant{Nodes: []int{7}}}, nil
			}).ServeHTTP(w, r)
		})
		c.verify(0, c.wait(0, c.submit(c.request()).ID))
		if offers.Load() < 2 {
			t.Errorf("the job was offered %d times", offers.Load())
		}
	})
}
