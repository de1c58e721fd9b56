package version

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// dropBytes bounds the records that one transaction of a drop rewrites.
const dropBytes = 1 << 20

// Doomed is a version to drop, or with no number every version of a name. If
// Through is not 0, later versions are spared, so that a request which is
// repeated or delayed can't drop what was made after it.
type Doomed struct {
	signal.Ref
	Through int64
	// Purge passes over the trash, and also takes the versions that are there already.
	Purge bool
	// Seen is as for UndropSeen.
	Seen int64

	expired bool
}

// errChanged refuses a request that may have been overtaken by its opposite. A client that is still there asks again.
func errChanged(ref signal.Ref) error {
	return errs.Conflict.Errorf("%s has changed since this request was made: make it again", ref)
}

func (d Doomed) covers(version int64) bool {
	return (d.Version == 0 || d.Version == version) && (d.Through == 0 || version <= d.Through)
}

// Drop removes a version, or every version of a name, as Doomed describes. They vanish
// at once, but their files stay until the readers and jobs that have them open are done.
// Recordings go to the trash.
func (s *Store) Drop(ctx context.Context, caller api.Caller, text string, through int64) (api.Dropped, error) {
	return s.DropSeen(ctx, caller, text, through, 0)
}

// DropSeen is Drop for a request that may arrive late, as UndropSeen describes.
func (s *Store) DropSeen(ctx context.Context, caller api.Caller, text string, through, seen int64) (api.Dropped, error) {
	return s.drop(ctx, caller, text, Doomed{Through: through, Seen: seen})
}

// Purge is Drop without the trash.
func (s *Store) Purge(ctx context.Context, caller api.Caller, text string, through int64) (api.Dropped, error) {
	return s.drop(ctx, caller, text, Doomed{Through: through, Purge: true})
}

