package version

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// Set changes the owner, project or date of a signal, in all its versions. The signal is the one that has the name, or else had
// it last; NAME@VERSION picks out an earlier one, as does an administrator's exactName.
// It may be in the trash, or have gone, since its results still follow it.
// Unless it is given away, the rest of its family get the same project and date.
//
// A change of project or date is one transaction. A change of owner rewrites each version's record, and so may take
// several. The name changes hands in the last, so that the same caller can finish it after an interruption.
func (s *Store) Set(ctx context.Context, caller api.Caller, r api.SetRequest) (terms api.Terms, _ error) {
	ref, exact, err := parseSubject(r.Signal)
	if err == nil && exact != "" {
		err = caller.MustBeAdmin()
	}
	if err != nil {
		return terms, err
	}
	if r.Owner == "" && r.Project == nil && r.PublicFrom == nil {
		return terms, errs.Invalid.Errorf("nothing is to change: give an owner, a project or a date")
	}
	if r.Project != nil && *r.Project == "" {
		return terms, errs.Invalid.Errorf("the project is empty: name one, or give %s to make the signal public", api.NoProject)
	}
	if r.Project != nil && *r.Project == api.NoProject {
		r.Project = new("")
	}
	if err := s.CheckTerms(ctx, r.Owner, *cmp.Or(r.Project, new(""))); err != nil {
		return terms, err
	}
	if err := s.logOlderCopies(ctx); err != nil {
		return terms, err
	}
	if err := s.giveWay(ctx, copyingPrefix, setGivesWay); err != nil {
		return terms, err
	}
	// Only those who may change the signal take turns at it.
	var first *setting
	if err := UntilSettled(ctx, func() error {
		first = &setting{Store: s, caller: caller, ref: ref, exact: exact, request: r}
		return first.read(ctx)
	}); err != nil {
		return terms, err
	}
	if seen := catalog.Seen(ctx); seen != 0 && first.head.Same.Rev > seen { // the name may be another signal's by now
		return terms, catalog.ErrOvertaken
	}
	if ctx, err = s.Catalog.TakeTurn(ctx, "signal "+ref.Name); err != nil {
		return terms, err
	}
	for more := true; more && err == nil; {
		err = UntilSettled(ctx, func() (err error) {
			t := &setting{Store: s, caller: caller, ref: ref, exact: exact, request: r}
			if err := t.read(ctx); err != nil {
				return err
			}
			if t.head.Lineage != first.head.Lineage {
				return catalog.ErrOvertaken
			}
			terms, err = t.commit(ctx)
			more = t.unfinished
			return err
		})
	}
	return terms, err
}

// setting is one transaction of Set.
type setting struct {
	*Store
	caller  api.Caller
	ref     signal.Ref
	exact   string // the lineage, if the request gives its exact name
	request api.SetRequest

	edit *logEdit
	head Head
	// versions are the name's, live or in the trash, and newest has the newest of them in each lineage that changes.
	versions []*Version
	newest   map[string]*Record
	subject  *Record // the newest of all that change
	conds    []catalog.Cond
	ops      []catalog.Op
	// unfinished is set if some changes did not fit.
	unfinished bool
}

func (t *setting) read(ctx context.Context) (err error) {
	if err := t.catchUpNow(ctx); err != nil {
		return err
	}
	if err := t.choose(ctx); err != nil {
		return err
	}
	// This comes last, since the commit needs it unchanged, and a name with many versions is slow to read.
	t.edit, err = t.editLog(ctx)
	return err
}

func (t *setting) commit(ctx context.Context) (terms api.Terms, err error) {
	was := t.subject.Owner
	owner := cmp.Or(t.request.Owner, was)
	before, after, err := t.changeEmbargoes(ctx, owner)
	if err != nil {
		return terms, err
	}
	// An embargo covers later versions by itself, so appends hold up only a change to the records.
	if t.request.Owner != "" {
		if err := t.changeRecords(ctx, owner); err != nil {
			return terms, err
		}
		//guard:set-head t.head.Same
		t.conds = append(t.conds, t.head.Same)
	}
	t.subject.Embargoes = append(t.subject.Embargoes, after)
	t.embargoes.apply(t.subject)
	terms = api.Terms{Name: t.ref.Name, Owner: owner, Access: t.subject.Access, Embargoes: t.subject.Embargoes}
	if len(t.ops) == 0 {
		return terms, nil
	}
	detail := fmt.Sprintf("owner %s, %s; was owner %s, %s", owner, after.Access, was, before.Access)
	if t.ops = append(t.ops, event.OfSignal(ctx, "set", t.ref, detail)); !t.unfinished {
		t.ops = append(t.ops, catalog.Outcome(ctx, terms)...)
	}
	//guard:set-log t.edit.end.Same()
	return terms, t.Commit(ctx, append(t.conds, t.edit.end.Same()), t.ops...)
}

