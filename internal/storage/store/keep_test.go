package store

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const timers, moment = "table/expiry/", time.Second

func (c *cluster) keep(who api.Caller, ref string, lifetime time.Duration) error {
	return c.set(who, api.SetRequest{Signal: ref, Keep: new(lifetime.Seconds())})
}

// outlast lets a brief lifetime pass on the virtual clock, and has the janitor look.
func (c *cluster) outlast() {
	c.t.Helper()
	time.Sleep(2 * moment)
	c.chores()
}

// expectLive fails unless just these versions are live.
func (c *cluster) expectLive(want ...string) {
	c.t.Helper()
	list, err := c.stores[0].List(c.ctx, api.ListRequest{Versions: true})
	var live []string
	for _, s := range list.Signals {
		live = append(live, s.Ref().String())
	}
	if c.must(err); !slices.Equal(live, want) {
		c.t.Fatalf("%v are live, want %v", live, want)
	}
}

func TestAnExpiredRecordingGoesToTheTrashAndComesBackForGood(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withProjects().withBands()
		c.derive("result", "a")
		c.derive("result", "a")
		c.refused(errs.Denied, c.keep(bob, "a", moment))
		for _, seconds := range []float64{-1, 1e10, math.NaN()} {
			c.refused(errs.Invalid, c.set(ann, api.SetRequest{Signal: "a", Keep: &seconds}))
		}
		c.must(errors.Join(c.keep(root, "a", moment), c.keep(ann, "b", moment), c.keep(ann, "result@1", moment)))
		head, pieces := c.dump("a")
		c.loadWith(ann, api.LoadOptions{Name: "loaded"}, head, pieces)
		c.must(errors.Join(c.extracting(ann, "a", "burst", 0, 10)(c.ctx), c.keep(ann, "b", 0)))
		c.outlast()
		c.outlast()
		c.expectLive("b@1", "burst@1", "loaded@1", "result@2")
		c.must(c.trashHolds("a"))
		quota, err := c.stores[0].Quota(c.ctx, "ann")
		c.must(errors.Join(err, errIf(quota.Used != c.record("result").Charge.Bytes)))

		c.refusedFor(errs.NotFound, "undrop", c.keep(ann, "a", 0))
		c.must(errors.Join(c.undropping("a", "")(c.ctx), c.keep(ann, "b", moment), c.dropping("b")(c.ctx), c.undropping("b", "")(c.ctx)))
		c.expectNone(timers)
		c.outlast()
		c.must(errors.Join(c.reads("a", band(0)), c.reads("b", band(1)), errIf(!c.record("a").Expires.IsZero())))
		c.expectConsistent()
	})
}

func TestNothingExpiresThatItsOwnerDidNotName(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, whole := newCluster(t, 3).withProjects().withBands(), newSource(1, signal.Int8, 1, 40)
		scan := func(i int64) api.IngestRequest {
			r := whole.part(10*i, 10*i+10).request("x", api.Distribution{})
			r.Append = i > 0
			return r
		}
		c.send(whole.part(0, 10), scan(0))
		c.send(whole.part(10, 20), scan(1))
		c.must(c.keep(ann, "x", moment))
		c.must(c.beginning(scan(2))(c.ctx))
		c.refusedFor(errs.Conflict, "still being ingested", c.keep(ann, "x", moment))
		c.send(whole.part(20, 30), scan(2))

		c.must(errors.Join(c.keep(ann, "a", moment), c.set(ann, api.SetRequest{Signal: "a", Owner: "bob"}), c.keep(ann, "b", moment)))
		for _, file := range c.pieces("b")[0].Copies {
			c.must(c.disks[file.Segment].Remove(file.File.String()))
		}
		salvaged, err := c.stores[0].AcceptLoss(c.ctx, ann, "b")
		c.must(errors.Join(err, errIf(!salvaged.Expires.IsZero())))
		time.Sleep(2 * moment)
		c.must(c.stores[0].Tidy(c.ctx))
		c.expectLive("a@1", "b@2", "x@3")
		c.must(c.reads("x", whole.part(0, 30)))
	})
}

//proves:expire-needed
func TestNothingExpiresWhileAJobOrAJoinNeedsIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withBands()
		c.ingest("input", band(2), api.Distribution{})
		c.must(c.joining(bob, "j", "a")(c.ctx))
		c.must(second(c.stores[0].Amend(c.ctx, ann, api.AmendRequest{Signal: "b", FreqMHz: 5})))
		c.must(errors.Join(c.keep(ann, "a", moment), c.keep(ann, "b@1", moment)))
		c.outlast()
		c.expectLive("a@1", "b@1", "b@2", "input@1", "j@1")

		input := signal.Ref{Name: "input", Version: 1}
		_, hold := version.Hold("job", input)
		c.commit(hold)
		c.must(errors.Join(c.keep(ann, "input", moment), second(c.stores[0].Drop(c.ctx, bob, "j", 0))))
		c.outlast()
		c.expectLive("a@1", "b@1", "b@2", "input@1")

		c.commit(version.Unhold("job", input))
		c.must(errors.Join(second(c.stores[0].Purge(c.ctx, bob, "j", 0)), c.keep(ann, "b", moment)))
		c.outlast()
		c.outlast()
		c.expectLive()
		c.expectNone(timers)
		c.must(errors.Join(c.undropping("b", "")(c.ctx), c.reads("b", band(1))))
	})
}

