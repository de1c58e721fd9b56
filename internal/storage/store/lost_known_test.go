package store

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Stripes that are coded afresh need room which full disks lack.
func TestARestoreTakesUpStripesWhereTheyLie(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 8), tiny(1)
	c.ingest("x", src, api.Distribution{})
	backup := c.backup()
	parity := func() segment.Name { return c.pieces("x")[0].Companions()[0].Copies[0].File.First() }
	c.run().eventually(func() error { return c.sealing("x", true)(c.ctx) })
	c.eventually(c.settled)
	sealed := parity()
	c.acceptLoss(backup)
	c.eventually(func() error { return c.reads("x", src) })
	knownbug.Expect(t, "A restore from before a seal needs much room", errIf(c.record("x").Seal == nil || parity() != sealed))
}

func TestAJoinComesBackFromLostAndFoundOnceItsMembersHave(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	backup := c.backup()
	c.must(c.withBands().joining(ann, "j", "a", "b")(c.ctx))
	c.acceptLoss(backup)
	c.bringBack("a", "a.back")
	c.bringBack("b", "b.back")
	_, err := c.stores[0].BringBack(c.ctx, root, api.BringBackRequest{ID: c.found()["j"].ID, Into: "j"})
	if err != nil {
		c.refused(errs.Conflict, err)
	}
	knownbug.Expect(t, "A join or amendment can't come back from lost+found if a member is newer than the backup", err)
}
