package version

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A copy from the trash or lost+found begins a lineage of its own, so it and its results are bound by no embargo but their owners'.
// It joins its original's family, which is a mark on their entries in the log. Set gives the whole of a family the same access.
//
// Invariant: a family's lineages have one owner. A copy joins only its owner's, and a lineage that is given away leaves.

// CopyAs makes a record, which was another version's, the first of a copy under a name that h has just taken.
// Commit it with the conditions and changes that are returned, and soon, since any Set defeats them.
func (s *Store) CopyAs(ctx context.Context, r *Record, h Head) ([]catalog.Cond, []catalog.Op, error) {
	if err := s.logOlderCopies(ctx); err != nil {
		return nil, nil, err
	}
	edit, err := s.editLog(ctx)
	if err != nil {
		return nil, nil, err
	}
	source := edit.entry(r.lineage())
	own := loggedEmbargo{Embargo: s.embargoes.present(r.lineage(), r.Embargoes), Copies: source.Copies}
	own.Signal, own.Owner, own.Changed = h.Lineage, r.Owner, s.after(own.Changed)
	if source.number == 0 && r.Original != "" { // a restore has forgotten this copy, whose results still name it
		source.Owner = r.Owner
		if err := s.joinFamily(ctx, edit, source, r.Original); err != nil {
			return nil, nil, err
		}
	}
	if err := s.joinFamily(ctx, edit, own, source.Signal); err != nil {
		return nil, nil, err
	}
	if own = edit.entry(own.Signal); own.Family == "" { // it is from lost+found, and its original has been given away
		own.Access = api.Access{Project: foundProject}
		edit.put(own)
	}
	r.Original = cmp.Or(r.Original, r.lineage())
	r.Name, r.Version, r.Maker, r.Lineage = h.name, h.Latest, "", h.Lineage
	r.Embargoes = append(slices.Clip(r.Embargoes), own.Embargo)
	r.StandApart()
	s.embargoes.apply(r)
	return []catalog.Cond{edit.end.Same()}, edit.ops(), nil
}

// joinFamily logs a copy's entry, in the family of its original unless that is another user's.
func (s *Store) joinFamily(ctx context.Context, edit *logEdit, copied loggedEmbargo, original string) error {
	kin := edit.entry(original)
	owner, err := s.ownerOf(ctx, original)
	if err != nil {
		return err
	}
	// The original's access stays as it is. While its entry has no time of change, its records have the last word.
	was := kin
	if kin.Owner = cmp.Or(owner, kin.Owner, copied.Owner); kin.Owner == copied.Owner {
		kin.Family = cmp.Or(kin.Family, copied.Signal)
		copied.Family = kin.Family
	}
	if kin.Owner != was.Owner || kin.Family != was.Family {
		edit.put(kin)
	}
	edit.put(copied)
	return nil
}

// nameOf returns the name under which a lineage began.
func nameOf(lineage string) string {
	name, _, _ := strings.Cut(lineage, "@")
	return name
}

// ownerOf returns who has a lineage, or "" if its versions have gone and its name has forgotten it.
func (s *Store) ownerOf(ctx context.Context, lineage string) (string, error) {
	h, err := s.Head(ctx, nameOf(lineage))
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
