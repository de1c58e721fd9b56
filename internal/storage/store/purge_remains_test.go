package store

import (
	"io/fs"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

func TestPurgedRowsLeaveTheCaches(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _ := fullOfCaches(t, small(1))
		c.run().purge("x")
		c.soon(func() error { return errIf(c.scratches.Load() > 0) })
	})
}

func TestADiskThatWasAwayDuringAPurgeDeletesItsFiles(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.ingestSmall("x", 1, api.Distribution{})
		file := c.pieces("x")[0].Copies[0]
		seg := c.stores[file.Node].Files.Local()[file.Segment]
		c.chores()
		c.disks[file.Segment].Intercept(func(string) error { return fs.ErrNotExist })
		c.run().soon(func() error { return errIf(seg.Status().Failure == nil) })
		c.purge("x")
		time.Sleep(upkeep.CheckPaces * testPace)
		c.disks[file.Segment].Intercept(nil)
		c.within(upkeep.RetryPaces*testPace, func() error { return errIf(c.onDisk()[file]) }) // which is before any scrub
	})
}
