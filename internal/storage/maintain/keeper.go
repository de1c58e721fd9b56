// Package maintain puts together the packages that look after stored files, and runs their background work.
//
// Between them they keep every committed file in two copies, in three, or in a stripe, and keep no other files:
//
//   - collect labels each file once it is committed, and deletes garbage.
//   - repair keeps each group of files on its homes.
//   - found keeps the files that a restored catalog does not know.
//   - safety says what is at risk, and which nodes may be stopped or removed.
//   - rewrite moves, seals and mends whole versions.
//
// Work that needs doing once for the whole cluster falls to an elected janitor. Its transactions are safe even if two nodes think that they are it.
package maintain

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/collect"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/repair"
	"github.com/kestrel-ridge/chirpdb/internal/storage/rewrite"
	"github.com/kestrel-ridge/chirpdb/internal/storage/safety"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Keeper does one node's part of that work.
type Keeper struct {
	*collect.Collector
	*repair.Repairer
	*found.LostAndFound
	*safety.Checker
	*rewrite.Rewriter

	versions *version.Store
	env      *upkeep.Env
}

// New returns a Keeper, which does no background work until Run.
func New(versions *version.Store, peers *rpc.Peers, decodeTop found.TopDecoder) *Keeper {
	env := upkeep.New(versions, peers)
	collector := collect.New(versions, peers, env)
	repairer, lostFound := repair.New(versions, peers, env, collector), found.New(versions, env, collector, decodeTop)
	checker := safety.New(versions, peers, env, collector, repairer, lostFound)
	return &Keeper{collector, repairer, lostFound, checker, rewrite.New(versions, env, repairer, lostFound, checker), versions, env}
}

// Routes adds the calls that other nodes make.
func (k *Keeper) Routes(mux *http.ServeMux) {
	k.Collector.Routes(mux)
	k.Repairer.Routes(mux)
	k.LostAndFound.Routes(mux)
	k.Checker.Routes(mux)
	k.Rewriter.Routes(mux)
}

// Janitor returns the node that was last seen to be the janitor.
func (k *Keeper) Janitor() (node int, ok bool) { return k.versions.Members.Leader(upkeep.JanitorName) }

// Duties are steps of background work, by what they do. Each is run at every tick.
type Duties map[string]func(context.Context) error

// WatchDisks tells the cluster what becomes of this node's disks, until ctx ends. It is the only part of Run that may come before the migrations.
func (k *Keeper) WatchDisks(ctx context.Context) {
	k.runAll(ctx, k.everyTick(Duties{"watching disks": k.DiskWatch()}))
}

// Run does the node's background work until ctx ends. That includes some more duties of its own, and of the janitor's while it is that.
func (k *Keeper) Run(ctx context.Context, own, janitors Duties) {
	s := k.versions
	s.AwaitReaders()
	var tasks sync.WaitGroup
	tasks.Go(func() { k.WatchDisks(ctx) })
	tasks.Go(func() { s.Files.Scrub(ctx, label.Describe, k.Recheck) })
	tasks.Go(func() {
		k.runAll(ctx, k.everyTick(own), k.everyTick(Duties{"releasing pins": s.ReleasePins, "saving uses": s.SaveUses}), k.Collector.Duties(), k.Repairer.Duties(), k.LostAndFound.Duties())
	})
	s.Members.Lead(ctx, upkeep.JanitorName, func(ctx context.Context, _ catalog.Cond) {
		k.runAll(ctx, k.everyTick(janitors), k.everyTick(Duties{"tidying the catalog": k.env.Tidy}),
			k.Repairer.JanitorDuties(), k.LostAndFound.JanitorDuties(), k.Checker.JanitorDuties(), k.Rewriter.JanitorDuties())
	})
	tasks.Wait()
	k.AwaitWorkers()
}

func (k *Keeper) everyTick(duties Duties) (all []upkeep.Duty) {
	for what, step := range duties {
		all = append(all, upkeep.Duty{What: what, Every: k.versions.Pace, Step: step})
	}
	return all
}

// runAll repeats some duties side by side until ctx ends.
func (k *Keeper) runAll(ctx context.Context, lists ...[]upkeep.Duty) {
	var tasks sync.WaitGroup
	for _, duty := range slices.Concat(lists...) {
		tasks.Go(func() { k.repeat(ctx, duty) })
	}
	tasks.Wait()
}

// repeat runs a duty again and again. An error that repeats is logged once. A step that lacks room gets that of the caches.
func (k *Keeper) repeat(ctx context.Context, duty upkeep.Duty) {
	for failing := false; ctx.Err() == nil; sleep.For(ctx, duty.Every) {
		err := k.versions.Uncache(ctx, duty.Step(ctx))
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("background work failed and will be retried", "work", duty.What, "error", err)
		}
		failing = err != nil
	}
}
