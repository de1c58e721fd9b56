package table

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// trashTime is how long a dropped recording can be brought back.
const trashTime = 7 * 24 * time.Hour

// freeingPaces is how long a purge may take to show as free space: the janitor forgets the
// version and announces it, the nodes delete its files, and their disks are seen to have room.
const freeingPaces = 6

// errFreeing has a client send its batch again, as it would after any passing fault.
var errFreeing = errs.Unavailable.Errorf("the disks are full, and the oldest recordings in the trash are being deleted to make room: try again")

// Undrop brings a version back from the trash, or with no number all those of a name that can be.
// With into, it copies one version to that new name instead.
func (s *Store) Undrop(ctx context.Context, caller api.Caller, text, into string) (api.Dropped, error) {
	ref, err := signal.ParseRef(text)
	if err != nil {
		return api.Dropped{}, err
	}
	if into != "" {
		return s.copyFromTrash(ctx, caller, ref, into)
	}
	back := api.Dropped{Name: ref.Name}
	refusal := notInTrash(ref)
	// The newest goes first, so that the name never stands for an old version on the way.
	for e, err := range s.catalog.All(ctx, versionsOf(ref.Name), catalog.ListOptions{Descending: true}) {
		if err != nil {
			return back, err
		}
		at := refIn(e.Key)
		if !(Doomed{Ref: ref}).covers(at.Version) {
			continue
		}
		switch err := untilSettled(ctx, func() error { return s.undrop(ctx, caller, at) }); {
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

func notInTrash(ref signal.Ref) error {
	return errs.NotFound.Errorf("the trash holds no %s: `chirpdb list --trash` shows what it holds", ref)
}

// copyFromTrash takes the caller's newest version that ref covers: of an open ingest, the unbroken prefix.
func (s *Store) copyFromTrash(ctx context.Context, caller api.Caller, ref signal.Ref, into string) (back api.Dropped, _ error) {
	if err := signal.CheckName(into); err != nil {
		return back, err
	}
	for e, err := range s.catalog.All(ctx, versionsOf(ref.Name), catalog.ListOptions{Descending: true}) {
		if err != nil {
			return back, err
		}
		v, err := decodeVersion(e)
		if err != nil {
			return back, err
		}
		if !v.InTrash || !caller.Owns(v.Owner) || !(Doomed{Ref: ref}).covers(v.Version) {
			continue
		}
		err = untilSettled(ctx, func() error {
			unpin, err := s.pin(ctx, v.Ref())
			if errors.Is(err, errRaced) {
				return notInTrash(ref)
			} else if err != nil {
				return err
			}
			defer unpin()
			l, err := s.load(ctx, segment.Interactive, v.Ref())
			if err != nil {
				return err
			}
			m := &manifest{Version: l.version}
			if m.Version.Signal, m.Pieces = l.visible(); len(m.Pieces) == 0 {
				return errs.Invalid.Errorf("%s has no samples to bring back", l.Ref())
			}
			m.Version.Open = false
			return s.asMover(ctx, func(w *mover) error {
				made, err := w.copyAs(ctx, m, into)
				back = api.Dropped{Name: into, Versions: []int64{made.Version}}
				return err
			})
		})
		return back, err
	}
	return back, notInTrash(ref)
}

func (s *Store) undrop(ctx context.Context, caller api.Caller, ref signal.Ref) error {
	l, err := s.record(ctx, ref)
	if err != nil {
		return err
	}
	if !l.InTrash {
		return notFound(ref)
	}
	if err := mustOwn(caller, l.Owner, ref.String()); err != nil {
		return err
	}
	h, sameHead, err := s.head(ctx, ref.Name)
	if err != nil {
		return err
	}
	recording, err := s.holdsRecording(ctx, ref.Name, h)
	if err != nil {
		return err
	}
	newest := ref.Version > h.Latest
	// A name has one owner, never mixes results with recordings, and only its latest version may be open.
	if h.Latest != 0 && (h.Owner != l.Owner || !recording || newest && h.Open || !newest && l.Open) {
		return errs.Exists.Errorf("%s can't come back while %s@%d, which belongs to %s, has its name: give it another with --into", ref, ref.Name, h.Latest, h.Owner)
	}
	if newest {
		h.Owner, h.Latest, h.Open = l.Owner, ref.Version, l.Open
	}
	leave := catalog.Delete(trashKey(&l.version))
	l.Dropped, l.InTrash, l.Expires = false, false, time.Time{}
	return s.commit(ctx, []catalog.Cond{l.same, sameHead}, leave, catalog.PutJSON(l.same.Key, l.version), catalog.PutJSON(sameHead.Key, h))
}

// holdsRecording reports whether a name's latest version was ingested.
func (s *Store) holdsRecording(ctx context.Context, name string, h head) (bool, error) {
	if h.Latest == 0 || h.Open {
		return h.Open, nil
	}
	l, err := s.record(ctx, signal.Ref{Name: name, Version: h.Latest})
	if errors.Is(err, errs.NotFound) {
		return false, errRaced
	}
	return err == nil && l.Ingest != nil, err
}

// evict purges the version that a key of the trash names, unless it has left the trash since.
func (s *Store) evict(ctx context.Context, e catalog.Entry) (bytes int64, err error) {
	l, err := s.record(ctx, refIn(e.Key))
	if errors.Is(err, errs.NotFound) {
		return 0, errRaced
	} else if err != nil {
		return 0, err
	}
	if err := s.commit(ctx, []catalog.Cond{e.Same(), l.same}, l.condemn()...); err != nil {
		return 0, err
	}
	slog.Info("deleted a recording from the trash", "signal", l.Ref(), "owner", l.Owner)
	for _, b := range l.batches {
		for _, p := range b.pieces {
			bytes += p.Size
		}
	}
	return bytes + l.Bytes, nil
}

// expireTrash evicts a version once two nodes' clocks agree that it is due.
func (s *Store) expireTrash(ctx context.Context, e catalog.Entry) error {
	now, _, err := s.clock.Bounds(ctx)
	if err == nil && e.Key < timeKey(trashPrefix, now) {
		_, err = s.evict(ctx, e)
	}
	return err
}

// makeRoom takes the outcome of an ingest's write. If the disks were full, it evicts about
// so many bytes from the trash, oldest first, and returns errFreeing. The whole cluster does
// that once and then waits for the space, so that a burst of refused batches can't empty the trash.
func (s *Store) makeRoom(ctx context.Context, outcome error, bytes int64) error {
	if !errors.Is(outcome, errs.Overloaded) {
		return outcome
	}
	found, err := s.catalog.Get(ctx, freeingKey)
	if err != nil || found.Rev != 0 {
		return errFreeing
	}
	oldest, _, err := s.catalog.List(ctx, trashPrefix, catalog.ListOptions{Limit: maxPage})
	if err != nil || len(oldest) == 0 {
		return outcome
	}
	err = s.commit(ctx, []catalog.Cond{found.Same()}, catalog.Put(freeingKey, nil).InSession())
	if errors.Is(err, errRaced) {
		return errFreeing
	}
	wait := s.pace * time.Duration(freeingPaces+catalog.Slack(len(s.members.Nodes())))
	defer time.AfterFunc(wait, func() { s.pins.end(catalog.Delete(freeingKey)) }) // even if the commit's outcome is unknown
	for i := 0; err == nil && i < len(oldest) && bytes > 0; i++ {
		var freed int64
		freed, err = s.evict(ctx, oldest[i])
		bytes -= freed
	}
	return errFreeing
}
