package version

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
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
	others := h.formerWithout(lineage)
	h.Former = append(others[max(0, len(others)+1-maxFormer):], formerOwner{strings.TrimPrefix(lineage, h.name), owner})
}

func (h *Head) formerWithout(lineage string) []formerOwner {
	return slices.DeleteFunc(slices.Clone(h.Former), func(f formerOwner) bool { return h.name+f.Suffix == lineage })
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

// recall is the part of Set that is only for the exact name of a lineage whose owner is forgotten. entry is its new one.
//
// The request's project and date come from a dump or the events, and neither shows a Set on another of the family.
// So it may not open to anyone what is private now.
func (t *setting) recall(ctx context.Context, entry loggedEmbargo, was api.Embargo) error {
	original := sharedBy(entry.Signal)
	if original != "" && entry.number == 0 && t.request.Owner != "" { // logOlderCopies found no trace of this copy
		owner, err := t.ownerOf(ctx, original)
		if err != nil {
			return err
		}
		joinFamily(t.edit, entry, original, owner)
	}
	if t.request.Project == nil && t.request.PublicFrom == nil {
		return nil
	}
	family := t.edit.entry(entry.Signal).Family
	members, present := t.embargoes.family(family), []api.Embargo{was}
	if kin := t.edit.entry(original); family != "" && kin.Family == family { // it may have joined only now
		members = append(members, kin)
	}
	for _, kin := range members {
		recorded, _, err := t.embargoOf(ctx, kin.Signal)
		if err != nil {
			return err
		}
		present = append(append(present, kin.Embargo), recorded...)
	}
	for _, e := range present {
		if e.Project != "" && (e.Project != entry.Project || e.Outlasts(entry.Access)) {
			return errs.Conflict.Errorf("%s, or a signal that shares its terms, is now %s, and this would open it to others: "+
				"give --owner with that project and date, or alone if a `set` gave them", t.request.Signal, e.Access)
		}
	}
	return nil
}

// checkFirst refuses an exact name whose number is known not to have begun a lineage, since nothing would follow it.
func (t *setting) checkFirst() error {
	if t.exact != t.ref.String() || t.head.ownerOf(t.exact) != "" {
		return nil
	}
	inLast := t.head.Since != 0 && t.head.Since <= t.ref.Version && t.ref.Version <= t.head.Last
	if inLast || slices.ContainsFunc(t.versions, func(v *Version) bool { return v.Version == t.ref.Version && v.lineage() != t.exact }) {
		return errs.NotFound.Errorf("no signal has the exact name %s: give %s", t.request.Signal, t.ref)
	}
	return nil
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
