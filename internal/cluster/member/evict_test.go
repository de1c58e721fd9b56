package member_test

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// Node 1 goes on renewing its claim here, as it would behind a firewall, so only an eviction can end that.
func TestOnlyANodeThatRefusesConnectionsIsEvictedAndOnlyOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ctx, server := t.Context(), catalogtest.Start(t)
		port, err := memnet.Of(t).Listen("127.0.0.1:0")
		want(t, err, nil)
		c := catalogtest.Client(t, 3, server)
		want(t, member.Seed(ctx, c, member.Layout([]member.Addrs{{}, {Addr: port.Addr().String()}, {}}, 1)), nil)
		var views [3]*member.View
		for _, id := range []int{1, 0, 2} {
			views[id], err = member.Join(ctx, catalogtest.Client(t, id, server), id, 0)
			want(t, err, nil)
		}
		claimed := func() int64 {
			live, err := c.Get(ctx, "member/live/000001")
			want(t, err, nil)
			return live.Rev
		}
		evicts := func(by int) bool {
			for claimed() == 0 || !views[by].Live(1) {
				time.Sleep(10 * time.Millisecond)
			}
			before := claimed()
			views[by].Evict(ctx, 1, memnet.Of(t).Dial)
			return claimed() != before
		}
		if evicts(0) {
			t.Error("a node that listens was evicted")
		}
		port.Close()
		if first, second := evicts(2), evicts(2); !first || second {
			t.Errorf("with its port closed, it was evicted: %v, and then %v", first, second)
		}
	})
}

// Only the kernel can show that a real refusal is taken for one.
func TestEvictionInRealTime(t *testing.T) { memnet.AgainInRealTime(t, "evict_test.go", "") }
