package upgrade

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// inference works out each lineage's record from an oldAccess. It makes no call, and always gives the same answers.
type inference struct {
	*oldAccess
	shelf *shelf.Shelf
	// mended is the log with entries for the older copies, and without the owners that their gifts put there by mistake.
	mended oldLog
	// newest has each lineage's newest version, and one that is kept if any is.
	newest shelf.Map[*oldVersion]
	// repeated has the different embargoes of each lineage that records hold.
	repeated shelf.Map[[]api.Embargo]
	// disowned has the lineages whose embargoes name an owner who may never have had them.
	disowned shelf.Map[bool]
	// copied has the names of which some copy was made.
	copied shelf.Map[bool]
	// doubts has the answers of doubtOfInput, by keyOf.
	doubts shelf.Map[string]

	// records are the answers, by lineage. Their Change is 1 if they belong in the log of changes.
	records shelf.Map[access.Record]
}

func infer(old *oldAccess, s *shelf.Shelf) *inference {
	in := &inference{
		oldAccess: old, shelf: s, mended: oldLog{shelf.NewMap[oldEntry](s)}, newest: shelf.NewMap[*oldVersion](s), repeated: shelf.NewMap[[]api.Embargo](s),
		disowned: shelf.NewMap[bool](s), copied: shelf.NewMap[bool](s), doubts: shelf.NewMap[string](s), records: shelf.NewMap[access.Record](s),
	}
	for lineage, e := range old.log.All() {
		in.mended.Set(lineage, e)
	}
	for _, v := range old.versions.All() {
		if other := in.newest.Get(v.Lineage); other == nil || v.Kept || !other.Kept {
			in.newest.Set(v.Lineage, v)
		}
		for _, e := range v.Embargoes {
			if !slices.Contains(in.repeated.Get(e.Signal), e) {
				in.repeated.Set(e.Signal, append(in.repeated.Get(e.Signal), e))
			}
		}
	}
	copies := in.olderCopies()
	for copied := range copies.All() {
		in.copied.Set(access.NameOf(sharedBy(copied)), true)
	}
	for _, names := range old.history.copiedFrom.All() {
		for _, name := range names {
			in.copied.Set(name, true)
		}
	}
	if !old.copiesLogged {
		for copied, recorded := range copies.All() {
			in.logCopy(copied, recorded)
		}
		in.undoGifts()
		in.bindResults(copies)
	}
	in.recordAll()
	return in
}

// headLineage returns the lineage that has a name, or had it last. 0.3.0.dev0 could leave the head with that of a version which was dropped.
func (old *oldAccess) headLineage(name string) string {
	h := old.heads.Get(name)
	if latest := old.version(signal.Ref{Name: name, Version: h.Latest}); latest != nil {
		return latest.Lineage
	}
	return ownLineage(name, h.ID)
}

// ownerOf returns whose a lineage is, by the surest evidence but the log's, or "" if there is none.
func (in *inference) ownerOf(lineage string) string {
	v, name := in.newest.Get(lineage), access.NameOf(lineage)
	if v != nil && v.Kept {
		return v.Owner
	}
	for _, e := range in.repeated.Get(lineage) {
		if e.Changed.IsZero() && in.log.Get(lineage).Changed.IsZero() { // it has always been private, so a gift would have been a change
			return e.Owner
		}
	}
	h := in.heads.Get(name)
	// Such a head changed hands with any signal of its name, whichever lineage it had been left with.
	misled := h.Since == 0 && h.ID != "" && h.Last > 1 && in.history.givenTo.Get(name) != nil
	if lineage == in.headLineage(name) && !misled {
		return h.Owner
	}
	for _, former := range h.Former {
		if name+former.Suffix == lineage {
			return former.Owner
		}
	}
	return ""
}

// recorded returns the embargoes that records hold for a lineage. Its own version has the last word.
func (in *inference) recorded(lineage string) []api.Embargo {
	if v := in.newest.Get(lineage); v != nil {
		return v.Embargoes
	}
	return in.repeated.Get(lineage)
}

// olderCopies returns the embargoes that were recorded for each. One that has been deleted is known by its name's head, or by its results.
func (in *inference) olderCopies() shelf.Map[[]api.Embargo] {
	copies := shelf.NewMap[[]api.Embargo](in.shelf)
	for name := range in.heads.All() {
		for _, lineage := range in.lineagesOf(name) {
			if sharedBy(lineage) != "" {
				copies.Set(lineage, in.recorded(sharedBy(lineage)))
			}
		}
	}
	for _, v := range in.versions.All() {
		taken := slices.Clip(v.Sources)
		for _, input := range v.Inputs {
			if !slices.ContainsFunc(v.Sources, func(source string) bool { return access.NameOf(source) == input.Name }) {
				taken = append(taken, v.copiesBesideInputs(input)...)
			}
		}
		for _, lineage := range taken {
			if sharedBy(lineage) != "" {
				copies.Set(lineage, v.Embargoes)
			}
		}
	}
	for lineage, v := range in.newest.All() {
		if sharedBy(lineage) != "" {
			copies.Set(lineage, v.Embargoes)
		}
	}
	return copies
}

