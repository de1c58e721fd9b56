package version

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Set works on a deleted version, for the sake of its results. Nothing records which lineage that version was in, and a wrong guess
// would miss its results or change another signal's. So the lineage is taken from what remains, or the request is refused.

// EarlierHolder returns the sources that stand for a deleted version of format 1, whose name another recording took before the upgrade.
// Nothing shows which version its signal began with, so the name's first stands for all those signals.
func EarlierHolder(ref signal.Ref) []string {
	first := signal.Ref{Name: ref.Name, Version: 1}
	if ref == first {
		return []string{first.String()}
	}
	return []string{first.String(), untold(ref)}
}

// untold is a source that never has an embargo. It marks a version on which Set would reach too few results, or another signal's.
func untold(ref signal.Ref) string { return ref.String() + " of format 1" }

// lineageOfGone returns the lineage of the version that the request names, of which no record is left.
func (t *setting) lineageOfGone(ctx context.Context) (string, error) {
	last := t.head.lineage()
	first, _ := signal.ParseRef(last) // an older copy's has no number
	sinceFirst := t.ref.Version >= first.Version && t.ref.Version > t.head.Returned
	if t.ref.Version == 0 || first.Version != 0 && sinceFirst {
		return last, nil
	}
	named, taken, err := t.lineagesUpTo(ctx, t.ref)
	if err != nil {
		return "", err
	}
	own, old := t.ref.String(), t.ref.Name // a lineage that began in format 1 is just a name
	var lineage string
	switch {
	case taken != "":
		lineage = taken
	case slices.Contains(named, own):
		lineage = own
	case last == old && sinceFirst, t.ref.Version == 1 && slices.Contains(named, old):
		lineage = old
	case len(named) == 0 || t.embargoes.entry(own).number != 0:
		lineage = own
	default:
		other := named[len(named)-1]
		if other == old {
			other += "@1"
		}
		return "", errs.NotFound.Errorf("%s has been deleted, and nothing shows which signal it was: give that signal's first version, which may be %s, or a version that `info` shows as a result's input", t.ref, other)
	}
	// Format 1 gave one lineage to all that had a name in turn.
	if i := slices.IndexFunc(t.versions, func(v *Version) bool { return v.lineage() == old }); lineage == old && i >= 0 && t.versions[i].Version > t.ref.Version {
		return "", errs.Invalid.Errorf("%s has been deleted, and may have been another signal than %s, whose embargo its results follow: change that one, or the results themselves", t.ref, t.versions[i].Ref())
	}
	return lineage, nil
}

// lineagesUpTo reads every record, and the log's families, for the lineages that began under a version's name and no later than it, oldest first.
// taken is the version's own, if a result that was made from it shows that. It refuses a version that a result marks as untold.
func (s *Store) lineagesUpTo(ctx context.Context, ref signal.Ref) (named []string, taken string, _ error) {
	began := map[string]int64{}
	for r, err := range s.Records(ctx, "") {
		if err != nil {
			return nil, "", err
		}
		if slices.Contains(r.Sources, untold(ref)) {
			return nil, "", errs.Invalid.Errorf("%s has been deleted, and release 0.2.0 did not record which other versions were of the same signal: give %s@1, which stands for all that had the name before it was taken again, or change the results themselves", ref, ref.Name)
		}
		isInput := slices.Contains(r.inputs(), ref)
		for i, lineage := range s.embargoes.binding(r) {
			first, err := signal.ParseRef(lineage)
			if nameOf(lineage) != ref.Name || first.Version > ref.Version || err != nil && sharedBy(lineage) == "" {
				continue
			}
			// A chain of jobs may have passed through the name before. The record's own lineage comes first, and is no input's.
			if began[lineage] = first.Version; isInput && i > 0 && (taken == "" || first.Version > began[taken]) {
				taken = lineage
			}
		}
	}
	for _, logged := range s.embargoes.byLineage.Range { // a copy does not name its original's
		e := logged.(loggedEmbargo)
		if first, err := signal.ParseRef(e.Signal); err == nil && e.Family != "" && first.Name == ref.Name && first.Version <= ref.Version {
			began[e.Signal] = first.Version
		}
	}
	return slices.SortedFunc(maps.Keys(began), func(a, b string) int { return cmp.Compare(began[a], began[b]) }), taken, nil
}
