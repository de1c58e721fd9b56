package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// giveAccessRecords ran only once, and in earlier releases it overlooked some responses of format 1. This file judges every result
// again by doubtOfResponses, and also those that have been made from one since. It has less evidence by now, and so may
// withhold a result that the first upgrade rightly left public. Its owner can publish that.

// hiddenPlannedKey is accessPlannedKey for withholdHiddenResponses.
const hiddenPlannedKey = "table/access-hidden"

// withholdHiddenResponses changes the access records first, and the versions last. It can be cut short anywhere, since its verdicts rest on neither change.
func (u *Upgrader) withholdHiddenResponses(ctx context.Context) error {
	plans, err := u.versions.Catalog.GetMany(ctx, accessPlannedKey, hiddenPlannedKey)
	if err != nil || plans[0].Rev == 0 {
		return err
	}
	if plans[1].Rev == 0 {
		if err := u.planHidden(ctx); err != nil {
			return err
		}
	}
	return u.amendVersions(ctx)
}

func (u *Upgrader) planHidden(ctx context.Context) error {
	in, untraced, err := u.readLineagesAgain(ctx)
	if err != nil || in == nil {
		return err
	}
	exposed := in.exposedResults(untraced)
	projects := shelf.NewMap[string](u.shelf) // by ID
	for _, a := range exposed.All() {
		projects.Set(a.ID, cmp.Or(access.Longest(a.Embargoes).Project, api.OwnerOnly))
	}
	err = editRecords(ctx, u, projects, func(edit *access.Edit, r access.Record, project string) {
		if r.Withheld == "" {
			edit.Withhold(r, IDOf(withheldLineage(r.Signal)), project)
		}
	})
	if err != nil {
		return err
	}
	out, plan := u.newBatcher(ctx), accessPlan{Time: u.versions.Clock.Now()}
	for key, a := range exposed.All() {
		a, err := u.bindToWithheld(ctx, a)
		if err != nil {
			return cmp.Or(out.wait(), err)
		}
		out.add(nil, a.save(version.RefIn(key)))
		plan.Restricted++
	}
	if err := out.wait(); err != nil || plan.Restricted == 0 {
		return err
	}
	slog.Warn("some results may come from a response whose origin is unknown, and are now private: the events with the action restrict say which", "versions", plan.Restricted)
	return u.commit(ctx, nil, catalog.PutJSON(hiddenPlannedKey, plan))
}

// lineageOf is the inverse of IDOf for a signal of format 1. Any other ID stands for itself.
func lineageOf(id string) string {
	if name := access.NameOf(id); isOldLineage(name) && id == IDOf(name) {
		return name
	}
	return id
}

func lineagesOf(ids []string) (lineages []string) {
	for _, id := range ids {
		lineages = append(lineages, lineageOf(id))
	}
	return lineages
}

// readLineagesAgain returns what doubtOfResponses needs, or nil if format 1 left no signal. It also returns the untraced IDs.
func (u *Upgrader) readLineagesAgain(ctx context.Context) (_ *inference, untraced shelf.Map[bool], err error) {
	s, anyOld := u.shelf, false
	in := &inference{
		oldAccess: &oldAccess{versions: shelf.NewMap[*oldVersion](s), appends: shelf.NewMap[*oldVersion](s), heads: shelf.NewMap[oldHead](s)},
		shelf:     s, newest: shelf.NewMap[*oldVersion](s), copied: shelf.NewMap[bool](s), doubts: shelf.NewMap[string](s), records: shelf.NewMap[access.Record](s),
	}
	untraced = shelf.NewMap[bool](s)
	err = decodeEach(ctx, u, access.RecordPrefix, func(id string, _ *access.Record) { anyOld = anyOld || lineageOf(id) != id })
	if err != nil || !anyOld {
		return nil, untraced, err
	}
	noteRecord := func(id string, r *access.Record) {
		if r.Untraced {
			untraced.Set(id, true)
		}
		r.Changed = r.Chosen()
		in.records.Set(lineageOf(id), *r)
	}
	noteVersion := func(_ string, r *version.Record) {
		v := slimmed(r)
		v.Lineage, v.Sources = lineageOf(r.ID), lineagesOf(r.Sources)
		if other := in.newest.Get(v.Lineage); other == nil || v.Kept || !other.Kept {
			in.newest.Set(v.Lineage, v)
		}
		if in.versions.Set(keyOf(v.Ref), v); v.Scan > 0 {
			in.appends.Set(keyOf(v.Ref), v)
		}
	}
	err = cmp.Or(
		decodeEach(ctx, u, access.RecordPrefix, noteRecord),
		decodeEach(ctx, u, version.RecordPrefix, noteVersion),
		decodeEach(ctx, u, oldHeadPrefix, func(name string, h *oldHead) { in.heads.Set(name, *h) }))
	if err == nil {
		in.jobs, err = u.madeByJobs(ctx)
	}
	return in, untraced, err
}