// lineagesOf returns those that a name's head remembers.
func (old *oldAccess) lineagesOf(name string) []string {
	lineages := []string{ownLineage(name, old.heads.Get(name).ID)}
	for _, former := range old.heads.Get(name).Former {
		lineages = append(lineages, name+former.Suffix)
	}
	return lineages
}

// logCopy gives an older copy an entry, in its original's family if the two are known to have one owner.
func (in *inference) logCopy(copied string, recorded []api.Embargo) {
	if _, logged := in.log.Lookup(copied); logged {
		return
	}
	original := sharedBy(copied)
	entry, kin := oldEntry{Embargo: in.log.present(copied, recorded)}, in.mended.Get(original)
	owner, originalOwner := in.ownerOf(copied), in.ownerOf(original)
	entry.Owner = cmp.Or(owner, entry.Owner, originalOwner)
	if originalOwner == "" && in.history.neverGiven(access.NameOf(copied), access.NameOf(original)) {
		originalOwner = owner
	}
	switch {
	case originalOwner != "" && originalOwner == entry.Owner:
		kin.Owner, kin.Family = originalOwner, cmp.Or(kin.Family, original)
		in.mended.Set(original, kin)
		entry.Family = kin.Family
	case originalOwner == "" && kin.Owner == entry.Owner:
		// A gift of the copy took the embargo that the two shared, and nothing says whether the original was given too.
		in.disowned.Set(original, true)
	}
	in.mended.Set(copied, entry)
}

// undoGifts takes an original's embargo from whoever was given a copy of it, even one of which only events are left.
// It also takes a public signal's from one who may have given that away.
func (in *inference) undoGifts() {
	receivers := shelf.NewMap[[]string](in.shelf) // by the original's name
	for name, users := range in.history.givenTo.All() {
		for _, original := range in.history.trail(name)[1:] {
			receivers.Set(original, append(receivers.Get(original), users...))
		}
	}
	for lineage, e := range in.log.All() {
		name := access.NameOf(lineage)
		unlogged := e.Project == "" && !e.Changed.IsZero() && (in.history.givenTo.Get(name) != nil || e.Changed.Before(in.history.oldest))
		if sharedBy(lineage) == "" && (unlogged || slices.Contains(receivers.Get(name), e.Owner)) {
			in.disowned.Set(lineage, true)
		}
	}
}

// bindResults logs, for each result's lineage, the older copies that were its inputs.
// If an input has been deleted, and so may have been a result of any copy, the result is given them all.
func (in *inference) bindResults(copies shelf.Map[[]api.Embargo]) {
	byOriginal := shelf.NewMap[[]string](in.shelf)
	for copied := range copies.All() {
		byOriginal.Set(sharedBy(copied), append(byOriginal.Get(sharedBy(copied)), copied))
	}
	for _, v := range in.versions.All() {
		for _, input := range v.Inputs {
			for _, named := range v.copiesNamed(input) {
				entry := in.mended.Get(v.Lineage)
				if _, exists := copies.Lookup(named); exists {
					entry.Copies = append(slices.Clip(entry.Copies), named)
				} else if in.version(input) == nil {
					entry.Copies = slices.Concat(entry.Copies, byOriginal.Get(sharedBy(named)))
				}
				if entry.Copies = slices.Compact(slices.Sorted(slices.Values(entry.Copies))); len(entry.Copies) > 0 {
					in.mended.Set(v.Lineage, entry)
				}
			}
		}
	}
}

// recordAll gives a record to every lineage of which anything is left.
func (in *inference) recordAll() {
	for _, v := range in.versions.All() {
		in.record(in.mended.binding(v)...)
	}
	for name := range in.heads.All() {
		in.record(in.lineagesOf(name)...)
	}
	for lineage := range in.mended.All() {
		in.record(lineage)
	}
}

func (in *inference) record(lineages ...string) {
	for _, lineage := range lineages {
		if in.records.Get(lineage).Known() || strings.Contains(lineage, ":") && IDOf(lineage) == lineage {
			continue
		}
		entry, logged := in.mended.Lookup(lineage)
		r := access.Record{Embargo: in.mended.present(lineage, in.recorded(lineage))}
		if r.Owner = cmp.Or(entry.Owner, r.Owner); in.disowned.Get(lineage) && entry.Family == "" {
			r.Owner = ""
		}
		r.Signal, r.Owner = IDOf(lineage), cmp.Or(in.ownerOf(lineage), r.Owner)
		if entry.Family != "" && r.Owner == entry.Owner {
			r.Family = access.FamilyOf(entry.Family, r.Owner)
		}
		if v := in.newest.Get(lineage); logged || r.Project != "" && v != nil && v.IsResult {
			r.Change = 1
		}
		in.records.Set(lineage, r)
	}
}
