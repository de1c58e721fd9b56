package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// waiting returns nil if status counts so many versions as waiting for a seal.
func (c *cluster) waiting(want int) error {
	health, err := c.stores[0].Health(c.ctx)
	if err == nil && health.Unsealed.Versions != want {
		return fmt.Errorf("%d versions wait for a seal, and not %d", health.Unsealed.Versions, want)
	}
	return err
}

// undrain puts nodes back in use.
func (c *cluster) undrain(nodes ...int) {
	for _, node := range nodes {
		c.must(c.members.Views[0].Activate(c.ctx, node))
		c.heard(node, member.Active)
	}
}

// drainedInRacks returns a cluster whose last nodes are not in use yet.
func drainedInRacks(t *testing.T, racks string, unused ...int) *cluster {
	c := newCluster(t, len(racks))
	c.inRacks(racks)
	for _, node := range unused {
		c.drain(node)
	}
	return c
}

func TestTheFirstNodesOfARackTakeNoParity(t *testing.T) {
	for racks, code := range map[string]placement.Code{"aaaaaaaaaaaaaabb": wide, "aaaaaaaab": narrow} {
		t.Run(racks, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				added := []int{strings.Index(racks, "b"), len(racks) - 1}
				c := drainedInRacks(t, racks, added...)
				src := c.ingestSmall("x", 12, api.Distribution{})
				c.must(c.sealing("x", true)(c.ctx))
				held := c.record("x").Holding
				c.undrain(added...)
				c.ingestSmall("y", 12, api.Distribution{})
				c.run().soon(func() error { return errors.Join(c.isSealed("y", code, true), c.waiting(0)) })
				c.must(errors.Join(errIf(c.record("x").Holding != held), c.survives("x", code.M), c.survives("y", code.M), c.reads("x", src)))
			})
		})
	}
}

// Release 0.5.0 left such stripes when a second rack was begun.
func TestStripesOfTwoPiecesAreWidenedAndStillSurviveARack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := drainedInRacks(t, "aaaaaaaaaaabba", 13)
		src := c.ingestSmall("x", 8, api.Distribution{})
		c.must(errors.Join(c.sealing("x", true)(c.ctx), c.isSealed("x", placement.Code{K: 2, M: 2}, false)))
		c.undrain(13)
		c.run().soon(func() error { return c.isSealed("x", placement.Code{K: 2, M: 3}, false) })
		c.must(errors.Join(c.survives("x", 3), c.outlivesARack(), c.reads("x", src)))
	})
}

//proves:move-as-safe
func TestNarrowerStripesAreNotCommittedOnceTheirDrainIsCancelled(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _ := withSealed(t, 8, 8)
		v := c.record("x")
		mayCopy := func() error {
			return c.stores[0].AsMover(c.ctx, version.ToRewrite(&v.Signal, placement.Code{}), func(w *version.Mover) error { return w.KeepsAsSafe(c.ctx, &v.Record, 0) })
		}
		for node := 5; node < 8; node++ {
			c.drain(node)
		}
		c.must(mayCopy())
		c.undrain(5)
		c.refused(errs.Unavailable, mayCopy())
	})
}

// The copies stay the spare, so the proven stripes go at the commit.
//
//proves:reseal-reads-back
func TestASecondSealReadsItsStripesBackBeforeTheProvenOnesGo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 14)
		c.drain(13)
		c.ingestSmall("x", 9, api.Distribution{})
		c.must(c.sealing("x", false)(c.ctx))
		c.undrain(13)
		var synced atomic.Int64 // reads since the last sync of a file
		for _, disk := range c.disks {
			disk.Intercept(func(op string) error {
				switch op {
				case "sync":
					synced.Store(0)
				case "read":
					synced.Add(1)
				}
				return nil
			})
		}
		seal := c.pause(changing(version.RecordPrefix), c.sealing("x", false))
		if reads := synced.Load(); reads < int64(wide.Width()) {
			t.Errorf("the new stripes are committed after %d reads", reads)
		}
		c.must(errors.Join(seal.commit(), errIf(c.record("x").Code() != wide)))
	})
}

