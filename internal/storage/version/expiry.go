package version

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// A live version's record alone says when it expires. Its timer, under expiryPrefix, only has the janitor look.
// Invariant: a live version that expires has a timer. One that has been put off may outlast the expiry.
//
// Invariant: a name's latest version expires last. So the name never comes to mean an earlier version of a
// recording, which may be uncorrected, nor an earlier result whose own time is up.

const (
	// longestPutOff bounds how long after its last need a version expires.
	longestPutOff = time.Hour
	// readersPaces is how long readers have to renew their holds once a node serves again.
	readersPaces = 5
)

// AwaitReaders has nothing expire for a little while. Call it when the node begins to serve, since a stop of the cluster ends every hold.
func (s *Store) AwaitReaders() { s.serving.Store(new(monotonic.Now())) }

func (s *Store) awaitsReaders() bool {
	since := s.serving.Load()
	return since != nil && time.Since(*since) < readersPaces*s.Pace
}

// isDue reports whether a live version's time is up.
func (r *Record) isDue(now time.Time) bool {
	return !r.Dropped && !r.Expires.IsZero() && !r.Expires.After(now)
}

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
	if s.awaitsReaders() {
		return nil
	}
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
	var with []catalog.Op
	if timer.Key != expiryKey(&v.Record) { // which the drop deletes
		with = append(with, end)
	}
	if dropped, err := s.dropDue(ctx, v, now, with); err != nil || dropped {
		return err
	}
	// The record stays as it is, or a long move of the version would lose its race.
	later := now.Add(min(max(now.Sub(v.Expires)/4, s.Pace), longestPutOff))
	return s.Commit(ctx, []catalog.Cond{v.Same}, end, catalog.Put(RefKey(timeKey(expiryPrefix, later), ref), nil))
}

// dropDue drops a version whose time is up, with some other changes, unless it must wait. The latest first drops the earlier ones that are due.
func (s *Store) dropDue(ctx context.Context, v *Version, now time.Time, with []catalog.Op) (dropped bool, _ error) {
	for {
		h, err := s.Head(ctx, v.Name)
		if err != nil {
			return false, err
		}
		needed, err := s.isNeeded(ctx, h, &v.Record, now)
		//guard:expire-needed needed => needed && false
		if err != nil || needed {
			return false, err
		}
		var earlier *Record
		if v.Version == h.Latest {
			if earlier, err = s.previous(ctx, v.Ref()); err != nil {
				return false, err
			}
		}
		if earlier == nil || v.Ingest == nil && !earlier.isDue(now) {
			return true, s.commitExpiry(ctx, h, v, with)
		}
		if gone, err := s.dropEarlier(ctx, earlier.Ref(), now); err != nil || !gone {
			return false, err
		}
	}
}

// dropEarlier is dropDue for a version that may not be due. Any timer that was put off for it ends by itself.
func (s *Store) dropEarlier(ctx context.Context, ref signal.Ref, now time.Time) (gone bool, _ error) {
	v, err := s.record(ctx, ref)
	switch {
	case errors.Is(err, errs.NotFound) || err == nil && v.Dropped:
		return true, nil
	//guard:expire-earlier-due !v.isDue(now)
	case err != nil || !v.isDue(now):
		return false, err
	}
	return s.dropDue(ctx, v, now, nil)
}

// commitExpiry drops a version, if its name's head is still h and nothing has opened it.
func (s *Store) commitExpiry(ctx context.Context, h Head, v *Version, with []catalog.Op) error {
	var drop smallDrop
	//guard:expire-record v.Same
	//guard:expire-unjoined h.Same
	//guard:expire-unpinned catalog.Empty(pinsOf(v.Ref()))
	drop.add([]catalog.Cond{v.Same, h.Same, catalog.Empty(pinsOf(v.Ref()))}, with...)
	t := s.newDropping(api.Caller{Admin: true}, &drop)
	if err := t.plan(ctx, []Doomed{{Ref: v.Ref(), expired: true}}); err != nil {
		return err
	}
	return drop.commit(ctx, s, t.refund())
}

// isNeeded reports whether a job, a reader or anyone's join reads a version. Its owner's join in the trash can as well read it there.
// So can an amendment that is to follow it there at once.
func (s *Store) isNeeded(ctx context.Context, h Head, v *Record, now time.Time) (bool, error) {
	if pinned, err := s.Pinned(ctx, v.Ref()); err != nil || pinned {
		return pinned, err
	}
	var unread error
	joins, err := s.joinsWhere(ctx, h, func(join *Record) bool {
		if !join.IsAmendment() || join.Members[0].Ref != v.Ref() || !join.isDue(now) {
			return !join.InTrash || join.Owner != v.Owner
		}
		needed, err := s.isNeeded(ctx, h, join, now) // no amendment reads another
		unread = cmp.Or(unread, err)
		return needed
	})
	needed := false
	for member := range joins {
		needed = needed || member.version == v.Version
	}
	return needed, cmp.Or(err, unread)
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
