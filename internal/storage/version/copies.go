package version

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A copy from the trash or lost+found begins a lineage of its own, so it and its results are bound by no embargo but their owners'.
// It joins its original's family, which is a mark on their entries in the log. Set gives the whole of a family the same access.
//
// Invariant: a family's lineages have one owner. A copy joins only its owner's, and a lineage that is given away leaves.

// setGivesWay is the longest that Set waits for a copy which keeps losing to others.
const setGivesWay = 3 * time.Second

// PublishCopy is Publish for a record that was another version's, and is to be the first of a copy under a name that h has just taken.
// If a Set commits first, only the copy's embargo is worked out again. ops is called before each try.
func (w *Mover) PublishCopy(ctx context.Context, v *Record, h Head, conds []catalog.Cond, ops func() []catalog.Op) error {
	s, source := w.store, *v
	if err := s.logOlderCopies(ctx); err != nil {
		return err
	}
	v.Original = cmp.Or(v.Original, v.lineage())
	v.Name, v.Version, v.Maker, v.Lineage = h.name, h.Latest, "", h.Lineage
	v.StandApart()
	if _, err := s.bindCopy(ctx, v, &source); err != nil { // for its top page
		return err
	}
	page, same, rest, err := w.finish(ctx, v)
	if err != nil {
		return err
	}
	return w.commitBy(ctx, page, func(own []catalog.Cond) error {
		var outcome error
		err := s.untilLetThrough(ctx, copyingPrefix, func() error {
			edit, err := s.bindCopy(ctx, v, &source)
			if err != nil {
				return err
			}
			//guard:copy-head h.Same
			//guard:copy-log edit.end.Same()
			outcome = s.Commit(ctx, slices.Concat(conds, same, own, []catalog.Cond{h.Same, edit.end.Same()}), slices.Concat(ops(), rest, edit.ops(), []catalog.Op{h.Put().IfRoom(), v.Put()})...)
			if !errors.Is(outcome, ErrRaced) {
				return nil
			}
			if end, err := s.Catalog.Get(ctx, lastEmbargoKey); err != nil || end.Rev == edit.end.Rev {
				return err // it lost to something else
			}
			return ErrRaced
		})
		return cmp.Or(err, outcome)
	})
}

// bindCopy gives a copy the embargoes that its source has now, and returns the changes to the log that go with that.
func (s *Store) bindCopy(ctx context.Context, copied, r *Record) (*logEdit, error) {
	edit, err := s.editLog(ctx)
	if err != nil {
		return nil, err
	}
	source := edit.entry(r.lineage())
	own := loggedEmbargo{Embargo: s.embargoes.present(r.lineage(), r.Embargoes), Copies: source.Copies}
	if paged := s.embargoes.present(copied.Lineage, copied.Embargoes); paged.Changed.After(own.Changed) { // the log must overrule the top page
		own.Changed = paged.Changed
	}
	own.Signal, own.Owner, own.Changed = copied.Lineage, r.Owner, s.after(own.Changed)
	if source.number == 0 && r.Original != "" { // a restore has forgotten this copy, whose results still name it
		owner, err := s.ownerOf(ctx, r.Original)
		if err != nil {
			return nil, err
		}
		source.Owner = r.Owner
		joinFamily(edit, source, r.Original, owner)
	}
	owner, err := s.ownerOf(ctx, source.Signal)
	if err != nil {
		return nil, err
	}
	joinFamily(edit, own, source.Signal, cmp.Or(owner, source.Owner, r.Owner))
	if own = edit.entry(own.Signal); own.Family == "" { // it is from lost+found, and its original has been given away
		own.Access = api.Access{Project: foundProject}
		edit.put(own)
	}
	copied.Embargoes = append(slices.Clip(r.Embargoes), own.Embargo)
	s.embargoes.apply(copied)
	return edit, nil
}

// joinFamily logs a copy's entry, in the family of its original if that is known to be the same user's. owner is whose the original is, or "" if the log alone may know.
func joinFamily(edit *logEdit, copied loggedEmbargo, original, owner string) {
	// The original's access stays as it is. While its entry has no time of change, its records have the last word.
	kin := edit.entry(original)
	was, family := kin, copied.Signal
	if kin.number == 0 { // so that those of one owner meet, in whatever order they come back from lost+found
		family = original + " of " + copied.Owner
	}
	if owner != "" && owner != kin.Owner {
		kin.Owner, kin.Family = owner, ""
	}
	switch {
	case copied.Owner == "":
	case kin.Owner == copied.Owner:
		kin.Family = cmp.Or(kin.Family, family)
		copied.Family = kin.Family
	case kin.Owner == "":
		copied.Family = family
	}
	if kin.Owner != was.Owner || kin.Family != was.Family {
		edit.put(kin)
	}
	edit.put(copied)
}

// nameOf returns the name under which a lineage began.
func nameOf(lineage string) string {
	name, _, _ := strings.Cut(lineage, "@")
	return name
}

// ownerOf returns who has a lineage, or "" if its versions have gone and its name has forgotten it.
func (s *Store) ownerOf(ctx context.Context, lineage string) (string, error) {
	h, err := s.mendedHead(ctx, nameOf(lineage))
	if owner := h.ownerOf(lineage); err != nil || owner != "" {
		return owner, err
	}
	for r, err := range s.Records(ctx, h.name) {
		if err != nil {
			return "", err
		} else if r.lineage() == lineage && (!r.Dropped || r.InTrash) {
			return r.Owner, nil
		}
	}
	return "", nil
}

// family returns the entries of a family's lineages.
func (log *embargoLog) family(family string) (members []loggedEmbargo) {
	if family == "" {
		return nil
	}
	for _, logged := range log.byLineage.Range {
		if e := logged.(loggedEmbargo); e.Family == family {
			members = append(members, e)
		}
	}
	return members
}