func TestMembersInTheTrashAreSealedWhileAJoinReadsThem(t *testing.T) {
	for _, how := range []string{"marked", "undropped", "unmarked by an earlier release"} {
		t.Run(how, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newCluster(t, 8)
				c.withJoinOfTrash()
				members := func(sealed bool) error {
					for _, name := range []string{"a", "b"} {
						v, err := c.stores[0].Load(c.ctx, signal.Ref{Name: name, Version: 1})
						if err != nil || sealed != (v.Seal != nil && v.Seal.Proven) {
							return fmt.Errorf("%s is not as wanted: %w", name, err)
						}
					}
					return c.waiting(0)
				}
				switch how {
				case "undropped":
					c.must(c.dropping("j")(c.ctx))
					c.run().soon(func() error { return members(false) })
					c.must(c.undropping("j", "")(c.ctx))
				case "marked":
					c.must(c.waiting(2))
					c.run()
				default:
					c.commit(catalog.DeletePrefix(version.UnsealedPrefix))
					c.run()
				}
				c.soon(func() error { return members(true) })
			})
		})
	}
}

func TestADrainLeavesTheQueueOfSealsUntilItsNodeIsRemoved(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 8)
		c.ingestSmall("x", 4, api.Distribution{})
		c.drain(7)
		c.run()
		time.Sleep(2 * upkeep.RetryPaces * testPace)
		c.must(c.waiting(1))
		c.undrain(7)
		c.soon(func() error { return errors.Join(c.isSealed("x", narrow, true), c.waiting(0)) })

		c.drain(7)
		c.ingestSmall("y", 4, api.Distribution{})
		c.drainAndRemove(7)
		c.soon(func() error { return c.waiting(0) })
	})
}

func TestOneNodeThatIsDownStopsNoSeal(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := drainedInRacks(t, "aaaabbbbc")
		c.run().stopUntilLost(8)
		c.ingestSmall("x", 8, api.Distribution{})
		c.soon(func() error { return c.isSealed("x", placement.Code{K: 2, M: 2}, true) })
		c.must(c.outlivesARack())
	})
}

func TestASealDoesWithoutANodeOfASmallRackButNeverCrowdsAnother(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _ := sealedInRacks(t, "aaabbbcc", true)
		c.maintain(7, time.Hour)
		c.refused(errs.Unavailable, second(c.stores[0].Redistribute(c.ctx, ann, api.RedistributeRequest{Signal: "x"})))
		c.must(errors.Join(c.isSealed("x", narrow, false), c.outlivesARack()))
		c.purge("x")
		c.ingestSmall("x", 8, api.Distribution{})
		c.run().soon(func() error { return c.isSealed("x", threePlusTwo, true) })
		c.must(c.outlivesARack())
	})
}

func TestANameWhoseSealNeverEndsHoldsUpNoOther(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 8).withScans(12)
		c.holdOffSeals("x")
		c.run()
		time.Sleep(upkeep.WaitPaces * testPace)
		c.ingestSmall("later", 4, api.Distribution{})
		c.soon(func() error { return c.isSealed("later", narrow, true) })
	})
}

// limitDisks gives each disk room for so many bytes, besides its reserve.
func (c *cluster) limitDisks(bytes int64) {
	c.open = func(id int) segment.Disk { return cramped{Disk: c.disks[id], holds: func() int64 { return bytes }} }
	for node := range c.stores {
		c.boot(node)
	}
	for range 2 { // so that each node has heard the others
		c.watchDisks()
		time.Sleep(testPace)
	}
}

func TestUnaskedSealsOfShortRecordingsTakeOnlyTheirShareOfTheRoom(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const recordings, size, disk = 24, 128 << 10, 2 << 20
		c := newCluster(t, 8)
		c.limitDisks(disk)
		for i := range recordings {
			c.ingest(fmt.Sprint("x", i), newSource(uint64(i), signal.Int8, 1, size), api.Distribution{})
		}
		c.run().soon(func() error { return c.isSealed("x0", narrow, true) })
		time.Sleep(2 * upkeep.RetryPaces * testPace)
		excess, err := c.stores[0].ExcessBytes(c.ctx)
		health, unknown := c.stores[0].Health(c.ctx)
		if c.must(errors.Join(err, unknown)); excess == 0 || excess > 8*perNode*(disk+1<<20)/16 || health.Unsealed.Versions < recordings/4 {
			t.Fatalf("the stripes take %d bytes more than copies, and %d versions wait", excess, health.Unsealed.Versions)
		}
		long := newSource(99, signal.Int8, 1, 8*size)
		r := long.request("long", api.Distribution{})
		r.MostBatchSamples = size
		c.send(long, r)
		c.soon(func() error { return c.isSealed("long", narrow, true) })
		c.must(c.sealing(fmt.Sprint("x", recordings-1), false)(c.ctx))
	})
}