func (s *Store) drop(ctx context.Context, caller api.Caller, text string, d Doomed) (api.Dropped, error) {
	ref, err := signal.ParseRef(text)
	d.Ref = ref
	dropped := api.Dropped{Name: ref.Name}
	for more := true; more && err == nil; {
		err = UntilSettled(ctx, func() (err error) {
			var some api.Dropped
			if some, more, err = s.dropSome(ctx, caller, d); err == nil {
				dropped.Versions = append(dropped.Versions, some.Versions...)
				dropped.TrashUntil = cmp.Or(dropped.TrashUntil, some.TrashUntil)
			}
			return err
		})
	}
	if err == nil && len(dropped.Versions) == 0 {
		err = NotFound(ref)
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
		err := UntilSettled(ctx, func() error {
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

func (s *Store) dropSome(ctx context.Context, caller api.Caller, d Doomed) (_ api.Dropped, more bool, err error) {
	var t dropping
	if err := t.add(ctx, s, caller, []Doomed{d}); err != nil {
		return api.Dropped{}, false, err
	}
	return api.Dropped{Versions: t.versions, TrashUntil: t.until}, t.full, t.commit(ctx, s)
}

// dropping is one transaction of drops.
type dropping struct {
	conds    []catalog.Cond
	ops      []catalog.Op
	size     int
	versions []int64
	until    time.Time // when its recordings leave the trash; zero if it puts none there
	full     bool      // some versions did not fit
}

func (t *dropping) commit(ctx context.Context, s *Store) error {
	if len(t.versions) == 0 {
		return nil
	}
	return s.Commit(ctx, t.conds, t.ops...)
}

// add takes all the drops of one name. It goes oldest first, so that the name never falls back to an old version.
func (t *dropping) add(ctx context.Context, s *Store, caller api.Caller, doomed []Doomed) error {
	name := doomed[0].Name
	h, err := s.Head(ctx, name)
	if err != nil {
		return err
	}
	before := len(t.versions)
	var denied error // for a version in the trash, which may be a former owner's
	prefix, lone := versionsOf(name), len(doomed) == 1 && doomed[0].Version != 0
	if lone {
		prefix = RefKey(RecordPrefix, doomed[0].Ref)
	}
	var spared int64 // the newest so far
	for e, err := range s.Catalog.All(ctx, prefix, catalog.ListOptions{}) {
		if err != nil {
			return err
		}
		v, err := decode(e)
		if err != nil {
			return err
		}
		purged := slices.ContainsFunc(doomed, func(d Doomed) bool { return d.Purge && d.covers(v.Version) })
		switch {
		case v.Dropped && (!v.InTrash || !purged):
			continue
		case v.InTrash && !caller.Owns(v.Owner):
			denied = MustOwn(caller, v.Owner, v.Ref().String())
			continue
		case !slices.ContainsFunc(doomed, func(d Doomed) bool { return d.covers(v.Version) }):
			spared = v.Version
			continue
		case !v.InTrash && !caller.Owns(h.Owner):
			return MustOwn(caller, h.Owner, name)
		case slices.ContainsFunc(doomed, func(d Doomed) bool { return d.Seen != 0 && e.Rev > d.Seen }):
			return errChanged(v.Ref())
		}
		if t.full = t.size > dropBytes || len(t.ops) > catalog.MaxOps/2; t.full {
			break
		}
		t.versions, t.conds, t.size = append(t.versions, v.Version), append(t.conds, e.Same()), t.size+len(e.Value)
		action := "drop"
		if doomed[0].expired {
			action = "expire"
		} else if purged {
			action = "purge"
		}
		if purged || v.Ingest == nil {
			t.ops = append(t.ops, v.condemn()...)
		} else if err := t.trash(ctx, s, v); err != nil {
			return err
		}
		t.ops = append(t.ops, event.OfSignal(ctx, action, v.Ref(), "owner "+v.Owner))
		if v.Open {
			t.ops = append(t.ops, catalog.Delete(LiveKey(v.Ingest.Writer)))
		}
		if v.Version == h.Latest {
			if h.Latest, h.Open = spared, false; lone {
				if h.Latest, err = s.previous(ctx, v.Ref()); err != nil {
					return err
				}
			}
		}
	}
	if len(t.versions) == before {
		return denied
	}
	t.conds, t.ops = append(t.conds, h.Same), append(t.ops, h.Put())
	return nil
}

// condemn returns the changes that drop a version for good.
func (v *Record) condemn() []catalog.Op {
	timer := expiryKey(v)
	if v.InTrash {
		timer = trashKey(v)
	}
	v.Dropped, v.InTrash = true, false
	ops := []catalog.Op{catalog.Put(RefKey(dropPrefix, v.Ref()), nil), catalog.Delete(timer), catalog.Delete(RefKey(trashedPrefix, v.Ref()))}
	if v.Charge.Bytes > 0 {
		ops, v.Charge = append(ops, v.Charge.enter(-v.Charge.Bytes)), Charge{}
	}
	return append(ops, v.Put())
}

func (t *dropping) trash(ctx context.Context, s *Store, v *Record) error {
	if t.until.IsZero() {
		_, now, err := s.Clock.Bounds(ctx)
		if err != nil {
			return err
		}
		t.until = now.UTC().Add(trashTime)
	}
	v.Dropped, v.InTrash, v.Expires = true, true, t.until
	t.ops = append(t.ops, v.Put(), catalog.Put(trashKey(v), nil), catalog.Put(RefKey(trashedPrefix, v.Ref()), nil))
	return nil
}

// CanDrop returns what Drop or Purge would now remove, or its error.
func (s *Store) CanDrop(ctx context.Context, caller api.Caller, text string, purge bool) (Doomed, error) {
	ref, err := signal.ParseRef(text)
	if err != nil {
		return Doomed{}, err
	}
	h, err := s.Head(ctx, ref.Name)
	if err != nil {
		return Doomed{}, err
	}
	d := Doomed{Ref: ref, Through: h.Last, Purge: purge}
	var trial dropping
	if err := trial.add(ctx, s, caller, []Doomed{d}); err != nil || len(trial.versions) == 0 || h.Last == 0 {
		return Doomed{}, cmp.Or(err, NotFound(ref))
	}
	return d, nil
}
