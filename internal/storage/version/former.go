package version

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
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

// checkReturn refuses a load under its dump's own name if it may or may not be that signal again, and anything still follows that signal.
// Its owner would take a Set on what they had loaded to cover those too.
func (s *Store) checkReturn(ctx context.Context, h Head, r *Record) error {
	first, _ := signal.ParseRef(r.Lineage) // it may have no number
	if nameOf(r.Lineage) != r.Name || h.Last < max(1, first.Version) || h.ownerOf(r.Lineage) != "" {
		return nil
	}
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
				"or first have an administrator `set` the --owner and --project of that signal's first version, such as %s", other.Ref(), signal.Ref{Name: r.Name, Version: max(1, first.Version)})
		}
	}
	return nil
}
