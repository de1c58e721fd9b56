package version

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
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
	Through int64 `json:"through,omitempty"`
	// Purge passes over the trash, and also takes the versions that are there already.
	Purge bool `json:"purge,omitempty"`
	// Seen is the revision at which the caller looked, as for Record.UnchangedSince.
	Seen int64 `json:"-"`

	expired bool
}

func (d Doomed) covers(version int64) bool {
	return (d.Version == 0 || d.Version == version) && (d.Through == 0 || version <= d.Through)
}

// byName groups some drops, in order of name.
func byName(all []Doomed) (groups [][]Doomed) {
	names := map[string][]Doomed{}
	for _, d := range all {
		names[d.Name] = append(names[d.Name], d)
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		groups = append(groups, names[name])
	}
	return groups
}

// Drop removes a version, or every version of a name, as Doomed describes. They vanish
// at once, but their files stay until the readers and jobs that have them open are done.
// Recordings go to the trash. It refuses to take what has changed since catalog.Seen.
func (s *Store) Drop(ctx context.Context, caller api.Caller, text string, through int64) (api.Dropped, error) {
	return s.drop(ctx, caller, text, Doomed{Through: through})
}

// Purge is Drop without the trash.
func (s *Store) Purge(ctx context.Context, caller api.Caller, text string, through int64) (api.Dropped, error) {
	return s.drop(ctx, caller, text, Doomed{Through: through, Purge: true})
}

func (s *Store) drop(ctx context.Context, caller api.Caller, text string, d Doomed) (dropped api.Dropped, err error) {
	if d.Ref, err = signal.ParseRef(text); err != nil {
		return dropped, err
	}
	d.Seen = catalog.Seen(ctx)
	err = s.dropAll(ctx, caller, []Doomed{d}, func(t *dropping) ([]catalog.Op, error) {
		if dropped = (api.Dropped{Name: d.Name, Versions: t.versions, TrashUntil: t.until}); len(t.versions) == 0 {
			return nil, NotFound(d.Ref)
		}
		return catalog.Outcome(ctx, dropped), nil
	})
	return dropped, err
}

// DropTogether makes any number of drops, all or none, and some other changes with them. What has already gone is passed over.
func (s *Store) DropTogether(ctx context.Context, caller api.Caller, all []Doomed, with ...catalog.Op) error {
	return s.dropAll(ctx, caller, all, func(*dropping) ([]catalog.Op, error) { return with, nil })
}

// dropAll plans some drops, and commits them with the changes that planned returns.
func (s *Store) dropAll(ctx context.Context, caller api.Caller, all []Doomed, planned func(*dropping) ([]catalog.Op, error)) error {
	names := byName(all)
	return UntilSettled(ctx, func() error {
		reprieve, err := s.Catalog.Get(ctx, reprieveKey)
		if err != nil {
			return err
		}
		t := &dropping{Store: s, caller: caller}
		for i := range names {
			if err := t.addFirst(ctx, names[i:]); err != nil {
				return err
			}
		}
		with, err := planned(t)
		switch {
		case err != nil || len(t.versions) == 0:
			return err
		case t.full:
			return t.commitInParts(ctx, reprieve, with)
		}
		return t.commit(ctx, nil, with)
	})
}

// dropping is a plan of drops, with a transaction for as many of them as fit in one.
type dropping struct {
	*Store
	caller api.Caller
	ahead  map[string]glance // by name

	versions []int64
	until    time.Time      // when its recordings leave the trash; zero if it puts none there
	bounded  []Doomed       // the drops, each with a Through
	open     []catalog.Cond // hold while those that are open ingests have not closed
	live     bool           // some are not in the trash
	trashed  bool           // some that the drops name are, whether or not they are taken

	conds []catalog.Cond
	ops   []catalog.Op
	heads []Head // of the names that keep their latest version
	size  int
	full  bool // some versions did not fit
}

