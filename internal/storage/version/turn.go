package version

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

const (
	// turnLasts is how long each place may hold up those behind it.
	turnLasts = 3 * time.Second
	// leastTurn is about the least that a turn takes.
	leastTurn = 5 * time.Millisecond
)

// turn is a place in the line of one user's commits that have lost a race, for a name or for the quota.
// Each try writes a manifest, so n that all kept trying would write n²/2. Nothing's safety depends on the line.
type turn struct {
	store     *Store
	line, key string // key is empty until it first joins
	joined    int64  // the revision at which it took its place, or 0
}

func (s *Store) turnOf(user string) *turn { return &turn{store: s, line: turnPrefix + user + "/"} }

// await joins the line, unless it has a place already, and returns when none is ahead.
//
// A node's commits go through a gate, so that only one of them waits in the line at a time. Otherwise their polls would
// starve the catalog, and a node that failed would leave hundreds of places, each to hold up the rest.
func (t *turn) await(ctx context.Context) (err error) {
	if t.joined != 0 {
		if err := t.advance(ctx); err != nil || t.joined != 0 {
			return err
		}
	}
	gate, _ := t.store.gates.LoadOrStore(t.line, semaphore.NewWeighted(1))
	if err := gate.(*semaphore.Weighted).Acquire(ctx, 1); err != nil {
		return err
	}
	defer gate.(*semaphore.Weighted).Release(1)
	for t.key = cmp.Or(t.key, t.line+rand.Text()); err == nil && t.joined == 0; {
		if t.joined, err = t.store.Catalog.Commit(ctx, nil, catalog.Put(t.key, nil).InSession()); err == nil {
			err = t.advance(ctx)
		}
	}
	return err
}

// advance returns when none is ahead, or when it has lost its place.
//
// If the line stands still, those at its head lose their places. The nearest behind them is the first to see to
// that, and the rest go on waiting: were all to try at once, each try would be slower and only one would win.
func (t *turn) advance(ctx context.Context) error {
	for before, moved := 0, monotonic.Now(); ; {
		asked := monotonic.Now()
		line, _, err := t.store.Catalog.List(ctx, t.line, catalog.ListOptions{KeysOnly: true})
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(line, func(e catalog.Entry) bool { return e.Key == t.key }) {
			t.joined = 0
			return nil
		}
		ahead := slices.DeleteFunc(line, func(e catalog.Entry) bool { return e.Rev >= t.joined })
		if len(ahead) == 0 {
			return nil
		}
		if len(ahead) != before {
			before, moved = len(ahead), monotonic.Now()
		} else if time.Since(moved) > turnLasts*time.Duration(len(ahead)) {
			var passed []catalog.Op
			for _, e := range ahead[:min(len(ahead), catalog.MaxOps/2)] {
				passed = append(passed, catalog.Delete(e.Key))
			}
			_, err := t.store.Catalog.Commit(ctx, nil, passed...)
			return err
		}
		// Each of those needs at least a call like this one.
		if !sleep.For(ctx, min(turnLasts, time.Duration(len(ahead))*max(leastTurn, time.Since(asked)))) {
			return ctx.Err()
		}
	}
}

// ending returns the changes that give up the place.
func (t *turn) ending() []catalog.Op {
	if t.key == "" {
		return nil
	}
	return []catalog.Op{catalog.Delete(t.key)}
}

// leave gives up the place of a commit that has failed. Until it is gone, the whole line may be waiting for it.
func (t *turn) leave(ctx context.Context) {
	for _, op := range t.ending() {
		if t.store.Commit(ctx, nil, op) != nil {
			t.store.deleteSoon(op)
		}
	}
}
