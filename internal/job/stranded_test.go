package job

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/sleep"
)

func TestADriverThatCannotReachTheRowsHandsOver(t *testing.T) {
	c := newCluster(t, 4, smallMemory)
	var first sync.Once
	c.on(drivePath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		first.Do(func() { c.links[node].Stranded.Store(true) })
		next.ServeHTTP(w, r)
	})
	job := c.wait(0, c.submit(c.request()).ID)
	c.verify(job.Driver, job)
}

// The admitter's call to it stays open, though it can neither commit nor resign.
func TestADriverThatCannotReachTheCatalogIsReplaced(t *testing.T) {
	c := newCluster(t, 4, smallMemory)
	job, release := c.holdLastStage()
	c.members.Stop(job.Driver)
	release()
	survivor := (job.Driver + 1) % 4
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for !job.State.Ended() && sleep.For(ctx, 10*time.Millisecond) {
		var err error
		job, err = c.nodes[survivor].Get(t.Context(), job.ID)
		c.must(err)
	}
	c.verify(survivor, job)
}
