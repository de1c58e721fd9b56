package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// dropBytes bounds the records that one transaction of a drop rewrites.
const dropBytes = 1 << 20

// Doomed is a version to drop, or with no number every version of a name. If
// Through is not 0, later versions are spared, so that a request which is
// repeated or delayed can't drop what was made after it.
type Doomed struct {
	signal.Ref
	Through int64
}

func (d Doomed) covers(version int64) bool {
	return (d.Version == 0 || d.Version == version) && (d.Through == 0 || version <= d.Through)
}

// Drop removes a version, or every version of a name, as Doomed describes. They vanish
// at once, but their files stay until the readers and jobs that have them open are done.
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

// DropTogether makes several drops, all or none. What has already gone is passed over.
// A lone drop may be of any size, as with Drop.
func (s *Store) DropTogether(ctx context.Context, caller api.Caller, all []Doomed) error {
	byName := map[string][]Doomed{}
	for _, d := range all {
		byName[d.Name] = append(byName[d.Name], d)
	}
	for more := true; more; {
		err := untilSettled(ctx, func() error {
			var t dropping
			for _, doomed := range byName {
				if err := t.add(ctx, s, caller, doomed); err != nil {
					return err
				}
			}
			if more = t.full; more && len(all) > 1 {
				return errs.Invalid.Errorf("these drops are more than the %d versions that fit in one transaction, so nothing is dropped: commit each by itself", len(t.versions))
			}
			return t.commit(ctx, s)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) dropSome(ctx context.Context, caller api.Caller, ref signal.Ref, through int64) (versions []int64, more bool, err error) {
	var t dropping
	if err := t.add(ctx, s, caller, []Doomed{{ref, through}}); err != nil {
		return nil, false, err
	}
	return t.versions, t.full, t.commit(ctx, s)
}

// dropping is one transaction of drops.
type dropping struct {
	conds    []catalog.Cond
	ops      []catalog.Op
	size     int
	versions []int64
	full     bool // some versions did not fit
}

func (t *dropping) commit(ctx context.Context, s *Store) error {
	if len(t.versions) == 0 {
		return nil
	}
	return s.commit(ctx, t.conds, t.ops...)
}

// add takes all the drops of one name. It goes oldest first, so that the name never falls back to an old version.
func (t *dropping) add(ctx context.Context, s *Store, caller api.Caller, doomed []Doomed) error {
	name := doomed[0].Name
	h, sameHead, err := s.head(ctx, name)
	if err != nil || h.Latest == 0 {
		return err
	}
	if err := mustOwn(caller, h.Owner, name); err != nil {
		return err
	}
	prefix, lone := versionsOf(name), len(doomed) == 1 && doomed[0].Version != 0
	if lone {
		prefix = refKey(versionPrefix, doomed[0].Ref)
	}
	var spared int64 // the newest so far
	for e, err := range s.catalog.All(ctx, prefix, catalog.ListOptions{}) {
		if err != nil {
			return err
		}
		v, err := decodeVersion(e)
		if err != nil {
			return err
		}
		if v.Dropped {
			continue
		}
		if !slices.ContainsFunc(doomed, func(d Doomed) bool { return d.covers(v.Version) }) {
			spared = v.Version
			continue
		}
		if t.full = t.size > dropBytes || len(t.ops) > catalog.MaxOps/2; t.full {
			break
		}
		v.Dropped = true
		t.versions, t.conds, t.size = append(t.versions, v.Version), append(t.conds, e.Same()), t.size+len(e.Value)
		t.ops = append(t.ops, catalog.PutJSON(e.Key, v), catalog.Put(refKey(dropPrefix, v.Ref()), nil), catalog.Delete(expiryKey(v)))
		if v.Open {
			t.ops = append(t.ops, catalog.Delete(liveKey(v.Ingest.Writer)))
		}
		if v.Version == h.Latest {
			if h.Latest, h.Open = spared, false; lone {
				if h.Latest, err = s.previous(ctx, v.Ref()); err != nil {
					return err
				}
			}
		}
	}
	t.conds, t.ops = append(t.conds, sameHead), append(t.ops, catalog.PutJSON(sameHead.Key, h))
	return nil
}

// CanDrop returns what Drop would now remove, or its error.
func (s *Store) CanDrop(ctx context.Context, caller api.Caller, text string) (Doomed, error) {
	ref, err := signal.ParseRef(text)
	if err != nil {
		return Doomed{}, err
	}
	last, err := s.Describe(ctx, ref)
	if err != nil {
		return Doomed{}, err
	}
	h, _, err := s.head(ctx, ref.Name)
	return Doomed{ref, last.Version}, cmp.Or(err, mustOwn(caller, h.Owner, ref.Name))
}
