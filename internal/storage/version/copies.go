package version

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// A copy from the trash or lost+found shares its original's lineage, and so its embargo, while the two have one owner.
// When Set gives either to another, or finds that they differ in owner, the copy parts: it goes on as a lineage of its own.

// CopyAs makes a record, which was another version's, the first of a copy under a name that h has just taken.
func (r *Record) CopyAs(h *Head) {
	r.Lineage, r.Copy = r.lineage(), h.Lineage
	r.Name, r.Version, r.Maker, h.Lineage = h.name, h.Latest, "", r.Lineage
	r.StandApart()
}

// nameOf returns the name under which a lineage began.
func nameOf(lineage string) string {
	name, _, _ := strings.Cut(lineage, "@")
	return name
}

// isCopy reports whether a record shares its original's lineage. An earlier release left Copy empty.
func (r *Record) isCopy() bool {
	return r.Copy != r.lineage() && (r.Copy != "" || nameOf(r.lineage()) != r.Name)
}

// Parted returns the lineage of a copy that has parted, which its top page may lack, or else "".
func (r *Record) Parted() string {
	if r.Copy != r.Lineage {
		return ""
	}
	return r.Copy
}

// Part gives a copy a lineage of its own, whose embargo must be in the log.
func (r *Record) Part(lineage string) {
	shared := r.lineage()
	r.Embargoes = slices.DeleteFunc(slices.Clone(r.Embargoes), func(e api.Embargo) bool { return e.Signal == shared })
	r.Lineage, r.Copy = lineage, lineage
}

// ownerOfOriginal returns who has the versions with which a lineage began, or "" if they have gone.
func (s *Store) ownerOfOriginal(ctx context.Context, lineage string) (string, error) {
	for r, err := range s.Records(ctx, nameOf(lineage)) {
		if err != nil {
			return "", err
		} else if r.lineage() == lineage && !r.isCopy() && (!r.Dropped || r.InTrash) {
			return r.Owner, nil
		}
	}
	return "", nil
}

// findParting notes the copies that the request must part from their originals.
func (t *setting) findParting(ctx context.Context) error {
	t.parting = map[string]string{}
	for lineage, r := range t.newest {
		if !r.isCopy() {
			continue
		}
		original, err := t.ownerOfOriginal(ctx, lineage)
		if err != nil {
			return err
		}
		holder := cmp.Or(original, t.embargoes.present(lineage, r.Embargoes).Owner, t.subject.Owner)
		if holder == cmp.Or(t.request.Owner, t.subject.Owner) && !t.onlyParts {
			continue
		}
		first := slices.IndexFunc(t.versions, func(v *Version) bool { return v.lineage() == lineage })
		if first < 0 {
			return NotFound(t.ref)
		}
		t.parting[lineage] = cmp.Or(t.versions[first].Copy, t.versions[first].Ref().String())
	}
	return nil
}
