package catalog_test

import (
	"context"
	"sync"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

// It takes the race detector to show the fault each time.
func TestRedialIsSafeBesideAConnectionsFirstCall(t *testing.T) {
	t.Parallel()
	member := catalogtest.Start(t)
	for range 20 {
		c := catalogtest.Client(t, 0, member)
		ctx, stop := context.WithCancel(t.Context())
		var redialling sync.WaitGroup
		redialling.Go(func() {
			for ctx.Err() == nil {
				c.Redial()
			}
		})
		if _, err := c.Get(ctx, "table/key"); err != nil {
			t.Error(err)
		}
		stop()
		redialling.Wait()
	}
}
