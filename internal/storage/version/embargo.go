package version

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// maxSources bounds a record, which would otherwise grow with a chain of jobs.
const maxSources = 1000

// IDs returns those of the signals whose terms bind the version, its own first.
func (r *Record) IDs() []string { return append([]string{r.ID}, r.Sources...) }

// Bind gives a record its embargoes.
func (r *Record) Bind(embargoes []api.Embargo) {
	r.Access, r.Embargoes = access.Longest(embargoes), embargoes
}

// refresh brings a record's embargoes up to date.
func (r *Record) refresh(ctx context.Context, changes *access.View) error {
	embargoes, err := changes.Apply(ctx, r.IDs(), r.Embargoes)
	r.Bind(embargoes)
	return err
}

// Continue makes a record a version of another's signal.
func (r *Record) Continue(base *Record) {
	r.ID, r.Original, r.PrivateStart = base.ID, base.Original, base.PrivateStart
	r.Bind(base.Embargoes)
}

// Begin makes a record the first of the signal that a head has just begun, and returns the changes that give that its terms.
func (r *Record) Begin(h Head, a api.Access) []catalog.Op {
	terms := api.Embargo{Signal: h.ID, Owner: h.Owner, Access: a}
	if r.ID = h.ID; a.Project != "" {
		r.Bind([]api.Embargo{terms})
	}
	return access.Create(terms)
}

// Inherit binds a result by the terms of one of its inputs, and by later changes to them.
func (r *Result) Inherit(input api.Signal, ids []string) {
	r.Sources = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Sources, ids))))
	r.Embargoes = slices.Concat(r.Embargoes, input.Embargoes)
	r.PrivateStart = r.PrivateStart || input.HasPrivateStart()
}

// CheckSources refuses a result that has inherited from too many signals.
// IDs with no version's number don't count, since an upgrade may give a result any number of those.
func (r *Result) CheckSources() error {
	if len(slices.DeleteFunc(slices.Clone(r.Sources), func(id string) bool { return !strings.Contains(id, "@") })) > maxSources {
		return errs.Invalid.Errorf("a result can be made from at most %d signals, counting those that its inputs were made from: give the steps of a long chain one name, with --into", maxSources)
	}
	return nil
}

// claim returns what a record says of its own signal.
func (r *Record) claim() access.Claim {
	c := access.Claim{ID: r.ID, Original: r.Original, Owner: r.Owner}
	if i := slices.IndexFunc(r.Embargoes, func(e api.Embargo) bool { return e.Signal == r.ID }); i >= 0 {
		c.Project = r.Embargoes[i].Project
	}
	return c
}

// Withhold marks a record as one from lost+found, whose copy must be private.
func (r *Record) Withhold() { r.withheld = true }

// FoundOwner returns whose a version in lost+found is. No gift rewrites its page, so one that the catalog has, and that came after the page, outranks that.
func (s *Store) FoundOwner(ctx context.Context, found *Record) (string, error) {
	r, err := access.NewEdit(s.Catalog).Get(ctx, found.ID)
	restored, unread := s.Catalog.Get(ctx, catalog.RestoredKey)
	paged := cmp.Or(found.Paged, found.Created)
	if found.Paged.IsZero() && found.Owner != r.Gift.From { // a move may have written it for a later owner, at any time until the restore
		paged = slices.MaxFunc([]time.Time{paged, time.UnixMicro(catalog.LastRestore(restored))}, time.Time.Compare)
	}
	if err := cmp.Or(err, unread); err != nil || r.Gift.Time.After(paged) {
		return r.Owner, err
	}
	return found.Owner, nil
}

// PublishCopy is Publish for a record that was another version's, and is to be the first of a copy under a name that h has just taken.
// ops is called once the record is finished.
func (w *Mover) PublishCopy(ctx context.Context, v *Record, h Head, conds []catalog.Cond, ops func() []catalog.Op) error {
	s, source, sources, enter := w.store, v.claim(), v.Sources, (*access.Edit).Copy
	var paged []api.Embargo // those of its sources, which the catalog may have forgotten
	if v.withheld {
		enter = (*access.Edit).CopyFound
		paged = slices.DeleteFunc(slices.Clone(v.Embargoes), func(e api.Embargo) bool { return e.Signal == v.ID })
	}
	v.Name, v.Version, v.Maker, v.LabelledBy, v.ID, v.Original = h.name, h.Latest, "", "", h.ID, cmp.Or(v.Original, v.ID)
	v.StandApart()
	// Its terms are committed first, so that a Set never makes it copy its rows again. If the copy then fails, nothing lists them.
	err := UntilSettled(ctx, func() error {
		edit := access.NewEdit(s.Catalog)
		if err := enter(edit, ctx, v.ID, source); err != nil {
			return err
		}
		supplements, err := edit.Supplement(ctx, paged, s.Clock.Now())
		if err != nil {
			return err
		}
		v.Sources = slices.Concat(sources, supplements)
		same, changes, err := v.bindBy(ctx, edit)
		if err != nil {
			return err
		}
		return s.Commit(ctx, same, changes...)
	})
	if err != nil {
		return err
	}
	//guard:copy-head h.Same
	p := publication{conds: append(slices.Clip(conds), h.Same), ops: func() []catalog.Op { return append(ops(), h.Put().IfRoom(), Used(v.Ref(), s.Clock.Now())) }}
	if !w.code.IsCopies() {
		p.seal = &api.Seal{Data: w.code.K, Parity: w.code.M}
	}
	return w.publish(ctx, v, p)
}

