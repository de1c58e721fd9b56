package store

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// withDumpOfReusedName has a result of raw@1, which has been dumped and deleted. Bob has used its name so many times since. load loads the dump under that name.
func withDumpOfReusedName(t *testing.T, times int) (c *cluster, load func(api.Caller) error) {
	c = newCluster(t, 2).withProjects()
	c.ingest("raw", tiny(1), api.Distribution{})
	c.derive("result", "raw")
	head, pieces := c.dump("raw")
	head.Lineages, head.Cluster = []string{"raw@1"}, "here"
	c.erase("raw")
	c.useName("raw", times)
	return c, func(who api.Caller) error { return c.loadAs(who, head, pieces) }
}

func (c *cluster) erase(name string) {
	c.must(second(c.stores[0].Purge(c.ctx, root, name, 0)))
	c.chores()
}

func TestARecordingThatIsLoadedAfterItsNameWasUsedAgainKeepsItsResults(t *testing.T) {
	t.Parallel()
	c, load := withDumpOfReusedName(t, 1)
	c.must(c.setProject(bob, "raw", "bob"))
	c.must(load(ann))
	c.must(c.setProject(ann, "raw", "ann"))
	c.expectReaders(eve, map[string]bool{"raw": false, "result": false})

	// The signal that had the name in between is still bob's, and no part of hers.
	c.refused(errs.Denied, c.setProject(ann, "raw@2", api.NoProject))
	c.must(c.setProject(bob, "raw@2", api.NoProject))
	c.expectReaders(eve, map[string]bool{"raw": false, "result": false})
}

func TestADumpGivesNoHoldOnAnotherUsersResults(t *testing.T) {
	t.Parallel()
	c, load := withDumpOfReusedName(t, 1)
	c.must(c.set(ann, api.SetRequest{Signal: "raw@1", Owner: "eve", Project: new("eve")}))
	for _, who := range []api.Caller{ann, bob, eve} {
		c.must(load(who))
		c.must(c.setProject(who, "raw", api.NoProject))
		c.expectReaders(bob, map[string]bool{"raw": true, "result": who == eve})
		c.erase("raw")
	}
}

func TestALoadThatMayBeOfASignalWithResultsWaitsToBeToldItsOwner(t *testing.T) {
	t.Parallel()
	c, load := withDumpOfReusedName(t, 5) // which is more than a name remembers
	c.refused(errs.Conflict, load(ann))
	c.must(c.set(root, api.SetRequest{Signal: "raw@1", Owner: "ann", Project: new(api.NoProject)}))
	c.must(load(ann))
	c.must(c.setProject(ann, "raw", "ann"))
	c.expectReaders(eve, map[string]bool{"raw": false, "result": false})
}

func TestSetOnADeletedAppendOfFormat1IsNotConfirmedWithoutTheResultsOfItsBase(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 2).withProjects(), observed("B1937", 1400, 10)
	c.storeOldResult("of-base", src, "scan")
	c.storeOldResult("of-append", src, "scan")
	v, err := c.stores[0].LoadRecord(c.ctx, signal.Ref{Name: "of-append", Version: 1})
	c.must(err)
	v.Made.Input.Version = 2
	w := c.oldWriter(observed("B0531", 1400, 99))
	c.commit(append(w.version("scan", 3, 0, []replica.Piece{w.piece(0)}, false), c.putOld(v))...)
	c.must(c.stores[0].upgrader.Step(c.ctx))

	c.refused(errs.Invalid, c.setProject(root, "scan@2", "ann"))
	c.must(c.setProject(root, "scan@1", "ann"))
	c.expectReaders(eve, map[string]bool{"of-base": false, "of-append": false, "scan": true})
	c.refused(errs.Invalid, c.setProject(root, "scan@2", api.NoProject)) // or it may have been another signal
}

func TestARecordingThatIsLoadedAfterItsOwnerUsedItsNameAgainKeepsItsResults(t *testing.T) {
	t.Parallel()
	c, load := withDumpOfReusedName(t, 0)
	c.ingest("raw", tiny(9), api.Distribution{})
	c.derive("of-other", "raw")
	c.erase("raw")
	c.must(load(ann))
	c.must(c.setProject(ann, "raw", "ann"))
	c.expectReaders(eve, map[string]bool{"raw": false, "result": false, "of-other": true})
}

func TestALoadIsRefusedIfItsOwnerIsForgottenWhileItRuns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects()
	c.ingest("raw", tiny(1), api.Distribution{})
	c.derive("result", "raw")
	head, pieces := c.dump("raw")
	head.Lineages, head.Cluster = []string{"raw@1"}, "here"
	c.erase("raw")
	id := c.beginLoad(head, "raw")
	c.loadPieces(id, 0, pieces)
	for range 5 {
		c.must(second(c.stores[0].BeginIngest(c.ctx, bob, tiny(9).request("raw", api.Distribution{}))))
		c.must(second(c.stores[0].Purge(c.ctx, bob, "raw", 0)))
	}
	c.refused(errs.Conflict, second(c.stores[0].FinishLoad(c.ctx, ann, id)))
}

