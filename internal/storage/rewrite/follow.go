package rewrite

import (
	"cmp"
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
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// follow has later appends share the new files of some versions that have moved. Otherwise they would keep the old files too.
// It goes by what the catalog holds, so it also finishes an earlier move that was interrupted.
func (m *chainMove) follow(ctx context.Context, chain []*version.Version) error {
	last := chain[0].Ref()
	for r, err := range m.versions.Records(ctx, chain[0].Name) {
		if err != nil {
			return err
		}
		last = r.Ref()
		done := slices.ContainsFunc(chain, func(v *version.Version) bool { return v.Version == r.Version })
		if done || r.Version < chain[0].Version || r.Ingest == nil || r.Ingest.Scan == 0 {
			continue
		}
		if err := m.rebaseOrMark(ctx, r.Ref()); err != nil {
			return fmt.Errorf("the rows have moved, but %s still keeps their old copies: %w", r.Ref(), err)
		}
	}
	return m.markLate(ctx, last)
}

// markLate ends a pass that has rebased the versions up to last. An append that began after those were listed may have taken the old files.
// It marks such appends for the janitor, since a pass that went on to them might never catch up.
func (rw *Rewriter) markLate(ctx context.Context, last signal.Ref) error {
	for ref, err := range rw.versions.After(ctx, last) {
		if err != nil {
			return err
		}
		if _, base, err := rw.movedBase(ctx, ref); base == nil && err == nil {
			continue
		}
		if err := rw.markBehind(ctx, ref); err != nil {
			return err
		}
	}
	return nil
}

// markBehind asks the janitor to rebase a version, and those after it.
func (rw *Rewriter) markBehind(ctx context.Context, ref signal.Ref) error {
	return rw.versions.Commit(ctx, nil, catalog.Put(version.RefKey(version.BehindPrefix, ref), nil))
}

// errOpen says that an append needs rebasing, which must wait until it has closed.
var errOpen = errors.New("it is still being ingested")

// errMoving says that the janitor is to look again at its next tick.
var errMoving = errors.New("its rows are being moved")

// unlessMoving returns errMoving while some request or node moves the versions of a name.
func (rw *Rewriter) unlessMoving(ctx context.Context, name string) error {
	moving, err := rw.versions.IsMoving(ctx, name)
	if moving {
		return errMoving
	}
	return err
}

// rebaseOrMark rebases a version. If it is open, or its base lacks a file, that is left to the janitor.
func (m *chainMove) rebaseOrMark(ctx context.Context, ref signal.Ref) error {
	err := version.UntilSettled(ctx, func() error { return m.rebase(ctx, ref) })
	if errors.Is(err, errOpen) || errors.Is(err, errUnproven) {
		return m.markBehind(ctx, ref)
	}
	return err
}

// catchUp rebases an append that markBehind has marked, and then the appends that have been made since.
func (rw *Rewriter) catchUp(ctx context.Context, ref signal.Ref) error {
	if err := rw.unlessMoving(ctx, ref.Name); err != nil {
		return err
	}
	m := rw.newMover(segment.Background, new(atomic.Int64))
	if err := m.rebase(ctx, ref); err != nil {
		return err
	}
	last := ref
	for later, err := range rw.versions.After(ctx, ref) {
		if err == nil {
			err = m.rebaseOrMark(ctx, later)
		}
		if err != nil {
			return err
		}
		last = later
	}
	return rw.markLate(ctx, last)
}

// rebase gives a version the present files of the nearest kept version that it continues. Its other rows stay where they are.
func (m *chainMove) rebase(ctx context.Context, ref signal.Ref) error {
	old, base, err := m.movedBase(ctx, ref)
	if errors.Is(err, errOpen) {
		return cmp.Or(m.markIfStripesMustGo(ctx, ref), err)
	} else if base == nil {
		return err
	}
	rows := rowMover{chainMove: m, place: inPlace(old.OnSegments), sameMirrors: true, keepsOldNames: true, unasked: true}
	has, err := m.versions.CodeAfter(ctx, &old.Record, base.Samples) // its own, or that of an append which has been purged
	if !has.IsCopies() && old.Sealable() {
		rows.code = base.Code()
	}
	if err != nil || rows.code.M < has.M || m.versions.RoomForStripes().Weakens(has, rows.code) { // it is safer in the stripes that it has. If those must go, the sealer sees to it
		return err
	}
	next := old.Record
	next.OnlyRebased()
	return rows.replace(ctx, old, &next, &base.Record)
}

// markIfStripesMustGo has the sealer rebase an open append whose stripes can't wait for its close. It may have begun since the sealer's last walk.
func (rw *Rewriter) markIfStripesMustGo(ctx context.Context, ref signal.Ref) error {
	v, has, err := rw.env.LoadStripes(ctx, ref)
	if err != nil || !has.MustGo(rw.versions.RoomForStripes()) {
		return rw.unlessPurged(ctx, ref, err)
	}
	return rw.versions.Commit(ctx, nil, rw.versions.MarkUnsealed(&v.Record))
}

// movedBase loads a version, and returns it with the earlier version whose files it should take up. base is nil if there is none, or after an error.
func (rw *Rewriter) movedBase(ctx context.Context, ref signal.Ref) (old, base *version.Version, err error) {
	old, err = rw.versions.Load(ctx, ref)
	if errors.Is(err, errs.NotFound) || err == nil && !old.IsKept() {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	for nearest, err := range rw.ancestors(ctx, old) {
		if err != nil || nearest.Holding == nearest.shared.ID {
			return nil, nil, err
		}
		if old.Open {
			return nil, nil, errOpen
		}
		return old, nearest.Version, nil
	}
	if base, err = rw.formerBase(ctx, old, old.All(), rw.env.Opener(ctx, segment.Background, old.Groups)); base != nil && old.Open {
		return nil, nil, errOpen
	}
	return old, base, err
}

// formerBase is for an append that has files of its own for all its rows. It returns the kept version that the append continues, if the two are placed alike.
// No holding links them, so the checksums of their rows must show it, and their gaps, which those leave out.
// Readers count on moves never merging pieces, so the base must have as many.
// all lists the append's rows, and may go on beyond them.
func (rw *Rewriter) formerBase(ctx context.Context, v *version.Version, all *manifest.Page, open manifest.Opener) (*version.Version, error) {
	if v.Ingest == nil || v.Ingest.Base == 0 {
		return nil, nil //nolint:nilnil // it is no append
	}
	for ref, err := range rw.versions.Before(ctx, v.Ref()) {
		if err != nil {
			return nil, err
		}
		base, err := rw.versions.Load(ctx, ref)
		if errors.Is(err, errs.NotFound) || err == nil && !base.IsKept() {
			continue
		} else if err != nil || base.Ingest == nil || base.IsJoin() || base.Open || base.Samples > v.Ingest.Base || !reflect.DeepEqual(base.Distribution, v.Distribution) {
			return nil, err
		}
		sum, pieces := base.Root.Sum, base.Root.Pieces
		for p, err := range all.During(open, base.Samples, math.MaxInt64) {
			if sum, pieces = sum+p.Sum, pieces+1; err != nil {
				return nil, err
			}
		}
		if t := all.Totals(); sum != t.Sum || pieces < t.Pieces {
			break
		}
		own, unread := manifest.GapSum(all, open, base.Samples)
		its, err := manifest.GapSum(base.All(), rw.env.Opener(ctx, segment.Background, base.Groups), base.Samples)
		//guard:former-base-gaps own != its => own != its && false
		if err := cmp.Or(unread, err); err != nil || own != its {
			return nil, err
		}
		return base, nil
	}
	return nil, nil //nolint:nilnil // it continues none
}

// ancestor is a version whose rows begin another's, with the holding through which the other has them.
// If the ancestor has moved since, that holding is not its own.
type ancestor struct {
	*version.Version
	shared *version.Holding
}

// ancestors yields the ancestors of a version that are still kept, the newest first.
func (rw *Rewriter) ancestors(ctx context.Context, v *version.Version) iter.Seq2[ancestor, error] {
	return func(yield func(ancestor, error) bool) {
		if v.Ingest == nil {
			return
		}
		last := v.Ref() // a version that took up stripes while it was open has two holdings
		for held, err := range rw.versions.Chain(ctx, v.Holding) {
			if err != nil {
				yield(ancestor{}, err)
				return
			}
			if held.ID == v.Holding || held.Ref == last {
				continue
			}
			a := ancestor{shared: held}
			if a.Version, err = rw.versions.Load(ctx, held.Ref); errors.Is(err, errs.NotFound) {
				continue
			}
			if err == nil && (!a.IsKept() || a.Root.Sum != a.shared.Totals().Sum) {
				continue
			}
			if last = held.Ref; !yield(a, err) {
				return
			}
		}
	}
}
