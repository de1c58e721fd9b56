package node

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// serveCreate takes an administrator's leave to found a catalog. Nothing else gives it, since nodes that have been
// set up again from their first images can't be told from new ones.
func (n *node) serveCreate(_ context.Context, order config.Create) (none struct{}, _ error) {
	if n.joined.Load() != nil {
		return none, errs.Exists.Errorf("node %d already serves the cluster's catalog, so there is nothing to create", n.ID)
	} else if order.OnlyAsk {
		if had, err := n.host.HasHadCatalog(); err != nil || !had {
			return none, err
		}
		return none, errs.Exists.Errorf("node %d has had a catalog, so no other is created: start the other nodes and mount their disks, or see `chirpdb catalog restore --help`. "+
			"To begin again with no data, run `chirpdb cluster init` again", n.ID)
	}
	leave := recovery.DespiteSilence
	if order.IfAllAnswer {
		leave = recovery.IfAllAnswer
	}
	if !n.host.AllowFounding(leave) {
		return none, errs.Exists.Errorf("node %d already belongs to a catalog", n.ID)
	}
	return none, nil
}
