package version

import (
	"context"
	"errors"
	"log/slog"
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
func (s *Store) Undrop(ctx context.Context, caller api.Caller, text string) (api.Dropped, error) {
	return s.UndropSeen(ctx, caller, text, 0)
}

// UndropSeen is Undrop for a request that may arrive late. Unless seen is 0, it refuses a version whose record
// has changed since that revision of the catalog. So a late undrop can't undo a drop, nor a late drop an undrop.
func (s *Store) UndropSeen(ctx context.Context, caller api.Caller, text string, seen int64) (api.Dropped, error) {
	ref, err := signal.ParseRef(text)
	if err != nil {
		return api.Dropped{}, err
	}
	back := api.Dropped{Name: ref.Name}
	refusal := NotInTrash(ref)
	// The newest goes first, so that the name never stands for an old version on the way.
	for e, err := range s.Catalog.All(ctx, versionsOf(ref.Name), catalog.ListOptions{Descending: true}) {
		if err != nil {
			return back, err
		}
		at := RefIn(e.Key)
		if !(Doomed{Ref: ref}).covers(at.Version) {
			continue
		}
		switch err := UntilSettled(ctx, func() error { return s.undrop(ctx, caller, at, seen) }); {
		case err == nil:
			back.Versions = append([]int64{at.Version}, back.Versions...)
		case errors.Is(err, errs.Denied), errors.Is(err, errs.Exists):
			refusal = err
		case !errors.Is(err, errs.NotFound):
			return back, err
		}
	}
	if len(back.Versions) == 0 {
		return back, refusal
	}
	return back, nil
}

// NotInTrash is the error for a version that can't be brought back.
func NotInTrash(ref signal.Ref) error {
	return errs.NotFound.Errorf("the trash holds no %s: `chirpdb list --trash` shows what it holds", ref)
}

func (s *Store) undrop(ctx context.Context, caller api.Caller, ref signal.Ref, seen int64) error {
	l, err := s.record(ctx, ref)
	if err != nil {
		return err
	}
	if !l.InTrash {
		return NotFound(ref)
	}
	if err := MustOwn(caller, l.Owner, ref.String()); err != nil {
		return err
	}
	if seen != 0 && l.Same.Rev > seen {
		return errChanged(ref)
	}
	h, err := s.Head(ctx, ref.Name)
	if err != nil {
		return err
	}
	recording, err := s.holdsRecording(ctx, h)
	if err != nil {
		return err
	}
	newest := ref.Version > h.Latest
	// A name has one owner, never mixes results with recordings, and only its latest version may be open.
	if h.Latest != 0 && (h.Owner != l.Owner || !recording || newest && h.Open || !newest && l.Open) {
		return errs.Exists.Errorf("%s can't come back while %s@%d, which belongs to %s, has its name: give it another with --into", ref, ref.Name, h.Latest, h.Owner)
	}
	if newest {
		h.Owner, h.Latest, h.Open, h.Lineage = l.Owner, ref.Version, l.Open, l.Lineage
	}
	leave := catalog.Delete(trashKey(&l.Record))
	l.Dropped, l.InTrash, l.Expires = false, false, time.Time{}
	return s.Commit(ctx, []catalog.Cond{l.Same, h.Same}, leave, catalog.Delete(RefKey(trashedPrefix, ref)), l.Put(), h.Put(),
		event.OfSignal(ctx, "undrop", ref, ""))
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
	if err != nil || e.Key >= timeKey(trashPrefix, now) {
		return err
	}
	l, err := s.record(ctx, RefIn(e.Key))
	if errors.Is(err, errs.NotFound) {
		return ErrRaced
	} else if err != nil {
		return err
	}
	ops := append(l.condemn(), event.OfSignal(ctx, "expire", l.Ref(), "owner "+l.Owner+"; its time in the trash was up"))
	if err := s.Commit(ctx, []catalog.Cond{e.Same(), l.Same}, ops...); err != nil {
		return err
	}
	slog.Info("deleted a recording from the trash", "signal", l.Ref(), "owner", l.Owner)
	return nil
}

// NewestInTrash returns the caller's newest version in the trash that ref covers.
func (s *Store) NewestInTrash(ctx context.Context, caller api.Caller, ref signal.Ref) (signal.Ref, error) {
	for e, err := range s.Catalog.All(ctx, versionsOf(ref.Name), catalog.ListOptions{Descending: true}) {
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
