package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Redistribute moves a version's rows for good. The version keeps its number,
// rows and checksum. New copies are written first and one transaction switches
// to them, so nothing waits for the move and a crash only wastes it.
func (s *Store) Redistribute(ctx context.Context, caller api.Caller, r api.RedistributeRequest) (api.Redistributed, error) {
	l, err := s.resolve(ctx, r.Signal)
	if err != nil {
		return api.Redistributed{}, err
	}
	if err := mustOwn(caller, l.Owner, l.Name); err != nil {
		return api.Redistributed{}, err
	}
	moved, err := s.move(ctx, segment.Background, l.Ref(), r.Distribution, func(api.Signal) error { return nil })
	if err != nil {
		return api.Redistributed{}, err
	}
	info, err := s.Info(ctx, l.Ref().String())
	return api.Redistributed{SignalInfo: info, MovedBytes: moved}, err
}

// MayRebalance says why a job of the caller's may not move a version for good.
// Nobody else may force a move, or undo a placement that the owner chose.
func MayRebalance(caller api.Caller, sig api.Signal, forced bool) error {
	byHand := len(sig.OnSegments) > 0 || cmp.Or(sig.Key, api.ByBlock) != api.ByBlock
	if (forced || byHand) && !caller.Owns(sig.Owner) {
		return errs.Denied.Errorf("%s belongs to %s, and only they or an admin may move it for good: use placement auto or spread", sig.Name, sig.Owner)
	}
	return nil
}

// Rebalance spreads a numbered version evenly on behalf of a job, and returns
// the bytes written. Cancelling ctx abandons the move.
func (s *Store) Rebalance(ctx context.Context, caller api.Caller, ref signal.Ref) (moved int64, err error) {
	return s.move(ctx, segment.Job, ref, api.Distribution{}, func(sig api.Signal) error { return MayRebalance(caller, sig, false) })
}

func (s *Store) move(ctx context.Context, class segment.Class, ref signal.Ref, to api.Distribution, allowed func(api.Signal) error) (moved int64, err error) {
	err = untilSettled(ctx, func() error {
		l, err := s.load(ctx, class, ref)
		if err != nil {
			return err
		}
		if err := allowed(l.Signal); err != nil {
			return err
		}
		if l.Open {
			return errs.Conflict.Errorf("%s is still being ingested: move it when that has finished", ref)
		}
		next := l.version
		next.Distribution, next.Mirrors = to, cmp.Or(to.Mirrors, l.Mirrors)
		if next.Distribution, err = s.roster().settle(next.Distribution); err != nil {
			return err
		}
		return s.asMover(ctx, func(w *mover) error {
			moved, err = w.move(ctx, class, l, next)
			if err != nil && ctx.Err() == nil { // another move may have taken the files away
				if e, unread := s.catalog.Get(ctx, l.same.Key); unread == nil && e.Same() != l.same {
					return errRaced
				}
			}
			return err
		})
	})
	return moved, err
}

func (w *mover) move(ctx context.Context, class segment.Class, l *layout, next version) (moved int64, err error) {
	found, err := w.store.survey(ctx, l.listed, byName, everyNode)
	if err != nil {
		return 0, err
	}
	place := w.store.roster().placer(next.Signal)
	var pieces []Piece
	var orders []recopy
	var changed []int
	for i, p := range l.listed {
		for _, part := range place.place(p, i) {
			if part.Size == p.Size {
				part.Sum = p.Sum
				part.keep(p.Copies, found[i], l.Mirrors == next.Mirrors)
			}
			if kept := part.Kept; !slices.Contains(kept[:], nil) {
				part.Copies = []Copy{*kept[0], *kept[1]}
			} else {
				orders = append(orders, recopy{From: p, Part: part.Piece, To: part.target, Class: class})
				changed = append(changed, len(pieces))
			}
			pieces = append(pieces, part.Piece)
		}
	}
	made, failures := w.recopy(ctx, orders)
	if err := cmp.Or(failures...); err != nil {
		return 0, err
	}
	for k, i := range changed {
		pieces[i] = made[k]
		for _, c := range made[k].Copies {
			if c.File.Owner == w.owner {
				moved += made[k].Size
			}
		}
	}
	after := l.Signal
	if tally(&after, pieces); after.Rows != l.Rows || after.Checksum != l.Checksum {
		return 0, errs.Corrupt.Errorf("the rows of %s changed as they were copied, so they stay where they were", l.Ref())
	}
	return moved, w.commit(ctx, l, next, pieces, changed)
}

// keep keeps the sound copies that are already where the target wants them. A
// scattered mirror may stay wherever it is, if it was scattered before.
func (t *target) keep(held []Copy, found []condition, sameMirrors bool) {
	for role, c := range held {
		switch {
		case found[role] != sound:
		case c.Site == *t.Want[0]:
			t.Kept[0] = &c
		case t.Want[1] != nil && c.Site == *t.Want[1]:
			t.Kept[1] = &c
		case t.Want[1] == nil && sameMirrors && role == 1 && c.Node != t.Want[0].Node:
			t.Kept[1] = &c
		}
	}
}
