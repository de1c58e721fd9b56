package checkup

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

// sampleDistant keeps health.Evidence.Distant. It makes one call a round, and only while some charge's disks might be found slow.
func (c *Checkup) sampleDistant(ctx context.Context) {
	for turn := 0; sleep.For(ctx, c.round()); turn++ {
		self, reports := c.Members.Self(), c.neighbourhood()
		r := newRing(c.Members.Ring(), c.Members.Live)
		place, sample := turn%health.DistantNodes, health.Distant(r.order, self)
		var load health.Load
		if place < len(sample) && slices.ContainsFunc(r.charges(self), func(node int) bool { return reports[node].ThroughputMatters() }) {
			call, cancel := context.WithTimeout(ctx, c.round())
			_ = c.Peers.Call(call, sample[place], loadPath, struct{}{}, &load) // one that is down counts as idle
			cancel()
		}
		c.mu.Lock()
		c.mu.distant[place] = load.DiskPerMiB
		c.mu.Unlock()
	}
}
