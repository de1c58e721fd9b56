package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// seekEvery is the mean time between checks that calls go to the leader.
const seekEvery = 10 * time.Second

// seekLeader moves calls to the leader whenever this node can reach it. Any other
// member only passes commits, reads and renewals on to it, which doubles their cost.
func (c *Catalog) seekLeader() {
	for wait := time.Second; sleep.For(c.life, wait); wait = seekEvery/2 + rand.N(seekEvery) {
		order, _ := c.routes.order()
		if len(order) == 1 {
			continue
		}
		leader, err := c.leader(order[0])
		i := slices.IndexFunc(order, func(to route) bool { return to.Node == leader })
		if err != nil || i <= 0 {
			continue
		}
		if confirmed, err := c.leader(order[i]); err == nil && confirmed == leader {
			c.routes.prefer(order[i])
		}
	}
}

// leader asks one member which node leads. It gives -1 if none does.
func (c *Catalog) leader(to route) (node int, err error) {
	ctx, cancel := context.WithTimeout(c.life, c.Timeouts().Hedge)
	defer cancel()
	status, err := pb.NewMaintenanceClient(to.conn).Status(ctx, &pb.StatusRequest{})
	if status.GetLeader() == 0 {
		return -1, err
	}
	return recovery.Replica{ID: status.Leader}.Node(), nil
}
