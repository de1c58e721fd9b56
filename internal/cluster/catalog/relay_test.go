package catalog_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

func TestAFollowerByRelayEndsUpAsTheCatalogIs(t *testing.T) {
	t.Parallel()
	member, ctx := catalogtest.Start(t), t.Context()
	c := catalogtest.Client(t, 0, member)
	must(c.FollowShared(ctx, "p/"))
	via := func(node int, relay catalog.Relay) *catalog.Follower {
		own := must(catalog.New(catalog.Config{Node: node, Members: []catalog.Member{member}, Relay: relay}))
		t.Cleanup(own.Close)
		return must(own.FollowShared(ctx, "p/"))
	}
	var broken atomic.Bool
	var relayed atomic.Int32
	asleep := make(chan struct{})
	prompt := via(1, func(ctx context.Context, prefix string, after int64) (catalog.Changes, error) {
		changes, err := c.Since(ctx, prefix, after)
		if relayed.Add(1); broken.Load() {
			err = errs.Unavailable
		}
		return changes, err
	})
	// This one misses more changes than the source remembers.
	late := via(2, func(ctx context.Context, prefix string, after int64) (catalog.Changes, error) {
		if after > 0 {
			<-asleep
		}
		return c.Since(ctx, prefix, after)
	})

	random := rand.New(rand.NewPCG(1, 2))
	for round := range 40 {
		ops := []catalog.Op{catalog.PutJSON("p/round", round)}
		for _, key := range random.Perm(300)[:150] {
			if random.IntN(3) == 0 {
				ops = append(ops, catalog.Delete(fmt.Sprint("p/", key)))
			} else {
				ops = append(ops, catalog.PutJSON(fmt.Sprint("p/", key), round))
			}
		}
		broken.Store(round >= 30)
		rev, followers := must(c.Commit(ctx, nil, ops...)), []*catalog.Follower{prompt}
		if round == 39 {
			close(asleep)
			followers = append(followers, late)
		}
		want, _, err := c.List(ctx, "p/", catalog.ListOptions{})
		for _, f := range followers {
			for changed := f.Changed(); f.Get("p/round").Rev < rev; changed = f.Changed() {
				<-changed
			}
			if err != nil || !slices.EqualFunc(f.Entries(), want, func(a, b catalog.Entry) bool { return a.Same() == b.Same() }) {
				t.Fatalf("round %d: the follower differs from the catalog (%v)", round, err)
			}
		}
	}
	if relayed.Load() < 30 {
		t.Errorf("only %d lots of changes came by the relay", relayed.Load())
	}
}

func TestASharedFollowerOutlivesItsFirstCaller(t *testing.T) {
	t.Parallel()
	c := catalogtest.Client(t, 0, catalogtest.Start(t))
	first, leave := context.WithCancel(t.Context())
	f := must(c.FollowShared(first, "p/"))
	leave()
	if must(c.FollowShared(t.Context(), "p/")) != f {
		t.Fatal("the node follows one prefix twice")
	}
	before := f.Rev()
	rev := must(c.Commit(t.Context(), nil, catalog.Put("p/key", nil)))
	if relayed := must(c.Since(t.Context(), "p/", before)); relayed.Rev != rev || f.Get("p/key").Rev != rev {
		t.Errorf("after revision %d, it has %+v and relays %+v", rev, f.Entries(), relayed)
	}
}

func TestANodeLeavesTheCatalogAloneWhileItsRelayFailsBriefly(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		member, ctx := catalogtest.Start(t), t.Context()
		c := catalogtest.Client(t, 0, member)
		var mended time.Time
		own := must(catalog.New(catalog.Config{Node: 1, Members: []catalog.Member{member}, Dial: memnet.Of(t).Dialer(),
			Relay: func(ctx context.Context, prefix string, after int64) (catalog.Changes, error) {
				if after > 0 && mended.IsZero() {
					mended = time.Now().Add(time.Second)
				}
				if time.Now().Before(mended) {
					return catalog.Changes{}, errs.Unavailable
				}
				return c.Since(ctx, prefix, after)
			}}))
		defer own.Close()
		f := must(own.FollowShared(ctx, "p/"))
		rev := must(c.Commit(ctx, nil, catalog.Put("p/key", nil)))
		for changed := f.Changed(); f.Rev() < rev; changed = f.Changed() {
			<-changed
		}
		if !own.Heard().IsZero() {
			t.Error("the node called the catalog")
		}
	})
}
