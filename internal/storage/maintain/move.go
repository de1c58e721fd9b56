package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Redistribute moves a version's rows for good. The version keeps its number,
// rows and checksum. New copies are written first and one transaction switches
// to them, so nothing waits for the move and a crash only wastes it.
func (k *Keeper) Redistribute(ctx context.Context, caller api.Caller, r api.RedistributeRequest) (api.Redistributed, error) {
	l, err := k.versions.Resolve(ctx, r.Signal)
	if err != nil {
		return api.Redistributed{}, err
	}
	if err := version.MustOwn(caller, l.Owner, l.Name); err != nil {
		return api.Redistributed{}, err
	}
	moved, err := k.move(ctx, segment.Background, l.Ref(), r.Distribution, func(api.Signal) error { return nil })
	if err != nil {
		return api.Redistributed{}, err
	}
	info, err := k.reader.Info(ctx, l.Ref().String())
	return api.Redistributed{SignalInfo: info, MovedBytes: moved}, err
}

// Rebalance spreads a numbered version evenly on behalf of a job, and returns
// the bytes written. Cancelling ctx abandons the move.
func (k *Keeper) Rebalance(ctx context.Context, caller api.Caller, ref signal.Ref) (moved int64, err error) {
	ctx = event.By(ctx, event.Actor{User: caller.Name, Via: "job", Now: k.versions.Clock.Now})
	return k.move(ctx, segment.Job, ref, api.Distribution{}, func(sig api.Signal) error { return version.MayRebalance(caller, sig, false) })
}

func (k *Keeper) move(ctx context.Context, class segment.Class, ref signal.Ref, to api.Distribution, allowed func(api.Signal) error) (moved int64, err error) {
	s := k.versions
	err = version.UntilSettled(ctx, func() error {
		old, err := s.Load(ctx, ref)
		if err != nil {
			return err
		}
		if err := allowed(old.Signal); err != nil {
			return err
		}
		if old.Open {
			return errs.Conflict.Errorf("%s is still being ingested: move it when that has finished", ref)
		}
		next := old.Record
		next.Distribution, next.Mirrors = to, cmp.Or(to.Mirrors, old.Mirrors)
		if next.Distribution, err = placement.Settle(k.files.Roster(), next.Distribution); err != nil {
			return err
		}
		return k.rewriting(ctx, old, func(w *version.Mover) error {
			err := k.moveRows(ctx, w, class, old, next.Signal)
			if moved = w.Copied; err != nil {
				return err
			}
			held, err := s.Holding(ctx, old.Holding)
			if err != nil {
				return err
			}
			detail := fmt.Sprintf("by %s, %s mirrors, %d bytes copied", next.Key, next.Mirrors, moved)
			return w.Publish(ctx, &next, []catalog.Cond{old.Same, held.Same}, append(held.Release(), event.OfSignal(ctx, "move", ref, detail))...)
		})
	})
	return moved, err
}

// rewriting runs a mover that reads the files of old. If it fails as those have been moved, it returns ErrRaced.
func (k *Keeper) rewriting(ctx context.Context, old *version.Version, work func(*version.Mover) error) error {
	err := k.versions.AsMover(ctx, work)
	if err != nil && ctx.Err() == nil {
		now, unread := k.versions.Load(ctx, old.Ref())
		if errors.Is(unread, errs.NotFound) || unread == nil && (now.Holding != old.Holding || errors.Is(err, replica.ErrNoCopy) && now.Groups.Epoch != old.Groups.Epoch) {
			return version.ErrRaced
		}
	}
	return err
}

// surveyed is some pieces of a version with their copies located, and the condition of each copy.
type surveyed struct {
	listed, pieces []replica.Piece
	found          [][]replica.Condition
}

// survey goes through pieces a chunk at a time. It ends at the first error.
func (k *Keeper) survey(ctx context.Context, groups *placement.Groups, pieces iter.Seq2[replica.Piece, error], d replica.Depth, each func(surveyed) error) error {
	for listed, err := range manifest.Chunks(pieces, version.Chunk) {
		if err != nil {
			return err
		}
		chunk := surveyed{listed: listed, pieces: groups.LocateAll(listed)}
		if chunk.found, err = k.files.Survey(ctx, chunk.pieces, d, replica.EveryNode); err != nil {
			return err
		}
		if err := each(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (k *Keeper) moveRows(ctx context.Context, w *version.Mover, class segment.Class, old *version.Version, next api.Signal) error {
	placer, ordinal := placement.New(k.files.Roster(), next, old.All().Totals().Pieces), 0
	err := k.survey(ctx, w.Groups, old.All().All(k.versions.Opener(ctx, class, w.Groups)), replica.ByName, func(chunk surveyed) error {
		var orders []replica.Recopy
		for i, p := range chunk.pieces {
			for _, part := range placer.Place(p, ordinal) {
				if part.Size == p.Size {
					keep(&part.Target, p.Copies, chunk.found[i], old.Mirrors == next.Mirrors)
				}
				orders = append(orders, replica.Recopy{From: p, Part: part.Piece, To: part.Target, Class: class})
			}
			ordinal++
		}
		return w.AdoptAll(ctx, orders)
	})
	if t := w.Totals(); err == nil && (t.Rows != old.Root.Rows || t.Sum != old.Root.Sum) {
		return errs.Corrupt.Errorf("the rows of %s changed as they were copied, so they stay where they were", old.Ref())
	}
	return err
}

// keep keeps the sound copies that are already where the target wants them. A
// scattered mirror may stay wherever it is, if it was scattered before.
func keep(t *replica.Target, held []replica.Copy, found []replica.Condition, sameMirrors bool) {
	for role, c := range held {
		switch {
		case found[role] != replica.Sound:
		case c.Site == *t.Want[0]:
			t.Kept[0] = &c
		case t.Want[1] != nil && c.Site == *t.Want[1]:
			t.Kept[1] = &c
		case t.Want[1] == nil && sameMirrors && role == 1 && c.Node != t.Want[0].Node:
			t.Kept[1] = &c
		}
	}
}
