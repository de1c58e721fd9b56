package store

import (
	"context"
	"errors"
	"iter"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// upgradeWithout deletes the records of some signals' first versions, and upgrades.
func (c *cluster) upgradeWithout(deleted ...string) {
	for _, name := range deleted {
		c.commit(catalog.Delete(version.RefKey(version.RecordPrefix, signal.Ref{Name: name, Version: 1})))
		c.miscounted = true // its holding stays
	}
	c.upgrade()
}

// unwithhold leaves a result's records as the upgrade of 0.4.0.dev0 or dev1 did, which took it for traced.
func (c *cluster) unwithhold(name string) {
	v, err := c.stores[0].Resolve(c.ctx, name)
	c.must(err)
	own, err := access.NewEdit(c.stores[0].Catalog).Get(c.ctx, v.ID)
	c.must(err)
	v.Sources = slices.DeleteFunc(v.Sources, func(id string) bool { return id == own.Withheld })
	v.Embargoes, own.Withheld = nil, ""
	c.commit(append(own.Put(), v.Put())...)
	c.bootAll()
}

// migrateAgain runs one migration, as on a cluster that an earlier release has upgraded.
func (c *cluster) migrateAgain(name string) {
	c.commit(catalog.Delete(catalog.MigrationPrefix+name), catalog.Delete("table/access-hidden"))
	c.must(c.stores[0].upgrader.Step(c.ctx))
}

func TestAResultThatAnEarlierUpgradeLeftPublicEscapesNoEmbargoThroughAResponse(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _, _ := withOldResponse(t, true)
		c.upgradeWithout("filtered", "response")
		c.unwithhold("heir")
		c.derive("later", "heir")
		c.derive("chosen", "heir")
		c.derive("unrelated", "raw")
		c.must(errors.Join(c.setProject(ann, "chosen", "bob"), c.setProject(ann, "chosen", api.NoProject)))
		head, pieces := c.dumpHere("heir")
		for range 2 { // as after a crash
			c.migrateAgain("hidden-responses")
		}
		c.loadWith(ann, api.LoadOptions{Name: "loaded"}, head, pieces)
		c.expectReaders(eve, map[string]bool{"heir": false, "later": false, "loaded": false, "chosen": true, "unrelated": true, "raw": true})
		c.expectReaders(ann, map[string]bool{"heir": true, "later": true, "loaded": true})

		// Once it is published, it follows the signals that may be behind the response.
		c.must(c.setProject(ann, "heir", api.NoProject))
		c.expectReaders(eve, map[string]bool{"heir": true, "later": false})
		c.must(c.setProject(ann, "crab", "bob"))
		c.expectReaders(eve, map[string]bool{"heir": false})
		c.expectReaders(bob, map[string]bool{"heir": true})
	})
}

func TestAnArchivedResultThatAnEarlierUpgradeLeftPublicLoadsWithheld(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _, _ := withOldResponse(t, true)
		c.upgradeWithout("filtered", "response")
		c.unwithhold("heir")
		head, pieces := c.dumpHere("heir")
		head.Release = "0.4.0.dev1"
		c.purge("heir")
		c.loadWith(ann, api.LoadOptions{}, head, pieces)
		c.expectReaders(eve, map[string]bool{"heir": false})
		c.expectReaders(ann, map[string]bool{"heir": true})
	})
}

func TestAResultEscapesNoEmbargoThroughAResponseThatHadItsInputsName(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, dumps, pieces := withOldResponse(t, true)
		// In this history 0.2.0 made the response as step@1, and filtered raw by it into step@2.
		v, err := c.stores[0].LoadRecord(c.ctx, signal.Ref{Name: "heir", Version: 1})
		c.must(err)
		v.Made.Input, v.Sources = signal.Ref{Name: "step", Version: 2}, []string{"raw", "step"}
		c.commit(v.Put(), catalog.PutJSON("table/name/step", version.Head{Owner: ann.Name, Last: 2}))
		head := dumps["heir"]
		head.IDs, head.Signal.Made = v.IDs(), v.Made
		c.upgradeWithout("filtered", "response")
		c.loadWith(ann, api.LoadOptions{Name: "loaded"}, head, pieces)
		c.expectReaders(eve, map[string]bool{"heir": false, "loaded": false})
		c.unwithhold("heir")
		c.migrateAgain("hidden-responses")
		c.expectReaders(eve, map[string]bool{"heir": false, "raw": true})
	})
}

// withOldChain is a cluster as 0.3.0 left it, with no response. 0.2.0 made first from raw, by a job that is still kept,
// and 0.3.0 made second from first, and last from second. It is then upgraded without some of them.
func withOldChain(t *testing.T, deleted ...string) *cluster {
	c := newCluster(t, 2).withProjects()
	job := api.Job{State: api.Done, Request: api.JobRequest{Input: "raw@1"}, Results: []api.JobResult{{Signal: "first", Version: 1}}}
	c.stores[0].upgrader.Jobs = func(context.Context) iter.Seq2[api.Job, error] {
		return func(yield func(api.Job, error) bool) { yield(job, nil) }
	}
	c.storeOld("raw", observed("B1937", 1400, 10), 1)
	c.storeOldResult("first", observed("B1937", 1400, 10), "raw")
	c.upgrade()
	c.derive("second", "first")
	c.derive("last", "second")
	start := c.peek("raw").Start
	c.forgetIDs()
	for name, sources := range map[string][]string{"second": {"first", "raw"}, "last": {"second@1", "first", "raw"}} {
		v, err := c.stores[0].Resolve(c.ctx, name)
		c.must(err)
		v.Made = &api.Provenance{Release: "0.3.0", Input: signal.Ref{Name: access.NameOf(sources[0]), Version: 1}, RecordingStart: &start}
		v.Sources, v.Embargoes = sources, nil
		c.commit(v.Put())
	}
	c.upgradeWithout(deleted...)
	return c
}

func TestAnUpgradeLeavesAResultWithNoResponsePublic(t *testing.T) {
	for name, deleted := range map[string][]string{
		"with its chain": nil, "without its input": {"second"}, "without its recording": {"raw"},
		"without both": {"raw", "second"}, "without its steps": {"first", "second"},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				withOldChain(t, deleted...).expectReaders(eve, map[string]bool{"last": true})
			})
		})
	}
}

func TestAnUpgradeLeavesAResultPublicThoughItsWholeChainHasGone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := withOldChain(t, "raw", "first", "second")
		broken := c.lockedOut(eve, "last")
		c.must(c.setProject(ann, "last", api.NoProject))
		c.expectReaders(eve, map[string]bool{"last": true})
		knownbug.Expect(t, "An upgrade from 0.3.0, or a load of its dump, can make an ordinary result private", broken)
	})
}
