package version

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// A join is a recording whose manifest lists no piece. Its record names other versions, its members, and readers open those.
// So nothing that moves or repairs rows need know of it. An amendment is a join of one earlier version of its own name.
//
// Invariant: a member is not deleted while a join of the same owner, live or in the trash, names it. A join's commit
// lists it under each member and changes that name's head, and whatever deletes a member depends on the head.

// joinsOf is the prefix of the keys of the joins that read any version of a name.
func joinsOf(name string) string { return joinedPrefix + name + " " }

func joinedKey(member, join signal.Ref) string {
	return RefKey(RefKey(joinedPrefix, member)+"/", join)
}

// CheckMember says why a join can't read one of its members. now is that member's record, or nil if it has none.
// A member in the trash is read only by its owner's joins.
func CheckMember(join *api.Signal, m api.Member, now *Record) error {
	switch {
	case now == nil || now.Dropped && !now.InTrash || now.Open || now.Checksum != m.Checksum:
		return errs.Conflict.Errorf("%s can't be read without its member %s, which has been deleted: join the members that there are now", join.Ref(), m.Ref)
	case now.InTrash && now.Owner != join.Owner:
		return errs.Conflict.Errorf("%s can't be read without its member %s, which is in the trash: its owner, %s, can undrop it", join.Ref(), m.Ref, now.Owner)
	}
	return nil
}

// Underlying returns the version whose rows an amendment describes, and any other version as it is.
func (s *Store) Underlying(ctx context.Context, v *Version) (*Version, error) {
	if !v.IsAmendment() {
		return v, nil
	}
	return s.Load(ctx, v.Members[0].Ref)
}

// PinAsAmended returns the version whose rows an amendment describes, with that description, to be copied as a plain recording.
func (s *Store) PinAsAmended(ctx context.Context, amendment *Version) (_ *Version, unpin func(), err error) {
	if unpin, err = s.Pin(ctx, amendment.Members[0].Ref); err != nil {
		return nil, nil, err
	}
	v, err := s.Underlying(ctx, amendment)
	if err != nil {
		unpin()
		return nil, nil, err
	}
	rows := *v
	rows.Meta, rows.Derived, rows.Created = amendment.Meta, amendment.Derived, amendment.Created
	rows.Amends(&v.Signal)
	return &rows, unpin, nil
}

