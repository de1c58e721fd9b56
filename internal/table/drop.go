package table

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

// dropBytes bounds the records that one transaction of a drop rewrites.
const dropBytes = 1 << 20

// Drop removes a version, or every version of a name. They vanish at once, but
// their files stay until the readers and jobs that have them open are done.
// If through is not 0, later versions are spared, so that a request which is
// repeated or delayed can't drop what was made after it.
func (s *Store) Drop(ctx context.Context, caller api.Caller, text string, through int64) (api.Dropped, error) {
	ref, err := signal.ParseRef(text)
	dropped := api.Dropped{Name: ref.Name}
	for more := true; more && err == nil; {
		err = untilSettled(ctx, func() (err error) {
			var versions []int64
			if versions, more, err = s.dropSome(ctx, caller, ref, through); err == nil {
				dropped.Versions = append(dropped.Versions, versions...)
			}
			return err
		})
	}
	if err == nil && len(dropped.Versions) == 0 {
		err = notFound(ref)
	}
	return dropped, err
}

// dropSome goes oldest first, so that a name never falls back to an old version.
func (s *Store) dropSome(ctx context.Context, caller api.Caller, ref signal.Ref, through int64) (versions []int64, more bool, err error) {
	h, sameHead, err := s.head(ctx, ref.Name)
	if err != nil || h.Latest == 0 {
		return nil, false, err
	}
	if err := mustOwn(caller, h.Owner, ref.Name); err != nil {
		return nil, false, err
	}
	prefix := versionsOf(ref.Name)
	if ref.Version != 0 {
		prefix = refKey(versionPrefix, ref)
	}
	conds, ops, size := []catalog.Cond{sameHead}, []catalog.Op(nil), 0
	for e, err := range s.catalog.All(ctx, prefix, catalog.ListOptions{}) {
		if err != nil {
			return nil, false, err
		}
		v, err := decodeVersion(e)
		if err != nil {
			return nil, false, err
		}
		if v.Dropped || through != 0 && v.Version > through {
			continue
		}
		if more = size > dropBytes || len(ops) > catalog.MaxOps/2; more {
			break
		}
		v.Dropped = true
		versions, conds, size = append(versions, v.Version), append(conds, e.Same()), size+len(e.Value)
		ops = append(ops, catalog.PutJSON(e.Key, v), catalog.Put(refKey(dropPrefix, v.Ref()), nil), catalog.Delete(expiryKey(v)))
		if v.Open {
			ops = append(ops, catalog.Delete(liveKey(v.Ingest.Writer)))
		}
		if v.Version == h.Latest {
			if h.Latest, h.Open = 0, false; ref.Version != 0 {
				if h.Latest, err = s.previous(ctx, ref); err != nil {
					return nil, false, err
				}
			}
		}
	}
	if len(versions) == 0 {
		return nil, false, nil
	}
	return versions, more, s.commit(ctx, conds, append(ops, catalog.PutJSON(sameHead.Key, h))...)
}

// previous returns the newest version before ref that has not been dropped, or 0.
func (s *Store) previous(ctx context.Context, ref signal.Ref) (int64, error) {
	for e, err := range s.catalog.All(ctx, versionsOf(ref.Name), catalog.ListOptions{After: refKey(versionPrefix, ref), Descending: true}) {
		if err != nil {
			return 0, err
		}
		if v, err := decodeVersion(e); err != nil {
			return 0, err
		} else if !v.Dropped {
			return v.Version, nil
		}
	}
	return 0, nil
}

// tidy is the janitor's round. Idle, it is four short reads.
func (s *Store) tidy(ctx context.Context) error {
	now := time.Now()
	return errors.Join(
		s.each(ctx, expiryPrefix, timeKey(expiryPrefix, now), s.expire),
		s.each(ctx, dropPrefix, "", s.purge),
		s.each(ctx, livePrefix, "", s.releaseIdle),
		s.each(ctx, sweepPrefix, timeKey(sweepPrefix, now.Add(-termPaces*s.pace)), func(ctx context.Context, e catalog.Entry) error {
			return s.commit(ctx, nil, catalog.Delete(e.Key))
		}))
}

// each calls do, several at a time, for the keys under a prefix that sort before
// end, if that is given. A race that do loses is left for the next round.
func (s *Store) each(ctx context.Context, prefix, end string, do func(context.Context, catalog.Entry) error) error {
	var group errgroup.Group
	group.SetLimit(8)
	for page := (catalog.ListOptions{Limit: 16}); ; page.Limit = maxPage {
		entries, _, err := s.catalog.List(ctx, prefix, page)
		for _, e := range entries {
			if end != "" && e.Key >= end {
				return group.Wait()
			}
			page.After = e.Key
			group.Go(func() error {
				if err := do(ctx, e); !errors.Is(err, errRaced) {
					return err
				}
				return nil
			})
		}
		if err != nil || len(entries) < page.Limit {
			return errors.Join(err, group.Wait())
		}
	}
}

func (s *Store) expire(ctx context.Context, e catalog.Entry) error {
	_, _, err := s.dropSome(ctx, api.Caller{Admin: true}, refIn(e.Key), 0)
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

// releaseIdle ends a writer whose term is over. A wrong clock can only cost a
// batch a second try, since batches are fenced by the live key.
func (s *Store) releaseIdle(ctx context.Context, e catalog.Entry) error {
	var w writer
	if err := e.Decode(&w); err != nil || w.Until.IsZero() || time.Now().Before(w.Until) {
		return err
	}
	return s.commit(ctx, []catalog.Cond{e.Same()}, catalog.Delete(e.Key))
}