// loadAsAdvised expects ann's load to be refused, has the administrator do what the refusal says, and loads it again.
func (c *cluster) loadAsAdvised(load func(api.Caller) error, project string) {
	c.t.Helper()
	err := load(ann)
	c.refused(errs.Conflict, err)
	_, exact, _ := strings.Cut(fmt.Sprint(err), "such as ")
	remedy := api.SetRequest{Signal: exact, Owner: "ann", Project: &project}
	c.refused(errs.Denied, c.set(ann, remedy))
	c.must(c.set(root, remedy))
	c.must(load(ann))
}

// loadAs loads a dump under its own name.
func (c *cluster) loadAs(who api.Caller, head dump.Head, pieces [][]byte) error {
	text, err := head.Encode()
	c.must(err)
	l, err := c.stores[0].BeginLoad(c.ctx, who, api.LoadOptions{}, "here", bytes.NewReader(text))
	if err != nil {
		return err
	}
	for i, piece := range pieces {
		c.must(second(c.stores[0].LoadPiece(c.ctx, who, l.ID, int64(i), bytes.NewReader(piece))))
	}
	return second(c.stores[0].FinishLoad(c.ctx, who, l.ID))
}

// archive dumps and deletes a signal. load loads it under its own name.
func (c *cluster) archive(name string) (load func(api.Caller) error) {
	head, pieces := c.olderDump(name)
	head.Release = api.Release
	c.erase(name)
	return func(who api.Caller) error { return c.loadAs(who, head, pieces) }
}

// useName has bob store and delete so many signals under a name.
func (c *cluster) useName(name string, times int) {
	for range times {
		c.must(second(c.stores[0].BeginIngest(c.ctx, bob, tiny(9).request(name, api.Distribution{}))))
		c.erase(name)
	}
}

func TestAResultThatIsLoadedAfterItsRecordingFollowsItThoughItsOwnerWasForgotten(t *testing.T) {
	t.Parallel()
	c, load := withDumpOfReusedName(t, 5)
	loadResult := c.archive("result")
	c.refused(errs.Conflict, load(bob)) // who would have a hold on her signal, or its results
	c.loadAsAdvised(load, api.NoProject)
	c.must(loadResult(ann))
	c.must(c.setProject(ann, "raw", "ann"))
	c.expectReaders(eve, map[string]bool{"raw": false, "result": false})

	// Now that the owner is known, his load is a signal of its own.
	c.erase("raw")
	c.must(load(bob))
	c.must(c.setProject(bob, "raw", api.NoProject))
	c.expectReaders(eve, map[string]bool{"raw": true, "result": false})
}

func TestAForgottenSignalCanBeLoadedThoughOnlyAnEarlierOneHasLeftATrace(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects()
	c.ingest("raw", tiny(1), api.Distribution{})
	c.derive("of-first", "raw")
	c.reuse("raw")
	load := c.archive("raw")
	c.useName("raw", 5)
	c.loadAsAdvised(load, "ann")
	c.expectReaders(eve, map[string]bool{"raw": false, "of-first": true})
}

func TestAForgottenCopyOfAnEarlierReleaseCanBeLoaded(t *testing.T) {
	t.Parallel()
	c := withOlderCopy(t, "")
	c.must(c.setProject(ann, "raw", "ann"))
	load := c.archive("copy")
	for _, result := range []string{"further", "of-copy"} {
		c.erase(result)
	}
	c.useName("copy", 5)
	c.loadAsAdvised(load, "ann")
	c.must(c.setProject(ann, "copy", api.NoProject))
	c.expectReaders(eve, map[string]bool{"copy": true, "raw": true})
}

func TestARecordingAndItsResultThatARestoreLostBelongTogetherOnceLoaded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects()
	c.ingest("raw", tiny(1), api.Distribution{})
	c.derive("result", "raw")
	loadResult, load := c.archive("result"), c.archive("raw")
	c.commit(catalog.DeletePrefix("table/name/"), catalog.PutJSON(catalog.RestoredKey, time.Now().UnixMicro()))
	c.loadAsAdvised(load, api.NoProject)
	c.loadAsAdvised(loadResult, api.NoProject)
	c.must(c.setProject(ann, "raw", "ann"))
	c.expectReaders(eve, map[string]bool{"raw": false, "result": false})
}

func TestAnExactNameMustBeOfASignalThatMayHaveBeen(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects()
	c.ingest("raw", tiny(1), api.Distribution{})
	for _, name := range []string{"raw@()", "raw@(raw@0)", "raw@(raw@1", "@(raw@1)", "raw@1@(raw@1)", "raw@(a@(raw@1))"} {
		c.refused(errs.Invalid, c.setProject(root, name, "ann"))
	}
	for _, name := range []string{"raw@(raw@2)", "other@(other@1)"} {
		c.refused(errs.NotFound, c.setProject(root, name, "ann"))
	}
	c.must(c.setProject(root, "raw@(raw@1)", "ann"))
	c.expectReaders(eve, map[string]bool{"raw": false})
}
