// Package upkeep has what the packages that look after stored files have in common: their intervals, calls to every node,
// lists of this node's files by group, and surveys of a version's files. It decides nothing, and does no background work.
package upkeep

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Intervals, in ticks.
const (
	WaitPaces   = 3                      // before work that was held up is tried again
	CheckPaces  = 5                      // between checks that are too costly for every tick
	RetryPaces  = placement.LongestPause // the longest between tries at what could not be mended
	LabelPaces  = 30                     // between labellings of an open ingest's files
	ReviewPaces = 1800                   // between comparisons of every group
)

// Limits on one call.
const (
	OwnersAtOnce   = 1000 // the owners that the catalog is asked about
	FilesAtOnce    = 256  // the files that another node is told of
	VersionsAtOnce = 500  // the versions that are surveyed or marked
)

// Keys of the catalog that end with a node. Each is a stamp, whose value is when it was made.
const (
	// EmptyPrefix says that the node may lack files of which no node knows, as after a start with an empty segment. Only a census removes it.
	EmptyPrefix = "table/empty/"
	// UncomparedPrefix says that the node's audit ended while others were out. If it is on an old disk, they could not say what it lacks.
	// A census removes it, and so does a comparison once nobody is out.
	UncomparedPrefix = "table/uncompared/"
)

// Env is one node's view of the cluster, for the helpers in this package.
type Env struct {
	versions *version.Store
	files    *replica.Store
	peers    *rpc.Peers

	tidying     chan struct{}                 // full during a round of Tidy
	lastRestore atomic.Pointer[catalog.Entry] // see RestoredEntry
}

// New returns a node's Env.
func New(versions *version.Store, peers *rpc.Peers) *Env {
	return &Env{versions: versions, files: versions.Files, peers: peers, tidying: make(chan struct{}, 1)}
}

// Duty is a step of background work, which is repeated with a pause of Every.
type Duty struct {
	What  string
	Every time.Duration
	Step  func(context.Context) error
}

// Site returns that of one of this node's segments.
func (env *Env) Site(segment int) replica.Site {
	return replica.Site{Segment: segment, Node: env.versions.Node}
}

// Stamp returns the change that sets a node's key under a prefix to the present time.
func (env *Env) Stamp(prefix string, node int) catalog.Op {
	return catalog.PutJSON(prefix+strconv.Itoa(node), env.versions.Clock.Now())
}

// Tidy does a round of tidying the catalog, after any that is under way on this node.
func (env *Env) Tidy(ctx context.Context) error {
	env.tidying <- struct{}{}
	defer func() { <-env.tidying }()
	return env.versions.Tidy(ctx)
}

// JanitorName is the name for which nodes compete, in the election of the janitor.
const JanitorName = "table"

// RestoredEntry returns the entry of catalog.RestoredKey. It is read once, since no node runs through a restore.
func (env *Env) RestoredEntry(ctx context.Context) (catalog.Entry, error) {
	if known := env.lastRestore.Load(); known != nil {
		return *known, nil
	}
	e, err := env.versions.Catalog.Get(ctx, catalog.RestoredKey)
	if err == nil {
		env.files.Restored.Store(e.Rev != 0)
		env.lastRestore.Store(&e)
	}
	return e, err
}

// FollowGroups returns the groups as this node has last heard of them. startOf gives the revision of a node's last start.
func (env *Env) FollowGroups(ctx context.Context) (_ *placement.Groups, startOf func(node int) int64, _ error) {
	epochs, err := env.versions.Catalog.FollowShared(ctx, version.EpochKey)
	if err != nil {
		return nil, nil, err
	}
	groups, err := env.versions.GroupsSince(ctx, epochs.Get(version.PlacesKey).Rev)
	return groups, func(node int) int64 { return epochs.Get(version.StartKey(node)).Rev }, err
}

// CheckSteady returns an error if this is a bad time to begin optional moves: a node is under maintenance, or is down but not yet lost.
func (env *Env) CheckSteady(roster *replica.Roster) error {
	for node, n := range roster.Nodes {
		if env.files.Maintained(roster, node) {
			return errs.Unavailable.Errorf("node %d is under maintenance", node)
		}
		if n.State != member.Removed && !env.files.Reachable(roster, node) && !env.files.Lost(roster, node) {
			return errs.Unavailable.Errorf("node %d is down", node)
		}
	}
	return nil
}

// SlowPace is the tick for work in which every busy node may ask the catalog. It is longer on a large cluster.
func (env *Env) SlowPace() time.Duration {
	return env.versions.Pace * time.Duration(env.versions.Catalog.Timeouts().Slack)
}
