package access

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Dumps and top pages repeat embargoes outside the catalog. One may be the only trace of a signal's terms, since a restore
// forgets changes, and an upgrade finds none for a deleted signal. So such an embargo binds unless the terms have been chosen
// since it was written. It never loosens them.

// heeding returns a record's access, tightened by an embargo from outside unless that is out of date.
func (r Record) heeding(outside api.Embargo, now time.Time) api.Access {
	if r.Chosen().After(outside.Changed) {
		return r.Access
	}
	return strictest(r.Access, outside.Access, now)
}

// strictest returns an access that lets in only those whom both of two do.
func strictest(a, b api.Access, now time.Time) api.Access {
	if b.Outlasts(a) {
		a, b = b, a
	}
	if a.Project != b.Project && a.Project != foundProject && !b.PublicAt(now) {
		a.Project = api.OwnerOnly
	}
	return a
}

// Duplicated returns the access for a new signal that has the samples of a record's, and came with an embargo from outside.
func (r Record) Duplicated(outside api.Embargo, now time.Time) api.Access {
	if present := r.heeding(outside, now); !outside.Outlasts(present) {
		return present
	}
	return outside.Access
}

// Tighten has a signal heed an embargo that its owner brings from outside, and its family too, since the forgotten change was theirs as well.
// Each member heeds it by itself, because one record for all could loosen a copy from lost+found.
func (e *Edit) Tighten(ctx context.Context, r Record, outside api.Embargo, now time.Time) error {
	if !r.Known() || r.heeding(outside, now) == r.Access {
		return nil
	}
	kin, err := e.fetchFamily(ctx, r.Family)
	if err != nil {
		return err
	}
	for _, id := range append(kin, r.Signal) {
		if member := e.present(id); member.heeding(outside, now) == member.Access {
			continue
		}
		member, err := e.Get(ctx, id)
		if err != nil {
			return err
		}
		member.Access = member.heeding(outside, now)
		e.Put(member)
	}
	return nil
}

// TightenOriginal is Tighten for the original of a copy whose own record a restore has lost.
func (e *Edit) TightenOriginal(ctx context.Context, of Claim, outside api.Embargo, now time.Time) error {
	original, err := e.Get(ctx, of.Original)
	if err != nil || original.Owner != of.Owner || outside.Project == foundProject { // which no set gives
		return err
	}
	return e.Tighten(ctx, original, outside, now)
}

// Supplement gives a new ID to each embargo from outside that its signal's record falls short of, and returns those IDs.
// That record stays as it is, since a result has no say over its source. The next change to it replaces the new ID's terms, if they have one owner.
func (e *Edit) Supplement(ctx context.Context, outside []api.Embargo, now time.Time) (ids []string, _ error) {
	var signals []string
	for _, embargo := range outside {
		signals = append(signals, embargo.Signal)
	}
	if err := e.fetch(ctx, signals); err != nil {
		return nil, err
	}
	for _, embargo := range outside {
		if r := e.present(embargo.Signal); !r.Known() || r.heeding(embargo, now) == r.Access {
			continue
		}
		source, err := e.Get(ctx, embargo.Signal)
		if err != nil {
			return nil, err
		}
		embargo.Signal, embargo.Changed = NewID(signal.Ref{Name: NameOf(source.Signal)}), time.Time{}
		ids = append(ids, e.join(embargo, source).Signal)
	}
	return ids, nil
}