// add takes all the drops of one name. It goes oldest first, so that the name never falls back to an old version.
func (t *dropping) add(ctx context.Context, doomed []Doomed) error {
	name := doomed[0].Name
	h, records, err := t.read(ctx, doomed)
	if err != nil || h.Last == 0 {
		return err
	}
	byNumber := map[int64][]Doomed{}
	for _, d := range doomed {
		d.Through = min(cmp.Or(d.Through, h.Last), h.Last)
		byNumber[d.Version], t.bounded = append(byNumber[d.Version], d), append(t.bounded, d)
	}
	planned, written, latest := len(t.versions), len(t.ops), h.Latest
	var denied error   // for a version in the trash, which may be a former owner's
	var spared *Record // the newest so far
	for e, err := range records {
		if err != nil {
			return err
		}
		v, err := decode(e)
		if err != nil {
			return err
		}
		covering := slices.DeleteFunc(slices.Concat(byNumber[0], byNumber[v.Version]), func(d Doomed) bool { return !d.covers(v.Version) })
		purged := slices.ContainsFunc(covering, func(d Doomed) bool { return d.Purge })
		t.trashed = t.trashed || v.InTrash && len(covering) > 0
		switch {
		case v.Dropped && (!v.InTrash || !purged):
			continue
		case v.InTrash && !t.caller.Owns(v.Owner):
			denied = MustOwn(t.caller, v.Owner, v.Ref().String())
			continue
		case len(covering) == 0:
			spared = v
			continue
		case !v.InTrash && !t.caller.Owns(h.Owner):
			return MustOwn(t.caller, h.Owner, name)
		}
		for _, d := range covering {
			if err := v.UnchangedSince(d.Seen); err != nil {
				return err
			}
		}
		if err := t.take(ctx, v, e, purged, doomed[0].expired); err != nil {
			return err
		}
		if t.full || v.Version != h.Latest {
			continue
		}
		if isLone(doomed) && v.Version > 1 {
			if spared, err = t.previous(ctx, v.Ref()); err != nil {
				return err
			}
		}
		h.Latest, h.Open = 0, false
		if h.returnTo(cmp.Or(spared, v)); spared != nil {
			h.Latest = spared.Version
		}
	}
	if h.Latest != latest {
		t.conds, t.ops = append(t.conds, h.Same), append(t.ops, h.Put())
	} else if len(t.ops) > written {
		t.heads = append(t.heads, h)
	}
	if len(t.versions) == planned {
		return denied
	}
	return nil
}

// commit makes the plan's transaction, with some further conditions and changes. A name that keeps its latest
// version may have gained others during the planning, as a growing recording does all the time, and that is no race.
func (t *dropping) commit(ctx context.Context, conds []catalog.Cond, ops []catalog.Op) error {
	keys := make([]string, len(t.heads))
	for i, h := range t.heads {
		keys[i] = h.Same.Key
	}
	if len(keys) > 0 {
		entries, err := t.Catalog.GetMany(ctx, keys...)
		if err != nil {
			return err
		}
		for i, e := range entries {
			var now Head
			if err := e.Decode(&now); err != nil {
				return err
			} else if now.Latest != t.heads[i].Latest && now.Latest <= t.heads[i].Last {
				return ErrRaced
			}
			conds, ops = append(conds, e.Same()), append(ops, catalog.Put(e.Key, e.Value))
		}
	}
	return t.Commit(ctx, slices.Concat(t.conds, conds), slices.Concat(t.ops, ops)...)
}

// take adds one version, which was read as e, to the plan.
func (t *dropping) take(ctx context.Context, v *Record, e catalog.Entry, purged, expired bool) error {
	toTrash := !purged && v.Ingest != nil
	if toTrash && t.until.IsZero() {
		_, now, err := t.Clock.Bounds(ctx)
		if err != nil {
			return err
		}
		t.until = now.UTC().Add(trashTime)
	}
	t.versions, t.live = append(t.versions, v.Version), t.live || !v.InTrash
	if v.Open {
		t.open = append(t.open, e.Same())
	}
	if t.full = t.full || t.size > dropBytes || len(t.ops)+len(t.heads) > catalog.MaxOps/2; t.full {
		return nil
	}
	t.conds, t.size = append(t.conds, e.Same()), t.size+len(e.Value)
	if toTrash {
		v.Dropped, v.InTrash, v.Expires = true, true, t.until
		t.ops = append(t.ops, v.Put(), catalog.Put(trashKey(v), nil), catalog.Put(RefKey(trashedPrefix, v.Ref()), nil))
	} else {
		t.ops = append(t.ops, v.condemn()...)
	}
	action := "drop"
	if expired {
		action = "expire"
	} else if purged {
		action = "purge"
	}
	if t.ops = append(t.ops, event.OfSignal(ctx, action, v.Ref(), "owner "+v.Owner)); v.Open {
		t.ops = append(t.ops, catalog.Delete(LiveKey(v.Ingest.Writer)))
	}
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

// CanDrop returns what Drop or Purge would remove at the revision that ctx reads, or its error.
// mixed says that some of it is outside the trash, while text also names something in the trash, whoever owns that.
func (s *Store) CanDrop(ctx context.Context, caller api.Caller, text string, purge bool) (_ Doomed, mixed bool, _ error) {
	ref, err := signal.ParseRef(text)
	if err != nil {
		return Doomed{}, false, err
	}
	trial := dropping{Store: s, caller: caller}
	if err := trial.add(ctx, []Doomed{{Ref: ref, Purge: purge, Seen: catalog.ReadsAt(ctx)}}); err != nil || len(trial.versions) == 0 {
		return Doomed{}, false, cmp.Or(err, NotFound(ref))
	}
	return trial.bounded[0], trial.live && trial.trashed, nil
}
