package store

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

const reloadedCopy = "A copy that comes back from a dump may be cut off from its original or its results"

// sayWhose is the administrator's set that a refused load asks for.
func (c *cluster) sayWhose(exact, owner, project string) error {
	return c.set(root, api.SetRequest{Signal: exact, Owner: owner, Project: &project})
}

func TestSayingWhoseASignalWasDoesNotUndoASetOnItsCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects()
	c.ingest("raw", tiny(1), api.Distribution{})
	c.derive("result", "raw")
	head, pieces := c.olderDump("raw")
	c.must(second(c.stores[0].Drop(c.ctx, ann, "raw", 0)))
	c.must(second(c.stores[0].Undrop(c.ctx, ann, "raw", "copy")))
	c.useName("raw", 5)
	c.must(c.setProject(ann, "copy", "ann"))

	c.refused(errs.Conflict, c.loadAs(ann, head, pieces))
	for _, project := range []string{api.NoProject, "eve"} {
		c.refused(errs.Conflict, c.sayWhose("raw@(raw@1)", "ann", project))
	}
	c.refused(errs.Conflict, c.set(root, api.SetRequest{Signal: "raw@(raw@1)", Owner: "ann", PublicFrom: &api.Date{Time: time.Unix(1e9, 0)}}))
	c.must(c.set(root, api.SetRequest{Signal: "raw@(raw@1)", Owner: "ann"}))
	c.must(c.loadAs(ann, head, pieces))
	c.expectReaders(eve, map[string]bool{"raw": false, "copy": false, "result": false})

	c.must(c.setProject(root, "raw@(raw@1)", api.NoProject))
	c.expectReaders(eve, map[string]bool{"raw": true, "copy": true, "result": true})
}

func TestSayingWhoseASignalWasDoesNotPublishACopyThatWasAlwaysPrivate(t *testing.T) {
	t.Parallel()
	c := withCopy(t, "ann")
	load := c.archive("raw")
	c.useName("raw", 5)
	c.refused(errs.Conflict, c.sayWhose("raw@(raw@1)", "ann", api.NoProject))
	c.loadAsAdvised(load, "ann")
	c.expectReaders(eve, map[string]bool{"raw": false, "copy": false})
}

// withUntracedCopy has ann's private raw, and nothing but a dump of an earlier release's copy of it.
func withUntracedCopy(t *testing.T) (c *cluster, load func(api.Caller) error) {
	c = withOlderCopy(t, "")
	load = c.archive("copy")
	c.erase("further")
	c.erase("of-copy")
	c.useName("copy", 1)
	c.forgetOwners("copy")
	return c, load
}

func TestAnOlderCopyThatLeftNoTraceRejoinsItsOriginal(t *testing.T) {
	t.Parallel()
	c, load := withUntracedCopy(t)
	c.loadAsAdvised(load, "ann")
	c.must(c.setProject(ann, "raw", "eve"))
	c.expectReaders(eve, map[string]bool{"raw": true, "copy": true})
	c.must(c.setProject(ann, "raw", "ann"))
	c.expectReaders(eve, map[string]bool{"raw": false, "copy": false})
}

func TestAnOlderCopyDoesNotRejoinAPrivateOriginalAsPublic(t *testing.T) {
	t.Parallel()
	c, _ := withUntracedCopy(t)
	c.refused(errs.Conflict, c.sayWhose("copy@(raw@1)", "ann", api.NoProject))
}

func TestAnOlderCopyThatLeftNoTraceStaysApartFromAnotherUsersOriginal(t *testing.T) {
	t.Parallel()
	c, load := withUntracedCopy(t)
	c.must(c.sayWhose("copy@(raw@1)", "bob", "bob"))
	c.must(load(bob))
	c.must(c.setProject(bob, "copy", api.NoProject))
	c.expectReaders(eve, map[string]bool{"raw": false, "of-raw": false, "copy": true})
	c.must(errors.Join(c.setProject(bob, "copy", "bob"), c.setProject(ann, "raw", api.NoProject)))
	c.expectReaders(eve, map[string]bool{"raw": true, "copy": false})
}

func TestAnOlderCopyWhoseNameIsUsedBeforeTheFirstSetStaysItsOwners(t *testing.T) {
	t.Parallel()
	c := withOlderCopy(t, "")
	load := c.archive("copy")
	c.erase("further")
	c.erase("of-copy")
	c.useName("copy", 1)
	c.must(c.set(ann, api.SetRequest{Signal: "raw", Owner: "bob"}))
	c.must(load(ann))
	c.must(c.setProject(bob, "raw", api.NoProject))
	var broken error
	if c.mayRead(1, eve, "copy") {
		broken = errors.New("bob has published ann's copy")
	}
	c.must(errors.Join(c.setProject(ann, "copy", "ann"), c.setProject(bob, "raw", api.NoProject))) // the remedy
	c.expectReaders(eve, map[string]bool{"raw": true, "copy": false})
	knownbug.Expect(t, reloadedCopy, broken)
}

