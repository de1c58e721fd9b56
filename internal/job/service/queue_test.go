package service

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestAFullQueue(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, smallMemory)
		ctx, desk := t.Context(), c.nodes[0]
		var silent atomic.Bool
		c.on("", func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			switch {
			case r.URL.Path == worker.JoinPath: // no job gets anywhere
				_, _ = io.Copy(io.Discard, r.Body)
				<-r.Context().Done()
			case r.URL.Path == offerPath && silent.Load():
				httperr.Write(w, desk.notAdmitting())
			default:
				next.ServeHTTP(w, r)
			}
		})
		// One job takes all the memory, so from then on the queue only grows.
		for id := c.submit(c.request()).ID; c.nodes[0].driverOf(id) == nil && c.nodes[1].driverOf(id) == nil; {
			time.Sleep(time.Millisecond)
		}
		var last api.Job
		for n := 0; ; n++ {
			job, err := desk.Submit(ctx, alice, c.request())
			if errors.Is(err, errs.Overloaded) && n >= admit.MaxQueuedPerUser {
				break
			}
			if last = job; err != nil || n > 2*admit.MaxQueuedPerUser {
				t.Fatalf("submission %d: %v", n, err)
			}
		}
		_, err := desk.Explain(ctx, alice, c.request())
		c.must(err)

		refused := func(why string) {
			if _, err := desk.Submit(ctx, alice, c.request()); !errors.Is(err, errs.Overloaded) || errs.From(err).RetryAfter < 1 {
				t.Errorf("%s: got %v, want a refusal with a time to retry", why, err)
			}
		}
		refused("with an admitter")
		silent.Store(true)
		refused("between admitters")
		silent.Store(false)

		var waiter sync.WaitGroup
		waiter.Go(func() {
			if job, err := c.nodes[1].Wait(ctx, last.ID, api.MaxKeep); err != nil || job.State != api.Cancelled {
				t.Errorf("the waiter saw %q, %v", job.State, err)
			}
		})
		_, err = desk.Cancel(ctx, alice, last.ID)
		c.must(err)
		waiter.Wait()
	})
}
