package upgrade

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// inference works out each lineage's record from an oldAccess. It makes no call, and always gives the same answers.
type inference struct {
	*oldAccess
	// mended is the log with entries for the older copies, and without the owners that their gifts put there by mistake.
	mended oldLog
	// newest has each lineage's newest version, and one that is kept if any is.
	newest map[string]*oldVersion
	// repeated has the different embargoes of each lineage that records hold.
	repeated map[string][]api.Embargo
	// disowned has the lineages whose embargoes name an owner who may never have had them.
	disowned map[string]bool
	// copied has the names of which some copy was made.
	copied map[string]bool
	// doubts has the answers of doubtOfInput.
	doubts map[signal.Ref]string

	// records are the answers, by lineage. Their Change is 1 if they belong in the log of changes.
	records map[string]access.Record
}

func infer(old *oldAccess) *inference {
	in := &inference{
		oldAccess: old, mended: maps.Clone(old.log), newest: map[string]*oldVersion{}, repeated: map[string][]api.Embargo{},
		disowned: map[string]bool{}, copied: map[string]bool{}, doubts: map[signal.Ref]string{}, records: map[string]access.Record{},
	}
	for _, v := range old.versions {
		if other := in.newest[v.lineage]; other == nil || v.kept || !other.kept {
			in.newest[v.lineage] = v
		}
		for _, e := range v.embargoes {
			if !slices.Contains(in.repeated[e.Signal], e) {
				in.repeated[e.Signal] = append(in.repeated[e.Signal], e)
			}
		}
	}
	copies := in.olderCopies()
	for copied := range copies {
		in.copied[access.NameOf(sharedBy(copied))] = true
	}
	for _, names := range old.history.copiedFrom {
		for _, name := range names {
			in.copied[name] = true
		}
	}
	if !old.copiesLogged {
		for _, copied := range slices.Sorted(maps.Keys(copies)) {
			in.logCopy(copied, copies[copied])
		}
		in.undoGifts()
		in.bindResults(copies)
	}
	in.recordAll()
	return in
}

// headLineage returns the lineage that has a name, or had it last. 0.3.0.dev0 could leave the head with that of a version which was dropped.
func (old *oldAccess) headLineage(name string) string {
	h := old.heads[name]
	if latest := old.version(signal.Ref{Name: name, Version: h.Latest}); latest != nil {
		return latest.lineage
	}
	return ownLineage(name, h.ID)
}

// ownerOf returns whose a lineage is, by the surest evidence but the log's, or "" if there is none.
func (in *inference) ownerOf(lineage string) string {
	v, name := in.newest[lineage], access.NameOf(lineage)
	if v != nil && v.kept {
		return v.owner
	}
	for _, e := range in.repeated[lineage] {
		if e.Changed.IsZero() && in.log[lineage].Changed.IsZero() { // it has always been private, so a gift would have been a change
			return e.Owner
		}
	}
	h := in.heads[name]
	// Such a head changed hands with any signal of its name, whichever lineage it had been left with.
	misled := h.Since == 0 && h.ID != "" && h.Last > 1 && in.history.givenTo[name] != nil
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
	if v := in.newest[lineage]; v != nil {
		return v.embargoes
	}
	return in.repeated[lineage]
}

// olderCopies returns the embargoes that were recorded for each. One that has been deleted is known by its name's head, or by its results.
func (in *inference) olderCopies() map[string][]api.Embargo {
	copies := map[string][]api.Embargo{}
	for name := range in.heads {
		for _, lineage := range in.lineagesOf(name) {
			if sharedBy(lineage) != "" {
				copies[lineage] = in.recorded(sharedBy(lineage))
			}
		}
	}
	for _, v := range in.versions {
		taken := slices.Clip(v.sources)
		for _, input := range v.inputs {
			if !slices.ContainsFunc(v.sources, func(source string) bool { return access.NameOf(source) == input.Name }) {
				taken = append(taken, v.copiesBesideInputs(input)...)
			}
		}
		for _, lineage := range taken {
			if sharedBy(lineage) != "" {
				copies[lineage] = v.embargoes
			}
		}
	}
	for lineage, v := range in.newest {
		if sharedBy(lineage) != "" {
			copies[lineage] = v.embargoes
		}
	}
	return copies
}

