package member_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
)

func want(t *testing.T, err, kind error) {
	t.Helper()
	if !errors.Is(err, kind) {
		t.Fatalf("got %v, want %v", err, kind)
	}
}

func TestRestartIsNoticed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := membertest.New(t, 3, 2)
		v := c.Views[0]
		before := v.Boot(2)
		if !v.Live(2) || !v.DownSince(2).IsZero() || v.NodeOf(5) != 2 || v.NodeOf(6) != -1 {
			t.Fatalf("a fresh view: %+v", v.Nodes())
		}
		c.Stop(2)
		if v.Live(2) || v.DownSince(2).IsZero() {
			t.Error("a stopped node is live")
		}
		c.Start(2)
		if !v.Live(2) || v.Boot(2) == before {
			t.Errorf("boot %q became %q", before, v.Boot(2))
		}
	})
}

func TestRegistry(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := membertest.New(t, 2, 2), t.Context()
		v := c.Views[0]
		want(t, v.Drain(ctx, 1), errs.Invalid)
		want(t, v.Drain(ctx, 2), errs.NotFound)
		_, err := v.Add(ctx, v.Node(1).Addrs, 1)
		want(t, err, errs.Exists)

		added, err := v.Add(ctx, member.Addrs{Addr: "new:1"}, 3)
		if err != nil || added.ID != 2 || !slices.Equal(added.Segments, []int{4, 5, 6}) || v.NodeOf(6) != 2 {
			t.Fatalf("added %+v, %v", added, err)
		}
		c.Start(2)
		_, err = v.Replace(ctx, 1, member.Addrs{Addr: "spare:1"}, 1)
		want(t, err, errs.Conflict)
		c.Stop(1)
		_, err = v.Replace(ctx, 1, member.Addrs{Addr: "spare:1"}, 1)
		if err != nil || v.Addr(1) != "spare:1" {
			t.Fatalf("replaced at %q, %v", v.Addr(1), err)
		}

		_, err = v.Replace(ctx, 1, member.Addrs{Addr: "spare:1"}, 0)
		want(t, err, errs.Conflict)

		want(t, v.Remove(ctx, 1), errs.Invalid)
		_, err = v.Add(ctx, member.Addrs{Addr: "fourth:1"}, 1)
		want(t, err, nil)
		want(t, v.Drain(ctx, 1), nil)
		want(t, v.Remove(ctx, 1), nil)
		want(t, v.Activate(ctx, 1), errs.Conflict)
		_, err = member.Join(ctx, c.Catalogs[0], 1, 0)
		want(t, err, errs.Conflict)

		want(t, v.SetFailed(ctx, 1, true), nil)
		if n := v.Node(0); !slices.Equal(n.Failed, []int{1}) {
			t.Errorf("node 0 is %+v", n)
		}
	})
}

func TestLeaderIsSucceededAndFenced(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := membertest.New(t, 3, 1)
		type term struct {
			node  int
			ctx   context.Context
			fence catalog.Cond
		}
		terms := make(chan term, 8)
		for node, v := range c.Views {
			go v.Lead(t.Context(), "chore", func(ctx context.Context, fence catalog.Cond) {
				terms <- term{node, ctx, fence}
				<-ctx.Done()
			})
		}
		first := <-terms
		c.Stop(first.node)
		<-first.ctx.Done()
		second := <-terms
		_, err := c.Catalogs[second.node].Commit(t.Context(), []catalog.Cond{first.fence}, catalog.Put("k", nil))
		want(t, err, errs.Conflict)
		_, err = c.Catalogs[second.node].Commit(t.Context(), []catalog.Cond{second.fence}, catalog.Put("k", nil))
		want(t, err, nil)
	})
}

func TestARunningNodeIsNotReplacedOnTheWordOfAStaleView(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := membertest.New(t, 3, 1)
		c.Stop(2)
		following, freeze := context.WithCancel(t.Context())
		stale, err := member.Join(following, c.Catalogs[0], 0, 0)
		freeze()
		want(t, err, nil)
		c.Start(2)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err = stale.Replace(ctx, 2, member.Addrs{Addr: "spare:1"}, 1)
		want(t, err, errs.Conflict)
	})
}

func TestANodeIsLiveAgainOnceItsCopyHasGone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := membertest.New(t, 3, 1)
		original, watcher := c.Views[2].Boot(2), c.Views[0]
		_, err := c.Catalogs[1].Commit(t.Context(), nil, catalog.PutJSON("member/live/000002", "a copy"))
		want(t, err, nil)
		await := func(boot string) {
			t.Helper()
			for changed := watcher.Changed(); watcher.Boot(2) != boot; changed = watcher.Changed() {
				select {
				case <-changed:
				case <-time.After(20 * time.Second):
					t.Fatalf("node 2 is %q, want %q", watcher.Boot(2), boot)
				}
			}
		}
		await("a copy")
		_, err = c.Catalogs[1].Commit(t.Context(), nil, catalog.Delete("member/live/000002"))
		want(t, err, nil)
		await(original)
	})
}

func TestASpareDiskGetsOneNewSegment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		v := membertest.New(t, 3, 1).Views[0]
		for range 2 {
			if segments, err := v.Grow(t.Context(), []int{0}, 1); err != nil || !slices.Equal(segments, []int{0, 3}) {
				t.Fatalf("got %v, %v", segments, err)
			}
		}
		_, err := v.Grow(t.Context(), []int{0, 1, 3}, 0)
		want(t, err, errs.Conflict)
		_, err = v.AddAs(t.Context(), 2, member.Addrs{Addr: "fourth:1"}, 1)
		want(t, err, errs.Conflict)
		n, err := v.AddAs(t.Context(), 3, member.Addrs{Addr: "fourth:1"}, 1)
		if err != nil || n.Segments[0] != 4 || v.NodeOf(3) != 0 || v.NodeOf(4) != 3 {
			t.Errorf("added %+v, %v; segment 3 is on node %d", n, err, v.NodeOf(3))
		}
	})
}

func TestALateRemovalSparesTheMachineThatHasReplacedItsNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := membertest.New(t, 4, 1), t.Context()
		v := c.Views[0]
		want(t, v.Drain(ctx, 3), nil)
		c.Stop(3)
		_, err := v.Replace(ctx, 3, v.Node(3).Addrs, 1)
		want(t, err, nil)
		want(t, v.Remove(ctx, 3), errs.Invalid)
	})
}
