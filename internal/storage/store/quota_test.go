package store

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func TestRacingJobsStayWithinAQuota(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3), tiny(1)
	size := version.ResultBytes(src.meta)
	c.must(c.stores[1].SetQuota(c.ctx, ann.Name, new(3*size)))
	var jobs sync.WaitGroup
	var published atomic.Int64
	for i := range 6 {
		job := fmt.Sprint("job", i)
		c.commit(version.Register(job))
		r := c.result(job, job, src, 0)
		jobs.Go(func() {
			if _, err := c.publish(job, r); err == nil {
				published.Add(1)
			} else if !errors.Is(err, errs.Denied) {
				t.Error(err)
			}
		})
	}
	jobs.Wait()
	c.chores() // which adds up the entries
	if q, err := c.stores[2].Quota(c.ctx, ann.Name); err != nil || published.Load() != 3 || q.Used != 3*size {
		t.Errorf("%d were published, and %d bytes are used: %v", published.Load(), q.Used, err)
	}
	c.must(c.stores[2].CanAfford(c.ctx, bob.Name, 4*size))
}
