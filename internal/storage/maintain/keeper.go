// Package maintain keeps every committed file in two copies, in three, or in a stripe, and keeps no others.
//
// Each node labels its files with their placement groups as they are committed, and deletes the rest
// (collect). From then on it looks after its groups by itself (repair): it copies one whose home is unfit,
// and compares one with its other home after a restart. So a repair reads no manifest and changes no version.
// A group that fits on no disk is split into some that do (booking). Pages, and rows that were placed by hand, also go to a further home (further, reclaim).
// Recordings are moved into stripes (seal), whose groups have a home for each role, and are repaired in the same way.
//
// A labelled file is deleted in only two cases: the catalog says that it has freed its holding, which is for ever, or its group has left this
// segment and all its homes have said that they have theirs. If it has nowhere to go, two other nodes' copies will do (surplus).
// One that the catalog merely does not know goes to lost+found (unclaimed, adopt), which is holdings like any other.
//
// Whether it is safe to go on, to stop a node or to remove one is decided from one list of doubts (doubt).
//
// Work that needs doing once for the whole cluster falls to an elected janitor, whose transactions
// are safe without the election.
package maintain

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/collect"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/repair"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/safety"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Keeper does one node's share of the upkeep.
type Keeper struct {
	*collect.Collector
	*repair.Repairer
	*found.LostAndFound
	*safety.Checker

	versions *version.Store
	files    *replica.Store
	reader   *read.Reader
	peers    *rpc.Peers
	env      *upkeep.Env

	// SealsUnasked has the janitor seal every recording, which then survives more losses in less room. Set it before Run. It is off
	// since a first job on a recording with no spare takes twice as long. Turn it on when that is mended or accepted (journal/sealing.md).
	SealsUnasked bool
}

// New returns a Keeper, which does no background work until Run.
func New(versions *version.Store, peers *rpc.Peers, decodeTop found.TopDecoder) *Keeper {
	k := &Keeper{versions: versions, files: versions.Files, reader: read.New(versions), peers: peers, env: upkeep.New(versions, peers)}
	k.Collector = collect.New(versions, peers, k.env)
	k.Repairer = repair.New(versions, peers, k.env, k.Collector)
	k.LostAndFound = found.New(versions, k.env, k.Collector, decodeTop)
	k.Checker = safety.New(versions, peers, k.env, k.Collector, k.Repairer, k.LostAndFound)
	return k
}

// Routes adds the calls that other nodes make.
func (k *Keeper) Routes(mux *http.ServeMux) {
	k.Collector.Routes(mux)
	k.Repairer.Routes(mux)
	k.Checker.Routes(mux)
	k.LostAndFound.Routes(mux)
	mux.Handle("POST "+crowdingPath, rpc.JSON(k.crowdingHere))
}

// Duties are steps of background work, by what they do.
type Duties map[string]func(context.Context) error

// WatchDisks tells the cluster what becomes of this node's disks, until ctx ends. It is the only part of Run that may come before the migrations.
func (k *Keeper) WatchDisks(ctx context.Context) {
	k.repeat(ctx, k.versions.Pace, "watching disks", k.DiskWatch())
}

// Run does the node's background work until ctx ends. At every tick it also runs its own duties, and the janitor's while it is that.
func (k *Keeper) Run(ctx context.Context, own, janitors Duties) {
	s := k.versions
	var tasks sync.WaitGroup
	every := func(what string, step func(context.Context) error) {
		tasks.Go(func() { k.repeat(ctx, s.Pace, what, step) })
	}
	for what, step := range own {
		every(what, step)
	}
	for _, duty := range slices.Concat(k.Collector.Duties(), k.Repairer.Duties(), k.LostAndFound.Duties()) {
		tasks.Go(func() { k.repeat(ctx, duty.Every, duty.What, duty.Step) })
	}
	every("releasing pins", s.ReleasePins)
	tasks.Go(func() { k.WatchDisks(ctx) })
	tasks.Go(func() { k.files.Scrub(ctx, k.Recheck) })
	s.Members.Lead(ctx, upkeep.JanitorName, func(ctx context.Context, _ catalog.Cond) {
		j := &janitor{Keeper: k}
		sealer := &sealer{j, semaphore.NewWeighted(sealWidth)}
		all := Duties{
			"tidying the catalog": k.env.Tidy, "mending versions": j.mendHurt,
			"following appends":  j.followAppends,
			"sealing recordings": sealer.step, "freeing spares": sealer.freeSpares,
		}
		maps.Copy(all, janitors)
		var leading sync.WaitGroup
		for _, duty := range slices.Concat(k.Repairer.JanitorDuties(), k.LostAndFound.JanitorDuties(), k.Checker.JanitorDuties()) {
			all[duty.What] = duty.Step
		}
		for what, step := range all {
			leading.Go(func() { k.repeat(ctx, s.Pace, what, step) })
		}
		leading.Wait()
	})
	tasks.Wait()
	k.AwaitWorkers()
}

// repeat runs step again and again. An error that repeats is logged once. A step that lacks room gets that of the caches.
func (k *Keeper) repeat(ctx context.Context, gap time.Duration, what string, step func(context.Context) error) {
	for failing := false; ctx.Err() == nil; sleep.For(ctx, gap) {
		err := k.versions.Uncache(ctx, step(ctx))
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("background work failed and will be retried", "work", what, "error", err)
		}
		failing = err != nil
	}
}