//proves:yield-decodable
func TestASpareGivesWayToARebuildOnlyIfItsStripesCanBeDecoded(t *testing.T) {
	for _, rotten := range []bool{false, true} {
		t.Run(fmt.Sprint("rotten ", rotten), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newCluster(t, 8)
				src := c.ingestSmall("x", 4, api.Distribution{})
				c.must(c.sealing("x", false)(c.ctx))
				members := someMembers(c.fullStripe(), 3)
				if rotten {
					c.rot(members[2].Copy, 0)
				}
				c.limitDisks(-1)
				c.stopUntilLost(members[0].Node, members[1].Node)
				c.must(c.stores[0].FreeSparesNow(c.ctx))
				c.must(errIf(c.record("x").HasSpare() != rotten))
				if !rotten {
					c.must(c.reads("x", src))
				}
			})
		})
	}
}

func TestTheSpareOfStripesThatARebuildHasCrowdedGivesWayOnFullDisks(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := sealedInRacks(t, "aaabbbcc", false)
		var full atomic.Bool
		c.open = func(id int) segment.Disk {
			return cramped{Disk: c.disks[id], holds: func() int64 { return map[bool]int64{false: 40 << 20, true: -1}[full.Load()] }}
		}
		for node := range c.stores {
			c.boot(node)
		}
		c.run().awaitAudits()
		c.stopUntilLost(7)
		c.eventually(func() error { return errors.Join(second(c.safe(7)), c.survives("x", 2), c.countsAsProven(false)) })
		full.Store(true)
		c.soon(func() error { return errIf(c.record("x").HasSpare()) })
		c.must(c.reads("x", src))
	})
}

func TestOldStripesLeaveTheLastRoomOfASmallRackToNewRecordings(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := drainedInRacks(t, "aaaaaaaabb", 8, 9)
		c.ingestSmall("x", 8, api.Distribution{})
		c.must(c.sealing("x", true)(c.ctx))
		var room atomic.Int64
		room.Store(8 << 20)
		c.open = func(id int) segment.Disk {
			if id/perNode < 8 {
				return cramped{Disk: c.disks[id], holds: func() int64 { return 40 << 20 }}
			}
			return cramped{Disk: c.disks[id], holds: room.Load}
		}
		for node := range c.stores {
			c.boot(node)
		}
		c.undrain(8, 9)
		for range 2 { // so that each node has heard the others
			c.watchDisks()
			time.Sleep(testPace)
		}
		c.ingestSmall("y", 2, api.Distribution{})
		c.run().soon(func() error { return c.isSealed("y", placement.Code{K: 2, M: 2}, true) })
		time.Sleep(upkeep.RetryPaces * testPace)
		c.must(errors.Join(c.isSealed("x", narrow, false), c.waiting(1)))
		room.Store(40 << 20)
		c.soon(func() error { return errIf(c.record("x").Code() == narrow) })
	})
}

func TestStripesByNodesKeepTheirSpareForItsRacksUntilItsRoomIsNeeded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := drainedInRacks(t, "aaaaaaaab")
		c.ingestSmall("x", 4, api.Distribution{})
		c.must(c.sealing("x", false)(c.ctx))
		late := map[int]time.Duration{}
		for node := range c.stores {
			late[node] = 8 * 24 * time.Hour
		}
		c.skewClocks(late)
		c.must(errors.Join(c.stores[0].FreeSparesNow(c.ctx), c.isSealed("x", narrow, true)))

		c.limitDisks(-1)
		c.must(c.stores[0].FreeSparesNow(c.ctx))
		var broken error
		if !c.record("x").HasSpare() {
			broken = c.outlivesARack()
		}
		knownbug.Expect(t, "While a second rack has too few nodes, a sealed recording survives the first only as long as the disks have room for its spare", broken)
	})
}

func TestARecordingIsSealedThoughASmallSecondRackIsFull(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := drainedInRacks(t, "aaaaaaaabb")
		c.ingestSmall("x", 8, api.Distribution{})
		var room atomic.Int64
		c.open = func(id int) segment.Disk {
			if id/perNode < 8 {
				return cramped{Disk: c.disks[id], holds: func() int64 { return 40 << 20 }}
			}
			return cramped{Disk: c.disks[id], holds: room.Load}
		}
		for node := range c.stores {
			c.boot(node)
		}
		sealWith := func(bytes int64) error {
			room.Store(bytes)
			for range 2 { // so that each node has heard the others
				c.watchDisks()
				time.Sleep(testPace)
			}
			return c.sealing("x", false)(c.ctx)
		}
		broken := sealWith(-1)
		c.must(sealWith(40 << 20)) // so it lacked nothing but that room
		knownbug.Expect(t, "A small second rack can fill up, and then no recording is sealed", broken)
	})
}