// lineagesOf returns those that a name's head remembers.
func (old *oldAccess) lineagesOf(name string) []string {
	lineages := []string{ownLineage(name, old.heads[name].ID)}
	for _, former := range old.heads[name].Former {
		lineages = append(lineages, name+former.Suffix)
	}
	return lineages
}

// logCopy gives an older copy an entry, in its original's family if the two are known to have one owner.
func (in *inference) logCopy(copied string, recorded []api.Embargo) {
	if _, logged := in.log[copied]; logged {
		return
	}
	original := sharedBy(copied)
	entry, kin := oldEntry{Embargo: in.log.present(copied, recorded)}, in.mended[original]
	owner, originalOwner := in.ownerOf(copied), in.ownerOf(original)
	entry.Owner = cmp.Or(owner, entry.Owner, originalOwner)
	if originalOwner == "" && in.history.neverGiven(access.NameOf(copied), access.NameOf(original)) {
		originalOwner = owner
	}
	switch {
	case originalOwner != "" && originalOwner == entry.Owner:
		kin.Owner, kin.Family = originalOwner, cmp.Or(kin.Family, original)
		in.mended[original], entry.Family = kin, kin.Family
	case originalOwner == "" && kin.Owner == entry.Owner:
		// A gift of the copy took the embargo that the two shared, and nothing says whether the original was given too.
		in.disowned[original] = true
	}
	in.mended[copied] = entry
}

// undoGifts takes an original's embargo from whoever was given a copy of it, even one of which only events are left.
// It also takes a public signal's from one who may have given that away.
func (in *inference) undoGifts() {
	receivers := map[string][]string{} // by the original's name
	for name, users := range in.history.givenTo {
		for _, original := range in.history.trail(name)[1:] {
			receivers[original] = append(receivers[original], users...)
		}
	}
	for lineage, e := range in.log {
		name := access.NameOf(lineage)
		unlogged := e.Project == "" && !e.Changed.IsZero() && (in.history.givenTo[name] != nil || e.Changed.Before(in.history.oldest))
		if sharedBy(lineage) == "" && (unlogged || slices.Contains(receivers[name], e.Owner)) {
			in.disowned[lineage] = true
		}
	}
}

// bindResults logs, for each result's lineage, the older copies that were its inputs.
// If an input has been deleted, and so may have been a result of any copy, the result is given them all.
func (in *inference) bindResults(copies map[string][]api.Embargo) {
	byOriginal := map[string][]string{}
	for copied := range copies {
		byOriginal[sharedBy(copied)] = append(byOriginal[sharedBy(copied)], copied)
	}
	for _, v := range in.versions {
		for _, input := range v.inputs {
			for _, named := range v.copiesNamed(input) {
				entry := in.mended[v.lineage]
				if _, exists := copies[named]; exists {
					entry.Copies = append(slices.Clip(entry.Copies), named)
				} else if in.version(input) == nil {
					entry.Copies = slices.Concat(entry.Copies, byOriginal[sharedBy(named)])
				}
				if entry.Copies = slices.Compact(slices.Sorted(slices.Values(entry.Copies))); len(entry.Copies) > 0 {
					in.mended[v.lineage] = entry
				}
			}
		}
	}
}

// recordAll gives a record to every lineage of which anything is left.
func (in *inference) recordAll() {
	for _, v := range in.versions {
		in.record(in.mended.binding(v)...)
	}
	for name := range in.heads {
		in.record(in.lineagesOf(name)...)
	}
	for lineage := range in.mended {
		in.record(lineage)
	}
}

func (in *inference) record(lineages ...string) {
	for _, lineage := range lineages {
		if in.records[lineage].Known() || strings.Contains(lineage, ":") && IDOf(lineage) == lineage {
			continue
		}
		entry, logged := in.mended[lineage]
		r := access.Record{Embargo: in.mended.present(lineage, in.recorded(lineage))}
		if r.Owner = cmp.Or(entry.Owner, r.Owner); in.disowned[lineage] && entry.Family == "" {
			r.Owner = ""
		}
		r.Signal, r.Owner = IDOf(lineage), cmp.Or(in.ownerOf(lineage), r.Owner)
		if entry.Family != "" && r.Owner == entry.Owner {
			r.Family = access.FamilyOf(entry.Family, r.Owner)
		}
		if v := in.newest[lineage]; logged || r.Project != "" && v != nil && v.isResult {
			r.Change = 1
		}
		in.records[lineage] = r
	}
}
