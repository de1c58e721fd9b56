package catalog

import (
	"context"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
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
		for _, to := range order {
			if c.leads(to) {
				c.routes.prefer(to)
				break
			}
		}
	}
}

func (c *Catalog) leads(to route) bool {
	ctx, cancel := context.WithTimeout(c.life, c.hedge)
	defer cancel()
	status, err := pb.NewMaintenanceClient(to.conn).Status(ctx, &pb.StatusRequest{})
	return err == nil && status.Leader == status.Header.MemberId
}
