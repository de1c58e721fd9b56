package store

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func (c *cluster) lastUsed(name string) time.Time {
	at, err := c.stores[0].LastUsed(c.ctx, c.record(name).Ref())
	c.must(err)
	return at
}

func TestAnUpgradeALoadAndAnUndropCountAsUses(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, long := newCluster(t, 3).withProjects().withBands(), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
		c.commit(version.Used(c.record("b").Ref(), long))
		began := time.Now().Add(-time.Second)
		c.migrateAgain("last-uses")
		c.must(errors.Join(errIf(c.lastUsed("a").Before(began)), errIf(!c.lastUsed("b").Equal(long))))

		head, pieces := c.dump("b")
		c.loadWith(ann, api.LoadOptions{Name: "loaded"}, head, pieces)
		c.must(errors.Join(c.dropping("b")(c.ctx), c.undropping("b", "copy")(c.ctx), c.undropping("b", "")(c.ctx)))
		for _, name := range []string{"loaded", "copy", "b"} {
			if at := c.lastUsed(name); at.Before(began) {
				t.Errorf("%s was last used at %v", name, at)
			}
		}
	})
}

func TestAnUpgradeKeepsAResultThatWasGivenAwayWithItsExpiry(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withProjects().withBands()
		c.derive("given", "a")
		c.derive("own", "a")
		c.must(c.set(root, api.SetRequest{Signal: "given", Owner: "bob", Keep: new(moment.Seconds())})) // which leaves what an earlier release's gift did
		c.must(c.keep(ann, "own", moment))
		c.migrateAgain("given-expiries")
		c.outlast()
		c.expectLive("a@1", "b@1", "given@1")
		c.expectNone(timers)
	})
}

func TestAnExtractThatWillExpireOrHasLostRowsIsNoRepeat(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withProjects().withBands()
		extract := c.extracting(ann, "a", "burst", 0, 10)
		c.must(errors.Join(extract(c.ctx), c.keep(ann, "burst", time.Hour)))
		c.refusedFor(errs.Exists, "--keep forever", extract(c.ctx))
		c.must(errors.Join(c.keep(ann, "burst", 0), extract(c.ctx)))
		for _, file := range c.pieces("burst")[0].Copies {
			c.must(c.disks[file.Segment].Remove(file.File.String()))
		}
		c.must(second(c.stores[0].AcceptLoss(c.ctx, ann, "burst")))
		c.refused(errs.Exists, extract(c.ctx))
	})
}

func TestAnUpgradeKeepsAResultThatARemakeGaveAnExpiry(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withProjects().withBands()
		c.derive("remade", "a")
		c.must(c.keep(ann, "remade", moment))
		job := api.Job{ID: c.record("remade").Made.Job, JobResult: api.JobResult{Signal: "remade", Version: 2}}
		job.Request.Input, job.Request.Into, job.Request.Keep, job.Request.Definition = "a@1", "remade", 1, 5
		c.stores[0].upgrader.Jobs = func(context.Context) iter.Seq2[api.Job, error] {
			return func(yield func(api.Job, error) bool) { yield(job, nil) }
		}
		c.migrateAgain("given-expiries")
		c.outlast()
		c.expectLive("a@1", "b@1", "remade@1")
	})
}

func TestAnUpgradePlacesAnAmendedExtractInItsRecording(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withProjects().withBands()
		c.must(c.extracting(ann, "a", "burst", 8, 16)(c.ctx))
		c.must(second(c.stores[0].Amend(c.ctx, ann, api.AmendRequest{Signal: "burst", Start: "2030-01-01T00:00:00Z"})))
		right, old := c.record("burst"), c.record("burst")
		old.Extracted, old.PrivateStart = c.record("burst@1").Extracted, false
		c.commit(old.Put())
		for _, got := range []func() api.Signal{
			func() api.Signal { return c.peek("burst").Signal },
			func() api.Signal { c.migrateAgain("amended-extracts"); return c.record("burst").Signal },
		} {
			if s := got(); *s.Extracted != *right.Extracted || !s.PrivateStart || *s.Extracted == *old.Extracted {
				t.Errorf("the amendment's recording starts at %s, and should at %s", s.Extracted.RecordingStart, right.Extracted.RecordingStart)
			}
		}
	})
}

