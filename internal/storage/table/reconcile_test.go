package table

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// recoverFrom restores a backup as a new incarnation, reconciles it, and collects what is then unneeded.
func (c *cluster) recoverFrom(backup []catalog.Entry, incarnation int) {
	c.t.Helper()
	c.setCatalog(backup, catalog.Put(catalog.RestoredKey, fmt.Append(nil, incarnation)))
	for node := range c.stores {
		c.boot(node)
	}
	c.must((&auditor{Store: c.stores[0]}).step(c.ctx))
	c.chores()
}

// A job that the backup has as running is run again, and publishes under the next number.
func TestASecondRestoreKeepsBothResultsOfAJobThatRanTwice(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3), tiny(1)
	c.commit(Register("job"))
	backup := c.backup()
	for restores := range 2 {
		c.must(second(c.publish("job", c.result("job", "x", src, 0))))
		c.recoverFrom(backup, restores+1)
	}
	c.must(errors.Join(c.reads("x@1", src), c.reads("x@2", src)))
}

// The backup has given the numbers out, to versions that the catalog restored before it never knew.
func TestARestoreKeepsVersionsMadeAfterAnOlderBackupWasRestored(t *testing.T) {
	t.Parallel()
	c, dropped, kept := newCluster(t, 3), tiny(1), tiny(2)
	makeBoth := func(job string, src *source) {
		c.ingest("raw", src, api.Distribution{})
		c.commit(Register(job))
		c.must(second(c.publish(job, c.result(job, "out", src, 0))))
	}
	dropBoth := func() {
		c.must(errors.Join(second(c.stores[0].Drop(c.ctx, ann, "raw", 0)), second(c.stores[0].Drop(c.ctx, ann, "out", 0))))
		c.must(c.stores[0].tidy(c.ctx)) // the records go, and the files are yet to
	}
	older := c.backup()
	makeBoth("one", dropped)
	dropBoth()
	c.chores()
	newer := c.backup()

	c.recoverFrom(older, 1)
	makeBoth("two", kept)
	c.recoverFrom(newer, 2)
	c.must(errors.Join(c.reads("raw@1", kept), c.reads("out@1", kept)))

	dropBoth()
	c.recoverFrom(c.backup(), 3)
	c.refused(errs.NotFound, c.reads("raw@1", kept))
	c.refused(errs.NotFound, c.reads("out@1", kept))
}
