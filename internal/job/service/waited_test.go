package service

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestAJobThatHasNotStartedSaysHowLongItHasWaited(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, smallMemory)
		ctx, desk := t.Context(), c.nodes[0]
		c.on(worker.JoinPath, func(_ int, _ http.ResponseWriter, r *http.Request, _ http.Handler) { // no job gets anywhere
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		})
		c.driving(c.submit(c.request()).ID)
		queued := c.submit(c.request())
		for queued.State != api.Queued { // until the running jobs have all the memory
			queued = c.submit(c.request())
		}
		const wait = 50 * time.Millisecond
		waited, err := desk.Wait(ctx, queued.ID, wait)
		c.must(err)
		listed, err := desk.ListWithProgress(ctx, api.JobFilter{Limit: 1})
		c.must(err)
		cancelled, err := desk.Cancel(ctx, alice, queued.ID)
		c.must(err)
		for how, job := range map[string]api.Job{"awaited": waited, "listed": listed[0], "cancelled": cancelled} {
			if job.ID != queued.ID || job.QueuedSeconds < wait.Seconds() || job.QueuedSeconds > job.Seconds {
				t.Errorf("%s, it has been queued for %g s of %g", how, job.QueuedSeconds, job.Seconds)
			}
		}
	})
}
