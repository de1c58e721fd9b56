package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// groupBytes is the size of a recording of eight pieces.
const groupBytes = 4 << 20

// cramped is a disk that is full once it holds so many bytes.
type cramped struct {
	*segmenttest.Disk
	holds func() int64
	// served, if set, has the owners that have been copied a file. They get no other until it is cleared.
	served *sync.Map
}

func (d cramped) Space() (free, total int64, err error) {
	const size, reserve = 50 << 20, 1 << 20
	names, err := d.List()
	free = d.holds() + reserve
	for _, name := range names {
		bytes, _ := d.Size(name) // one that has just gone takes no room
		free -= bytes
	}
	return max(0, free), size, err
}

func (d cramped) Move(from, to string) error {
	if name := new(segment.Name); d.served != nil && name.UnmarshalText([]byte(to)) == nil {
		if _, again := d.served.LoadOrStore(name.Owner, true); again {
			return syscall.EMFILE
		}
	}
	return d.Disk.Move(from, to)
}

// watchDisks has the running nodes tell of their disks.
func (c *cluster) watchDisks() {
	for _, s := range c.running() {
		c.must(s.Files.WatchDisks(c.ctx, nil))
	}
}

// lockstep is four groups on nodes 1 and 3, whose moves copy one file each in turn.
type lockstep struct {
	*cluster
	served sync.Map
}

// newLockstep leaves nodes 0 and 2 room for so many groups, by segment.
func newLockstep(t *testing.T, groups func(id int) float64) *lockstep {
	c := &lockstep{cluster: newCluster(t, 4)}
	var begun atomic.Bool
	c.open = func(id int) segment.Disk {
		if id/perNode%2 == 1 {
			return c.disks[id]
		}
		return cramped{c.disks[id], func() int64 {
			if !begun.Load() {
				return -1 // so that no page of a manifest is written there
			}
			return int64(groups(id) * groupBytes)
		}, &c.served}
	}
	c.useLeaf(0)
	for _, id := range []int{2, 3, 6, 7} {
		c.ingest(fmt.Sprint("x", id), newSource(uint64(id), signal.ComplexInt8, 2, groupBytes/4), api.Distribution{OnSegments: []int{id}, Mirrors: api.Paired})
	}
	c.chores()
	begun.Store(true)
	c.watchDisks()
	return c
}

// send begins to move a recording's copies from node 3 to a segment.
func (c *lockstep) send(name string, id int) {
	groups, err := c.stores[0].Groups(c.ctx)
	c.must(err)
	g := placement.GroupOf(c.pieces(name)[0])
	place := groups.Of(g)
	goal := place.Homes
	for role, site := range goal {
		if site.Node == 3 {
			goal[role] = replica.Site{Segment: id, Node: id / perNode}
		}
	}
	place.Next = &goal
	c.must(c.stores[0].SetPlace(c.ctx, g, place))
}

// step lets each move copy a file, and returns an error until every row has two copies without node 3.
func (c *lockstep) step() error {
	c.served.Clear()
	c.watchDisks()
	for _, s := range c.running() {
		_ = s.Repair(c.ctx) // a move that has not ended fails
	}
	return second(c.safe(3))
}

func TestMovesLeaveEachOtherTheRoomToEnd(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*cluster, int){"rebuild": (*cluster).retire, "drain": (*cluster).drain} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newLockstep(t, func(id int) float64 { return map[int]float64{0: 1.7, 4: 3.7}[id] })
			leave(c.cluster, 3)
			for _, name := range []string{"x2", "x3", "x6", "x7"} {
				c.send(name, 0)
			}
			c.eventually(c.step)
		})
	}
}

