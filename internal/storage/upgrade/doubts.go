package upgrade

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// Earlier releases recorded too little to show what some results were made from. Such a result stays bound by every candidate.
// The true source may be none of them, so the result also gets an embargo of its own, which only its owner or an administrator can lift.

// withhold records that embargo, and returns its lineage.
//
// It is not the result's own record, which also binds every result that has this one among its candidates, and would lock their
// owners out. It is in that record's family, so a set on the result replaces it.
func (in *inference) withhold(v *oldVersion) (lineage string) {
	own := in.records.Get(v.Lineage)
	own.Family, own.Change = cmp.Or(own.Family, access.FamilyOf(own.Signal, own.Owner)), 1
	held, lineage := own, withheldLineage(v.Lineage)
	held.Signal, held.Project = IDOf(lineage), cmp.Or(access.Longest(in.mended.embargoes(v)).Project, api.OwnerOnly)
	own.Withheld, held.Withheld = held.Signal, ""
	in.records.Set(v.Lineage, own)
	in.records.Set(lineage, held)
	return lineage
}

func withheldLineage(of string) string { return of + ", withheld" }

// doubt says why a version's sources may be wrong. It returns "" if they are known, or if its owner has chosen its terms.
func (in *inference) doubt(v *oldVersion) string {
	if own := in.records.Get(v.Lineage); !own.Known() || own.Project != "" || !own.Changed.IsZero() {
		return ""
	}
	wasCopied := func(lineage string) bool { return in.copied.Get(access.NameOf(sharedBy(lineage))) }
	for i, input := range v.Inputs {
		isResponse, reason := i > 0, ""
		if in.version(input) != nil || isResponse && v.Stored == "" || !isResponse && v.isCut() {
			reason = in.doubtOfInput(input)
		}
		if reason != "" {
			return reason
		}
		if in.version(input) == nil && v.Release == sharedLineagesRelease && slices.ContainsFunc(v.copiesBesideInputs(input), wasCopied) {
			return fmt.Sprintf("it comes from %s, which has been deleted, and release %s did not record which copy that was or came from", input, v.Release)
		}
	}
	return in.doubtOfResponses(v)
}

// doubtOfInput is doubt for a version that may have gone, if it is of format 1. With no number it is any version of the name.
func (in *inference) doubtOfInput(ref signal.Ref) string {
	reason, known := in.doubts.Lookup(keyOf(ref))
	if known || ref.Name == "" {
		return reason
	}
	in.doubts.Set(keyOf(ref), "") // a job may have taken its own name as its input
	from, byJob := in.jobs.Lookup(keyOf(ref))
	switch v := in.version(ref); {
	case v != nil:
		reason = in.doubt(v)
	case ref.Version == 0:
		for number := int64(1); number <= max(1, in.heads.Get(ref.Name).Last) && reason == ""; number++ {
			reason = in.doubtOfInput(signal.Ref{Name: ref.Name, Version: number})
		}
	case byJob:
		reason = cmp.Or(in.doubtOfInput(from.Input), in.doubtOfInput(from.Response))
	case !in.isContinued(ref): // or else an append shows that it was a recording
		reason = fmt.Sprintf("it comes from %s, which has been deleted, and release 0.2.0 did not record what that came from", ref)
	}
	in.doubts.Set(keyOf(ref), reason)
	return reason
}

// isContinued reports whether a later version was appended to one.
func (in *inference) isContinued(ref signal.Ref) bool {
	for _, later := range ofName(in.appends, ref.Name) {
		if later.Ref.Version-later.Scan <= ref.Version && ref.Version < later.Ref.Version {
			return true
		}
	}
	return false
}

// amendment is what the migration does to one version.
type amendment struct {
	ID        string        `json:"id"`
	Original  string        `json:"original,omitempty"`
	Sources   []string      `json:"sources,omitempty"`
	Embargoes []api.Embargo `json:"embargoes,omitempty"`
	// Notice says why the version's readers may not be the same as before, if so.
	Notice string `json:"notice,omitempty"`
}

// amend returns a version's amendment, or nil if its record is right as it is.
//
// Invariant: each project and date that bound the version still binds it, and there is a notice unless its embargoes are just the same.
func (in *inference) amend(v *oldVersion) *amendment {
	before, lineages := in.log.embargoes(v), in.mended.binding(v)
	// recordApart gives an embargo a record that no other signal's owner can change.
	recordApart := func(e api.Embargo) (lineage string) {
		lineage = fmt.Sprintf("%s, as %s's and %s", e.Signal, e.Owner, e.Access)
		e.Signal = IDOf(lineage)
		in.records.Set(lineage, access.Record{Embargo: e})
		return lineage
	}
	for _, e := range before {
		// A copy from lost+found, and so a result of it, could have a stricter embargo than the rest of its lineage.
		if r := in.records.Get(e.Signal); r.Known() && r.Access != e.Access {
			if !v.IsResult {
				e.Owner = v.Owner
			}
			lineages = append(lineages, recordApart(e))
		}
	}
	// Two users' older copies had one lineage if they had one name in turn.
	if r := in.records.Get(v.Lineage); r.Known() && v.Kept && r.Owner != v.Owner {
		r.Owner = v.Owner
		lineages[0] = recordApart(r.Embargo)
	}
	doubt := in.doubt(v)
	if doubt != "" {
		lineages = append(lineages, in.withhold(v))
	}
	a := &amendment{Notice: doubt, ID: IDOf(lineages[0]), Original: IDOf(cmp.Or(v.Original, sharedBy(v.Lineage))), Sources: idsOf(lineages[1:])}
	stale := a.ID != v.Stored || a.Original != v.Original || !slices.Equal(a.Sources, v.Sources)
	for _, lineage := range lineages {
		r := in.records.Get(lineage)
		if r.Project != "" && !slices.Contains(a.Embargoes, r.Embargo) {
			a.Embargoes = append(a.Embargoes, r.Embargo)
		}
		stale = stale || r.Change == 0 && r.Project != "" && !slices.Contains(v.Embargoes, r.Embargo)
	}
	if a.Notice == "" && (!covers(before, a.Embargoes) || !covers(a.Embargoes, before)) {
		a.Notice = "it is now bound by the terms and the owner of each signal that it may come from, some of which an earlier release had confused or lost"
	}
	if !v.Kept {
		a.Notice = ""
	}
	if !stale && a.Notice == "" {
		return nil
	}
	return a
}

// covers reports whether each of some embargoes has its like among others.
func covers(others, some []api.Embargo) bool {
	return !slices.ContainsFunc(some, func(e api.Embargo) bool {
		return !slices.ContainsFunc(others, func(other api.Embargo) bool { return other.Owner == e.Owner && other.Access == e.Access })
	})
}
