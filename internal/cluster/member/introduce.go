package member

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// certificatePrefix and NODE/GENERATION hold the serial number of the first such certificate that joined.
const certificatePrefix = "certificate/"

// JoinKeys returns the keys that Seed, Recall, Introduce and Join read for a node whose record is in order.
func JoinKeys(node int) []string { return []string{nodeKey(0), nodeKey(node), catalog.RestoredKey} }

// Introduce compares a node's settings with its record, before it joins. It refuses a machine whose number has gone to another,
// and registers one whose directory was made while the catalog was down, which withdraws the earlier certificates.
// It records the node's rack, so that this is known whenever the node is live. serial is that of the machine's certificate.
func Introduce(ctx context.Context, c *catalog.Catalog, own Node, serial string) error {
	if err := register(ctx, c, own); err != nil || own.Generation == 0 {
		return err
	}
	return claimGeneration(ctx, c, own, serial)
}

// claimGeneration refuses a certificate if another of its generation has joined. That one is still good, though
// the operator meant to withdraw it: an old copy of the cluster's directory made this one, with nobody to ask.
func claimGeneration(ctx context.Context, c *catalog.Catalog, own Node, serial string) error {
	for {
		first, err := c.Get(ctx, fmt.Sprintf("%s%d/%d", certificatePrefix, own.ID, own.Generation))
		switch {
		case err != nil || string(first.Value) == serial:
			return err
		case first.Rev != 0:
			return errs.Conflict.Errorf("this directory was made from an old copy of the cluster's, and does not withdraw node %d's last credential: "+
				"run `chirpdb cluster replace %d` again while the other nodes run, and copy the new directory", own.ID, own.ID)
		}
		if _, err := c.Commit(ctx, []catalog.Cond{first.Same()}, catalog.Put(first.Key, []byte(serial))); !errors.Is(err, errs.Conflict) {
			return err
		}
	}
}

func register(ctx context.Context, c *catalog.Catalog, own Node) error {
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
		case own.Generation < n.Generation || n.State == Removed:
			return nil
		case own.Generation > n.Generation:
			n.Generation, n.Addrs = own.Generation, own.Addrs
		case own.Rack == n.Rack && !n.Relisted:
			return nil
		}
		n.Rack, n.Relisted = own.Rack, false
		if _, err := c.Commit(ctx, []catalog.Cond{entries[0].Same()}, catalog.PutJSON(entries[0].Key, n)); !errors.Is(err, errs.Conflict) {
			return err
		}
	}
}
