package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// A result whose inputs lead back to a recording may still be untraced, because a response on the way came from a deleted
// version of format 1. If the step that used it has gone too, all that shows this is a name among the result's sources.

// unaccounted returns the lineages of format 1 that only an input which has gone can have given a result, but for its main input's own.
// kept has the lineages or IDs of the inputs that are still stored. wasUsed reports whether format 1 used a name: if so, NAME@1 stands for its earlier holders.
func (v *oldVersion) unaccounted(kept []string, wasUsed func(name string) bool) []string {
	return slices.DeleteFunc(slices.Clone(v.Sources), func(lineage string) bool {
		name := strings.TrimSuffix(lineage, "@1")
		accounted := name == v.Inputs[0].Name || slices.Contains(kept, lineage) || slices.Contains(kept, IDOf(lineage))
		return accounted || !isOldLineage(name) || name != lineage && !wasUsed(name)
	})
}

// mayHideNamesake reports whether a result's main input is of format 1, has gone, and had earlier versions.
// One of those may have been its response, and the lineage that they share is listed only once.
func (v *oldVersion) mayHideNamesake(kept []string) bool {
	input := v.Inputs[0]
	return input.Version > 1 && slices.Contains(v.Sources, input.Name) && !slices.Contains(kept, input.Name) && !slices.Contains(kept, IDOf(input.Name))
}

// mayComeFrom reports whether a version, which may be nil, is of a recording that starts when a result's did.
func (v *oldVersion) mayComeFrom(other *oldVersion) bool {
	return other != nil && !other.IsResult && v.RecordingStart != nil && *other.RecordingStart == *v.RecordingStart
}

// hidesResponse reports whether an untraced response may be among the lineages that are unaccounted for. untraced counts those whose origin is unknown.
// One of them may be the recording that the main input came from, unless that is accounted for.
func hidesResponse(untraced int, hasRecording bool) bool {
	return untraced > 1 || untraced == 1 && hasRecording
}

// doubtOfResponses is doubt for the responses that have gone, and for those of the steps that have.
func (in *inference) doubtOfResponses(v *oldVersion) string {
	if !slices.ContainsFunc(v.Inputs, func(ref signal.Ref) bool { return in.version(ref) == nil }) {
		return ""
	}
	var kept, untraced []string
	for _, ref := range v.Inputs {
		if input := in.version(ref); input != nil {
			kept = append(append(kept, input.Lineage), input.Sources...)
		}
	}
	for _, lineage := range v.unaccounted(kept, func(name string) bool { return in.records.Get(name).Known() }) {
		name, newest := access.NameOf(lineage), in.newest.Get(lineage)
		if (newest == nil || newest.IsResult) && in.doubtOfInput(signal.Ref{Name: name}) != "" {
			untraced = append(untraced, name)
		}
	}
	if input := v.Inputs[0]; v.mayHideNamesake(kept) {
		for number := int64(1); number < input.Version; number++ {
			if in.doubtOfInput(signal.Ref{Name: input.Name, Version: number}) != "" {
				untraced = append(untraced, input.Name)
				break
			}
		}
	}
	isRecording := func(lineage string) bool { return v.mayComeFrom(in.newest.Get(lineage)) }
	if len(untraced) == 0 || !hidesResponse(len(untraced), in.version(v.Inputs[0]) != nil || slices.ContainsFunc(v.Sources, isRecording)) {
		return ""
	}
	return fmt.Sprintf("it comes from %s, which may have been a response, and release 0.2.0 did not record all of its sources", untraced[0])
}

// dumpHidesResponse is doubtOfResponses for a dump. kept has the IDs of its inputs that are still stored.
func (u *Upgrader) dumpHidesResponse(ctx context.Context, v *oldVersion, kept []string, hasInput bool) (bool, error) {
	var unread error
	wasUsed := func(name string) bool {
		r, err := access.NewEdit(u.versions.Catalog).Get(ctx, IDOf(name))
		unread = cmp.Or(unread, err)
		return r.Known()
	}
	untraced, hasRecording := 0, hasInput
	if v.mayHideNamesake(kept) {
		untraced++
	}
	for _, lineage := range v.unaccounted(kept, wasUsed) {
		traced := false
		for r, err := range u.versions.Records(ctx, access.NameOf(lineage)) {
			if err != nil {
				return false, err
			} else if r.ID == IDOf(lineage) {
				traced = r.RecordingStart() != nil && !slices.Contains(r.Sources, IDOf(withheldLineage(lineage)))
				hasRecording = hasRecording || v.mayComeFrom(slimmed(r))
				break
			}
		}
		if !traced {
			untraced++
		}
	}
	return hidesResponse(untraced, hasRecording), unread
}
