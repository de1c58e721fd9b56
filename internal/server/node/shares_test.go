package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
)

func TestAFloodOfCallsWaitsItsTurnAndIsAllAnswered(t *testing.T) {
	const takes = 100 * time.Millisecond
	echo := func(_ context.Context, _ api.Caller, n int) (any, error) {
		time.Sleep(takes)
		return n, nil
	}
	for name, serve := range map[string]func(context.Context, api.Caller, int) (any, error){
		"ingest": asIngestStep(echo),
		"check": func(ctx context.Context, _ api.Caller, n int) (any, error) {
			return fairly(priority.Check, func(c *call) (any, error) { return echo(c.ctx, c.caller, n) })(&call{ctx: ctx})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var shares priority.Shares
			var all sync.WaitGroup
			shares.Visit(t.Context(), "ann")
			began := time.Now()
			for n := range 30 {
				all.Go(func() {
					if got, err := serve(shares.Visit(t.Context(), "eve"), api.Caller{}, n); got != n || err != nil {
						t.Errorf("%s %d gave %v, %v", name, n, got, err)
					}
				})
			}
			if all.Wait(); time.Since(began) == takes {
				t.Errorf("every %s ran at once", name)
			}
		})
	}
}
