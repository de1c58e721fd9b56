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
	own, old := t.ref.String(), t.ref.Name // a lineage that began in format 1 is just a name
	switch {
	case t.exact != "":
		return t.exact, t.checkFirst()
	case t.ref.Version == 0, t.head.Since != 0 && t.ref.Version >= t.head.Since:
		return t.head.lineage(), nil
	case t.head.ownerOf(own) != "":
		return own, nil
	}
	left, err := t.tracesOf(ctx, t.ref, t.head)
	if err != nil {
		return "", err
	}
	var lineage string
	switch {
	case slices.Contains(left.lineages, own): // this comes first, so that no loaded result can hide a signal's first version
		lineage = own
	case left.untold && t.ref.Version > 1:
		return "", errs.Invalid.Errorf("%s has been deleted, and release 0.2.0 did not record which other versions were of the same signal: give %s@1, which stands for all that had the name before it was taken again, or change the results themselves", t.ref, t.ref.Name)
	case left.taken != "":
		lineage = left.taken
	case t.ref.Version == 1 && slices.Contains(left.lineages, old):
		lineage = old
	case len(left.lineages) == 0 || t.embargoes.entry(own).number != 0:
		lineage = own
	default:
		other := left.lineages[len(left.lineages)-1]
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

// traces are what remains to show which lineage a deleted version was in.
type traces struct {
	// lineages are those that began under its name and no later than it, oldest first.
	lineages []string
	// taken is its own, if a result that was made from it shows that.
	taken string
	// untold is set if a result marks it so.
	untold bool
}

// tracesOf reads every record, the log's families, and the head of the version's name.
func (s *Store) tracesOf(ctx context.Context, ref signal.Ref, h Head) (left traces, _ error) {
	began := map[string]int64{}
	consider := func(lineage string) bool {
		first, err := signal.ParseRef(lineage)
		if nameOf(lineage) != ref.Name || first.Version > ref.Version || err != nil && sharedBy(lineage) == "" {
			return false
		}
		began[lineage] = first.Version
		return true
	}
	for r, err := range s.Records(ctx, "") {
		if err != nil {
			return left, err
		}
		left.untold = left.untold || slices.Contains(r.Sources, untold(ref))
		isInput := slices.Contains(r.inputs(), ref)
		for i, lineage := range s.embargoes.binding(r) {
			// A chain of jobs may have passed through the name before. The record's own lineage comes first, and is no input's.
			if consider(lineage) && isInput && i > 0 && (left.taken == "" || began[lineage] > began[left.taken]) {
				left.taken = lineage
			}
		}
	}
	for _, logged := range s.embargoes.byLineage.Range { // a copy does not name its original's
		if e := logged.(loggedEmbargo); e.Family != "" && sharedBy(e.Signal) == "" {
			consider(e.Signal)
		}
	}
	consider(h.lineage())
	for _, f := range h.Former {
		consider(h.name + f.Suffix)
	}
	left.lineages = slices.SortedFunc(maps.Keys(began), func(a, b string) int { return cmp.Compare(began[a], began[b]) })
	return left, nil
}

// embargoHolder returns whose a deleted lineage is, if it has been private from the start and a result repeats that embargo, or else "".
// Call it only if the log has no change to the lineage. A gift would be one, so this is surer than a head that an earlier release wrote.
func (s *Store) embargoHolder(ctx context.Context, lineage string) (string, error) {
	for r, err := range s.Records(ctx, "") {
		if err != nil {
			return "", err
		}
		for _, e := range r.Embargoes {
			if e.Signal == lineage && e.Changed.IsZero() {
				return e.Owner, nil
			}
		}
	}
	return "", nil
}
