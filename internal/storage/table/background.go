package table

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Run does the node's background work until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	tasks.Go(func() { s.every(ctx, "releasing pins", s.releasePins) })
	tasks.Go(func() { s.every(ctx, "watching disks", (&diskWatch{Store: s, audit: true}).step) })
	tasks.Go(func() { s.every(ctx, "reporting damage", s.reportDamage) })
	tasks.Go(func() {
		// Every busy node asks the catalog at each step, so on a large cluster they are rarer.
		s.repeat(ctx, s.pace*time.Duration(catalog.Slack(len(s.members.Nodes()))), "collecting files", (&collector{Store: s}).step)
	})
	tasks.Go(func() { s.every(ctx, "sorting files after a restore", (&sorter{Store: s}).step) })
	tasks.Go(func() { s.scrub(ctx) })
	s.members.Lead(ctx, "table", func(ctx context.Context, _ catalog.Cond) {
		var duties sync.WaitGroup
		duties.Go(func() { s.every(ctx, "tidying the catalog", s.tidy) })
		s.every(ctx, "repairing", (&auditor{Store: s}).step)
		duties.Wait()
	})
	tasks.Wait()
	return nil
}

// every runs step at each tick. An error that repeats is logged once.
func (s *Store) every(ctx context.Context, what string, step func(context.Context) error) {
	s.repeat(ctx, s.pace, what, step)
}

func (s *Store) repeat(ctx context.Context, gap time.Duration, what string, step func(context.Context) error) {
	for failing := false; ctx.Err() == nil; sleep.For(ctx, gap) {
		err := step(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("background work failed and will be retried", "node", s.self, "work", what, "error", err)
		}
		failing = err != nil
	}
}

// inbox is a set that one goroutine empties from time to time.
type inbox[T comparable] struct {
	mu    sync.Mutex
	items map[T]struct{}
}

func (b *inbox[T]) add(item T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.items == nil {
		b.items = map[T]struct{}{}
	}
	b.items[item] = struct{}{}
}

// take removes and returns up to n items.
func (b *inbox[T]) take(n int) (items []T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for item := range b.items {
		if len(items) == n {
			break
		}
		items = append(items, item)
		delete(b.items, item)
	}
	return items
}
