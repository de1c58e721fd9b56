package store

import (
	"bytes"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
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
	for range times {
		c.must(second(c.stores[0].BeginIngest(c.ctx, bob, tiny(9).request("raw", api.Distribution{}))))
		c.erase("raw")
	}
	text, err := head.Encode()
	c.must(err)
	return c, func(who api.Caller) error {
		l, err := c.stores[0].BeginLoad(c.ctx, who, api.LoadOptions{}, "here", bytes.NewReader(text))
		if err != nil {
			return err
		}
		for i, piece := range pieces {
			c.must(second(c.stores[0].LoadPiece(c.ctx, who, l.ID, int64(i), bytes.NewReader(piece))))
		}
		return second(c.stores[0].FinishLoad(c.ctx, who, l.ID))
	}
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

func TestALoadWhoseOwnerIsForgottenGoesAheadIfNothingFollowsIt(t *testing.T) {
	t.Parallel()
	c, load := withDumpOfReusedName(t, 5)
	c.erase("result")
	c.must(load(ann))
}

func TestSetOnADeletedAppendOfFormat1IsNotConfirmedWithoutTheResultsOfItsBase(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 2).withProjects(), observed("B1937", 1400, 10)
	c.storeOldResult("of-base", src, "scan")
	c.storeOldResult("of-append", src, "scan")
	v, err := c.stores[0].LoadOld(c.ctx, signal.Ref{Name: "of-append", Version: 1})
	c.must(err)
	v.Made.Input.Version = 2
	w := c.oldWriter(observed("B0531", 1400, 99))
	c.commit(append(w.version("scan", 3, 0, []replica.Piece{w.piece(0)}, false), v.Put())...)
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

func TestAResultThatIsLoadedAfterItsRecordingFollowsItThoughItsOwnerWasForgotten(t *testing.T) {
	t.Parallel()
	for _, loader := range []string{"its owner", "a stranger"} {
		t.Run(loader, func(t *testing.T) {
			t.Parallel()
			c, load := withDumpOfReusedName(t, 5)
			head, pieces := c.olderDump("result")
			head.Release = api.Release
			c.erase("result")
			who := ann
			if loader == "a stranger" {
				who = bob
			}
			if c.must(load(who)); who == bob {
				c.must(c.set(root, api.SetRequest{Signal: "raw@1", Owner: "ann", Project: new(api.NoProject)}))
			}
			id := c.beginLoad(head, "result")
			c.loadPieces(id, 0, pieces)
			c.must(second(c.stores[0].FinishLoad(c.ctx, ann, id)))
			c.must(c.setProject(who, "raw", who.Name))
			c.expectReaders(eve, map[string]bool{"raw": false, "result": who == bob})

			// What was loaded can't lift the old signal's embargo.
			c.must(c.setProject(root, "raw@1", "ann"))
			c.must(c.setProject(who, "raw", api.NoProject))
			c.expectReaders(eve, map[string]bool{"raw": true, "result": false})
		})
	}
}

func TestADumpWhoseOwnerIsForgottenIsOneSignalHoweverOftenAUserLoadsIt(t *testing.T) {
	t.Parallel()
	c, load := withDumpOfReusedName(t, 5)
	c.erase("result")
	c.must(load(ann))
	c.derive("result", "raw")
	for _, who := range []api.Caller{bob, ann} {
		c.erase("raw")
		c.must(load(who))
		c.must(c.setProject(who, "raw", who.Name))
		c.expectReaders(eve, map[string]bool{"raw": false, "result": who == bob})
	}
}
