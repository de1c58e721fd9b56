package version

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A deleted signal's results go on following it, so it matters whose it was after another has taken its name.
// Anyone can write a dump, and so only the name's head is believed.

// formerOwner is whose a lineage is that has lost its name. A gift keeps it up to date.
type formerOwner struct {
	// Suffix is the lineage without the name.
	Suffix string `json:"of"`
	Owner  string `json:"by"`
}

// maxFormer is small, since a job commits the heads of all its results at once.
const maxFormer = 4

// lineage returns that of the last signal to have the name.
func (h *Head) lineage() string { return cmp.Or(h.Lineage, h.name) }

// noteOwner remembers whose an earlier lineage of the name is, and may forget another.
func (h *Head) noteOwner(lineage, owner string) {
	suffix := strings.TrimPrefix(lineage, h.name)
	others := slices.DeleteFunc(slices.Clone(h.Former), func(f formerOwner) bool { return f.Suffix == suffix })
	h.Former = append(others[max(0, len(others)+1-maxFormer):], formerOwner{suffix, owner})
}

// ownerOf returns whose one of the name's lineages is, or "" if that is forgotten.
func (h *Head) ownerOf(lineage string) string {
	if lineage == h.lineage() {
		return h.Owner
	}
	for _, f := range h.Former {
		if h.name+f.Suffix == lineage {
			return f.Owner
		}
	}
	return ""
}

// hasForgotten reports whether the name may have had a lineage, and does not know its owner.
func (h *Head) hasForgotten(lineage string) bool {
	return nameOf(lineage) == h.name && h.Last >= firstOf(lineage) && h.ownerOf(lineage) == ""
}

// firstOf returns the number of a lineage's first version, or 1 if it has none.
func firstOf(lineage string) int64 {
	first, _ := signal.ParseRef(lineage)
	return max(1, first.Version)
}

// A dump that is loaded under its own name, which has forgotten its owner, may or may not be that signal again. Its owner would take
// a Set on it to cover that signal's results. So the load is refused while any remain. If none do, it begins a lineage that is the old one's heir,
// and results that are loaded later are bound by both. An heir only ever adds an embargo.

// heirOwnedBy returns the lineage that an earlier such load gave a user, or "".
func (s *Store) heirOwnedBy(ctx context.Context, h Head, lineage, user string) (string, error) {
	if err := s.catchUpNow(ctx); err != nil {
		return "", err
	}
	for _, heir := range s.embargoes.heirs()[lineage] {
		if heir.Owner == user && cmp.Or(h.ownerOf(heir.Signal), user) == user {
			return heir.Signal, nil
		}
	}
	return "", nil
}

// heirs returns the entries of each lineage's heirs, in the order of their names.
func (log *embargoLog) heirs() map[string][]loggedEmbargo {
	heirs := map[string][]loggedEmbargo{}
	for _, logged := range log.byLineage.Range {
		if e := logged.(loggedEmbargo); e.HeirOf != "" {
			heirs[e.HeirOf] = append(heirs[e.HeirOf], e)
		}
	}
	for _, some := range heirs {
		slices.SortFunc(some, func(a, b loggedEmbargo) int { return cmp.Compare(a.Signal, b.Signal) })
	}
	return heirs
}

// checkReturn refuses such a load if anything still follows the dump's lineage.
func (s *Store) checkReturn(ctx context.Context, r *Record) error {
	if err := cmp.Or(s.logOlderCopies(ctx), s.catchUpNow(ctx)); err != nil {
		return err
	}
	family := s.embargoes.family(s.embargoes.entry(r.Lineage).Family)
	for other, err := range s.Records(ctx, "") {
		if err != nil {
			return err
		}
		follows := slices.ContainsFunc(s.embargoes.binding(other), func(lineage string) bool {
			return lineage == r.Lineage || slices.ContainsFunc(family, func(kin loggedEmbargo) bool { return kin.Signal == lineage })
		})
		if follows && (!other.Dropped || other.InTrash) {
			return errs.Conflict.Errorf("%s follows the embargo of the signal that was dumped, whose name has been used again and whose owner is forgotten: load it under another name, as a signal of its own, "+
				"or first have an administrator `set` the --owner and --project of that signal's first version, such as %s", other.Ref(), signal.Ref{Name: r.Name, Version: firstOf(r.Lineage)})
		}
	}
	return nil
}

// logHeir returns the changes to the log that make a loaded record's lineage the heir of another.
func (s *Store) logHeir(ctx context.Context, r *Record, own api.Access, of string) (catalog.Cond, []catalog.Op, error) {
	edit, err := s.editLog(ctx)
	if err != nil {
		return catalog.Cond{}, nil, err
	}
	edit.put(loggedEmbargo{Embargo: api.Embargo{Signal: r.Lineage, Owner: r.Owner, Access: own}, HeirOf: of})
	return edit.end.Same(), edit.ops(), nil
}

// withHeirs returns the sources of a loaded result and their heirs, but for any heir that is known by now to be another user's.
func (s *Store) withHeirs(ctx context.Context, sources []string) ([]string, error) {
	if len(sources) == 0 {
		return nil, nil
	} else if err := s.catchUpNow(ctx); err != nil {
		return nil, err
	}
	heirs, sources := s.embargoes.heirs(), slices.Clone(sources)
	for i := 0; i < len(sources); i++ { // an heir may have heirs
		for _, heir := range heirs[sources[i]] {
			owner, err := s.ownerOf(ctx, sources[i])
			if err != nil {
				return nil, err
			}
			if (owner == "" || owner == heir.Owner) && !slices.Contains(sources, heir.Signal) {
				sources = append(sources, heir.Signal)
			}
		}
	}
	return sources, nil
}
