package member

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Introduce compares a node's settings with its record, before it joins. It refuses a machine whose number has gone to another,
// and registers one whose directory was made while the catalog was down, which withdraws the earlier certificates.
func Introduce(ctx context.Context, c *catalog.Catalog, own Node) error {
	for {
		entries, err := c.GetMany(ctx, nodeKey(own.ID), catalog.RestoredKey)
		if err != nil {
			return err
		}
		n, ok := NodeIn(entries[0])
		switch restored := entries[1].Rev != 0; {
		case !ok:
			return nil
		case restored && (!sameNode(n, own) || own.Generation == n.Generation && own.Addr != n.Addr):
			return errs.Conflict.Errorf("the restored catalog did not know of this machine, and node %d is another, at %s: keep the directories of segments %v, "+
				"which may hold lost versions, and give them to a new node that `chirpdb cluster add` makes for this machine", n.ID, n.Addr, own.Segments)
		case own.Generation <= n.Generation || n.State == Removed:
			return nil
		}
		n.Generation, n.Addrs = own.Generation, own.Addrs
		if _, err := c.Commit(ctx, []catalog.Cond{entries[0].Same()}, catalog.PutJSON(entries[0].Key, n)); !errors.Is(err, errs.Conflict) {
			return err
		}
	}
}