// choose finds the lineages that the request means, and checks that the caller may change them.
func (t *setting) choose(ctx context.Context) (err error) {
	if t.head, err = t.mendedHead(ctx, t.ref.Name); err != nil {
		return err
	}
	t.newest = map[string]*Record{}
	for e, err := range t.all(ctx, versionsOf(t.ref.Name), catalog.ListOptions{}) {
		if err != nil {
			return err
		}
		r, err := decode(e)
		if err != nil {
			return err
		}
		if !r.Dropped || r.InTrash {
			t.versions = append(t.versions, &Version{Record: *r, Same: e.Same()})
		}
		meant := r.Version == t.ref.Version && t.exact == ""
		if t.ref.Version == 0 {
			meant = !r.Dropped || t.head.Latest == 0 && r.lineage() == t.head.lineage()
		}
		if meant {
			t.newest[r.lineage()], t.subject = r, r
		}
	}
	if err := t.checkUnambiguous(); err != nil {
		return err
	}
	if t.subject == nil {
		return t.chooseGone(ctx)
	}
	if t.changesName() {
		t.subject.Owner = t.head.Owner
	}
	return MustOwn(t.caller, t.subject.Owner, t.ref.String())
}

// checkUnambiguous refuses a free name without a version if an undrop of it would bring back more than the request changes.
func (t *setting) checkUnambiguous() error {
	if t.ref.Version != 0 || t.head.Latest != 0 {
		return nil
	}
	for _, v := range slices.Backward(t.versions) {
		if last := t.head.lineage(); v.lineage() != last && t.caller.Owns(v.Owner) && !t.coversKin(last, v.lineage()) {
			return errs.Invalid.Errorf("%s is in the trash, and the name has also been that of another signal, %s: give the one that you mean with its version", v.Ref(), last)
		}
	}
	return nil
}

// coversKin reports whether the request, if it is made of one lineage, also changes another.
func (t *setting) coversKin(lineage, other string) bool {
	family := t.embargoes.entry(lineage).Family
	return t.request.Owner == "" && family != "" && family == t.embargoes.entry(other).Family
}

// changesName reports whether the subject's lineage has the name now, or had it last.
func (t *setting) changesName() bool {
	return t.head.Latest == 0 && t.subject.lineage() == t.head.lineage() ||
		slices.ContainsFunc(t.versions, func(v *Version) bool { return !v.Dropped && v.lineage() == t.subject.lineage() })
}

// chooseGone is choose when no record is left of the version that was named, or a lineage was named.
func (t *setting) chooseGone(ctx context.Context) error {
	last := t.head.Last
	if t.exact != "" {
		last = t.head.highest()
	}
	if last < max(1, t.ref.Version) {
		return NotFound(t.ref)
	}
	lineage, err := t.lineageOfGone(ctx)
	if err != nil {
		return err
	}
	logged := t.embargoes.present(lineage, nil)
	t.subject = &Record{Lineage: lineage, Signal: api.Signal{Name: t.ref.Name, Owner: cmp.Or(t.head.ownerOf(lineage), logged.Owner)}}
	if i := slices.IndexFunc(t.versions, func(v *Version) bool { return v.lineage() == lineage }); i >= 0 {
		t.subject = new(t.versions[i].Record)
	} else if logged.Changed.IsZero() && t.request.Project == nil {
		return errs.NotFound.Errorf("there is no signal %s: to change the results of one that has been deleted, give their project too", t.ref)
	}
	if t.newest[lineage] = t.subject; t.changesName() {
		t.subject.Owner = t.head.Owner
	}
	if t.subject.Version == 0 && logged.Changed.IsZero() {
		owner, err := t.embargoHolder(ctx, lineage)
		if err != nil {
			return err
		}
		t.subject.Owner = cmp.Or(owner, t.subject.Owner)
	}
	if t.subject.Owner == "" { // the name has been taken since, and its former owner is forgotten
		t.subject.Owner = t.caller.Name
		return t.caller.MustBeAdmin()
	}
	return MustOwn(t.caller, t.subject.Owner, t.ref.String())
}

