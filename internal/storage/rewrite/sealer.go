package rewrite

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const (
	// sealedForKey holds a sealedFor, in which every recording that needs a seal has been marked.
	sealedForKey = "table/sealed-for"
	// sealWidth is how many recordings the janitor seals at once. Each keeps about one stripe in hand on every node.
	sealWidth = 2
)

// sealedFor is the room for stripes, and the day, of the sealer's last walk of all versions.
type sealedFor struct {
	placement.Room
	// Day has the walk repeated, for a recording that closed on a node which had yet to hear that the cluster had grown.
	Day int `json:"day"`
}

// sealer is the janitor's part in sealing: it seals and proves the recordings that are marked, narrows the stripes for which a drain
// leaves too few nodes, and frees the spares.
type sealer struct {
	*Rewriter
	marks *marks
	turns *semaphore.Weighted
}

func (s *sealer) step(ctx context.Context) error {
	if len(s.files.Roster().Nodes) < placement.LeastNodes { // with those removed, so nothing has ever been sealed
		return nil
	}
	if err := s.markAll(ctx); err != nil {
		return err
	}
	return s.marks.eachMarked(ctx, version.UnsealedPrefix, "", "a recording can't be sealed yet", s.seal)
}

// markAll marks every version that needs sealing or resealing, whenever the room for stripes has changed. That also finds recordings of earlier releases.
func (s *sealer) markAll(ctx context.Context) error {
	now := sealedFor{s.versions.RoomForStripes(), s.versions.Clock.Now().YearDay()}
	var was sealedFor
	e, err := s.versions.Catalog.Get(ctx, sealedForKey)
	if err := cmp.Or(err, e.Decode(&was)); err != nil || was == now {
		return err
	}
	if err := s.lostFound.MarkCrampedFound(ctx); err != nil {
		return err
	}
	marked := map[signal.Ref]bool{} // which keep their times
	for ref, err := range s.versions.RefsUnder(ctx, version.UnsealedPrefix) {
		if marked[ref] = was.Room == now.Room; err != nil {
			return err
		}
	}
	var marks []catalog.Op
	for r, err := range s.versions.Records(ctx, "") {
		if err != nil {
			return err
		}
		due := r.Sealable() && r.Seal == nil && !r.Dropped && !now.Best().IsCopies()
		if !due && now.CrampsAny() {
			has, unread := s.versions.StripesOf(ctx, r)
			uncut, err := s.versions.MustCutSpare(ctx, r)
			err = cmp.Or(unread, err)
			if due = has.MustGo(now.Room) || uncut || errors.Is(err, version.ErrRaced); err != nil && !due {
				return err
			}
		}
		if due && !marked[r.Ref()] {
			marks = append(marks, s.versions.MarkUnsealed(r))
		}
		if len(marks) == catalog.MaxOps/2 {
			if err := s.versions.Commit(ctx, nil, marks...); err != nil {
				return err
			}
			marks = nil
		}
	}
	return s.versions.Commit(ctx, nil, append(marks, catalog.PutJSON(sealedForKey, now))...)
}

// seal does what a marked version needs.
func (s *sealer) seal(ctx context.Context, ref signal.Ref) error {
	if err := s.turns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.turns.Release(1)
	if err := s.unlessMoving(ctx, ref.Name); err != nil {
		return err
	}
	// The name's last takes the earlier ones with it. In the other order, each would have all the later ones rebased.
	last, _, err := s.versions.Catalog.List(ctx, version.UnsealedPrefix+ref.Name+" ", catalog.ListOptions{Limit: 1, KeysOnly: true, Descending: true})
	if err != nil {
		return err
	}
	var written atomic.Int64
	for _, e := range last {
		if _, failed := s.marks.tried.Load(e.Key); !failed && version.RefIn(e.Key) != ref {
			_ = s.recode(ctx, version.RefIn(e.Key), &written, true, s.choose) // it has a mark of its own
		}
	}
	err = s.recode(ctx, ref, &written, true, func(v *version.Version, has version.Stripes) (placement.Code, error) {
		if v.Dropped && !v.InTrash && !has.IsCopies() {
			if err := s.leaveToAppends(ctx, v.Name); err != nil {
				return has.Code, err
			}
		}
		return s.choose(v, has)
	})
	if err == nil || errors.Is(err, upkeep.ErrEnough) {
		if err = s.prove(ctx, ref); err == nil {
			err = s.cutSpares(ctx, ref)
		}
	}
	return s.unlessPurged(ctx, ref, err)
}

// SealMarked does now what the janitor does for a marked version.
func (rw *Rewriter) SealMarked(ctx context.Context, ref signal.Ref) error {
	s := sealer{rw, newMarks(rw.versions), semaphore.NewWeighted(1)}
	return version.UntilSettled(ctx, func() error { return s.seal(ctx, ref) })
}

// leaveToAppends has the janitor look at the versions that may keep the stripes of one that is about to be purged.
func (s *sealer) leaveToAppends(ctx context.Context, name string) error {
	marks, err := s.versions.MarkNewest(ctx, name)
	if err != nil || len(marks) == 0 {
		return err
	}
	return s.versions.Commit(ctx, nil, marks...)
}

// unlessPurged returns the error of some work on a version, or nil if that has gone.
func (rw *Rewriter) unlessPurged(ctx context.Context, ref signal.Ref, err error) error {
	if errors.Is(err, errs.NotFound) {
		if _, unread := rw.versions.Load(ctx, ref); errors.Is(unread, errs.NotFound) {
			return nil
		}
	}
	return err
}

// choose returns the code that a marked version is to have, or ErrEnough if it may stay as it is.
func (s *sealer) choose(v *version.Version, has version.Stripes) (placement.Code, error) {
	code := s.codeFor(v, has)
	switch {
	case has.MustGo(s.versions.RoomForStripes()) && (!v.Dropped || v.InTrash):
	case v.Dropped || v.Open || v.Seal != nil || code.IsCopies():
		return code, upkeep.ErrEnough
	}
	return code, nil
}

// freeSpares frees the spares whose time is up, or those of all proven versions if the disks are short of room.
func (s *sealer) freeSpares(ctx context.Context) error {
	end := version.SparesDueBy(s.versions.Clock.Now())
	if s.needsRoomOfSpares(ctx) {
		end = ""
	}
	return s.marks.eachMarked(ctx, version.SparePrefix, end, "the old copies of a sealed recording can't be freed yet", func(ctx context.Context, ref signal.Ref) error {
		return s.unlessPurged(ctx, ref, s.freeSpare(ctx, ref, upkeep.Owners{}))
	})
}
