package store

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func TestACopyFromLostAndFoundOfACopyFollowsTheOriginal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects()
	c.ingest("raw", tiny(1), api.Distribution{})
	backup := c.backup()
	c.must(second(c.stores[0].Drop(c.ctx, ann, "raw", 0)))
	c.must(second(c.stores[0].Undrop(c.ctx, ann, "raw", "copy")))
	c.derive("result", "copy")
	c.acceptLoss(backup)
	c.comesBack("copy", tiny(1))
	c.must(second(c.stores[0].BringBack(c.ctx, ann, api.BringBackRequest{ID: c.found()["result"].ID, Into: "result.back"})))
	c.must(c.setProject(ann, "result.back", api.NoProject))
	for _, project := range []string{api.NoProject, "ann"} {
		c.must(c.setProject(ann, "raw", project))
		c.expectReaders(eve, map[string]bool{"copy.back": project == api.NoProject, "result.back": project == api.NoProject})
	}
}

func TestAnEarlierReleasesGiftOfACopyHasNoHoldOnItsDeletedOriginal(t *testing.T) {
	t.Parallel()
	c := withOlderCopy(t, "copy")
	c.commit(catalog.DeletePrefix("table/pin/")) // as the restart would, or the copy's pin keeps the record of raw@1
	c.reuse("raw")
	c.forgetOwners("raw")
	c.must(c.setProject(bob, "copy", api.NoProject))
	for _, who := range []api.Caller{ann, bob} { // either may have had it last
		c.refused(errs.Denied, c.setProject(who, "raw@1", api.NoProject))
	}
	c.expectReaders(eve, map[string]bool{"copy": true, "of-raw": false})
	c.must(c.setProject(root, "raw@1", api.NoProject))
	c.expectReaders(eve, map[string]bool{"of-raw": true})
}

func TestAPurgedOriginalThatIsStillPinnedIsItsOwnersAlone(t *testing.T) {
	t.Parallel()
	c := withOlderCopy(t, "copy")
	conds, hold := version.Hold("job", c.peek("raw").Ref())
	c.must(c.stores[0].Commit(c.ctx, conds, hold))
	c.reuse("raw")
	c.forgetOwners("raw")
	c.must(c.setProject(bob, "copy", api.NoProject))
	c.refused(errs.Denied, c.setProject(bob, "raw@1", api.NoProject))
	c.expectReaders(eve, map[string]bool{"copy": true, "of-raw": false})
	c.must(c.setProject(ann, "raw@1", api.NoProject))
	c.expectReaders(eve, map[string]bool{"of-raw": true})
}

func TestSetOnADeletedAppendThatHasACopyIsNotConfirmedInVain(t *testing.T) {
	t.Parallel()
	c, whole := newCluster(t, 2).withProjects(), newSource(1, signal.Int8, 1, 20)
	for i := range int64(2) {
		part := whole.part(10*i, 10*i+10)
		r := part.request("raw", api.Distribution{})
		r.Append = i > 0
		c.send(part, r)
	}
	c.must(second(c.stores[0].Drop(c.ctx, ann, "raw", 0)))
	c.must(second(c.stores[0].Undrop(c.ctx, ann, "raw@2", "copy")))
	c.must(errors.Join(second(c.stores[0].Purge(c.ctx, ann, "raw@1", 0)), second(c.stores[0].Purge(c.ctx, ann, "raw@2", 0))))
	c.chores()
	c.ingest("raw", tiny(9), api.Distribution{})
	c.chores()
	c.refused(errs.NotFound, c.setProject(root, "raw@2", "ann"))
	c.must(c.setProject(root, "raw@1", "ann"))
	c.expectReaders(eve, map[string]bool{"copy": false, "raw": true})
}
