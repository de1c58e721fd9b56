package service

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestAJobComputesNothingWhileEveryDiskIsFull(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallMemory)
	var tries atomic.Int32 // each has the job's nodes join it
	c.on(worker.JoinPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		if node == 0 {
			tries.Add(1)
		}
		next.ServeHTTP(w, r)
	})
	c.disksFull.Store(true)
	job := c.submit(c.request())
	for _, node := range c.nodes {
		c.await("the disks to count as full", func() bool { return !node.Store.Files.Roster().TakesResults() })
	}
	before := tries.Load()
	time.Sleep(15 * retryPause)
	if more := tries.Load() - before; more > 1 { // one may have been beginning
		t.Errorf("the job was tried %d more times on full disks", more)
	}
	c.disksFull.Store(false)
	c.verify(0, c.wait(0, job.ID))
}
