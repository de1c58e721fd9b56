// Package store puts the storage packages together as one node's Store.
package store

import (
	"cmp"
	"context"
	"iter"
	"net/http"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/clock"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/ingest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/maintain"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upgrade"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const defaultPace = 2 * time.Second

// Config is what a node gives its Store.
type Config struct {
	replica.Config
	// Cluster is the cluster's ID.
	Cluster string
	Clock   *clock.Clock
	// Jobs yields the jobs that are still kept, which say where an earlier release's results came from.
	Jobs func(context.Context) iter.Seq2[api.Job, error]
	// Leaf is the most pieces in a leaf of a manifest, 1,024 if zero.
	Leaf int
}

// Versions names the embedded version.Store.
type Versions = version.Store

// Store is one node's access to the stored signals. Its Files reads and writes single pieces.
type Store struct {
	*Versions
	*read.Reader
	*ingest.Ingester
	*maintain.Keeper
	upgrader *upgrade.Upgrader
}

// New opens the node's segments. One whose disk doesn't work starts as failed.
func New(c Config) *Store {
	c.Pace, c.Now = cmp.Or(c.Pace, defaultPace), c.Clock.Now
	versions := version.New(version.Config{
		Node: c.Node, Catalog: c.Catalog, Members: c.Members, Clock: c.Clock, Files: replica.New(c.Config), Pace: c.Pace, Leaf: c.Leaf,
	})
	keeper := maintain.New(versions, c.Peers, upgrade.DecodeTop)
	upgrader := upgrade.New(versions, keeper.ListedInLost)
	upgrader.Jobs, keeper.Unconverted = c.Jobs, upgrader.Unconverted
	ingester := ingest.New(versions)
	ingester.UpgradeDump, ingester.Cluster = upgrader.UpgradeDump, c.Cluster
	ingester.LostAndFound, keeper.BeforePurge = keeper.LostAndFound, ingester.TakeBackAll
	return &Store{versions, read.New(versions), ingester, keeper, upgrader}
}

// Routes adds the calls that other nodes make.
func (s *Store) Routes(mux *http.ServeMux) {
	s.Files.Routes(mux)
	s.Keeper.Routes(mux)
}

// Run does the node's background work until ctx ends. Call it after Migrate.
func (s *Store) Run(ctx context.Context) error {
	ctx = event.By(ctx, event.Actor{Now: s.Clock.Now})
	own := maintain.Duties{"migrating disks": s.upgrader.MigrateDisks, "withdrawing the files of failed batches": s.WithdrawDrafts}
	s.Keeper.Run(ctx, own, maintain.Duties{"converting versions of an earlier release": s.upgrader.ConvertRest})
	return nil
}

// Undrop brings a version back from the trash, or with no number all those of a name that can be.
// With into, it copies one version to that new name instead.
func (s *Store) Undrop(ctx context.Context, caller api.Caller, text, into string) (api.Dropped, error) {
	if into != "" {
		return s.CopyFromTrash(ctx, caller, text, into)
	}
	return s.Versions.Undrop(ctx, caller, text)
}
