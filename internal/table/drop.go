package table

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/catalog"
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
