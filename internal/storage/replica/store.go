// Package replica reads and writes the copies of pieces, on this node's segments and on others'.
//
// A piece is an immutable box of samples with a copy on each of two nodes, or once it is sealed, one copy in a stripe. A write that fails or
// stalls is joined by one to another segment, and a read goes on from the other copy. The package
// knows nothing of versions: its callers say which pieces exist, and which files are needed.
//
// The files, by what they do:
//
//	what is where  piece, roster, disks
//	writing        write, stream and feed (as a piece is made), twins (copies that were computed twice), choose (where), withdraw (after a failure), unsynced (before a commit)
//	reading        read (samples), fetch (bytes); speeds times both, and transfer moves one copy
//	caches         cache (one node's), homes (which nodes cache a piece), through (reading by way of them), fill
//	stripes        stripe, code (the arithmetic), seal (writing one), solve and decode (one member from the rest), degraded (when a read does that), salvage (the pages that are left)
//	upkeep         survey, recopy, restore, link, scrub
package replica

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/hedge"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Background intervals are multiples of Config.Pace.
const (
	defaultPace = 2 * time.Second
	lostPaces   = 30 // the default of Config.RepairAfter
)

// MostBuffers is the default of Config.Buffers. More would not make a node quicker.
const MostBuffers = 256 << 20

// Config is what a node gives its Store.
type Config struct {
	Node int
	// Dirs, Duplicates and Missing are those of config.Disks.
	Dirs       map[int]string
	Duplicates map[int][]string
	Missing    map[int]error
	Catalog    *catalog.Catalog
	Members    *member.View
	Peers      *rpc.Peers
	// CatalogHome, if set, returns the directory in which this node's member of the catalog runs, or "".
	CatalogHome func() string
	// Spared, if set, lists the nodes that jobs keep off.
	Spared func() []int
	// Pace is the tick of background work, 2 s if zero.
	Pace time.Duration
	// RepairAfter is how long a node may be down before it counts as lost, 30 ticks if zero.
	RepairAfter time.Duration
	// Now gives the cluster's time of day, by which maintenance ends.
	Now func() time.Time
	// Buffers bounds the bytes of batches in hand, and again of pieces being copied or decoded.
	Buffers int64
	// Disk opens a segment's directory. It is segment.Dir if nil.
	Disk func(dir string) segment.Disk
	// Scratch makes the files of the cache, and of slow batches.
	Scratch disk.Scratch
}

// Store is one node's access to the cluster's files.
type Store struct {
	// SetAside takes the bytes of a cache's fill from the jobs' memory, or gives them back if they are negative. Set it before the store runs.
	SetAside func(bytes int64)
	// fillRooms bounds those fills, by the caches that they come through. A fill waits only for those with fewer, so no two wait for each other.
	fillRooms [mostHops + 1]*spool.Budget

	homeTimes   hedge.Times // of reads from caches
	self        int
	pace        time.Duration
	repairAfter time.Duration
	now         func() time.Time
	catalog     *catalog.Catalog
	members     *member.View
	peers       *rpc.Peers
	segments    map[int]*segment.Segment
	dirs        map[int]string
	catalogHome func() string
	catalogDisk struct{ home, pool string } // as WatchDisks last saw it
	spared      func() []int
	pools       map[string][]int // the segments that draw on each disk's free space
	sharing     map[int]int64    // by segment: how many of them draw on its free space

	notices    atomic.Pointer[catalog.Follower] // nil until WatchDisks has reached the catalog
	uncached   atomic.Pointer[time.Time]        // when every cache was last found empty
	lastRoster atomic.Pointer[Roster]
	cutOffSeen sync.Map // of each write of a CutOffKey, as a catalog.Cond, to when it was first seen

	reads, writes *speeds
	spins         atomic.Bool // see patience
	turns         struct {
		sync.Mutex
		next [Copies]int // where choose looks first, for each role
	}

	// A copy may wait for a decoding, and that for windows on other nodes. So each has room of its own.
	batchRoom, copyRoom, decodeRoom, windowRoom *spool.Budget
	detours                                     detours
	decoded                                     atomic.Int64 // bytes
	// askedRuns and servedRuns each hold listedRuns, of this node's own reads and of those that it serves.
	askedRuns, servedRuns *priority.Room

	cache   cache
	filling chan struct{} // full while a piece is being cached ahead of its readers
	scratch disk.Scratch

	// Reclaiming, if set, reports whether this node is giving back the room of further copies, or has lately.
	Reclaiming func(lately time.Duration) bool
	// Restored is set once the catalog is known to have been restored with loss. It may then list files that have only other names, until a repair links them back.
	Restored atomic.Bool

	damaged struct {
		sync.Mutex
		reports map[segment.Name]int
	}
}

