package version

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// trashTime is how long a dropped recording can be brought back.
const trashTime = 7 * 24 * time.Hour

// Undrop brings a version back from the trash, or with no number all those of a name that can be.
// It refuses one that has changed since catalog.Seen.
func (s *Store) Undrop(ctx context.Context, caller api.Caller, text string) (api.Dropped, error) {
	ref, err := signal.ParseRef(text)
	back := api.Dropped{Name: ref.Name}
	for more := true; more && err == nil; {
		err = UntilSettled(ctx, func() (err error) {
			more, err = s.undropSome(ctx, caller, ref, &back)
			return err
		})
	}
	return back, err
}

// NotInTrash is the error for a version that can't be brought back.
func NotInTrash(ref signal.Ref) error {
	return errs.NotFound.Errorf("the trash holds no %s: `chirpdb list --trash` shows what it holds", ref)
}

// undropSome brings back as many versions as fit in a transaction, and adds them to back.
func (s *Store) undropSome(ctx context.Context, caller api.Caller, ref signal.Ref, back *api.Dropped) (more bool, _ error) {
	h, err := s.Head(ctx, ref.Name)
	if err != nil {
		return false, err
	}
	recording, err := s.holdsRecording(ctx, h)
	if err != nil {
		return false, err
	}
	//guard:undrop-head h.Same
	conds, refusal, reply, size := []catalog.Cond{h.Same}, NotInTrash(ref), api.Dropped{Name: ref.Name, Versions: slices.Clone(back.Versions)}, 0
	var ops []catalog.Op
	// The newest goes first, so that the name never stands for an old version on the way.
	for e, err := range s.all(ctx, versionsOf(ref.Name), catalog.ListOptions{Descending: true}) {
		if err != nil {
			return false, err
		}
		v, err := decode(e)
		if err != nil {
			return false, err
		} else if !v.InTrash || !(Doomed{Ref: ref}).covers(v.Version) {
			continue
		} else if denied := MustOwn(caller, v.Owner, v.Ref().String()); denied != nil {
			refusal = denied
			continue
		} else if err := v.UnchangedSince(catalog.Seen(ctx)); err != nil {
			return false, err
		}
		// A name has one owner, never mixes results with recordings, and only its latest version may be open.
		newest := v.Version > h.Latest
		if h.Latest != 0 && (h.Owner != v.Owner || !recording || newest && h.Open || !newest && v.Open) {
			refusal = errs.Exists.Errorf("%s can't come back while %s@%d, which belongs to %s, has its name: give it another with --into", v.Ref(), ref.Name, h.Latest, h.Owner)
			continue
		}
		if more = size > partBytes || len(ops) > catalog.MaxOps/2; more {
			break
		}
		if newest {
			h.ID, h.Owner, h.Latest, h.Open, recording = v.ID, v.Owner, v.Version, v.Open, true
		}
		ops = append(ops, catalog.Delete(trashKey(v)), catalog.Delete(RefKey(trashedPrefix, v.Ref())), event.OfSignal(ctx, "undrop", v.Ref(), ""))
		ops = append(ops, Used(v.Ref(), s.Clock.Now()))
		v.Dropped, v.InTrash, v.Expires = false, false, time.Time{}
		ops = slices.Concat(ops, s.AskSeal(v), s.askSealOfMembers(v))
		//guard:undrop-record e.Same()
		conds, ops, size, reply.Versions = append(conds, e.Same()), append(ops, v.Put()), size+len(e.Value), append(reply.Versions, v.Version)
	}
	if slices.Sort(reply.Versions); len(reply.Versions) == 0 {
		return false, refusal
	} else if !more {
		ops = append(ops, catalog.Outcome(ctx, reply)...)
	}
	if err := s.Commit(ctx, conds, append(ops, h.Put())...); err != nil {
		return false, err
	}
	*back = reply
	return more, nil
}

// holdsRecording reports whether a name's latest version was ingested.
func (s *Store) holdsRecording(ctx context.Context, h Head) (bool, error) {
	if h.Latest == 0 || h.Open {
		return h.Open, nil
	}
	l, err := s.record(ctx, signal.Ref{Name: h.name, Version: h.Latest})
	if errors.Is(err, errs.NotFound) {
		return false, ErrRaced
	}
	return err == nil && l.Ingest != nil, err
}

// expireTrash purges the version that a key of the trash names, once two nodes' clocks agree that it is due.
func (s *Store) expireTrash(ctx context.Context, e catalog.Entry) error {
	now, _, err := s.Clock.Bounds(ctx)
	//guard:trash-two-clocks e.Key >= timeKey(trashPrefix, now)
	if err != nil || e.Key >= timeKey(trashPrefix, now) {
		return err
	}
	l, err := s.record(ctx, RefIn(e.Key))
	if errors.Is(err, errs.NotFound) {
		return ErrRaced
	} else if err != nil {
		return err
	}
	h, err := s.Head(ctx, l.Name)
	if err != nil {
		return err
	}
	joins, err := s.joinsReading(ctx, h, nil)
	if err != nil {
		return err
	}
	//guard:trash-timer e.Same()
	//guard:trash-record l.Same
	//guard:trash-head h.Same
	conds := []catalog.Cond{e.Same(), l.Same, h.Same}
	_, needed := joins[ownedMember{l.Version, l.Owner}]
	//guard:trash-joined needed => needed && false
	if needed {
		l.Expires = now.UTC().Add(trashTime)
		l.OnlyMoved()
		return s.Commit(ctx, conds, catalog.Delete(e.Key), catalog.Put(trashKey(&l.Record), nil), l.Put())
	}
	ops := append(l.condemn(), event.OfSignal(ctx, "expire", l.Ref(), "owner "+l.Owner+"; its time in the trash was up"))
	if err := s.Commit(ctx, conds, ops...); err != nil {
		return err
	}
	slog.Info("deleted a recording from the trash", "signal", l.Ref(), "owner", l.Owner)
	return nil
}

// NewestInTrash returns the caller's newest version in the trash that ref covers.
func (s *Store) NewestInTrash(ctx context.Context, caller api.Caller, ref signal.Ref) (signal.Ref, error) {
	for e, err := range s.all(ctx, versionsOf(ref.Name), catalog.ListOptions{Descending: true}) {
		if err != nil {
			return ref, err
		}
		v, err := decode(e)
		if err != nil {
			return ref, err
		}
		if v.InTrash && caller.Owns(v.Owner) && (Doomed{Ref: ref}).covers(v.Version) {
			return v.Ref(), nil
		}
	}
	return ref, NotInTrash(ref)
}
