package upgrade

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A result of format 1 named only its own inputs, and embargoes need all that it came from. The chain is followed through
// the versions that still exist. Where one has gone, the job that made it says what came before, if that is still kept.
// If not, the origin can't be proved, and the result is bound by every signal that its description does not rule out.

// tracing finds the sources of one result.
type tracing struct {
	*Upgrader
	sources map[string]bool
	seen    map[signal.Ref]bool
}

// traceSources adds to a result's sources the signals of format 1 that it was, or may have been, made from.
func (u *Upgrader) traceSources(ctx context.Context, r *version.Record) (err error) {
	if r.Made == nil {
		return nil
	}
	t := &tracing{u, map[string]bool{}, map[signal.Ref]bool{}}
	t.add(r.Sources...)
	switch {
	case r.ID == "":
		err = t.inputs(ctx, r)
	case r.Made.RecordingStart == nil:
		err = errors.Join(t.inherited(ctx, r), t.responses(ctx, r))
	default: // its input's chain is whole
		err = t.responses(ctx, r)
	}
	r.Sources = slices.Sorted(maps.Keys(t.sources))
	return err
}

// dropSuccessors frees a result from the recordings that only took the name of one of its sources, which an earlier conversion
// did not tell apart. One that has an embargo stays, since its owner may be relying on that to keep the result private.
func (u *Upgrader) dropSuccessors(ctx context.Context, r *version.Record) error {
	log, err := u.evidence.log.get(func(log *oldLog) error { return u.readOldLog(ctx, log) })
	if err != nil {
		return err
	}
	var wrong []string
	for _, name := range r.Sources {
		private := log.present(name, r.Embargoes).Project != ""
		if private || !isOldLineage(name) || !slices.Contains(r.Sources, signal.Ref{Name: name, Version: 1}.String()) {
			continue
		}
		if earlier, err := u.predates(ctx, r, name); err != nil {
			return err
		} else if earlier {
			wrong = append(wrong, name)
		}
	}
	r.Sources = slices.DeleteFunc(r.Sources, func(source string) bool { return slices.Contains(wrong, source) })
	return nil
}

