package maintain

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"reflect"
	"slices"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// follow has the versions that were appended to some that have moved share their new files, or the old ones would be kept as well.
// It goes by what the catalog holds, so it also finishes an earlier move that was interrupted.
func (k *Keeper) follow(ctx context.Context, class segment.Class, chain []*version.Version, moved *atomic.Int64) error {
	if chain[0].Ingest == nil {
		return nil
	}
	for r, err := range k.versions.Records(ctx, chain[0].Name) {
		if err != nil {
			return err
		}
		done := slices.ContainsFunc(chain, func(v *version.Version) bool { return v.Version == r.Version })
		if done || r.Version < chain[0].Version || r.Ingest == nil || r.Ingest.Scan == 0 {
			continue
		}
		if err := k.rebaseOrMark(ctx, class, r.Ref(), moved); err != nil {
			return fmt.Errorf("the rows have moved, but %s still keeps their old copies: %w", r.Ref(), err)
		}
	}
	return nil
}

// errOpen says that an append needs rebasing, which must wait until it has closed.
var errOpen = errors.New("it is still being ingested")

// rebaseOrMark rebases a version, or if it is open leaves that to the janitor.
func (k *Keeper) rebaseOrMark(ctx context.Context, class segment.Class, ref signal.Ref, moved *atomic.Int64) error {
	err := version.UntilSettled(ctx, func() error { return k.rebase(ctx, class, ref, moved) })
	if errors.Is(err, errOpen) {
		return k.versions.Commit(ctx, nil, catalog.Put(version.RefKey(version.BehindPrefix, ref), nil))
	}
	return err
}

// catchUp rebases an append that was marked so, and then those that have been made since.
func (k *Keeper) catchUp(ctx context.Context, ref signal.Ref) error {
	var moved atomic.Int64
	if err := k.rebase(ctx, segment.Background, ref, &moved); err != nil {
		return err
	}
	for later, err := range k.versions.After(ctx, ref) {
		if err == nil {
			err = k.rebaseOrMark(ctx, segment.Background, later, &moved)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rebase gives a version the present files of the nearest kept version that it continues. Its other rows stay where they are.
func (k *Keeper) rebase(ctx context.Context, class segment.Class, ref signal.Ref, moved *atomic.Int64) error {
	old, err := k.versions.Load(ctx, ref)
	if errors.Is(err, errs.NotFound) || err == nil && old.Dropped && !old.InTrash {
		return nil
	} else if err != nil {
		return err
	}
	for base, err := range k.ancestors(ctx, old) {
		if err != nil || base.Holding == base.shared.ID {
			return err
		}
		if old.Open {
			return errOpen
		}
		return k.share(ctx, class, old, &base.Record, moved)
	}
	if !old.IsOldAppend() {
		return nil
	}
	base, err := k.formerBase(ctx, old)
	if base == nil {
		return err
	}
	return k.share(ctx, class, old, &base.Record, moved)
}

// share has a version begin with the files of base.
func (k *Keeper) share(ctx context.Context, class segment.Class, old *version.Version, base *version.Record, moved *atomic.Int64) error {
	next := old.Record
	return (&rowMover{Keeper: k, class: class, place: inPlace(old.OnSegments), moved: moved, sameMirrors: true, keepsOldNames: true}).replace(ctx, old, &next, base)
}

// formerBase returns the kept version that an append of format 1 continues, if the two are placed alike. No holding
// links them, so their rows' checksums must show it. The append is to give up its own copies, so those of the base must be sound.
func (k *Keeper) formerBase(ctx context.Context, v *version.Version) (*version.Version, error) {
	for ref, err := range k.versions.Before(ctx, v.Ref()) {
		if err != nil {
			return nil, err
		}
		base, err := k.versions.Load(ctx, ref)
		if errors.Is(err, errs.NotFound) || err == nil && base.Dropped && !base.InTrash {
			continue
		} else if err != nil || base.Ingest == nil || base.Open || base.Samples > v.Ingest.Base || !reflect.DeepEqual(base.Distribution, v.Distribution) {
			return nil, err
		} else if v.Open {
			return nil, errOpen
		}
		sum := base.Root.Sum
		for p, err := range v.All().During(k.opener(ctx, segment.Background, v.Groups), base.Samples, math.MaxInt64) {
			if sum += p.Sum; err != nil {
				return nil, err
			}
		}
		if sum != v.Root.Sum {
			break
		}
		err = k.survey(ctx, base.Groups, k.filesOf(ctx, base), replica.ByName, func(chunk surveyed) error {
			if slices.ContainsFunc(chunk.found, func(found []replica.Condition) bool { return replica.ReadableCopies(found) < replica.Copies }) {
				return errs.Unavailable.Errorf("%s lacks copies", base.Ref())
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		return base, nil
	}
	return nil, nil //nolint:nilnil // it continues none
}

// ancestor is a version whose rows begin another's, with the holding through which that one has them.
// If the version has moved since, that is no longer its own.
type ancestor struct {
	*version.Version
	shared *version.Holding
}

func (a ancestor) sharedTotals() manifest.Totals {
	return (&manifest.Page{Children: a.shared.Tree}).Totals()
}

// ancestors yields those of a version that are still kept, the newest first.
func (k *Keeper) ancestors(ctx context.Context, v *version.Version) iter.Seq2[ancestor, error] {
	return func(yield func(ancestor, error) bool) {
		for id := v.Holding; v.Ingest != nil && id != (version.HoldingID{}); {
			held, err := k.versions.Holding(ctx, id)
			if err != nil {
				yield(ancestor{}, err)
				return
			}
			if id = held.Parent; held.ID == v.Holding {
				continue
			}
			a := ancestor{shared: held}
			if a.Version, err = k.versions.Load(ctx, held.Ref); errors.Is(err, errs.NotFound) {
				continue
			}
			if (err != nil || (!a.Dropped || a.InTrash) && a.Root.Sum == a.sharedTotals().Sum) && !yield(a, err) {
				return
			}
		}
	}
}
