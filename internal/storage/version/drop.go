package version

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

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
		return s.Catalog.LongOutcome(ctx, dropped)
	})
	return dropped, err
}

// DropTogether makes any number of drops, all or none, and some other changes with them. What has already gone is passed over.
func (s *Store) DropTogether(ctx context.Context, caller api.Caller, all []Doomed, with ...catalog.Op) error {
	return s.dropAll(ctx, caller, all, func(*dropping) ([]catalog.Op, error) { return with, nil })
}

// finishDrop returns the changes to commit with a plan that is complete.
type finishDrop func(*dropping) ([]catalog.Op, error)

// dropAll makes some drops, in one transaction if they fit.
func (s *Store) dropAll(ctx context.Context, caller api.Caller, all []Doomed, finish finishDrop) error {
	names := byName(all)
	return UntilSettled(ctx, func() error {
		var small smallDrop
		t := s.newDropping(caller, &small)
		if err := t.plan(ctx, names...); errors.Is(err, errTooLarge) {
			return s.dropInSteps(ctx, caller, names, finish)
		} else if err != nil {
			return err
		}
		with, err := finish(t)
		if err != nil || len(t.versions) == 0 {
			return err
		}
		return small.commit(ctx, s, append(t.refund(), with...))
	})
}

// condemn returns the changes that drop a version for good.
func (v *Record) condemn() []catalog.Op {
	ops := []catalog.Op{catalog.Put(RefKey(dropPrefix, v.Ref()), nil)}
	if v.InTrash {
		ops = append(ops, catalog.Delete(trashKey(v)))
	} else if !v.Expires.IsZero() {
		ops = append(ops, catalog.Delete(expiryKey(v)))
	}
	if v.InTrash || v.Ingest != nil { // a large drop may have listed it there, and then been abandoned
		ops = append(ops, catalog.Delete(RefKey(trashedPrefix, v.Ref())))
	}
	v.Dropped, v.InTrash = true, false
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
	d, trial := Doomed{Ref: ref, Purge: purge, Seen: catalog.ReadsAt(ctx)}, s.newDropping(caller, trialDrop{})
	if err := trial.plan(ctx, []Doomed{d}); err != nil || len(trial.versions) == 0 {
		return Doomed{}, false, cmp.Or(err, NotFound(ref))
	}
	d.Through = trial.last
	return d, trial.live && trial.trashed, nil
}