func (c *cluster) amendStart(name string) {
	c.must(second(c.stores[0].Amend(c.ctx, ann, api.AmendRequest{Signal: name, Start: "2030-01-01T00:00:00Z"})))
}

// misplace gives some versions the start of the recording a, as 0.5.0 did, and returns what they had.
func (c *cluster) misplace(names ...string) map[string]api.Extraction {
	right := map[string]api.Extraction{}
	for _, name := range names {
		r := c.record(name)
		right[name] = *r.Extracted
		r.Extracted, r.PrivateStart = &api.Extraction{Input: r.Extracted.Input, RecordingStart: c.record("a").Start}, false
		c.commit(r.Put())
	}
	return right
}

// loadMisplaced loads a dump of the amended extract "burst" as 0.5.0 wrote it.
func (c *cluster) loadMisplaced() func(name string) {
	head, pieces := c.dumpHere("burst@1")
	amended := c.record("burst")
	head.Signal.Version, head.Signal.Meta, head.Signal.Extracted = amended.Version, amended.Meta, c.record("burst@1").Extracted
	return func(name string) { c.loadWith(ann, api.LoadOptions{Name: name}, head, pieces) }
}

func TestAnUpgradePlacesWhatWasMadeOfAnAmendedExtract(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withProjects().withBands()
		c.must(c.extracting(ann, "a", "burst", 8, 24)(c.ctx))
		c.must(c.extracting(ann, "b", "upper", 12, 24)(c.ctx))
		c.must(c.joining(ann, "both", "burst", "upper")(c.ctx))
		c.amendStart("both")
		c.amendStart("burst")
		c.must(c.extracting(ann, "burst", "inner", 4, 12)(c.ctx))
		c.must(c.extracting(ann, "inner", "core", 0, 4)(c.ctx))
		c.must(c.extracting(ann, "both", "across", 4, 12)(c.ctx))
		c.must(c.joining(ann, "around", "inner")(c.ctx))
		load := c.loadMisplaced()
		load("before")
		right := c.misplace("both", "burst", "inner", "core", "across", "around", "before")
		right["before"], right["after"] = right["burst"], right["burst"]
		for range 2 { // as after a crash
			c.migrateAgain("amended-extracts")
		}
		load("after")
		for name, want := range right {
			if s := c.peek(name).Signal; *s.Extracted != want || !s.PrivateStart {
				t.Errorf("the recording of %s starts at %s, and should at %s, privately", name, s.Extracted.RecordingStart, want.RecordingStart)
			}
		}
		for _, name := range []string{"both@1", "burst@1", "upper"} {
			if r := c.record(name); r.Extracted.RecordingStart != c.record("a").Start || r.PrivateStart {
				t.Errorf("%s was not amended, but has changed", name)
			}
		}
	})
}

func TestAnOldDumpOfAnAmendedExtractIsPlacedWithoutItsOriginal(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withProjects().withBands()
		c.must(c.extracting(ann, "a", "burst", 8, 24)(c.ctx))
		c.amendStart("burst")
		right, load := *c.record("burst").Extracted, c.loadMisplaced()
		c.purge("burst")
		c.awaitPurges()
		load("loaded")
		knownbug.Expect(t, "A copy of an extract that 0.5.0 amended can have a wrong `recording_time`", errIf(*c.record("loaded").Extracted != right))
	})
}

func TestAPrivateJoinIsPrivateFromItsCommit(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withProjects().withBands()
		c.must(c.setProject(ann, "b", "ann"))
		for name, members := range map[string][]string{"one": {"a"}, "both": {"a", "b"}} {
			c.must(second(c.stores[0].Join(c.ctx, ann, api.JoinRequest{Name: name, Members: members, Private: true})))
		}
		c.expectReaders(eve, map[string]bool{"a": true, "one": false, "both": false})
		c.expectReaders(ann, map[string]bool{"one": true, "both": true})
		c.must(errors.Join(c.setProject(ann, "one", api.NoProject), c.setProject(ann, "both", api.NoProject)))
		c.expectReaders(eve, map[string]bool{"one": true, "both": false})
	})
}
