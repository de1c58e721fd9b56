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
)

// Timeouts returns those for the cluster's present size, and its members' disks.
func (c *Catalog) Timeouts() timeouts.Table {
	return timeouts.For(int(c.nodes.Load())).Dragged(max(1, int(c.drag.Load())))
}

// SetDrag sets timeouts.Table.Drag.
func (c *Catalog) SetDrag(drag int) { c.drag.Store(int64(drag)) }

// WasSlow reports whether a call has outlasted two election timeouts since this was last asked.
func (c *Catalog) WasSlow() bool { return c.slow.Swap(false) }

// Resize tells the client how many nodes the cluster has now. Call it from one goroutine.
//
// A lease keeps the lifetime that it was granted, and a connection its settings. So when those
// change, both are replaced: the node's claims are reported lost, while there is time to take them again.
func (c *Catalog) Resize(nodes int) {
	old := c.Timeouts()
	c.nodes.Store(int64(nodes))
	c.repeats.SetLimit(share(repeatsPerSecond, nodes))
	if c.Timeouts().Slack == old.Slack {
		return
	}
	c.reconnect()
	if l := c.claims.live(); l != nil {
		l.end()
	}
}

// share returns one node's part of a budget of the whole cluster's.
func share(perSecond rate.Limit, nodes int) rate.Limit { return perSecond / rate.Limit(max(1, nodes)) }
