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

// sealer is the janitor's part in sealing: it seals and proves the recordings that are marked, and narrows the stripes for which a drain
// leaves too few nodes.
type sealer struct {
	*Rewriter
	marks  *marks
	turns  *semaphore.Weighted
	inHand nameSet
}

func newSealer(rw *Rewriter) *sealer {
	return &sealer{Rewriter: rw, marks: newMarks(rw.versions), turns: semaphore.NewWeighted(sealWidth)}
}

// errDraining keeps the mark of a recording that a drain has left with too few nodes, since the drain may be cancelled.
var errDraining = errors.New("too few nodes are in use")

// seal does what a marked version needs.
func (s *sealer) seal(ctx context.Context, ref signal.Ref) error {
	recoded := s.recodeMarked(ctx, ref)
	if recoded != nil && !errors.Is(recoded, errDraining) {
		return s.unlessPurged(ctx, ref, recoded)
	}
	err := s.prove(ctx, ref)
	if err == nil {
		err = s.cutSpares(ctx, ref)
	}
	return s.unlessPurged(ctx, ref, cmp.Or(err, recoded))
}

// recodeMarked gives a marked version the code that it is to have.
func (s *sealer) recodeMarked(ctx context.Context, ref signal.Ref) error {
	err := s.recode(ctx, ref, new(atomic.Int64), true, func(v *version.Version, has version.Stripes) (placement.Code, error) { return s.choose(ctx, v, has) })
	if errors.Is(err, upkeep.ErrEnough) {
		return nil
	}
	return err
}

// SealMarked does now what the janitor does for a marked version.
func (rw *Rewriter) SealMarked(ctx context.Context, ref signal.Ref) error {
	return version.UntilSettled(ctx, func() error {
		if err := rw.unlessMoving(ctx, ref.Name); err != nil {
			return err
		}
		if err := newSealer(rw).seal(ctx, ref); !errors.Is(err, errDraining) {
			return err
		}
		return nil
	})
}

// markMembers marks the versions that a join reads, and that wait for a seal.
func (s *sealer) markMembers(ctx context.Context, join *version.Version) error {
	members, err := s.versions.LiveMembers(ctx, &join.Signal)
	if errors.Is(err, errs.Conflict) { // nothing can be read through it
		return nil
	}
	var marks []catalog.Op
	for _, m := range members {
		marks = append(marks, s.versions.AskSeal(&m.Record)...)
	}
	if err != nil || len(marks) == 0 {
		return err
	}
	return s.versions.Commit(ctx, nil, marks...)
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

// choose returns the code that a marked version is to have, or ErrEnough if it may stay as it is. It passes on any mark that stands for other versions.
func (s *sealer) choose(ctx context.Context, v *version.Version, has version.Stripes) (placement.Code, error) {
	code, room := s.codeFor(v, has), s.versions.RoomForStripes()
	switch {
	case !v.IsKept() && !has.IsCopies():
		return code, cmp.Or(s.leaveToAppends(ctx, v.Name), upkeep.ErrEnough)
	case v.IsJoin():
		return code, cmp.Or(s.markMembers(ctx, v), upkeep.ErrEnough)
	case v.IsKept() && has.MustGo(room):
		return code, nil
	case !v.Sealable() || v.Seal != nil && !room.Widens(v.Code()):
		return code, upkeep.ErrEnough
	}
	switch live, err := s.versions.IsLive(ctx, &v.Record); {
	case err != nil || !live:
		return code, cmp.Or(err, upkeep.ErrEnough)
	case !code.IsCopies():
		return code, nil
	case s.versions.SealsRecordings():
		return code, errDraining
	}
	return code, upkeep.ErrEnough
}
