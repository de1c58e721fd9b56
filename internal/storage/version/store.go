// Package version keeps the catalog's records of names, versions and the files that they hold.
//
// A piece is an immutable box of samples with a copy on each of two nodes, and a manifest lists a
// version's pieces. Every change writes new files first, and then makes them count with one
// conditional transaction, so a crash at any point leaves only files that nothing refers to.
//
// Each file is named for its owner: the ingest, job or move that wrote it. Three invariants make
// it safe to delete files with no lock and no grace period.
//
//  1. A file enters a holding only in a transaction that requires its owner to have been live
//     without a break since before the file was written.
//  2. A version lists only the files of its own holding and of that holding's ancestors.
//  3. A holding is deleted only when no version or other holding refers to it, and a new reference
//     is made only through a version that has one.
//
// So a file that was on a disk before its owner was seen not to be live, and that none of the
// owner's holdings listed at that moment, is garbage for ever.
package version

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/clock"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Intervals of background work are multiples of Config.Pace.
const (
	// TermPaces is the life of a sweep notice, and of an idle ingest's writer.
	TermPaces   = 300
	defaultLeaf = 1024
)

// Config is what a node gives its Store.
type Config struct {
	Node    int
	Catalog *catalog.Catalog
	Members *member.View
	Clock   *clock.Clock
	Files   *replica.Store
	// Pace is the tick of background work.
	Pace time.Duration
	// Leaf is the most pieces in a leaf of a manifest, 1,024 if zero.
	Leaf int
}

// largeAtOnce is the size of Store.Large.
const largeAtOnce = 3

// floorsRemembered is the size of Store.floors.
const floorsRemembered = 1 << 16

// Store is one node's access to the versions. Any node can do anything.
type Store struct {
	Config
	// Large has the turns of requests that read many megabytes of records or gaps.
	Large *priority.Room

	groups  atomic.Pointer[placement.Groups]
	pages   pageCache
	pins    pins
	uses    uses
	changes *access.Changes
	// readingGroups is full while groups is being brought up to date.
	readingGroups chan struct{}
	// gates has a semaphore for each line of commits that this node has joined.
	gates sync.Map
	// sizingTrash shares one count of the trash between those who ask together.
	sizingTrash singleflight.Group
	// givingWay shares one look at waitingPrefix between those who are about to begin an epoch.
	givingWay singleflight.Group
	// mayBeClosed is set by whoever reads a record and finds catalog.ClosedKey.
	mayBeClosed atomic.Bool
	// serving is when AwaitReaders was called, on the monotonic clock.
	serving atomic.Pointer[time.Time]
	// lastSeen has names' latest numbers, as this node last saw them.
	lastSeen *lru.Cache[string, int64]
	// floors is for floorOf.
	floors *lru.Cache[HoldingID, HoldingID]
}

// New returns a Store without asking the catalog.
func New(c Config) *Store {
	c.Leaf = cmp.Or(c.Leaf, defaultLeaf)
	lastSeen, _ := lru.New[string, int64](namesRemembered) // only a size below 1 is refused
	floors, _ := lru.New[HoldingID, HoldingID](floorsRemembered)
	return &Store{
		Config: c, Large: priority.NewRoom(largeAtOnce), lastSeen: lastSeen, floors: floors, changes: access.NewChanges(c.Catalog), readingGroups: make(chan struct{}, 1),
	}
}