// checkParting refuses to give away some versions of a name, if a join would then have another owner than a member that it keeps.
// Only a member outside the trash may go first. A join keeps its owner's members readable in the trash, so only an administrator
// may give one to a member's owner, unless it follows a member that it kept for the giver.
func (s *Store) checkParting(ctx context.Context, caller api.Caller, h Head, moving []*Version, owner string) error {
	joins, err := s.joinsReading(ctx, h, []Doomed{{Ref: signal.Ref{Name: h.name}, Purge: true}}) // its amendments go with it
	if err != nil {
		return err
	}
	for _, v := range moving {
		if join, joined := joins[ownedMember{v.Version, v.Owner}]; joined && v.InTrash {
			return errs.Conflict.Errorf("%s is kept in the trash for %s, which could not read it there if it were %s's: undrop it first", v.Ref(), join, owner)
		}
		for _, m := range v.Members {
			member, err := s.record(ctx, m.Ref)
			switch {
			case errors.Is(err, errs.NotFound) || v.IsAmendment():
				continue
			case err != nil:
			case member.Owner == v.Owner:
				err = errs.Conflict.Errorf("%s is a join, and its samples are its members', such as %s: give those to %s first", v.Ref(), m.Ref, owner)
			case member.Owner == owner && !caller.Admin:
				err = s.checkFollows(ctx, &v.Record, &member.Record)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkFollows refuses a join unless its owner has given a member away since it was made, and that is not in the trash.
func (s *Store) checkFollows(ctx context.Context, join, member *Record) error {
	r, err := access.NewEdit(s.Catalog).Get(ctx, member.ID)
	if err != nil || r.Gift.From == join.Owner && r.Gift.Time.After(join.Created) && !member.Dropped {
		return err
	}
	return errs.Denied.Errorf("%s would keep %s's %s readable after a drop, if it were theirs: they can make such a join themselves, or an administrator can give them this one",
		join.Ref(), member.Owner, member.Ref())
}

// PublishJoin commits v, which has its description, members and inherited terms, as the next version of a name.
// latest is the name's latest version, or nil if it is free. The Access of v is then the new signal's own.
func (s *Store) PublishJoin(ctx context.Context, caller api.Caller, h Head, latest *Version, v *Record, action string) error {
	h, err := h.Next(caller)
	if err != nil {
		return err
	}
	v.Name, v.Version, v.Owner, v.ID, v.Created, v.Ingest = h.name, h.Latest, h.Owner, h.ID, s.Clock.Now(), &Ingest{}
	v.Distribution = api.Distribution{Key: api.ByBlock, Mirrors: api.Scattered}
	v.RunBy = runBy(caller, h)
	v.CountMembers()
	var ops []catalog.Op
	if latest == nil {
		inherited := v.Embargoes
		v.Embargoes = nil
		ops = v.Begin(h, v.Access)
		v.Embargoes = slices.Concat(v.Embargoes, inherited)
	} else {
		v.ID, v.Original, v.Embargoes = latest.ID, latest.Original, slices.Concat(v.Embargoes, latest.Embargoes)
	}
	embargoes, _ := s.changes.Apply(v.IDs(), v.Embargoes)
	if v.Bind(embargoes); v.IsAmendment() {
		h.Joins++
	}
	detail := fmt.Sprintf("owner %s, %g MHz at %g MHz from %s", v.Owner, v.BWMHz, v.FreqMHz, v.ForOutsiders().Start)
	ops = slices.Concat(ops, []catalog.Op{h.Put().IfRoom(), event.OfSignal(ctx, action, v.Ref(), detail)}, catalog.Outcome(ctx, v.Ref()))
	return s.AsMover(ctx, s.toJoin(), func(w *Mover) error {
		//guard:join-head h.Same
		return w.Publish(ctx, v, []catalog.Cond{h.Same}, ops...)
	})
}

// DescribeMembers returns, from one call to the catalog, those of a join's members that it can read.
func (s *Store) DescribeMembers(ctx context.Context, join *api.Signal) (members []api.Signal, _ error) {
	var keys []string
	for _, m := range join.Members {
		keys = append(keys, RefKey(RecordPrefix, m.Ref))
	}
	entries, err := s.getMany(ctx, keys...)
	for i, e := range entries {
		if r, unread := decode(e); unread == nil && CheckMember(join, join.Members[i], r) == nil {
			members = append(members, r.Signal)
		}
	}
	return members, err
}

// RenewPage gives a join a new page. That only repeats its record, so it needs no copy of the old one.
func (s *Store) RenewPage(ctx context.Context, join *Version) error {
	held, err := s.Holding(ctx, join.Holding)
	if err != nil {
		return err
	}
	return s.AsMover(ctx, s.toJoin(), func(w *Mover) error {
		next := join.Record
		next.OnlyRebased()
		return w.Replace(ctx, join, held, &next, Keep{}, event.OfSignal(ctx, "move", join.Ref(), "its lost manifest was written again"))
	})
}

// enlist returns the transaction that lists a new join under its members. An amendment's own head is left to the caller.
func (s *Store) enlist(ctx context.Context, join *Record) (conds []catalog.Cond, ops []catalog.Op, _ error) {
	keys := []string{catalog.RestoredKey}
	for _, m := range join.Members {
		keys = append(keys, headPrefix+m.Name, RefKey(RecordPrefix, m.Ref))
	}
	entries, err := s.getMany(ctx, keys...)
	if err != nil {
		return nil, nil, err
	}
	counted, readsTrash := map[string]bool{join.Name: true}, false
	for i, m := range join.Members {
		var now *Record
		h, err := decodeHead(entries[1+2*i], entries[0])
		record := entries[2+2*i]
		if err == nil && record.Rev != 0 {
			now, err = decode(record)
		}
		if err := cmp.Or(err, CheckMember(&join.Signal, m, now)); err != nil {
			return nil, nil, err
		}
		if m.Name == join.Name && (len(join.Members) > 1 || now.ID != join.ID) {
			return nil, nil, errs.Invalid.Errorf("a join can't have the name of its member %s: choose another", m.Ref)
		}
		//guard:join-member record.Same()
		//guard:join-member-head h.Same
		conds, ops = append(conds, record.Same(), h.Same), append(ops, catalog.PutJSON(joinedKey(m.Ref, join.Ref()), m.Version))
		if h.Joins++; !counted[m.Name] {
			ops, counted[m.Name] = append(ops, h.Put()), true
		}
		readsTrash = readsTrash || now.InTrash
	}
	if readsTrash {
		ops = append(ops, s.askSealOfMembers(join)...)
	}
	return conds, ops, nil
}

// delist returns the changes that undo enlist.
func (r *Record) delist() (ops []catalog.Op) {
	for _, m := range r.Members {
		ops = append(ops, catalog.Delete(joinedKey(m.Ref, r.Ref())))
	}
	return ops
}

// ownedMember is a version of some name, and a user.
type ownedMember struct {
	version int64
	owner   string
}

// joinsReading returns, for each version of a name, one of each user's joins that read it, live or in the trash.
// It passes over those that some drops purge.
func (s *Store) joinsReading(ctx context.Context, h Head, drops []Doomed) (map[ownedMember]signal.Ref, error) {
	return s.joinsWhere(ctx, h, func(join *Record) bool {
		return !slices.ContainsFunc(drops, func(d Doomed) bool { return d.Purge && d.Name == join.Name && d.covers(join.Version) })
	})
}

// joinsWhere is joinsReading for the joins that count.
func (s *Store) joinsWhere(ctx context.Context, h Head, counts func(join *Record) bool) (map[ownedMember]signal.Ref, error) {
	joins := map[ownedMember]signal.Ref{}
	if h.Joins == 0 {
		return joins, nil
	}
	for page, err := range s.Catalog.Pages(ctx, joinsOf(h.name), catalog.ListOptions{}) {
		if err != nil {
			return nil, err
		}
		keys := make([]string, len(page.Entries))
		for i, e := range page.Entries {
			keys[i] = RefKey(RecordPrefix, RefIn(e.Key))
		}
		records, err := s.getMany(ctx, keys...)
		if err != nil {
			return nil, err
		}
		for i, e := range records {
			if e.Rev == 0 {
				continue
			}
			var member int64
			join, err := decode(e)
			if err := cmp.Or(err, page.Entries[i].Decode(&member)); err != nil {
				return nil, err
			}
			if (!join.Dropped || join.InTrash) && counts(join) {
				joins[ownedMember{member, join.Owner}] = join.Ref()
			}
		}
	}
	return joins, nil
}
