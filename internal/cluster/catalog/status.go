package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// Quota is the most bytes in use at which commits that begin new work are accepted. It is less if the members' disks are small.
const Quota = 8 << 30

// Status is what a member says of the catalog.
type Status struct {
	Bytes  int64 // in use
	Limit  int64 // see Quota
	Leader int   // a node
}

// Status asks the members in turn, until one knows of a leader.
func (c *Catalog) Status(ctx context.Context) (Status, error) {
	order, _ := c.routes.order()
	for _, to := range order {
		if status, err := c.statusAt(ctx, to); err == nil && status.Leader >= 0 {
			return status, nil
		}
	}
	return Status{}, errs.Unavailable.Errorf("no member of the catalog knows of a leader")
}

// statusAt asks one member. Leader is -1 if none leads.
func (c *Catalog) statusAt(ctx context.Context, to route) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeouts().Hedge)
	defer cancel()
	status, err := pb.NewMaintenanceClient(to.conn).Status(ctx, &pb.StatusRequest{})
	if status.GetLeader() == 0 {
		return Status{Leader: -1}, err
	}
	return Status{status.DbSizeInUse, status.DbSizeQuota, recovery.Replica{ID: status.Leader}.Node()}, nil
}