// changeEmbargoes logs the new embargo of each lineage, and returns the subject's.
func (t *setting) changeEmbargoes(ctx context.Context, owner string) (before, after api.Embargo, _ error) {
	gift := owner != t.subject.Owner
	for _, lineage := range slices.Sorted(maps.Keys(t.newest)) {
		r, entry := t.newest[lineage], t.edit.entry(lineage)
		was := t.embargoes.present(lineage, r.Embargoes)
		e := was
		if p := t.request.Project; p != nil && *p == "" {
			e.Access = api.Access{}
		} else if p != nil {
			e.Project = *p
		}
		e.Owner, e.PublicFrom = owner, *cmp.Or(t.request.PublicFrom, &e.PublicFrom)
		if e.Check() != nil {
			return was, e, errs.Invalid.Errorf("%s has no project of its own for a date to apply to: give one too, or change the signal that it was made from", t.ref)
		}
		// If no record is left, results may have an embargo that the log lacks.
		changes := e.Access != was.Access || e.Project != "" && e.Owner != was.Owner || r.Version == 0 && was.Changed.IsZero()
		if changes {
			if r.Version == 0 && was.Project != "" && !t.caller.Owns(was.Owner) {
				return was, e, errs.Denied.Errorf("%s has the embargo of %s's %s, and only they or an admin may change that", t.ref, was.Owner, lineage)
			}
			e.Changed = t.after(was.Changed)
		}
		// Even a public signal's new owner is logged, since a copy from lost+found may look for its family when its records have gone.
		if gift {
			entry.Family = ""
		}
		if entry.Embargo = e; changes || gift {
			t.edit.put(entry)
		}
		if lineage == t.exact && t.head.ownerOf(lineage) == "" {
			if err := t.recall(ctx, entry, was); err != nil {
				return was, e, err
			}
		}
		if t.request.Project != nil || t.request.PublicFrom != nil {
			t.changeFamily(entry)
		}
		if r == t.subject {
			before, after = was, e
		}
	}
	t.ops = append(t.ops, t.edit.ops()...)
	return before, after, nil
}

// changeFamily gives a lineage's access to the rest of its family.
func (t *setting) changeFamily(of loggedEmbargo) {
	for _, kin := range t.embargoes.family(of.Family) {
		if t.newest[kin.Signal] != nil || kin.Access == of.Access && !kin.Changed.IsZero() {
			continue
		} else if t.edit.full() {
			t.unfinished = true
			return
		}
		kin.Access, kin.Changed = of.Access, t.after(kin.Changed)
		t.edit.put(kin)
	}
}

// changeRecords gives the lineages' versions to a user, with what they count against quotas.
func (t *setting) changeRecords(ctx context.Context, owner string) error {
	name := t.changesName()
	if name && t.head.Open && t.head.Owner != owner {
		return errs.Conflict.Errorf("%s is still being ingested: change its owner when that has finished", t.ref.Name)
	}
	var moving []*Version
	var charged int64
	for _, v := range t.versions {
		if changes := t.newest[v.lineage()] != nil; name && !changes && !v.Dropped {
			return errs.Invalid.Errorf("all the versions of %s have one owner: name it without a version", t.ref.Name)
		} else if changes && v.Owner != owner {
			if moving = append(moving, v); !v.Charge.Exempt {
				charged += v.Charge.Bytes
			}
		}
	}
	if charged > 0 && !t.caller.Admin {
		fits, err := t.affordNow(ctx, owner, charged)
		if err != nil {
			return err
		}
		//guard:set-quota fits
		t.conds = append(t.conds, fits...)
	}
	size := 0
	for _, v := range moving {
		if size > partBytes || len(t.ops) > catalog.MaxOps/2 {
			t.unfinished = true
			break
		}
		if v.Owner = owner; v.Charge.Bytes > 0 {
			refund := v.Charge.enter(-v.Charge.Bytes)
			v.Charge.User = owner
			t.ops = append(t.ops, refund, v.Charge.enter(v.Charge.Bytes))
		}
		text, err := json.Marshal(&v.Record)
		if err != nil {
			return err
		}
		//guard:set-record v.Same
		t.conds, t.ops, size = append(t.conds, v.Same), append(t.ops, catalog.Put(v.Same.Key, text)), size+len(text)
	}
	if t.unfinished {
		return nil
	}
	t.ops = append(t.ops, t.changeHead(name, owner)...)
	for lineage := range t.newest {
		same, ops, err := t.resize(ctx, t.ref.Name, lineage, func(was extent) (extent, error) { return extent{owner, was.Branches}, nil })
		if err != nil {
			return err
		}
		//guard:set-extent same
		t.conds, t.ops = append(t.conds, same...), append(t.ops, ops...)
	}
	return nil
}

// changeHead notes the lineages' new owner in the head, and gives them the name if it goes with those.
func (t *setting) changeHead(name bool, owner string) []catalog.Op {
	h := t.head
	if name {
		h.Owner = owner
	}
	for _, lineage := range slices.Sorted(maps.Keys(t.newest)) {
		if h.ownerOf(lineage) != owner {
			h.noteOwner(lineage, owner)
		}
	}
	if h.Owner == t.head.Owner && slices.Equal(h.Former, t.head.Former) {
		return nil
	}
	return []catalog.Op{h.Put()}
}