func TestADumpOfAResultStaysWithAnOlderCopyThatHasBeenDeleted(t *testing.T) {
	t.Parallel()
	c := withOlderCopy(t, "")
	c.loadOlderDump(func() { c.erase("copy") })
	c.must(c.setProject(bob, "raw", api.NoProject))
	c.expectReaders(eve, map[string]bool{"raw": true, "loaded": false})
	c.must(c.setProject(ann, "copy", api.NoProject))
	c.expectReaders(eve, map[string]bool{"loaded": true})
}

func TestACopyThatARestoreLostRejoinsItsOriginalOnceLoaded(t *testing.T) {
	t.Parallel()
	c := withCopy(t, "ann")
	c.must(c.setProject(ann, "raw", api.NoProject))
	load := c.archive("copy")
	c.commit(catalog.Delete("table/name/copy"), catalog.DeletePrefix("table/embargo"), catalog.PutJSON(catalog.RestoredKey, time.Now().UnixMicro()))
	c.boot(0)
	c.boot(1)
	c.loadAsAdvised(load, api.NoProject)
	c.must(c.setProject(ann, "raw", "bob"))
	var broken error
	if c.mayRead(1, eve, "copy") {
		broken = errors.New("an outsider may read the copy")
	}
	c.must(c.setProject(ann, "copy", "bob")) // the remedy
	c.expectReaders(eve, map[string]bool{"raw": false, "copy": false})
	knownbug.Expect(t, reloadedCopy, broken)
}

func TestANameThatHasHadFiveSignalsForgetsNoneAsTheyReturn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects()
	var loads []func(api.Caller) error
	for range 5 {
		c.ingest("raw", tiny(1), api.Distribution{})
		loads = append(loads, c.archive("raw"))
	}
	for _, i := range []int{4, 3, 0, 1, 2, 4} {
		c.must(loads[i](ann))
		c.erase("raw")
	}
}

func TestTheNumberOfAnAppendIsNoExactName(t *testing.T) {
	t.Parallel()
	c, whole := newCluster(t, 2).withProjects(), newSource(1, signal.Int8, 1, 20)
	for i := range int64(2) {
		part := whole.part(10*i, 10*i+10)
		r := part.request("scan", api.Distribution{})
		r.Append = i > 0
		c.send(part, r)
	}
	c.refused(errs.NotFound, c.setProject(root, "scan@(scan@2)", "ann"))
	c.erase("scan")
	c.refused(errs.NotFound, c.setProject(root, "scan@(scan@2)", "ann"))

	c.storeOld("old", observed("B1937", 1400, 10), 1)
	c.upgrade()
	c.refused(errs.NotFound, c.setProject(root, "old@(old@1)", "ann"))
}

func TestADumpWhoseOwnerWasForgottenIsOneSignalHoweverOftenSheLoadsIt(t *testing.T) {
	t.Parallel()
	c, load := withDumpOfReusedName(t, 5)
	c.loadAsAdvised(load, api.NoProject)
	c.derive("of-first-load", "raw")
	c.erase("raw")

	c.must(load(bob))
	c.must(c.setProject(bob, "raw", "bob"))
	c.expectReaders(eve, map[string]bool{"raw": false, "result": true, "of-first-load": true})
	c.erase("raw")

	c.must(load(ann))
	c.must(c.setProject(ann, "raw", "ann"))
	c.expectReaders(eve, map[string]bool{"raw": false, "result": false, "of-first-load": false})
}

func TestAResultTwoJobsFromAnOlderCopyThatLeftNoTraceFollowsItOnceLoaded(t *testing.T) {
	t.Parallel()
	c := withOlderCopy(t, "")
	load := c.archive("copy")
	c.erase("of-copy")
	c.useName("copy", 1)
	c.forgetOwners("copy")
	c.must(c.set(ann, api.SetRequest{Signal: "raw", Owner: "bob"}))
	c.loadAsAdvised(load, "ann")
	c.must(errors.Join(c.setProject(bob, "raw", api.NoProject), c.setProject(ann, "copy", "bob")))
	var broken error
	if c.mayRead(1, eve, "further") {
		broken = errors.New("an outsider may read the result")
	}
	c.must(c.setProject(ann, "further", "bob")) // the remedy
	c.expectReaders(eve, map[string]bool{"further": false})
	knownbug.Expect(t, reloadedCopy, broken)
}
