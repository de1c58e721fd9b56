// Package found is lost+found: the committed files that the catalog does not know, as after it is restored from a backup.
//
//  1. Each node sorts its disks, and sets such files aside as unclaimed (sort.go). It reads them to see which are sound (unclaimed.go).
//  2. The janitor adopts them into holdings, which are then repaired like any other (adopt.go, adoptstripes.go).
//  3. The manifests among them say which versions could be brought back (list.go, open.go). Their files are sought on every node (where.go).
//
// Package ingest has an open ingest take its own batches back (forgotten.go).
// Package rewrite copies a version out, and package safety says when the rest may be purged.
package found

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/collect"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// TopDecoder parses the file that describes a version, whichever release wrote it.
type TopDecoder func(data []byte) (*version.Record, *manifest.Page, error)

// LostAndFound is one node's part in lost+found, and its way to search all of that.
type LostAndFound struct {
	// BeforePurge is given the writers of the files that a purge is about to delete, and may refuse it. Set it before the first use.
	BeforePurge func(ctx context.Context, writers []uint64) error

	versions  *version.Store
	files     *replica.Store
	env       *upkeep.Env
	collector *collect.Collector
	decodeTop TopDecoder

	// lostTops has what the top pages in lost+found were found to list.
	lostTops   *lru.Cache[segment.Name, rowsOf]
	examined   sync.Map    // of replica.Copy to replica.Piece: the unclaimed files here that have been read whole
	sortedOnce atomic.Bool // see unclaimed.Unsorted
}

// New returns a node's LostAndFound.
func New(versions *version.Store, env *upkeep.Env, collector *collect.Collector, decodeTop TopDecoder) *LostAndFound {
	lostTops, _ := lru.New[segment.Name, rowsOf](1 << 16) // only a size below 1 is refused
	return &LostAndFound{versions: versions, files: versions.Files, env: env, collector: collector, decodeTop: decodeTop, lostTops: lostTops}
}

// Routes adds the calls that other nodes make.
func (lf *LostAndFound) Routes(mux *http.ServeMux) {
	mux.Handle("POST "+lostPath, rpc.JSON(lf.lostHere))
	mux.Handle("POST "+wherePath, rpc.JSON(lf.whereHere))
	mux.Handle("POST "+unclaimedPath, rpc.JSON(lf.unclaimedHere))
	mux.Handle("POST "+claimPath, rpc.JSON(lf.claimHere))
}

// Duties returns the background work of every node.
func (lf *LostAndFound) Duties() []upkeep.Duty {
	return []upkeep.Duty{
		{What: "sorting files after a restore", Every: lf.versions.Pace, Step: (&sorter{versions: lf.versions, env: lf.env, collector: lf.collector, sortedOnce: &lf.sortedOnce}).step},
		{What: "examining files that the catalog does not know", Every: lf.versions.Pace, Step: lf.examineUnclaimed},
	}
}

// JanitorDuties returns the background work that only the janitor does.
func (lf *LostAndFound) JanitorDuties() []upkeep.Duty {
	return []upkeep.Duty{{What: "adopting files into lost+found", Every: lf.versions.Pace, Step: (&adopter{LostAndFound: lf}).step}}
}
