package version

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

const (
	// turnLasts is how long a line may stand still before those in it try anyway.
	turnLasts = 3 * time.Second
	// leastTurn is about the least that a turn takes.
	leastTurn = 5 * time.Millisecond
)

// turn is a place in the line of one user's commits that have lost a race, for a name or for the quota.
// Each try writes a manifest, so n that all kept trying would write n²/2. Nothing's safety depends on the line.
type turn struct {
	store     *Store
	line, key string // key is empty while it has no place
}

func (s *Store) turnOf(user string) *turn { return &turn{store: s, line: turnPrefix + user + "/"} }

// await joins the line, and returns when none is ahead. It does nothing if it has a place already.
func (t *turn) await(ctx context.Context) error {
	if t.key != "" {
		return nil
	}
	t.key = t.line + rand.Text()
	joined, err := t.store.Catalog.Commit(ctx, nil, catalog.Put(t.key, nil).InSession())
	if err != nil {
		return err
	}
	for before, moved := 0, time.Now(); time.Since(moved) < turnLasts; {
		asked, ahead := time.Now(), 0
		line, _, err := t.store.Catalog.List(ctx, t.line, catalog.ListOptions{KeysOnly: true})
		for _, e := range line {
			if e.Rev < joined {
				ahead++
			}
		}
		if err != nil || ahead == 0 {
			return err
		}
		if ahead != before {
			before, moved = ahead, time.Now()
		}
		// Each of those needs at least a call like this one.
		if !sleep.For(ctx, min(turnLasts/2, time.Duration(ahead)*max(leastTurn, time.Since(asked)))) {
			return ctx.Err()
		}
	}
	return nil
}

// ending returns the changes that give up the place.
func (t *turn) ending() []catalog.Op {
	if t.key == "" {
		return nil
	}
	return []catalog.Op{catalog.Delete(t.key)}
}
