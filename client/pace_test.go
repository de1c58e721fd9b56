package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// link carries so many bytes a second, for one sender after another.
type link struct {
	rate    float64
	mu      sync.Mutex
	freeAt  time.Time
	carried int64
}

func (l *link) carry(ctx context.Context, bytes int64) bool {
	l.mu.Lock()
	if l.freeAt.Before(time.Now()) {
		l.freeAt = time.Now()
	}
	l.freeAt, l.carried = l.freeAt.Add(time.Duration(float64(bytes)/l.rate*float64(time.Second))), l.carried+bytes
	wait := time.Until(l.freeAt)
	l.mu.Unlock()
	return sleep.For(ctx, wait)
}

func TestABatchLeavesOnlyANodeThatIsSlowerThanTheOthers(t *testing.T) {
	const size, fast, slow = 1 << 20, 100e6, 100e3
	for name, c := range map[string]struct {
		own            float64
		nodes          []float64
		route          []int
		batches, width int
		within         time.Duration
		mostSent       float64 // over the bytes of the batches
	}{
		"one slow node":                {fast, []float64{fast, fast, slow}, []int{0, 1, 2}, 64, 32, 15 * time.Second, 1.1},
		"two slow nodes":               {fast, []float64{fast, slow, slow}, []int{0, 1, 2}, 64, 32, 20 * time.Second, 1.1},
		"the route has only that node": {fast, []float64{fast, fast, slow}, []int{2}, 64, 32, 15 * time.Second, 1.1},
		"one batch at a time":          {fast, []float64{fast, fast, slow}, []int{0, 1, 2}, 64, 1, 15 * time.Second, 1.1},
		"a slow client":                {slow, []float64{fast, fast, fast}, []int{0, 1, 2}, 64, 32, time.Hour, 1},
		"a slow client, one route":     {slow, []float64{fast, fast, fast}, []int{2}, 64, 32, time.Hour, 1.02},
		"a slow client, one at a time": {slow, []float64{fast, fast, fast}, []int{0, 1, 2}, 64, 1, time.Hour, 1.02},
		"the only node is slow":        {fast, []float64{slow}, []int{0}, 64, 32, time.Hour, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := &Client{peers: &vettedPeers{Peers: rpc.NewPeers(-1, nil, nil)}}
				client.askNoNode()
				own, links, addresses := &link{rate: c.own}, []*link{}, []string{}
				for node, rate := range c.nodes {
					links, addresses, client.only = append(links, &link{rate: rate}), append(addresses, "somewhere"), append(client.only, node)
				}
				client.addresses.Store(&addresses)
				client.refreshed.Store(new(time.Now()))
				ctx, cancel := context.WithTimeout(t.Context(), c.within)
				defer cancel()
				pace, random := newPace(client), rand.New(rand.NewPCG(1, 2))
				var group errgroup.Group
				group.SetLimit(c.width)
				for index := range c.batches {
					step := int64(16<<10) << random.IntN(3) // some connections get four times the share of others
					group.Go(func() error {
						return pace.deliver(ctx, c.route[index%len(c.route)], size, func(ctx context.Context, node int) error {
							for sent := int64(0); sent < size; sent += step {
								if !own.carry(ctx, step) || !links[node].carry(ctx, step) {
									return ctx.Err()
								}
							}
							return nil
						})
					})
				}
				if err := group.Wait(); err != nil {
					t.Fatalf("the batches were not saved within %v: %v", c.within, err)
				}
				if sent := float64(own.carried) / float64(c.batches*size); sent > c.mostSent {
					t.Errorf("the client sent %.3f times its bytes, want at most %v", sent, c.mostSent)
				}
			})
		})
	}
}

func TestManyReadsOverASlowLinkEndOneAfterAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parts, size, step = 400, 1 << 20, 64 << 10
		client := &Client{peers: &vettedPeers{Peers: rpc.NewPeers(-1, nil, nil)}, only: []int{0}}
		client.askNoNode()
		client.addresses.Store(&[]string{"somewhere"})
		client.refreshed.Store(new(time.Now()))
		ctx, cancel := context.WithTimeout(t.Context(), parts/2*time.Second)
		defer cancel()
		pace, own := newPace(client), &link{rate: size}
		var received atomic.Int32
		var reads sync.WaitGroup
		for range parts {
			reads.Go(func() {
				_ = pace.inTurn(ctx, 0, size, func(ctx context.Context, _ int) error { // half run out of time
					for range size / step {
						if !own.carry(ctx, step) {
							return ctx.Err()
						}
					}
					received.Add(1)
					return nil
				})
			})
		}
		if reads.Wait(); received.Load() < parts/2-mostParts {
			t.Errorf("%d parts arrived in the time that the link carries %d", received.Load(), parts/2)
		}
	})
}