// exposedResults returns, by keyOf, the results that may hide a response or come from one that may, and that list no untraced ID.
// Each amendment only gives the reason. It passes over the results whose owners have chosen their terms.
func (in *inference) exposedResults(untraced shelf.Map[bool]) shelf.Map[amendment] {
	exposed, doubted := shelf.NewMap[amendment](in.shelf), shelf.NewMap[bool](in.shelf)
	judge := func(reasonFor func(*oldVersion) string) {
		for key, v := range in.versions.All() {
			own := in.records.Get(v.Lineage)
			chosen := own.Project != "" || !own.Changed.IsZero() || in.records.Get(own.Family).Known()
			if _, done := exposed.Lookup(key); done || !v.IsResult || !own.Known() || chosen || slices.ContainsFunc(v.Sources, untraced.Get) {
				continue
			}
			reason := reasonFor(v)
			if reason == "" {
				continue
			}
			doubted.Set(v.Lineage, true)
			if v.Kept {
				exposed.Set(key, amendment{ID: v.Stored, Original: v.Original, Sources: idsOf(v.Sources), Embargoes: v.Embargoes, Notice: reason})
			}
		}
	}
	judge(in.doubtOfResponses)
	judge(func(v *oldVersion) string { // a result lists all that it came from, however indirectly
		if i := slices.IndexFunc(v.Sources, doubted.Get); i >= 0 {
			return fmt.Sprintf("it comes from %s, which may come from a response whose sources release 0.2.0 did not record", access.NameOf(v.Sources[i]))
		}
		return ""
	})
	return exposed
}

// bindToWithheld adds to a result's amendment the ID by which its signal is withheld.
func (u *Upgrader) bindToWithheld(ctx context.Context, a amendment) (amendment, error) {
	edit := access.NewEdit(u.versions.Catalog)
	own, err := edit.Get(ctx, a.ID)
	if err != nil {
		return a, err
	}
	held, err := edit.Embargoes(ctx, []string{own.Withheld})
	a.Sources, a.Embargoes = idsOf(append(a.Sources, own.Withheld)), append(a.Embargoes, held...)
	return a, err
}

// withholdDumped is withholdHiddenResponses for a result that some release dumped, perhaps before that ran.
// If its signal had no version left to judge, it is judged now, but only if that release's upgrade overlooked responses.
func (u *Upgrader) withholdDumped(ctx context.Context, r *version.Record, release string) error {
	own, err := access.NewEdit(u.versions.Catalog).Get(ctx, r.ID)
	if err != nil {
		return err
	} else if own.Withheld == IDOf(withheldLineage(own.Signal)) {
		r.Sources = idsOf(append(r.Sources, own.Withheld))
	}
	v := slimmed(r)
	if own.Withheld != "" || own.Project != "" || !own.Chosen().IsZero() || len(v.Inputs) == 0 || !strings.HasPrefix(release, "0.4.0.dev") {
		return nil
	}
	v.Sources = lineagesOf(r.Sources)
	var kept []string
	hasInput := false
	for i, ref := range v.Inputs {
		input, err := u.versions.LoadRecord(ctx, ref)
		if err == nil {
			kept, hasInput = append(kept, input.IDs()...), hasInput || i == 0
		} else if !errors.Is(err, errs.NotFound) {
			return err
		}
	}
	hides, err := u.dumpHidesResponse(ctx, v, kept, hasInput)
	if hides {
		r.Embargoes = append(r.Embargoes, untracedEmbargo(r))
	}
	return err
}
