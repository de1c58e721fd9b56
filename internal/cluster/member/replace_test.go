package member_test

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
)

// If it counted as live, its member of the catalog would be taken for the new machine's, and keep its seat.
func TestAReplacedMachineThatWakesCountsAsDown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := membertest.New(t, 3, 1), t.Context()
		c.Stop(2)
		_, err := c.Views[0].Replace(ctx, 2, member.Addrs{Addr: "spare:1"}, 1)
		want(t, err, nil)
		for generation, live := range []bool{false, true} {
			view, err := member.Join(ctx, c.Catalogs[1], 2, generation)
			want(t, err, nil)
			if view.Live(2) != live {
				t.Errorf("a machine of generation %d counts as live: %t", generation, !live)
			}
		}
	})
}
