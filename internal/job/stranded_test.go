package job

import (
	"net/http"
	"sync"
	"testing"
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
