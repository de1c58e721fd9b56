package version

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// Drops that don't fit in one transaction are all or none too.
//
//  1. They are all checked, and one commit then writes them under largeDropKey. The check starts again if any of
//     their names was brought back or handed over during it. Each such change writes its name to reprieveKey.
//  2. From then on they are certain. Their node makes them in parts, and so does the janitor, in case that node fails.
//  3. Until the last part deletes the key, nothing is brought back or handed over, and listings wait.

// largeDrop is the value of largeDropKey, which is packed.
type largeDrop struct {
	Caller api.Caller `json:"caller"`
	Via    string     `json:"via"`
	Until  time.Time  `json:"until,omitzero"`
	Doomed []Doomed   `json:"doomed"`
}

// largeDropWait bounds the wait for one, which takes seconds.
const largeDropWait = time.Minute

// commitInParts makes a plan that is full. reprieve is reprieveKey as it was before the plan was begun.
func (t *dropping) commitInParts(ctx context.Context, reprieve catalog.Entry, with []catalog.Op) error {
	decided := append(with, catalog.PutPacked(largeDropKey, largeDrop{t.caller, event.ActorOf(ctx).Via, t.until, t.bounded}))
	for raced := false; ; raced = true {
		if err := t.AwaitDrops(ctx); err != nil {
			return err
		}
		latest, err := t.Catalog.Get(ctx, reprieveKey)
		if err != nil {
			return err
		} else if raced && latest.Rev == reprieve.Rev || t.mayBeReprieved(ctx, reprieve.Rev, latest) {
			return ErrRaced
		}
		reprieve = latest
		if err := t.Commit(ctx, append(t.open, reprieve.Same(), catalog.Cond{Key: largeDropKey}), decided...); err == nil {
			break
		} else if !errors.Is(err, ErrRaced) {
			return err
		}
	}
	if err := t.finishLargeDrop(ctx); err != nil {
		return errs.Unavailable.Errorf("the drops are committed, and the cluster will finish them by itself: %s", err.Error())
	}
	return nil
}

// mayBeReprieved goes back through the history of reprieveKey, from e to a revision. It reports
// whether that has any of the plan's names, or can't be read, as when it is too old.
func (t *dropping) mayBeReprieved(ctx context.Context, since int64, e catalog.Entry) bool {
	for e.Rev > since {
		name := string(e.Value)
		if slices.ContainsFunc(t.bounded, func(d Doomed) bool { return d.Name == name }) {
			return true
		}
		var err error
		if e, err = t.Catalog.Get(catalog.ReadingAt(ctx, e.Rev-1), reprieveKey); err != nil {
			return true
		}
	}
	return e.Rev != since
}

// finishLargeDrop makes what is left of the one under way, if there is any.
func (s *Store) finishLargeDrop(ctx context.Context) error {
	var d largeDrop
	e, err := s.Catalog.Get(ctx, largeDropKey)
	if err := cmp.Or(err, e.Unpack(&d)); err != nil {
		return err
	}
	ctx = event.By(ctx, event.Actor{User: d.Caller.Name, Via: d.Via, Now: s.Clock.Now})
	for names := byName(d.Doomed); err == nil && len(names) > 0; {
		err = UntilSettled(ctx, func() (err error) {
			if now, _, err := s.Catalog.List(ctx, largeDropKey, catalog.ListOptions{KeysOnly: true}); err != nil || len(now) == 0 || now[0].Rev != e.Rev {
				names = nil // another node has finished it
				return err
			}
			part, rest := &dropping{Store: s, caller: d.Caller, until: d.Until}, names
			for len(rest) > 0 && !part.full {
				// Once a name's last part is made, the trash may hold only a former owner's versions.
				if err := part.addFirst(ctx, rest); err != nil && !errors.Is(err, errs.Denied) {
					return err
				} else if !part.full {
					rest = rest[1:]
				}
			}
			if len(rest) == 0 {
				part.ops = append(part.ops, catalog.Delete(largeDropKey))
			}
			if err = part.commit(ctx, []catalog.Cond{e.Same()}, nil); err == nil {
				names = rest
			}
			return err
		})
	}
	return err
}

// ReadingNow returns a context whose reads all see the catalog as it is now, with no drop half made.
func (s *Store) ReadingNow(ctx context.Context) (context.Context, error) {
	ctx = catalog.ReadingAt(ctx, 0)
	for began := monotonic.Now(); ; {
		pending, rev, err := s.Catalog.List(ctx, largeDropKey, catalog.ListOptions{KeysOnly: true})
		switch {
		case err != nil || len(pending) == 0:
			return catalog.ReadingAt(ctx, rev), err
		case time.Since(began) > largeDropWait:
			return ctx, errs.Unavailable.Errorf("a drop of many versions is still under way: try again")
		case !sleep.For(ctx, s.Pace/20):
			return ctx, context.Cause(ctx)
		}
	}
}

// AwaitDrops returns when no drop is half made.
func (s *Store) AwaitDrops(ctx context.Context) error {
	_, err := s.ReadingNow(ctx)
	return err
}

// commitReprieve is Commit for a transaction that brings versions of a name back or hands them over.
func (s *Store) commitReprieve(ctx context.Context, name string, conds []catalog.Cond, ops ...catalog.Op) error {
	if err := s.AwaitDrops(ctx); err != nil {
		return err
	}
	return s.Commit(ctx, append(conds, catalog.Cond{Key: largeDropKey}), append(ops, catalog.Put(reprieveKey, []byte(name)))...)
}
