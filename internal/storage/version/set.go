package version

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// Set changes the owner, project or date of a signal, in all its versions, and the expiry of the live versions that it names.
// The signal is the one that has the name, or else had
// it last; NAME@VERSION or an ID picks out another. It may be in the trash, or have gone, since its results still follow it.
// Unless it is given away, the rest of its family get the same project and date.
//
// A change of project or date is one transaction. A change of owner or expiry rewrites each version's record, and so may take
// several. The terms change in the last, so that the same caller can finish it after an interruption.
func (s *Store) Set(ctx context.Context, caller api.Caller, r api.SetRequest) (terms api.Terms, _ error) {
	ref, err := access.ParseID(r.Signal)
	if err != nil {
		return terms, err
	}
	if r.Owner == "" && r.Project == nil && r.PublicFrom == nil && r.Keep == nil {
		return terms, errs.Invalid.Errorf("nothing is to change: give an owner, a project, a date or how long to keep it")
	}
	keep := *cmp.Or(r.Keep, new(0.0))
	if !(keep >= 0 && keep <= api.MaxKeep.Seconds()) {
		return terms, errs.Invalid.Errorf("a signal can be kept for up to 100 years, or forever")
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
	// Only those who may change the signal take turns at it.
	first, err := s.newSetting(ctx, caller, ref, r)
	if err != nil {
		return terms, err
	}
	if seen := catalog.Seen(ctx); seen != 0 && first.head.Same.Rev > seen { // the name may be another signal's by now
		return terms, catalog.ErrOvertaken
	}
	if ctx, err = s.Catalog.TakeTurn(ctx, "signal "+ref.Name); err != nil {
		return terms, err
	}
	expires, err := s.expiryAfter(ctx, time.Duration(math.Ceil(keep*float64(time.Second))))
	for more := true; more && err == nil; {
		err = UntilSettled(ctx, func() (err error) {
			t, err := s.newSetting(ctx, caller, ref, r)
			if err != nil {
				return err
			}
			if t.head.ID != first.head.ID {
				return catalog.ErrOvertaken
			}
			t.expires, t.last = expires, first.head.Last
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
	request api.SetRequest
	// expires is the time that the request's Keep gives to versions up to the number last.
	expires time.Time
	last    int64

	edit *access.Edit
	head Head
	// versions are the name's, live or in the trash.
	versions []*Version
	// signals has the record of each that changes, by ID. An undrop can leave a name with versions of several.
	signals map[string]access.Record
	// subject is the newest of their versions. It has only an ID if none is left.
	subject *Record
	conds   []catalog.Cond
	ops     []catalog.Op
	// unfinished is set if some changes did not fit.
	unfinished bool
}

// newSetting finds the signals that a request means, and checks that the caller may change them.
func (s *Store) newSetting(ctx context.Context, caller api.Caller, ref signal.Ref, r api.SetRequest) (t *setting, err error) {
	t = &setting{Store: s, caller: caller, ref: ref, request: r, edit: access.NewEdit(s.Catalog), signals: map[string]access.Record{}}
	if t.head, err = s.Head(ctx, ref.Name); err != nil {
		return nil, err
	}
	ids, err := t.choose(ctx)
	if err != nil {
		return nil, err
	}
	for id := range ids {
		was, err := t.edit.Get(ctx, id)
		switch {
		case err != nil:
		case !was.Known() && (r.Owner == "" || r.Project == nil):
			err = errs.NotFound.Errorf("no signal has the ID %s: if a restore has lost it, %s", id, sayWhose(id))
		case was.Owner == "":
			err = caller.MustBeAdmin()
		default:
			err = MustOwn(caller, was.Owner, r.Signal)
		}
		if err != nil {
			return nil, err
		}
		t.signals[id] = was
	}
	return t, nil
}

// choose reads the name's versions, and returns the IDs that the request means.
func (t *setting) choose(ctx context.Context) (ids map[string]bool, err error) {
	ids, id := map[string]bool{}, ""
	byID, nameIsFree := strings.Contains(t.request.Signal, ":"), t.ref.Version == 0 && t.head.Latest == 0
	if byID {
		id = strings.TrimSuffix(t.request.Signal, ":")
	} else if nameIsFree {
		id = t.head.ID
	}
	for e, err := range t.all(ctx, versionsOf(t.ref.Name), catalog.ListOptions{}) {
		if err != nil {
			return nil, err
		}
		r, err := decode(e)
		if err != nil {
			return nil, err
		}
		if !r.Dropped || r.InTrash {
			t.versions = append(t.versions, &Version{Record: *r, Same: e.Same()})
		}
		named := r.Version == t.ref.Version || t.ref.Version == 0 && !r.Dropped
		if r.ID == id || id == "" && named {
			ids[r.ID], t.subject = true, r
		}
	}
	if nameIsFree && !byID {
		if err := t.checkUnambiguous(ctx); err != nil {
			return nil, err
		}
	}
	if t.subject != nil {
		return ids, nil
	}
	if id == "" {
		id, err = t.idOfDeleted(ctx)
	}
	t.subject = &Record{ID: id}
	return map[string]bool{id: true}, err
}

// checkUnambiguous refuses a free name without a version if an undrop of it would bring back more than the request changes.
func (t *setting) checkUnambiguous(ctx context.Context) error {
	for _, v := range slices.Backward(t.versions) {
		if v.ID == t.head.ID || !t.caller.Owns(v.Owner) {
			continue
		}
		last, unread := t.edit.Get(ctx, t.head.ID)
		other, err := t.edit.Get(ctx, v.ID)
		if err := cmp.Or(unread, err); err != nil {
			return err
		}
		if t.request.Owner != "" || last.Family == "" || last.Family != other.Family {
			return errs.Invalid.Errorf("%s is in the trash, and the name has also been that of another signal, %s: give the one that you mean", v.Ref(), t.head.ID)
		}
	}
	return nil
}

// idOfDeleted returns the ID of the signal that began with the request's version. Nothing records whose its later versions were.
func (t *setting) idOfDeleted(ctx context.Context) (string, error) {
	if r, err := t.edit.Get(ctx, t.ref.String()); err != nil || r.Known() {
		return r.Signal, err
	}
	ids, err := access.IDsWith(ctx, t.Catalog, t.ref.String()+":")
	if len(ids) == 1 {
		return ids[0], nil
	}
	if err == nil && len(ids) == 0 {
		numbered, unread := access.IDsWith(ctx, t.Catalog, t.ref.Name+"@")
		ids, err = access.IDsWith(ctx, t.Catalog, t.ref.Name+":")
		ids, err = append(ids, numbered...), cmp.Or(err, unread)
	}
	if err != nil || len(ids) == 0 {
		return "", cmp.Or(err, NotFound(t.ref))
	}
	return "", errs.NotFound.Errorf("there is no %s: for a signal that has been deleted, give its ID, such as %s", t.ref, strings.Join(ids, " or "))
}

func (t *setting) commit(ctx context.Context) (terms api.Terms, _ error) {
	before := t.signals[t.subject.ID]
	owner := cmp.Or(t.request.Owner, before.Owner)
	after, err := t.changeTerms(ctx, owner)
	if err != nil {
		return terms, err
	}
	// The terms cover later versions by themselves, so appends hold up only a change to the versions' records.
	if err := t.changeRecords(ctx, owner); err != nil {
		return terms, err
	}
	if t.request.Owner != "" {
		//guard:set-head t.head.Same
		t.conds = append(t.conds, t.head.Same)
	}
	same, changes, err := t.subject.bindBy(ctx, t.edit)
	terms = api.Terms{Name: t.ref.Name, Owner: owner, Access: t.subject.Access, Embargoes: t.subject.Embargoes, Expires: t.expires}
	if err != nil || len(t.ops)+len(changes) == 0 {
		return terms, err
	}
	detail := fmt.Sprintf("owner %s, %s; was owner %s, %s", owner, after, before.Owner, before.Access)
	if t.request.Keep != nil {
		detail += "; " + terms.Lifetime()
	}
	if t.ops = append(t.ops, event.OfSignal(ctx, "set", t.ref, detail)); !t.unfinished {
		t.ops = slices.Concat(t.ops, changes, catalog.Outcome(ctx, terms))
	}
	return terms, t.Commit(ctx, append(t.conds, same...), t.ops...)
}

// changeTerms edits the record of each signal, and returns the subject's new access.
func (t *setting) changeTerms(ctx context.Context, owner string) (after api.Access, _ error) {
	asked := t.request
	for id, was := range t.signals {
		terms := api.Embargo{Signal: id, Owner: owner, Access: was.Access, Changed: t.Clock.Now().Round(0)}
		if !terms.Changed.After(was.Changed) { // the times put dumps and records in order, whatever the clocks say
			terms.Changed = was.Changed.Add(time.Microsecond)
		}
		if asked.Project != nil && (*asked.Project == "" || was.PublicAt(t.Clock.Now())) { // a date that has passed would keep it public
			terms.Access = api.Access{}
		}
		if asked.Project != nil {
			terms.Project = *asked.Project
		}
		if terms.PublicFrom = *cmp.Or(asked.PublicFrom, &terms.PublicFrom); terms.Check() != nil {
			return after, errs.Invalid.Errorf("%s has no project of its own for a date to apply to: give one too, or change the signal that it was made from", t.ref)
		}
		// A public signal's family may be private, and a request for a date alone must not publish that.
		share := asked.Project != nil || asked.PublicFrom != nil && terms.Project != ""
		if err := t.edit.Set(ctx, was, terms, share); err != nil {
			return after, err
		}
		if id == t.subject.ID {
			after = terms.Access
		}
	}
	return after, nil
}

// changeRecords gives the versions the owner and the expiry that are asked for, with what they count against quotas.
func (t *setting) changeRecords(ctx context.Context, owner string) error {
	moving, err := t.toGive(ctx, owner)
	if err != nil {
		return err
	}
	if len(moving) > 0 && !t.expires.IsZero() && !t.caller.Admin {
		return errs.Denied.Errorf("only %s or an administrator may have %s expire once it is theirs: give it away without --keep", owner, t.ref.Name)
	}
	kept, err := t.toKeep()
	if err != nil {
		return err
	}
	size := 0
	for _, v := range t.versions {
		expires := v.Expires
		if kept[v] {
			expires = t.expires
		} else if moving[v] && !v.InTrash { // its new owner has not asked for that
			expires = time.Time{}
		}
		if !moving[v] && expires.Equal(v.Expires) {
			continue
		} else if t.unfinished = size > partBytes || len(t.ops) > catalog.MaxOps/2; t.unfinished {
			return nil
		}
		if !expires.Equal(v.Expires) {
			t.ops = append(t.ops, v.expireAt(expires)...)
		}
		if moving[v] {
			if v.Owner = owner; v.Charge.Bytes > 0 {
				t.ops = append(t.ops, v.Recharge(Charge{owner, v.Charge.Bytes, v.Charge.Exempt})...)
			}
		}
		text, err := json.Marshal(&v.Record)
		if err != nil {
			return err
		}
		//guard:set-record v.Same
		t.conds, t.ops, size = append(t.conds, v.Same), append(t.ops, catalog.Put(v.Same.Key, text)), size+len(text)
	}
	if t.request.Owner == "" {
		return nil
	}
	if h := t.head; t.hasName() && h.Owner != owner {
		h.Owner = owner
		t.ops = append(t.ops, h.Put())
	}
	for id := range t.signals {
		same, ops, err := t.resize(ctx, t.ref.Name, id, func(was extent) (extent, error) { return extent{owner, was.Branches}, nil })
		if err != nil {
			return err
		}
		//guard:set-extent same
		t.conds, t.ops = append(t.conds, same...), append(t.ops, ops...)
	}
	return nil
}

// hasName reports whether the subject's signal has a live version.
func (t *setting) hasName() bool {
	return slices.ContainsFunc(t.versions, func(v *Version) bool { return !v.Dropped && v.ID == t.subject.ID })
}

// toKeep returns the versions whose expiry the request gives. As in a drop, NAME@VERSION means only that one.
func (t *setting) toKeep() (map[*Version]bool, error) {
	kept := map[*Version]bool{}
	if t.request.Keep == nil {
		return kept, nil
	}
	named := Doomed{Ref: t.ref, Through: t.last}
	if strings.Contains(t.request.Signal, ":") { // an ID begins with its first version
		named.Version = 0
	}
	for _, v := range t.versions {
		if _, changes := t.signals[v.ID]; !changes || v.Dropped || !named.covers(v.Version) {
			continue
		} else if v.Open && !t.expires.IsZero() {
			return nil, errs.Conflict.Errorf("%s is still being ingested: say how long to keep it when that has finished", v.Ref())
		}
		kept[v] = true
	}
	if len(kept) == 0 {
		return nil, errs.NotFound.Errorf("%s has been dropped, so it can't be kept: if `chirpdb list --trash` shows it, undrop it", t.request.Signal)
	}
	return kept, t.checkLatestExpiresLast(kept)
}

// checkLatestExpiresLast refuses an expiry that could never come, since a recording's latest version waits for its earlier ones.
func (t *setting) checkLatestExpiresLast(kept map[*Version]bool) error {
	latest := slices.IndexFunc(t.versions, func(v *Version) bool { return v.Version == t.head.Latest && kept[v] && v.Ingest != nil })
	if latest < 0 || t.expires.IsZero() {
		return nil
	}
	for _, v := range t.versions[:latest] {
		if !v.Dropped && !kept[v] && v.Expires.IsZero() {
			return errs.Conflict.Errorf("%s would mean the earlier %s once %s had expired: name it without a version, so that all expire together, or drop one of the two",
				v.Name, v.Ref(), t.versions[latest].Ref())
		}
	}
	return nil
}

// toGive returns the versions that are yet to be given to a user, if the request names one and they may be.
func (t *setting) toGive(ctx context.Context, owner string) (map[*Version]bool, error) {
	given, name := map[*Version]bool{}, t.hasName()
	if t.request.Owner == "" {
		return given, nil
	}
	if name && t.head.Open && t.head.Owner != owner {
		return nil, errs.Conflict.Errorf("%s is still being ingested: change its owner when that has finished", t.ref.Name)
	}
	var moving []*Version
	var charged int64
	for _, v := range t.versions {
		if _, changes := t.signals[v.ID]; name && !changes && !v.Dropped {
			return nil, errs.Invalid.Errorf("all the versions of %s have one owner: name it without a version", t.ref.Name)
		} else if changes && v.Owner != owner {
			if moving, given[v] = append(moving, v), true; !v.Charge.Exempt {
				charged += v.Charge.Bytes
			}
		}
	}
	if err := t.checkParting(ctx, t.caller, t.head, moving, owner); err != nil {
		return nil, err
	}
	if charged > 0 && !t.caller.Admin {
		fits, err := t.affordNow(ctx, owner, charged)
		if err != nil {
			return nil, err
		}
		//guard:set-quota fits
		t.conds = append(t.conds, fits...)
	}
	return given, nil
}
