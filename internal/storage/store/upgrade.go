package store

import (
	"context"
	"log/slog"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// Migrating describes the migration that the gate waits for, or returns nil.
func (s *Store) Migrating(ctx context.Context) (*api.Migration, error) {
	return s.upgrader.Progress(ctx)
}

// Migrate returns once the catalog has been migrated, and those of this node's disks that can be. Until then, call only Migrating and Health.
func (s *Store) Migrate(ctx context.Context) error {
	ctx, stop := context.WithCancel(event.By(ctx, event.Actor{Now: s.Clock.Now}))
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	migration, unread := s.Migrating(ctx)
	if migration != nil {
		watching.Go(func() { s.WatchDisks(ctx) }) // so that no migration waits for one that has failed or hung
	}
	if migration != nil || unread != nil {
		if err := s.upgrader.Await(ctx); err != nil {
			return err
		}
	}
	if err := s.upgrader.MigrateDisks(ctx); err != nil {
		slog.Warn("a disk could not be migrated, and will be tried again", "error", err)
	}
	return nil
}

// Health says which versions have rows with one copy within reach, or none. During a migration it says only how far that has got.
func (s *Store) Health(ctx context.Context) (api.StorageHealth, error) {
	const mostUnconverted = 500
	if migration, err := s.Migrating(ctx); migration != nil || err != nil {
		return api.StorageHealth{AtRisk: []api.AtRisk{}, Converting: true, Migration: migration}, err
	}
	// These come first, so that a version which is converted meanwhile is in one answer or the other.
	unconverted, err := s.upgrader.Unconverted(ctx, mostUnconverted)
	if err != nil {
		return api.StorageHealth{}, err
	}
	health, err := s.Keeper.Health(ctx)
	health.AtRisk, health.Converting = append(health.AtRisk, unconverted...), len(unconverted) > 0
	health.Partial = health.Partial || len(unconverted) == mostUnconverted
	if health.Margin = health.LeastMargin(); err == nil {
		health.Restricted, err = s.upgrader.Restricted(ctx)
	}
	return health, err
}

// PurgeFound is the Keeper's, but is refused while any version is unconverted.
func (s *Store) PurgeFound(ctx context.Context) error {
	if unconverted, err := s.upgrader.Unconverted(ctx, 1); err != nil {
		return err
	} else if len(unconverted) > 0 {
		return errs.Conflict.Errorf("%s has yet to be converted, and may need files in lost+found: wait for that, or drop it with --purge", unconverted[0].Ref)
	}
	return s.Keeper.PurgeFound(ctx)
}
