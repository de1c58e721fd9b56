package store

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// slowMove holds up each commit for longer than a loser ever backs off, and counts the tries of a move.
type slowMove struct{ tries atomic.Int64 }

func (*slowMove) Get([]string) {}

func (m *slowMove) Commit(ops []catalog.Op) func(error) {
	if changing(version.BehindPrefix)(ops) && !deleting(version.BehindPrefix)(ops) {
		m.tries.Add(1)
	}
	time.Sleep(200 * time.Millisecond)
	return func(error) {}
}

func TestSlowMovesOfOneChainTakeTurns(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const versions, scan, mostTries = 12, 1000, 20
		c, whole := newCluster(t, 4), newSource(1, signal.Int8, 1, versions*scan)
		for i := range int64(versions) {
			part := whole.part(i*scan, (i+1)*scan)
			r := part.request("x", api.Distribution{})
			r.Append = i > 0
			c.send(part, r)
		}
		c.run()
		var group errgroup.Group
		for node, s := range c.stores {
			group.Go(func() error {
				move, to := new(slowMove), api.Distribution{OnSegments: []int{node * perNode}}
				_, err := s.Redistribute(catalog.WithTracer(c.ctx, move), ann, api.RedistributeRequest{Signal: "x", Distribution: to})
				if tries := move.tries.Load(); err != nil || tries > mostTries {
					return fmt.Errorf("the move through node %d took %d tries, and ended with %v", node, tries, err) //nolint:errorlint // it may be nil
				}
				return nil
			})
		}
		c.must(group.Wait())
		c.eventually(c.settled)
		c.must(c.reads("x", whole))
	})
}