// An earlier release could leave this state. Here the disks are roomy while the groups are sent to and fro, and then shrink.
func TestHalfCopiesOnTwoDisksHoldUpNoRebuild(t *testing.T) {
	t.Parallel()
	var shrunk atomic.Pointer[map[int]float64]
	c := newLockstep(t, func(id int) float64 {
		if room := shrunk.Load(); room != nil {
			return (*room)[id]
		}
		return map[int]float64{0: 10, 4: 10}[id]
	})
	c.retire(3)
	for _, half := range []struct{ id, files int }{{0, 4}, {4, 7}} {
		for _, name := range []string{"x2", "x3", "x6", "x7"} {
			c.send(name, half.id)
		}
		for range half.files {
			_ = c.step()
		}
	}
	held := func(id int) float64 {
		return float64(c.stores[id/perNode].Files.Local()[id].Status().Bytes) / groupBytes
	}
	shrunk.Store(&map[int]float64{0: held(0), 4: held(4)}) // 2 and 3.5
	c.eventually(func() error {
		c.watchDisks()
		return errIf(!c.stores[1].Files.Roster().Full[0] || !c.stores[1].Files.Roster().Full[4])
	})
	var short error
	for range 16 { // twice the files of a group
		short = c.step()
	}
	knownbug.Expect(t, "half copies that fill two disks hold up a rebuild", short)
}

// A size that seems too large may count links, and some second copies are better than none.
func TestAGroupThatFitsNowhereIsCopiedAsFarAsItGoes(t *testing.T) {
	t.Parallel()
	c := newLockstep(t, func(id int) float64 { return map[int]float64{0: 0.5}[id] })
	c.retire(3)
	c.eventually(func() error {
		_ = c.step()
		return errIf(!c.stores[1].Files.Roster().Full[0] || c.stores[0].Files.Local()[0].Status().Files == 0)
	})
}

// fullOfCaches returns a cluster with x on nodes 1 and 3, and a function that leaves each disk only so many bytes until node 0's cache has gone.
func fullOfCaches(t *testing.T, src *source) (_ *cluster, fill func(room int64)) {
	c := newCluster(t, 4)
	c.root = t.TempDir()
	for id := range c.disks {
		c.must(os.Mkdir(filepath.Join(c.root, fmt.Sprint(id)), 0o700))
	}
	var left atomic.Pointer[int64]
	c.open = func(id int) segment.Disk {
		return cramped{Disk: c.disks[id], holds: func() int64 {
			if room := left.Load(); room != nil && c.scratches.Load() > 0 {
				return *room
			}
			return 40 << 20
		}}
	}
	c.useLeaf(0)
	c.ingest("x", src, api.Distribution{OnSegments: []int{2}, Mirrors: api.Paired})
	c.chores()
	snap := c.peek("x")
	c.must(matches(replica.Through(c.ctx, replica.Homes{0}), snap, src, snap.Range(0, snap.Samples)))
	if c.scratches.Load() == 0 {
		t.Fatal("nothing was cached")
	}
	return c, func(room int64) {
		left.Store(&room)
		c.watchDisks()
	}
}

func TestARebuildGetsTheRoomOfTheCaches(t *testing.T) {
	t.Parallel()
	for name, room := range map[string]int64{"full": 0, "nearly full": 300 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, fill := fullOfCaches(t, small(1))
			fill(room)
			c.retire(3)
			c.run(0, 1, 2).soon(func() error { return second(c.safe(3)) })
		})
	}
}

func TestAMoveOrACopyGetsTheRoomOfTheCaches(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]func(*cluster) error{
		"redistribute": func(c *cluster) error {
			return second(c.stores[0].Redistribute(c.ctx, ann, api.RedistributeRequest{Signal: "x", Distribution: api.Distribution{OnSegments: []int{0}}}))
		},
		"undrop into": func(c *cluster) error {
			_, _ = c.stores[0].Drop(c.ctx, ann, "x", 0) // a later try finds it dropped
			return second(c.stores[0].CopyFromTrash(c.ctx, ann, "x", "y"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, fill := fullOfCaches(t, small(1))
			fill(0)
			c.refused(errs.Unavailable, request(c)) // which a client sends again
			c.soon(func() error {
				c.watchDisks()
				return errors.Join(request(c), errIf(c.scratches.Load() > 0))
			})
		})
	}
}
