package table

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// tidy is the janitor's round. Idle, it is six short reads.
func (s *Store) tidy(ctx context.Context) error {
	now := s.clock.Now()
	return errors.Join(
		s.eachKey(ctx, expiryPrefix, timeKey(expiryPrefix, now), s.expire),
		s.eachKey(ctx, trashPrefix, timeKey(trashPrefix, now), s.expireTrash),
		s.eachKey(ctx, dropPrefix, "", s.purge),
		s.announce(ctx),
		s.eachKey(ctx, livePrefix, "", s.releaseIdle),
		s.eachKey(ctx, sweepPrefix, timeKey(sweepPrefix, now.Add(-termPaces*s.pace)), func(ctx context.Context, e catalog.Entry) error {
			return s.commit(ctx, nil, catalog.Delete(e.Key))
		}))
}

// eachKey calls do, several at a time, for the keys under a prefix that sort before
// end, if that is given. A race that do loses is left for the next round.
func (s *Store) eachKey(ctx context.Context, prefix, end string, do func(context.Context, catalog.Entry) error) error {
	var group errgroup.Group
	group.SetLimit(8)
	for e, err := range s.walk(ctx, prefix, 16, maxPage) { // in most rounds the first key is not yet due
		if err != nil || end != "" && e.Key >= end {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error {
			if err := do(ctx, e); !errors.Is(err, errRaced) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *Store) expire(ctx context.Context, e catalog.Entry) error {
	now, _, err := s.clock.Bounds(ctx)
	if err != nil || e.Key >= timeKey(expiryPrefix, now) {
		return err
	}
	_, _, err = s.dropSome(ctx, api.Caller{Admin: true}, Doomed{Ref: refIn(e.Key)})
	return err
}

// purge forgets a dropped version that nothing pins. No new pin can be taken.
func (s *Store) purge(ctx context.Context, e catalog.Entry) error {
	ref := refIn(e.Key)
	pins, _, err := s.catalog.List(ctx, pinsOf(ref), catalog.ListOptions{Limit: 1, KeysOnly: true})
	if err != nil || len(pins) > 0 {
		return err
	}
	l, err := s.record(ctx, ref)
	if errors.Is(err, errs.NotFound) {
		return errRaced
	} else if err != nil {
		return err
	}
	ops := []catalog.Op{catalog.Delete(e.Key), catalog.Delete(l.same.Key), catalog.DeletePrefix(batchesOf(ref)),
		catalog.Delete(refKey(hurtPrefix, ref)), sweepNotice(l.Owners)}
	for _, owner := range l.Owners {
		ops = append(ops, catalog.Delete(refKey(usesOf(owner), ref)))
	}
	return s.commit(ctx, []catalog.Cond{l.same, catalog.Empty(pinsOf(ref))}, ops...)
}

// announce gathers the notices since the last round into one. A notice that every
// node follows costs the catalog a message to each, which no single drop is worth.
func (s *Store) announce(ctx context.Context) error {
	entries, _, err := s.catalog.List(ctx, unusedPrefix, catalog.ListOptions{Limit: catalog.MaxOps - 1})
	if err != nil || len(entries) == 0 {
		return err
	}
	var ops []catalog.Op
	var all []uint64
	for _, e := range entries {
		var owners []uint64
		_ = e.Decode(&owners) // the scrubber finds what an unreadable notice named
		if ops, all = append(ops, catalog.Delete(e.Key)), append(all, owners...); len(all) > doubtsPerTick {
			break
		}
	}
	return s.commit(ctx, nil, append(ops, notice(sweepPrefix, s.clock.Now(), all))...)
}

// releaseIdle ends a writer whose term is over. A wrong clock can only cost a
// batch a second try, since batches are fenced by the live key.
func (s *Store) releaseIdle(ctx context.Context, e catalog.Entry) error {
	var w writer
	if err := e.Decode(&w); err != nil || w.Until.IsZero() || s.clock.Now().Before(w.Until) {
		return err
	}
	return s.commit(ctx, []catalog.Cond{e.Same()}, catalog.Delete(e.Key))
}
