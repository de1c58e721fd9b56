package store

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// withJoinOfTrash leaves only the join j listed. It reads b@1, and a@1 through the amendment a@2.
func (c *cluster) withJoinOfTrash() {
	ctx := c.t.Context()
	c.withBands()
	c.must(second(c.stores[0].Amend(ctx, ann, api.AmendRequest{Signal: "a", Header: map[string]string{"SOURCE": "Vela"}})))
	c.must(c.joining(ann, "j", "a", "b")(ctx))
	c.must(second(c.stores[0].Drop(ctx, ann, "a", 0)))
	c.must(second(c.stores[0].Drop(ctx, ann, "b", 0)))
}

func TestMembersInTheTrashAreLiveWhileAListedJoinReadsThem(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := newCluster(t, 3), t.Context()
		c.withJoinOfTrash()
		s, want := c.stores[0], []signal.Ref{{Name: "a", Version: 1}, {Name: "a", Version: 2}, {Name: "b", Version: 1}}
		members, err := s.LiveMembers(ctx, &c.record("j").Signal)
		c.must(err)
		var got []signal.Ref
		for _, m := range members {
			got = append(got, m.Ref())
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the join reads %v, and not %v", got, want)
		}
		areLive := func(want bool) {
			t.Helper()
			for _, m := range members {
				if live, err := s.IsLive(ctx, &m.Record); err != nil || live != want || !m.IsKept() {
					t.Errorf("%s is live: %t, %v", m.Ref(), live, err)
				}
			}
		}
		areLive(true)
		c.must(second(s.Drop(ctx, ann, "j", 0)))
		areLive(false)
		c.must(second(s.Undrop(ctx, ann, "j", "")))
		areLive(true)
	})
}
