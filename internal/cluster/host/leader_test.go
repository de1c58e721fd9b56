package host_test

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

func TestLeadershipLeavesEachNodeThatIsNotSound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	leader := func() (node int) {
		c.await("a leader", func() bool {
			status, _ := c.status(5) // it is asked again
			node = recovery.Replica{ID: status.GetLeader()}.Node()
			return status.GetLeader() != 0
		})
		return node
	}
	marked := map[int]bool{}
	for part, state := range map[api.Component]health.State{health.OfLink: health.Slow, health.OfCatalog: health.Slow, health.OfNode: health.Flapping} {
		node := leader()
		marked[node] = true
		check(c.view.SetHealth(t.Context(), node, []health.Verdict{{Node: node, Part: part, State: state}}))
		c.await("a sound node to lead", func() bool { c.write(1); return !marked[leader()] })
	}
	c.await("the member to time itself", func() bool { c.write(1); return c.Lags().Own.Sync > 0 && c.Lags().Own.Wake > 0 })
	c.verify()
}