// predates reports whether it is certain that a version owes nothing to the recording that last took a name in format 1:
// every chain behind it is whole, but for those that end at an earlier signal of that name.
func (u *Upgrader) predates(ctx context.Context, r *version.Record, name string) (bool, error) {
	if r.ID != "" || r.Name == name || r.Made == nil {
		return r.ID == "" && r.Name != name, nil
	}
	old, err := u.oldVersions(ctx)
	if err != nil {
		return false, err
	}
	for _, ref := range []signal.Ref{r.Made.Input, r.Made.Response} {
		if ref.Name == "" || ref.Name == name && old.retaken(ref) {
			continue
		}
		input, err := u.input(ctx, ref)
		if errors.Is(err, errs.NotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		if earlier, err := u.predates(ctx, &input.Record, name); err != nil || !earlier {
			return false, err
		}
	}
	return true, nil
}

func (t *tracing) add(lineages ...string) {
	for _, lineage := range lineages {
		t.sources[lineage] = true
	}
}

// addVersion adds the lineage of a version that may have gone.
func (t *tracing) addVersion(old oldVersions, ref signal.Ref) {
	if old.retaken(ref) {
		t.add(signal.Ref{Name: ref.Name, Version: 1}.String()) // which stands for every signal that had the name before
	} else {
		t.add(ref.Name)
	}
}

// addAnyOf adds the lineages of all the signals that have had a name.
func (t *tracing) addAnyOf(old oldVersions, name string) {
	t.add(name)
	t.addVersion(old, signal.Ref{Name: name, Version: 1})
}

// inputs follows those of a result of format 1.
func (t *tracing) inputs(ctx context.Context, r *version.Record) error {
	if r.Made == nil {
		return nil
	}
	return errors.Join(t.follow(ctx, r.Made.Input, r), t.follow(ctx, r.Made.Response, nil))
}

// inherited follows the sources of a later release's result, which may have had them from a chain that was cut.
func (t *tracing) inherited(ctx context.Context, r *version.Record) error {
	for _, lineage := range r.Sources {
		if !isOldLineage(lineage) {
			continue
		}
		if done, err := t.hasRecordingOf(ctx, r); err != nil || done {
			return err
		}
		if err := t.follow(ctx, signal.Ref{Name: lineage}, r); err != nil {
			return err
		}
	}
	return nil
}

// responses follows the results of format 1 that a later release's result, or one before it, may have had as a response.
// Its own description says nothing of where those came from, so each is traced by its own.
func (t *tracing) responses(ctx context.Context, r *version.Record) error {
	if slices.Contains(r.Sources, r.Made.Response.Name) {
		if err := t.follow(ctx, r.Made.Response, nil); err != nil {
			return err
		}
	}
	old, err := t.oldVersions(ctx)
	if err != nil {
		return err
	}
	for _, lineage := range r.Sources {
		for _, v := range ofName(old.undetected, lineage) {
			if !old.isCut(v) || !slices.Contains(r.Sources, v.Made.Input.Name) {
				continue
			}
			if err := t.follow(ctx, v.Ref(), nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// follow adds a version of format 1, or with no number any of that name, and all that is behind it.
// heir is a result that has its description from that version. It is nil for a response, which passes none on.
func (t *tracing) follow(ctx context.Context, ref signal.Ref, heir *version.Record) error {
	if ref.Name == "" || t.seen[ref] {
		return nil
	}
	if t.seen[ref] = true; ref.Version == 0 {
		return t.followName(ctx, ref.Name, heir)
	}
	if v, err := t.input(ctx, ref); err == nil && v.ID == "" {
		t.add(ref.Name)
		t.add(v.Sources...)
		return t.inputs(ctx, &v.Record)
	} else if !errors.Is(err, errs.NotFound) {
		return err
	}
	old, err := t.oldVersions(ctx)
	if err != nil {
		return err
	}
	t.addVersion(old, ref)
	made, err := t.madeByJobs(ctx)
	if err != nil {
		return err
	} else if from, ok := made.Lookup(keyOf(ref)); ok {
		return errors.Join(t.follow(ctx, from.Input, heir), t.follow(ctx, from.Response, nil))
	}
	return t.suspect(ctx, ref, heir)
}

// followName is follow for a job's request, which need not say which version it took.
func (t *tracing) followName(ctx context.Context, name string, heir *version.Record) error {
	old, err := t.oldVersions(ctx)
	if err != nil {
		return err
	}
	t.addAnyOf(old, name)
	made, err := t.madeByJobs(ctx)
	if err != nil {
		return err
	}
	var known []int64
	for key := range ofName(made, name) {
		known = append(known, version.RefIn(key).Version)
	}
	for _, r := range ofName(old.all, name) {
		known = append(known, r.Version)
	}
	known = slices.Compact(slices.Sorted(slices.Values(known)))
	for _, number := range known {
		if err := t.follow(ctx, signal.Ref{Name: name, Version: number}, heir); err != nil {
			return err
		}
	}
	if h, err := t.versions.Head(ctx, name); err != nil || h.Last <= int64(len(known)) {
		return err
	}
	return t.suspect(ctx, signal.Ref{Name: name}, heir)
}

// hasRecordingOf reports whether the sources so far include a recording that a result may have come from.
func (t *tracing) hasRecordingOf(ctx context.Context, heir *version.Record) (bool, error) {
	old, err := t.oldVersions(ctx)
	if err != nil {
		return false, err
	}
	for lineage := range t.sources {
		for _, r := range ofName(old.recordings, lineage) {
			if !isResponse(r) && mayHaveGiven(r, heir) {
				return true, nil
			}
		}
	}
	return false, nil
}

// suspect adds all that a version may have been made from, when it has gone without a trace.
func (t *tracing) suspect(ctx context.Context, gone signal.Ref, heir *version.Record) error {
	old, err := t.oldVersions(ctx)
	if err != nil {
		return err
	}
	for _, name := range namedAfter(gone.Name) {
		t.addAnyOf(old, name)
	}
	if heir == nil {
		return nil
	}
	// An earlier tracing may have reached the recording before the chain was cut.
	if done, err := t.hasRecordingOf(ctx, heir); err != nil || done {
		return err
	}
	suspects := old.undetectedReach
	if heir.Header[signal.DetectedKey] != "" {
		suspects = old.allReach
	}
	for r := range old.around(heir, suspects) {
		if !mayHaveGiven(r, heir) || old.descends(r, gone) {
			continue
		}
		t.add(cmp.Or(r.ID, r.Name))
		for _, response := range old.responses.All() {
			if mayHaveFiltered(response, r) {
				t.add(cmp.Or(response.ID, response.Name))
			}
		}
		// What is behind it is either a suspect too, or has gone, and is known only by name.
		if t.add(r.Sources...); r.Made != nil {
			t.addVersion(old, r.Made.Input)
		}
	}
	return nil
}

// addedToName matches what a job of format 1 added to its input's name, to name a result, but for the user at the end.
var addedToName = regexp.MustCompile(`(\.dm[-+.e0-9]+)?(\.filtered)?\.(voltage|spectrum|filterbank|profile)\.`)

// namedAfter returns the inputs that a result's name tells of, if nobody chose it. They may have gone, and left nothing else.
func namedAfter(name string) (inputs []string) {
	for _, at := range addedToName.FindAllStringIndex(name, -1) {
		inputs = append(inputs, name[:at[0]])
	}
	return inputs
}

// mayHaveGiven reports whether a chain of jobs may lead from a version to a result.
// Jobs stay within their input's time and band, and those of format 1 kept its header.
func mayHaveGiven(r, heir *version.Record) bool {
	switch {
	case !reachOf(r).has(heir):
		return false
	case r.Dedispersed != nil && heir.Dedispersed == nil:
		return false
	case r.Made != nil && !r.Created.Before(heir.Created):
		return false
	case heir.ID != "":
		return true
	}
	for key, value := range r.Header {
		if key != "STATE" && heir.Header[key] != value { // detection sets that
			return false
		}
	}
	return true
}

// isResponse reports whether a version looks like a frequency response, and not an observation.
func isResponse(r *version.Record) bool {
	return r.Made == nil && (r.Kind == signal.Spectrum || r.FreqMHz == 0)
}

// mayHaveFiltered reports whether a response fits a signal. Real samples take one of half their length.
func mayHaveFiltered(response, r *version.Record) bool {
	return response.Samples >= r.Samples/2 && (response.NChan == 1 || response.NChan == r.NChan) && (response.NPol == 1 || response.NPol == r.NPol)
}