// bindBy gives a record its embargoes as an edit leaves them, and returns the edit's transaction.
func (r *Record) bindBy(ctx context.Context, edit *access.Edit) ([]catalog.Cond, []catalog.Op, error) {
	embargoes, err := edit.Embargoes(ctx, append([]string{r.ID}, slices.DeleteFunc(slices.Clone(r.Sources), func(id string) bool { return id == r.ID })...))
	if err != nil {
		return nil, nil, err
	}
	r.Bind(embargoes)
	return edit.Transaction(ctx)
}

// MayRead refuses a caller who may not have a version's samples, or anything computed from them.
// sig must have just been read from the catalog.
func (s *Store) MayRead(ctx context.Context, caller api.Caller, sig api.Signal) error {
	if err := s.checkOpen(ctx, caller, sig); err != nil {
		return err
	}
	reader := access.Reader{Caller: caller}
	for _, e := range sig.Embargoes {
		if reader.MayRead(e) {
			continue
		}
		if err := s.learn(ctx, &reader, e); !reader.MayRead(e) {
			return cmp.Or(err, denial(sig, e))
		}
	}
	return nil
}

// Admits is that of access.Gate.
func (s *Store) Admits(ctx context.Context, caller api.Caller, e api.Embargo) (bool, error) {
	reader := access.Reader{Caller: caller}
	if err := s.learn(ctx, &reader, e); !reader.MayRead(e) {
		return false, err
	}
	return true, nil
}

// learn finds out whether an embargo's date has come, and if not, whether a reader is in its project.
func (s *Store) learn(ctx context.Context, reader *access.Reader, e api.Embargo) (err error) {
	if !e.PublicFrom.IsZero() {
		var reached bool
		if reached, err = s.Clock.Reached(ctx, e.PublicFrom.Time); reached {
			reader.Reached = e.PublicFrom.Time
			return nil
		}
	}
	if e.Project == api.OwnerOnly {
		return err
	}
	project, unread := user.FindProject(ctx, s.Catalog, e.Project)
	if slices.Contains(project.Members, reader.Name) {
		reader.Projects = append(reader.Projects, e.Project)
	} else if !errors.Is(unread, errs.NotFound) {
		return cmp.Or(unread, err)
	}
	return err
}

// denial is the error for a reader whom one of a version's embargoes keeps out.
func denial(sig api.Signal, e api.Embargo) error {
	what := sig.Ref().String()
	if name := access.NameOf(e.Signal); (sig.IsFinding() || sig.IsJoin()) && name != sig.Name {
		what += " was made from " + name + ", which"
	}
	switch {
	case e.Owner == "":
		return errs.Denied.Errorf("%s is private, and its owner is unknown: %s", what, sayWhose(e.Signal))
	case e.Project == api.OwnerOnly:
		return errs.Denied.Errorf("%s is %s: only %s and administrators may read it, until they `set` its project", what, e.Access, e.Owner)
	}
	return errs.Denied.Errorf("%s is %s: only %s, the project's members and administrators may read it", what, e.Access, e.Owner)
}

// sayWhose is the remedy for an ID with no owner.
func sayWhose(id string) string {
	if !strings.Contains(id, ":") { // Set would take it for a version
		id += ":"
	}
	return "an administrator can run `chirpdb set " + id + " --owner USER --project PROJECT`"
}

// CheckTerms refuses an owner or a project that does not exist. Either may be empty.
func (s *Store) CheckTerms(ctx context.Context, owner, project string) (err error) {
	if owner != "" {
		err = user.MustExist(ctx, s.Catalog, owner)
	}
	if err == nil && project != "" && project != api.OwnerOnly {
		_, err = user.FindProject(ctx, s.Catalog, project)
	}
	return err
}
