package rewrite

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// marks works through, for the janitor, the versions that are marked in the catalog as needing something.
type marks struct {
	versions *version.Store
	// tried holds the time of the last failure of the work for each mark.
	tried sync.Map
	// warnings keeps a cause that fails every version from filling the log.
	warnings *rate.Limiter
}

func newMarks(versions *version.Store) *marks {
	const atOnce, apart = 8, 60 // warnings, and then ticks
	return &marks{versions: versions, warnings: rate.NewLimiter(rate.Every(apart*versions.Pace), atOnce)}
}

// eachMarked tries each version that has a mark under a prefix, and before end if that is set.
func (m *marks) eachMarked(ctx context.Context, prefix, end, warning string, work func(context.Context, signal.Ref) error) error {
	return m.versions.EachKey(ctx, prefix, end, func(ctx context.Context, e catalog.Entry) error { return m.try(ctx, e, warning, work) })
}

// isResting reports whether the work for a mark has just failed.
func (m *marks) isResting(key string) bool {
	last, failed := m.tried.Load(key)
	return failed && time.Since(last.(time.Time)) < upkeep.RetryPaces*m.versions.Pace
}

// try does the work for a mark unless that is resting, and deletes the mark if the work is done.
func (m *marks) try(ctx context.Context, e catalog.Entry, warning string, work func(context.Context, signal.Ref) error) error {
	if m.isResting(e.Key) {
		return nil
	}
	err := version.UntilSettled(ctx, func() error { return work(ctx, version.RefIn(e.Key)) })
	if errors.Is(err, errMoving) {
		return nil
	} else if err != nil {
		expected := errors.Is(err, errOpen) || errors.Is(err, version.ErrSpareShared) || errors.Is(err, errDraining) || errors.Is(err, errSpareOutlivesRack)
		if _, failedBefore := m.tried.Swap(e.Key, monotonic.Now()); !failedBefore && !expected && m.warnings.Allow() {
			slog.Warn(warning, "signal", version.RefIn(e.Key), "error", err)
		}
		return nil
	}
	m.tried.Delete(e.Key)
	//guard:mark-end e.Same()
	return m.versions.Commit(ctx, []catalog.Cond{e.Same()}, catalog.Delete(e.Key))
}
