package store

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// restoreOldBackup stores x on nodes 3 and 4 in format 1, converts it, removes some nodes, and restores the backup from before.
func restoreOldBackup(t *testing.T, src *source, removed ...int) *cluster {
	c := newCluster(t, 5)
	old := c.oldWriter(src)
	old.on = [2]int{3, 4}
	pieces := []replica.Piece{old.piece(0)}
	old.on = [2]int{1, 2}
	c.commit(old.version("x", 1, 0, pieces, false)...)
	backup := c.backup()

	c.run().eventually(func() error { return c.reads("x", src) })
	for _, node := range removed {
		c.drainAndRemove(node)
	}
	c.must(c.reads("x", src))

	var left []int
	for _, s := range c.running() {
		left = append(left, s.Node)
		c.halt(s.Node)
	}
	c.setCatalog(backup)
	c.commit(catalog.DeletePrefix("table/live/"), catalog.Put(catalog.RestoredKey, []byte("5")), version.NewEpoch())
	for _, node := range left {
		c.boot(node)
	}
	c.run(left...).eventually(func() error { return second(c.stores[0].Peek(c.ctx, "x")) })
	return c
}

func TestAnOldBackupOutlastsOneRemoval(t *testing.T) {
	t.Parallel()
	src := newSource(1, signal.Int8, 1, 1000)
	c := restoreOldBackup(t, src, 4)
	c.eventually(func() error { return c.reads("x", src) })
}

func TestAnOldBackupOutlastsTheRemovalOfBothHolders(t *testing.T) {
	t.Parallel()
	src := newSource(1, signal.Int8, 1, 1000)
	c := restoreOldBackup(t, src, 4, 3)
	c.found()
	broken := c.reads("x", src)
	if broken != nil && !errors.Is(broken, replica.ErrNoCopy) {
		t.Fatal(broken)
	}
	c.comesBack("x", src)
	knownbug.Expect(t, "a backup of 0.2.0 after two nodes have gone", broken)
}
