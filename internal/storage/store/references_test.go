package store

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// An open append that an upgrade has converted has no parent, until a restore has it take up the files of its base.
func TestTheFirstParentOfAnOpenAppendCountsIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4).withScans(1)
		c.leaveOpen(tiny(2), tiny(2).appending())
		s, held := c.stores[0], c.record("x").Held
		base, err := s.Holding(c.ctx, held.Parent)
		c.must(err)
		held.Parent, base.Refs = version.HoldingID{}, 1
		c.commit(held.Put(), base.Put())
		open := c.record("x")
		none, err := s.ParentOf(c.ctx, open)
		c.must(errors.Join(err, c.checkReferences(c.ctx)))
		c.must(s.AsMover(c.ctx, version.ToWrite(placement.Code{}), func(w *version.Mover) error {
			return errors.Join(w.Extend(c.ctx, base.ID), w.Rebase(c.ctx, open, none, false, catalog.Delete("nothing")))
		}))
		c.must(errors.Join(errIf(c.record("x").Held.Parent != base.ID), c.checkReferences(c.ctx)))
	})
}