//proves:expire-timer-stale
func TestATimerThatWasPutOffHeedsALaterChange(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withBands()
		c.ingest("c", band(2), api.Distribution{})
		c.must(errors.Join(c.joining(ann, "j", "a", "b", "c")(c.ctx), c.keep(ann, "a", moment), c.keep(ann, "b", moment), c.keep(ann, "c", moment)))
		c.outlast()
		c.purge("j")
		c.must(errors.Join(c.keep(ann, "a", 0), c.keep(ann, "b", time.Hour), c.dropping("c")(c.ctx), c.undropping("c", "")(c.ctx)))
		c.outlast()
		c.expectLive("a@1", "b@1", "c@1")
		c.must(errIf(len(c.under(c.ctx, timers)) != 1))
	})
}

//proves:expire-record
//proves:expire-unjoined
//proves:expire-unpinned
func TestAnExpiryYieldsToWhatOvertakesIt(t *testing.T) {
	for _, rival := range []func(*cluster){
		func(c *cluster) { c.must(c.keep(ann, "a", 0)) },
		func(c *cluster) { c.must(c.joining(bob, "j", "a")(c.ctx)) },
		func(c *cluster) { _, hold := version.Hold("job", signal.Ref{Name: "a", Version: 1}); c.commit(hold) },
	} {
		memnet.Test(t, func(t *testing.T) {
			c := newCluster(t, 3).withBands()
			c.must(c.keep(ann, "a", moment))
			time.Sleep(2 * moment)
			record := version.RefKey(version.RecordPrefix, c.record("a").Ref())
			planning := func(keys []string) bool {
				return slices.Contains(keys, record) && slices.Contains(keys, version.NamePrefix+"a")
			}
			p := c.runUntil(&paused{atGet: planning}, c.stores[0].Tidy)
			rival(c)
			c.must(errors.Join(p.finish(), c.reads("a", band(0))))
		})
	}
}

func TestOneWrongClockExpiresNoRecording(t *testing.T) {
	for _, skew := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		memnet.Test(t, func(t *testing.T) {
			c := newCluster(t, 3).withBands()
			c.must(c.keep(ann, "a", time.Hour))
			c.skewClocks(map[int]time.Duration{0: skew})
			c.boot(0)
			c.must(c.keep(ann, "b", time.Hour))
			for _, s := range c.stores {
				c.must(s.Tidy(c.ctx))
			}
			c.expectLive("a@1", "b@1")
		})
	}
}

func TestAnExpirySurvivesASeal(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, placement.LeastNodes)
		src := c.ingestSmall("x", 6, api.Distribution{})
		p := c.pause(changing(version.RecordPrefix), c.sealing("x", false))
		c.must(errors.Join(c.keep(ann, "x", moment), p.finish()))
		c.outlast()
		c.outlast()
		c.must(c.trashHolds("x"))
		c.must(errors.Join(c.undropping("x", "")(c.ctx), c.reads("x", src), errIf(c.record("x").Seal == nil)))
	})
}

//proves:forget-expiries-once
func TestARestoredCatalogExpiresNothing(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withBands()
		c.derive("result", "a")
		c.must(errors.Join(c.joining(ann, "j", "b")(c.ctx), c.keep(ann, "b", moment)))
		c.outlast() // which puts off its timer
		c.must(errors.Join(c.keep(ann, "a", moment), c.keep(ann, "b", moment), c.keep(ann, "result", moment)))
		c.purge("j")
		c.refused(errs.Conflict, c.stores[0].ForgetExpiries(c.ctx, catalog.Exists("unsettled")))
		c.must(c.stores[0].ForgetExpiries(c.ctx, catalog.Empty("settled")))
		c.expectNone(timers)
		c.outlast()
		for _, name := range []string{"a", "b", "result"} {
			c.must(errIf(!c.record(name).Expires.IsZero()))
		}
	})
}

//proves:use-exists
func TestAUseIsSavedForAJoinsMembersAndGoesWithItsVersion(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3).withBands()
		s, a := c.stores[0], signal.Ref{Name: "a", Version: 1}
		c.derive("result", "a")
		c.must(c.joining(ann, "j", "a", "b")(c.ctx))
		var last time.Time
		for range 2 {
			c.peek("j").NoteUse()
			c.peek("result").NoteUse()
			s.NoteUse(signal.Ref{Name: "gone", Version: 1})
			c.must(s.SaveUses(c.ctx))
			used, err := s.LastUsed(c.ctx, a)
			c.must(errors.Join(err, errIf(!used.After(last))))
			last = used
			time.Sleep(moment)
			c.must(s.SaveUses(c.ctx))
		}
		for _, name := range []string{"j", "a", "b", "result"} {
			c.purge(name)
		}
		c.awaitPurges()
		c.expectNone("table/used/")
	})
}

func TestAListingHasEachVersionsLastUse(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		s, at := c.stores[0], time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
		var refs []signal.Ref
		used := map[signal.Ref]time.Time{}
		for _, name := range []string{"a", "a.b", "b"} {
			var ops []catalog.Op
			for v := range int64(90) {
				ref := signal.Ref{Name: name, Version: v + 1}
				if refs = append(refs, ref); v%3 != 2 {
					used[ref] = at.Add(time.Duration(len(refs)) * time.Hour)
					ops = append(ops, version.Used(ref, used[ref]))
				}
			}
			c.must(s.Commit(c.ctx, nil, ops...))
		}
		for range 2 {
			lastUsed := s.LastUses(c.ctx)
			for _, ref := range refs {
				if got, err := lastUsed(ref); err != nil || !got.Equal(used[ref]) {
					t.Fatalf("%s was last used at %s, not at %s: %v", ref, used[ref], got, err)
				}
			}
			slices.Reverse(refs)
		}
	})
}