// New opens the node's segments. One whose disk doesn't work starts as failed.
func New(c Config) *Store {
	dirs := slices.DeleteFunc(slices.Collect(maps.Values(c.Dirs)), func(dir string) bool { return dir == "" })
	buffers := cmp.Or(c.Buffers, MostBuffers)
	s := &Store{
		spared: c.Spared, self: c.Node, pace: cmp.Or(c.Pace, defaultPace), catalog: c.Catalog, members: c.Members, peers: c.Peers,
		segments: map[int]*segment.Segment{}, reads: newSpeeds(c.Node), writes: newSpeeds(c.Node),
		scratch: c.Scratch, copyRoom: spool.NewBudget(buffers-buffers/4, nil, c.Scratch),
		decodeRoom: spool.NewBudget(buffers/8, nil, c.Scratch), windowRoom: spool.NewBudget(buffers/8, nil, c.Scratch),
		catalogHome: c.CatalogHome, dirs: c.Dirs, cache: cache{dirs: dirs, pieces: map[cacheKey]*cached{}}, filling: make(chan struct{}, 1),
	}
	s.batchRoom, s.cache.scratch = spool.NewBudget(buffers, dirs, s.spool), s.Scratch
	for hops := range s.fillRooms {
		s.fillRooms[hops] = spool.NewBudget(buffers/2, nil, c.Scratch)
	}
	s.SetAside = func(int64) {}
	s.askedRuns, s.servedRuns = priority.NewRoom(listedRuns), priority.NewRoom(listedRuns)
	s.repairAfter, s.now = cmp.Or(c.RepairAfter, lostPaces*s.pace), c.Now
	for role := range s.turns.next { // or in a rebuild every node would begin with the same segment
		s.turns.next[role] = rand.IntN(1 << 20)
	}
	s.damaged.reports = map[segment.Name]int{}
	if c.Disk == nil {
		c.Disk = segment.Dir
	}
	s.openSegments(c)
	return s
}

// Routes adds the calls that other nodes make.
func (s *Store) Routes(mux *http.ServeMux) {
	mux.HandleFunc("PUT "+putPath, s.servePut)
	mux.HandleFunc("POST "+getPath, s.serveGet)
	mux.Handle("POST "+inspectPath, rpc.JSON(s.inspectHere))
	mux.Handle("POST "+syncPath, rpc.JSON(s.syncHere))
	mux.Handle("POST "+recopyPath, rpc.JSON(s.recopyHere))
	mux.Handle("POST "+sealPath, rpc.JSON(s.sealHere))
	mux.Handle("POST "+restorePath, rpc.JSON(s.restoreHere))
	mux.Handle("POST "+fillCachePath, rpc.JSON(s.fillCacheHere))
	mux.Handle("POST "+emptyCachePath, rpc.JSON(s.emptyCacheHere))
	mux.Handle("POST "+linkPath, rpc.JSON(s.linkHere))
	mux.Handle("POST "+withdrawPath, rpc.JSON(s.withdrawHere))
}

// Local returns this node's segments by number. The map must not be changed.
func (s *Store) Local() map[int]*segment.Segment { return s.segments }

// Busy returns how long each of this node's segments has had reads or writes under way.
func (s *Store) Busy() map[int]time.Duration {
	busy := map[int]time.Duration{}
	for id, local := range s.segments {
		busy[id], _, _ = local.Work()
	}
	return busy
}

// Shunned reports whether a segment is not sound, or a write to it has lately failed or stalled.
func (s *Store) Shunned(segment int) bool {
	return s.writes.shunned(segment) || !s.Roster().Sound(Site{segment, s.members.NodeOf(segment)})
}

// Segments returns the state of this node's disks, in order.
func (s *Store) Segments() []api.SegmentStatus {
	var all []api.SegmentStatus
	for _, id := range slices.Sorted(maps.Keys(s.segments)) {
		st := s.segments[id].Status()
		status := api.SegmentStatus{Segment: id, Node: s.self, Files: st.Files, Bytes: st.Bytes, FreeBytes: st.Free / s.sharing[id], ReclaimableBytes: st.Reclaimable,
			Queue: st.Queue, Full: st.Full, LostDirs: st.LostDirs}
		if st.Failure != nil {
			status.Failure = st.Failure.Error()
		}
		all = append(all, status)
	}
	return all
}

// ReceiveBatch reads all of body, which must be size bytes, and runs use on them. what names them in errors.
// A slow client does not keep its share of the budget for ingest.
func (s *Store) ReceiveBatch(ctx context.Context, what string, size int64, body io.Reader, use func([]byte) error) error {
	return s.batchRoom.Receive(ctx, what, size, body, use)
}

// WithCopyBuffer runs use with size bytes, once they fit in the budget for copying pieces.
func (s *Store) WithCopyBuffer(ctx context.Context, size int64, use func([]byte) error) error {
	return s.copyRoom.With(ctx, size, use)
}
