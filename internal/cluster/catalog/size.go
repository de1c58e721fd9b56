package catalog

import (
	"golang.org/x/time/rate"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

const (
	// repeatsPerSecond is what the whole cluster may add to its calls by asking
	// again. Without a bound, a catalog that falls behind is asked five times as
	// much, loses its leader, and never catches up.
	repeatsPerSecond = 3000
	// repeatsAtOnce lets a call try every member.
	repeatsAtOnce = 5
	// dialsPerSecond is the same for the connections that those repeats open. When the leader is slow,
	// every node would otherwise shake hands with every member, and starve them all.
	dialsPerSecond = 100
)

// Timeouts returns those for the cluster's present size.
func (c *Catalog) Timeouts() timeouts.Table { return timeouts.For(int(c.nodes.Load())) }

// Resize tells the client how many nodes the cluster has now. Call it from one goroutine.
//
// A lease keeps the lifetime that it was granted, and a connection its settings. So when those
// change, both are replaced: the node's claims are reported lost, while there is time to take them again.
func (c *Catalog) Resize(nodes int) {
	old := c.Timeouts()
	c.nodes.Store(int64(nodes))
	c.shareBudgets(nodes)
	if c.Timeouts().Slack == old.Slack {
		return
	}
	c.reconnect()
	if l := c.claims.live(); l != nil {
		l.end()
	}
}

// shareBudgets sets this node's parts of the cluster's repeats and dials.
func (c *Catalog) shareBudgets(nodes int) {
	nodes = max(1, nodes)
	c.repeats.SetLimit(repeatsPerSecond / rate.Limit(nodes))
	c.dials.SetLimit(dialsPerSecond / rate.Limit(nodes))
	c.dials.SetBurst(min(repeatsAtOnce, 1+2*dialsPerSecond/nodes))
}
