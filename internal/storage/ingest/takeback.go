package ingest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A restore with loss makes an open ingest forget the batches that were acknowledged after the backup. A pipe has deleted those, and can't send
// them again. So the ingest takes them back from lost+found, by hard links, when it is resumed or closed and before lost+found is purged.

// takenAtOnce is how many batches are read and committed at a time.
const takenAtOnce = 8

// takeBack gives an open ingest the batches of its own that lost+found has. It reports whether there were any, and which nodes may have more.
func (in *Ingester) takeBack(ctx context.Context, v *version.Version) (some bool, unsearched []int, _ error) {
	forgotten, err := in.LostAndFound.ForgottenOf(ctx, v)
	if err != nil {
		return false, nil, err
	}
	var taken atomic.Int64
	group, taking := errgroup.WithContext(ctx)
	group.SetLimit(takenAtOnce)
	for _, index := range forgotten.Indices {
		group.Go(func() error {
			err := in.versions.UntilCommitted(taking, func() error {
				has, err := in.takeBatch(taking, v.Ref(), forgotten, index)
				if has {
					taken.Add(1)
				}
				return err
			})
			if errors.Is(err, replica.ErrNoCopy) && len(forgotten.Unsearched) > 0 { // the others need not wait for those nodes
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	if taken.Load() > 0 {
		slog.Info("an open ingest has taken batches back from lost+found", "signal", v.Ref(), "batches", taken.Load())
	}
	return taken.Load() > 0, forgotten.Unsearched, err
}

// takeBatch is one try at one batch. It reports whether the ingest now has that, or has ended.
func (in *Ingester) takeBatch(ctx context.Context, ref signal.Ref, forgotten *found.Forgotten, index int64) (has bool, _ error) {
	s := in.versions
	pieces, err := forgotten.Batch(ctx, index)
	if err != nil || pieces == nil {
		return false, err
	}
	v, err := s.LoadWithoutTail(ctx, ref)
	if err != nil || !v.Open || index < v.Held.Folded {
		return err == nil, err
	}
	key := version.BatchKey(v.Ingest.Writer, index)
	if saved, err := s.Catalog.Get(ctx, key); err != nil || saved.Rev != 0 {
		return err == nil, err
	}
	if err := s.Revive(ctx, v); err != nil { // before the links are made, so that no collector takes them
		return false, err
	}
	b := &saving{Batch: api.Batch{Ref: ref, Index: index}, term: v.Held.Term, epoch: v.Groups.Epoch}
	if b.pieces, err = in.linkBack(ctx, v, pieces); err != nil {
		return false, err
	}
	err = in.add(ctx, v, b, key)
	return err == nil, err
}

// linkBack gives an ingest's writer two copies of each of some pieces in lost+found. It makes a new copy only where one is lacking.
func (in *Ingester) linkBack(ctx context.Context, v *version.Version, pieces []replica.Piece) ([]replica.Piece, error) {
	orders := make([]replica.Recopy, len(pieces))
	for i, p := range pieces {
		p.Gen = placement.FirstGen(v.OnSegments)
		o := replica.Recopy{From: p, Part: p, Class: segment.Interactive, To: replica.Target{Within: v.OnSegments}}
		o.To.Kept[0] = &p.Copies[0]
		if apart := slices.IndexFunc(p.Copies, func(c replica.Copy) bool { return c.Node != p.Copies[0].Node }); apart >= 0 {
			o.To.Kept[1] = &p.Copies[apart]
		}
		orders[i] = o
	}
	linked, failures := in.versions.AdoptFor(ctx, v.Ingest.Writer, orders)
	return linked, errors.Join(failures...)
}

// takeBackToResume is takeBack for an ingest that a client has asked for again. It returns the ingest as it then is.
func (in *Ingester) takeBackToResume(ctx context.Context, v *version.Version) (*version.Version, error) {
	if !v.Open || v.IsJustOpened() {
		return v, nil
	}
	if some, _, err := in.takeBack(ctx, v); err != nil || !some {
		return v, err
	}
	return in.versions.Load(ctx, v.Ref())
}

// takeBackToClose is takeBack for a close, unless that has all the batches that it names. It returns ErrRaced if the ingest is to be read again.
func (in *Ingester) takeBackToClose(ctx context.Context, v *version.Version, r api.CloseIngest) error {
	if _, end := v.Unbroken(); !v.Open || !r.Saved && !r.Prefix && end-v.Ingest.Base >= r.Samples {
		return nil
	}
	some, unsearched, err := in.takeBack(ctx, v)
	if err != nil {
		return err
	} else if some {
		return version.ErrRaced
	} else if r.Saved || r.Prefix || len(unsearched) == 0 {
		return nil
	}
	restored, err := in.versions.Catalog.Get(ctx, catalog.RestoredKey)
	if err == nil && v.UnchangedSince(restored.Rev) == nil {
		err = errs.Unavailable.Errorf("%s lacks batches, which nodes %v may have in lost+found: start or remove any that are down, and try again once the others have sorted their files", v.Ref(), unsearched)
	}
	return err
}

// TakeBackAll has each open ingest among some writers take back its batches, so that lost+found can be purged.
func (in *Ingester) TakeBackAll(ctx context.Context, writers []uint64) error {
	for some := range slices.Chunk(writers, upkeep.OwnersAtOnce) {
		owners, err := in.versions.Owners(ctx, some, false)
		if err != nil {
			return err
		}
		for _, o := range slices.DeleteFunc(owners, func(o *version.Owner) bool { return !o.Open() }) {
			ref := o.Holdings[version.HoldingID{Owner: o.ID}].Ref
			v, err := in.versions.Load(ctx, ref)
			if err == nil && v.Open && v.Ingest != nil && (!v.Dropped || v.InTrash) {
				_, _, err = in.takeBack(ctx, v)
			}
			if err != nil && !errors.Is(err, errs.NotFound) { // as for a job's holding, which has no version
				return fmt.Errorf("%s has yet to take its batches back from lost+found: %w", ref, err)
			}
		}
	}
	return nil
}
