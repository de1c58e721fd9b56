package service

import (
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

func TestACancelledJobIsCancelledAtADriverThatHasNotHeard(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		job, release := c.holdLastStage()
		defer release()
		hold := *c.intercept.Load()
		c.on("", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.URL.Path == stopPath {
				panic(http.ErrAbortHandler)
			}
			hold(node, w, r, next)
		})
		if job, err := c.nodes[(job.Driver+1)%3].Cancel(t.Context(), alice, job.ID); err != nil || job.State != api.Cancelled {
			t.Fatalf("the job is %s, %v", job.State, err)
		}
		if job, err := c.nodes[job.Driver].Wait(t.Context(), job.ID, time.Millisecond); err != nil || job.State != api.Cancelled {
			t.Errorf("its driver says %s, %v", job.State, err)
		}
	})
}
