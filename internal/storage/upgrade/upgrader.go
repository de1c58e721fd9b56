package upgrade

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// migratorName is the name that the node which runs the migrations holds.
const migratorName = "migrator"

// shelfMemory is a small part of a node's budget, which no job or ingest uses during a migration.
const shelfMemory = 64 << 20

// Upgrader does one node's part of the migrations.
type Upgrader struct {
	// Jobs yields the jobs that are still kept. Set it before the first use.
	Jobs func(context.Context) iter.Seq2[api.Job, error]

	table    []Migration
	newShelf func() *shelf.Shelf
	versions *version.Store
	// listedInLost returns a version's pieces as a manifest in lost+found lists them, or nil.
	listedInLost func(context.Context, *version.Record) ([]replica.Piece, error)

	// fence holds until another node takes over the migration that this one is running.
	fence catalog.Cond
	// shelf has whatever that migration knows of each version or signal, since there may be millions.
	shelf    *shelf.Shelf
	evidence evidence
	progress progress
	retry    retry
}

// New returns an Upgrader without asking the catalog.
func New(versions *version.Store, listedInLost func(context.Context, *version.Record) ([]replica.Piece, error)) *Upgrader {
	u := &Upgrader{table: table, versions: versions, listedInLost: listedInLost}
	u.newShelf = func() *shelf.Shelf { return shelf.New(shelfMemory, versions.Files.RoomiestScratch) }
	return u
}

// pending returns the migrations that the catalog has yet to finish, in order.
func (u *Upgrader) pending(ctx context.Context) ([]Migration, error) {
	states, err := u.versions.Catalog.Migrations(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(u.table), func(m Migration) bool { return states[m.Name] == catalog.MigrationDone }), nil
}

// Await returns once the catalog has been through every migration. Meanwhile this node competes to run them.
func (u *Upgrader) Await(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	var competing chan struct{}
	defer func() {
		if stop(); competing != nil {
			<-competing
		}
	}()
	// Every node asks, so on a large cluster each does so more rarely.
	gap := time.Second / 10 * time.Duration(u.versions.Catalog.Timeouts().Slack)
	return member.Persist(ctx, "waiting for the migrations", func() error {
		for {
			if pending, err := u.pending(ctx); len(pending) == 0 {
				return err
			}
			if competing == nil {
				competing = make(chan struct{})
				go func() {
					defer close(competing)
					u.versions.Members.Hold(ctx, migratorName, u.lead)
				}()
			}
			if !sleep.For(ctx, gap) {
				return ctx.Err()
			}
		}
	})
}

// lead repeats Step until it succeeds.
func (u *Upgrader) lead(ctx context.Context, _ catalog.Cond) {
	for err := u.Step(ctx); err != nil && ctx.Err() == nil; err = u.Step(ctx) {
		slog.Warn("a migration failed and will be retried", "error", err)
		u.reportFailure(ctx, err)
		sleep.For(ctx, u.versions.Pace)
	}
}

// Step runs the migrations that the catalog lacks. It is safe without the election, which only saves work.
func (u *Upgrader) Step(ctx context.Context) error {
	pending, err := u.pending(ctx)
	for _, m := range pending {
		if err := u.run(ctx, m); err != nil {
			return err
		}
	}
	return err
}

// run records that a migration has begun, which shuts out the builds that lack it, and fences off any node that was running it.
func (u *Upgrader) run(ctx context.Context, m Migration) error {
	began, cat := monotonic.Now(), u.versions.Catalog
	var state catalog.MigrationState
	record, err := cat.Get(ctx, catalog.MigrationPrefix+m.Name)
	if err := errors.Join(err, record.Decode(&state)); err != nil || state == catalog.MigrationDone {
		return err
	}
	//guard:migration-begin record.Same()
	if record.Rev, err = cat.Commit(ctx, []catalog.Cond{record.Same()}, catalog.PutMigration(m.Name, catalog.MigrationBegun)); err != nil {
		return err
	}
	u.fence, u.shelf, u.evidence = record.Same(), u.newShelf(), evidence{}
	defer u.shelf.Close()
	u.progress.begin(m.Name)
	// A large drop that was cut short has staged records of the old form.
	if err := u.versions.SettleDrops(ctx); err != nil {
		return err
	}
	if m.Catalog != nil {
		if err := m.Catalog(u, ctx); err != nil {
			return err
		}
	}
	if err := u.commit(ctx, nil, catalog.PutMigration(m.Name, catalog.MigrationDone), catalog.Delete(progressKey)); err != nil {
		return err
	}
	slog.Info("migrated the catalog", "migration", m.Name, "seconds", time.Since(began).Seconds())
	return nil
}

// MigrateDisks runs the Disk steps that this node's segments lack. Call it only after Await.
func (u *Upgrader) MigrateDisks(ctx context.Context) (failure error) {
	for _, seg := range u.versions.Files.Local() {
		for _, m := range u.table {
			if m.Disk == nil {
				continue
			}
			if err := seg.Migrate(m.Name, func() error { return m.Disk(u, ctx, seg) }); err != nil {
				failure = errors.Join(failure, err)
				break
			}
		}
	}
	return failure
}
