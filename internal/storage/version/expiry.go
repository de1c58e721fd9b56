package version

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// A live version's record alone says when it expires. Its timer, under expiryPrefix, only has the janitor look.
// Invariant: a live version that expires has a timer. One that has been put off may outlast the expiry.

// longestPutOff bounds how long after its last need a version expires.
const longestPutOff = time.Hour

// expireAt gives a live record an expiry, or with the zero time none, and returns the changes to its timer. Save the record with them.
func (r *Record) expireAt(t time.Time) (ops []catalog.Op) {
	was := ""
	if !r.Expires.IsZero() {
		was = expiryKey(r)
	}
	if r.Expires = t; !t.IsZero() {
		if ops = append(ops, catalog.Put(expiryKey(r), nil)); was == expiryKey(r) {
			return ops
		}
	}
	if was != "" {
		ops = append(ops, catalog.Delete(was))
	}
	return ops
}

// expiryAfter returns when a lifetime ends that begins now, by the later of the right clocks. That of 0 never does.
func (s *Store) expiryAfter(ctx context.Context, keep time.Duration) (time.Time, error) {
	if keep == 0 {
		return time.Time{}, nil
	}
	_, now, err := s.Clock.Bounds(ctx)
	return now.Add(keep), err
}

// expire drops the version that a timer names, once two nodes' clocks agree that it is due, and nothing needs it.
func (s *Store) expire(ctx context.Context, timer catalog.Entry) error {
	now, _, err := s.Clock.Bounds(ctx)
	//guard:expire-two-clocks timer.Key >= timeKey(expiryPrefix, now)
	if err != nil || timer.Key >= timeKey(expiryPrefix, now) {
		return err
	}
	return UntilSettled(ctx, func() error { return s.tryExpiry(ctx, timer, now) })
}

func (s *Store) tryExpiry(ctx context.Context, timer catalog.Entry, now time.Time) error {
	ref, end := RefIn(timer.Key), catalog.Delete(timer.Key)
	v, err := s.record(ctx, ref)
	if errors.Is(err, errs.NotFound) {
		return s.Commit(ctx, nil, end)
	} else if err != nil {
		return err
	}
	//guard:expire-timer-stale expiryKey(&v.Record) > timer.Key
	if v.Dropped || v.Expires.IsZero() || expiryKey(&v.Record) > timer.Key {
		return s.Commit(ctx, []catalog.Cond{v.Same}, end)
	}
	h, err := s.Head(ctx, ref.Name)
	if err != nil {
		return err
	}
	needed, err := s.isNeeded(ctx, h, &v.Record)
	if err != nil {
		return err
	}
	//guard:expire-needed needed => needed && false
	if needed { // the record stays as it is, or a long move of the version would lose its race
		later := now.Add(min(max(now.Sub(v.Expires)/4, s.Pace), longestPutOff))
		return s.Commit(ctx, []catalog.Cond{v.Same}, end, catalog.Put(RefKey(timeKey(expiryPrefix, later), ref), nil))
	}
	var drop smallDrop
	//guard:expire-record v.Same
	//guard:expire-unjoined h.Same
	//guard:expire-unpinned catalog.Empty(pinsOf(ref))
	drop.add([]catalog.Cond{v.Same, h.Same, catalog.Empty(pinsOf(ref))})
	if timer.Key != expiryKey(&v.Record) { // which the drop deletes
		drop.add(nil, end)
	}
	t := s.newDropping(api.Caller{Admin: true}, &drop)
	if err := t.plan(ctx, []Doomed{{Ref: ref, expired: true}}); err != nil {
		return err
	}
	return drop.commit(ctx, s, t.refund())
}

// isNeeded reports whether a job, a reader or anyone's join reads a version. Its owner's join in the trash can as well read it there.
func (s *Store) isNeeded(ctx context.Context, h Head, v *Record) (bool, error) {
	pinned, err := s.Pinned(ctx, v.Ref())
	joins, unread := s.joinsWhere(ctx, h, func(join *Record) bool { return !join.InTrash || join.Owner != v.Owner })
	for member := range joins {
		pinned = pinned || member.version == v.Version
	}
	return pinned, cmp.Or(err, unread)
}

// ForgetExpiries has every live version kept until it is dropped, while guard holds.
// Its owner may have asked for that in the history that a restore has lost.
func (s *Store) ForgetExpiries(ctx context.Context, guard catalog.Cond) error {
	for {
		timers, _, err := s.Catalog.List(ctx, expiryPrefix, catalog.ListOptions{Limit: namesAtOnce, KeysOnly: true})
		if err != nil || len(timers) == 0 {
			return err
		}
		keys := make([]string, len(timers))
		for i, timer := range timers {
			keys[i] = RefKey(RecordPrefix, RefIn(timer.Key))
		}
		records, err := s.getMany(ctx, keys...)
		if err != nil {
			return err
		}
		//guard:forget-expiries-once guard
		p, seen := part{conds: []catalog.Cond{guard}}, map[signal.Ref]bool{}
		for i := 0; i < len(timers) && !p.full(); i++ {
			if p.add(nil, catalog.Delete(timers[i].Key)); records[i].Rev == 0 {
				continue
			}
			v, err := decode(records[i])
			if err != nil {
				return err
			} else if v.Dropped || v.Expires.IsZero() || seen[v.Ref()] {
				continue
			}
			detail := "kept until it is dropped, after a restore with loss; was to expire at " + v.Expires.UTC().Format(time.RFC3339)
			v.Expires, seen[v.Ref()] = time.Time{}, true
			p.add([]catalog.Cond{records[i].Same()}, v.Put(), event.OfSignal(ctx, "set", v.Ref(), detail))
		}
		if err := p.flush(ctx, s); err != nil {
			return err
		}
	}
}
