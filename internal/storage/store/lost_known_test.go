package store

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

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
