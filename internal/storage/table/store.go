// Package table stores signals on the cluster's segments.
//
// A piece is an immutable box of samples with a copy on each of two nodes. A
// manifest lists a version's pieces, and is stored as they are. A version is a
// small catalog record that points to its manifest. Every change writes new
// files first, and then makes them count with one conditional transaction, so
// a crash at any point leaves only files that nothing refers to.
//
// Any node can do anything. Work that needs doing once for the whole cluster
// falls to an elected janitor, whose transactions are safe without the election.
//
// The files, by what they do:
//
//	what is stored  keys, version, manifest, piece; load and transact read and write the records
//	writing         ingest, continues, append, batch, close (a recording); write, twins, publish (a result); place, choose (where)
//	reading         snapshot, pin, read, fetch, list, check; transfer moves one copy's bytes
//	after a loss    heal (from the original), salvage (as gaps); drop and trash
//	moving          redistribute and mend, by way of survey, recopy and mover
//	the janitor     audit (find what to mend), tidy (after a drop)
//	every node      disks, scrub, collect (delete what nothing needs); background starts them all
//	after a loss    restore (sort files into lost+found), found (list them, and bring them back)
package table

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/clock"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Background intervals are multiples of Config.Pace.
const (
	defaultPace = 2 * time.Second
	lostPaces   = 30    // a node that is down this long has its copies rebuilt
	retryPaces  = 15    // between tries at a version that could not be mended
	termPaces   = 300   // life of a sweep notice, and of an idle ingest's writer
	scrubPaces  = 43200 // for a pass over a node with many files
)

// bufferBudget bounds the memory of batches in hand, and again of pieces being copied.
const bufferBudget = 256 << 20

// Config is what a node gives its Store.
type Config struct {
	Node int
	// Dirs and Duplicates are those of config.Disks.
	Dirs       map[int]string
	Duplicates map[int][]string
	Catalog    *catalog.Catalog
	Members    *member.View
	Peers      *rpc.Peers
	Clock      *clock.Clock
	// Pace is the tick of background work, 2 s if zero. A node that is down for
	// 30 ticks has its copies rebuilt.
	Pace time.Duration
	// Disk opens a segment's directory. It is segment.Dir if nil.
	Disk func(dir string) segment.Disk
}

// Store is one node's access to the stored signals.
type Store struct {
	self     int
	pace     time.Duration
	clock    *clock.Clock
	catalog  *catalog.Catalog
	members  *member.View
	peers    *rpc.Peers
	segments map[int]*segment.Segment
	sharing  map[int]int64 // by segment: how many of them draw on its free space

	full       atomic.Pointer[catalog.Follower] // nil until Run has reached the catalog
	lastRoster atomic.Pointer[roster]

	reads, writes *speeds
	turns         struct {
		sync.Mutex
		next [copies]int // where choose looks first, for each role
	}

	manifests *lru.Cache[segment.Name, *manifest]
	ingests   *lru.Cache[signal.Ref, *ingestState]
	pins      pins
	healing   sync.Mutex

	batchRoom, copyRoom *semaphore.Weighted
	repairRate          *rate.Limiter

	doubted inbox[uint64]       // owners that may have files to collect here
	damaged inbox[segment.Name] // files that a read here found missing or rotten
}

// New opens the node's segments. One whose disk doesn't work starts as failed.
func New(c Config) (*Store, error) {
	s := &Store{
		self: c.Node, pace: cmp.Or(c.Pace, defaultPace), clock: c.Clock, catalog: c.Catalog, members: c.Members, peers: c.Peers,
		segments: map[int]*segment.Segment{}, reads: newSpeeds(c.Node), writes: newSpeeds(c.Node),
		batchRoom: semaphore.NewWeighted(bufferBudget), copyRoom: semaphore.NewWeighted(bufferBudget),
		repairRate: rate.NewLimiter(repairBytesPerSecond, repairBytesPerSecond),
	}
	s.turns.next[1] = rand.IntN(1 << 20)
	if c.Disk == nil {
		c.Disk = segment.Dir
	}
	s.openSegments(c)
	var err1, err2 error
	s.manifests, err1 = lru.New[segment.Name, *manifest](64)
	s.ingests, err2 = lru.New[signal.Ref, *ingestState](256)
	return s, errors.Join(err1, err2)
}

// Routes adds the calls that other nodes make.
func (s *Store) Routes(mux *http.ServeMux) {
	mux.HandleFunc("PUT "+putPath, s.servePut)
	mux.HandleFunc("POST "+getPath, s.serveGet)
	mux.Handle("POST "+inspectPath, rpc.JSON(s.inspectHere))
	mux.Handle("POST "+recopyPath, rpc.JSON(s.recopyHere))
	mux.Handle("POST "+mendPath, rpc.JSON(s.mend))
	mux.Handle("POST "+lostPath, rpc.JSON(s.lostHere))
}

// Segments returns the state of this node's disks, in order.
func (s *Store) Segments() []api.SegmentStatus {
	var all []api.SegmentStatus
	for _, id := range slices.Sorted(maps.Keys(s.segments)) {
		st := s.segments[id].Status()
		status := api.SegmentStatus{Segment: id, Node: s.self, Files: st.Files, Bytes: st.Bytes, FreeBytes: st.Free / s.sharing[id], Queue: st.Queue, Full: st.Full}
		if st.Failure != nil {
			status.Failure = st.Failure.Error()
		}
		all = append(all, status)
	}
	return all
}

// withBuffer runs use with size bytes, once they fit in a budget.
func withBuffer(ctx context.Context, room *semaphore.Weighted, size int64, use func([]byte) error) error {
	if err := room.Acquire(ctx, min(size, bufferBudget)); err != nil {
		return err
	}
	defer room.Release(min(size, bufferBudget))
	buffer := memory.Get(int(size))
	defer buffer.Release()
	return use(buffer.Bytes)
}
