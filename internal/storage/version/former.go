package version

import (
	"cmp"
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

// checkKnown refuses a dump's lineage if the name may have had it, and does not know its owner.
//
// Were it loaded as the old signal, anyone could take that one's results. Were it loaded as a new one, its owner would take a Set
// on it to cover those results, which may be stored or come back from their own dumps at any time.
func (h *Head) checkKnown(lineage string) error {
	if nameOf(lineage) != h.name || firstOf(lineage) > h.highest() || h.ownerOf(lineage) != "" {
		return nil
	}
	return errs.Conflict.Errorf("%s has forgotten whose the dumped signal was, since the name has been used again or the catalog restored: load it under another name, as a signal of its own, "+
		"or first have an administrator `set` the --owner and --project that it had, quoting its exact name, such as %s", h.name, exactName(lineage))
}

// firstOf returns the number of a lineage's first version, or 1 if it has none.
func firstOf(lineage string) int64 {
	first, _ := signal.ParseRef(lineage)
	return max(1, first.Version)
}

// exactName returns NAME@(FIRST), by which Set knows a lineage even if nothing is left to tie a version to it.
func exactName(lineage string) string {
	return nameOf(lineage) + "@(" + cmp.Or(sharedBy(lineage), lineage) + ")"
}

// parseSubject reads a Set's signal. For an exact name it also returns the lineage.
func parseSubject(text string) (ref signal.Ref, lineage string, _ error) {
	name, rest, exact := strings.Cut(text, "@(")
	if !exact || !strings.HasSuffix(rest, ")") {
		ref, err := signal.ParseRef(text)
		return ref, "", err
	}
	first, err := signal.ParseRef(sharedBy(text))
	lineage = OwnLineage(name, first.String())
	return signal.Ref{Name: name, Version: firstOf(lineage)}, lineage, cmp.Or(signal.CheckName(name), err)
}
