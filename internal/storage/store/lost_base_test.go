package store

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// The rows of the purged base are then only in a holding that no version has, and the restored catalog does not know it.
func TestAnOpenAppendTakesUpTheMovedRowsOfItsPurgedBaseAfterARestore(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _ := withOpenAppend(t)
		backup, saved, stripes := c.backup(), c.whole.part(0, 13*1024), c.record("x@1").Holding
		c.purge("x@1")
		for node := 5; node < 8; node++ {
			c.drain(node)
		}
		c.run().eventually(func() error {
			held, err := c.stores[0].Holdings(c.ctx, []version.HoldingID{stripes})
			return errIf(err != nil || len(held) > 0)
		})
		c.chores()
		c.must(c.reads("x@2", saved))

		c.acceptLoss(backup)
		c.found()
		c.eventually(c.adoptionIsOver)
		c.soon(func() error { return c.reads("x@2", saved) })
	})
}
