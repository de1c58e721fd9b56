package store

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func syncingSlowly(op string) error {
	if op == "sync" || op == "syncdir" {
		time.Sleep(15 * time.Millisecond)
	}
	return nil
}

// restartSpinning gives some nodes new processes, on disks that sync slowly and have what keep leaves. No audit is asked for.
func (c *cluster) restartSpinning(keep func(*segmenttest.Disk) *segmenttest.Disk, nodes ...int) {
	for _, node := range nodes {
		for id := node * perNode; id < (node+1)*perNode; id++ {
			c.disks[id] = keep(c.disks[id])
			c.disks[id].Intercept(syncingSlowly)
		}
		c.boot(node)
	}
}

// withUnsynced returns a cluster of four whose job has written tiny(1), from nodes 1 and 2.
func withUnsynced(t *testing.T) (*cluster, version.Result) {
	c := newCluster(t, 4)
	c.restartSpinning((*segmenttest.Disk).Clone, 0, 1, 2, 3)
	c.commit(version.Register("job"))
	r := c.result("job", "a", tiny(1), 1, 2)
	if !r.Pieces[0].Unsynced() || r.Pieces[0].Copies[1].Receipt == 0 {
		t.Fatalf("the copies %+v were synced at once", r.Pieces[0].Copies)
	}
	return c, r
}

// survivesBlackout fails unless all that is committed has two whole copies after a power cut.
func (c *cluster) survivesBlackout() {
	c.t.Helper()
	c.restartSpinning((*segmenttest.Disk).Crashed, 0, 1, 2, 3)
	c.must(second(c.safe()))
}

//proves:commit-synced
func TestNoUnsyncedCopyIsCommitted(t *testing.T) {
	for what, mishap := range map[string]func(*cluster, *version.Result){
		"nothing": func(*cluster, *version.Result) {},
		"a power cut": func(c *cluster, r *version.Result) {
			c.restartSpinning((*segmenttest.Disk).Crashed, r.Pieces[0].Copies[0].Node)
		},
		"a restart": func(c *cluster, _ *version.Result) { c.restartSpinning((*segmenttest.Disk).Clone, 0, 1, 2, 3) },
		"a sync that failed once": func(c *cluster, r *version.Result) {
			var failed atomic.Bool
			c.disks[r.Pieces[0].Copies[1].Segment].Intercept(func(op string) error {
				if op == "sync" && !failed.Swap(true) {
					return syscall.EIO
				}
				return nil
			})
			time.Sleep(6 * time.Second)
			c.must(c.stores[r.Pieces[0].Copies[1].Node].Files.WatchDisks(c.ctx, nil))
		},
		"a power cut after a second copy was made": func(c *cluster, r *version.Result) {
			lone := r.Pieces[0]
			lone.Copies = lone.Copies[:1]
			made, _, err := c.stores[0].Files.AddSecondCopies(c.ctx, "job", []replica.Piece{lone})
			c.must(err)
			r.Pieces[0] = made[0]
			c.restartSpinning((*segmenttest.Disk).Crashed, lone.Copies[0].Node)
		},
	} {
		t.Run(what, func(t *testing.T) {
			for _, checkpoint := range []bool{false, true} {
				memnet.Test(t, func(t *testing.T) {
					c, r := withUnsynced(t)
					if mishap(c, &r); checkpoint {
						c.checkpoint(r)
						c.survivesBlackout()
						return
					}
					c.must(second(c.publish("job", r)))
					c.survivesBlackout()
					c.must(c.reads("a", tiny(1)))
				})
			}
		})
	}
}

func TestRowsThatAPowerCutTookBeforeTheirSyncAreNamedAsLost(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, r := withUnsynced(t)
		c.restartSpinning((*segmenttest.Disk).Crashed, 0, 1, 2, 3)
		_, err := c.publish("job", r)
		if lost, ok := errors.AsType[*replica.LostError](err); !ok || !slices.Contains(lost.Copies, r.Pieces[0].Copies[0]) {
			t.Errorf("got %v", err)
		}
	})
}

//proves:list-only-synced
func TestAManifestListsNoUnsyncedCopy(t *testing.T) {
	p := replica.Blob(1)
	p.Copies = []replica.Copy{{}, {Receipt: 1}}
	if err := (&manifest.Builder{Leaf: 4}).Add(p); !errors.Is(err, errs.Internal) {
		t.Errorf("got %v", err)
	}
}
