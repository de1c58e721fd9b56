package maintain

import (
	"cmp"
	"context"

	"iter"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A catalog from before a seal lists copies that may have been freed since. Nobody asked for that, so nobody should have to bring
// the recording back: it takes up the stripes in lost+found that have its name and checksum.

// takeUpStripes does that for a version that lacks a page or some rows, and then returns ErrRaced. It returns nil if there is nothing to take up.
func (k *Keeper) takeUpStripes(ctx context.Context, v *version.Version) error {
	if purpose, _ := version.PurposeOf(v.Ref()); purpose != "" || v.Made != nil || v.Open && v.Held.Parent == (version.HoldingID{}) {
		return nil
	}
	if restored, err := k.restoredEntry(ctx); err != nil || restored.Rev == 0 {
		return err
	}
	paged := *v
	paged.Tail = nil // those batches are mended from their links
	if lost, err := k.versions.LostPage(ctx, paged.All(), v.Groups); err != nil || lost == nil && k.isInReach(ctx, &paged) {
		return err
	}
	for src, err := range k.lostFormsOf(ctx, &v.Record) {
		if err != nil {
			return err
		}
		if (v.Seal != nil || k.beginsSealed(ctx, src)) && k.missingRows(ctx, src) == 0 {
			return k.replaceWith(ctx, v, src)
		}
	}
	if v.Open {
		return k.followSealedBase(ctx, v)
	}
	return nil
}

// followSealedBase rebases an open append that never closed, once the version that it continues has taken up its stripes.
func (k *Keeper) followSealedBase(ctx context.Context, v *version.Version) error {
	for base, err := range k.ancestors(ctx, v) {
		if err != nil || base.shared.ID != v.Held.Parent || base.Holding == base.shared.ID {
			return err
		}
		return cmp.Or(k.newMover(segment.Background, new(atomic.Int64)).replace(ctx, v, &v.Record, &base.Record), version.ErrRaced)
	}
	return nil
}

func (k *Keeper) beginsSealed(ctx context.Context, src *source) bool {
	for p, err := range src.page.All(k.openAnywhere(ctx, src.groups)) {
		return err == nil && p.Stripe != nil
	}
	return false
}

// replaceWith gives a version new files, from a source with its rows. The version that it continues goes first, so that they share files again.
func (k *Keeper) replaceWith(ctx context.Context, v *version.Version, src *source) error {
	m := k.newMover(segment.Background, new(atomic.Int64))
	m.place, m.found = inPlace(v.OnSegments), src
	if v.Sealable() {
		m.code = k.versions.RoomForStripes().Best()
	}
	var base *version.Record
	for a, err := range k.ancestors(ctx, v) {
		if err == nil {
			err = k.takeUpStripes(ctx, a.Version)
		}
		if err != nil {
			return err
		}
		if (m.code.IsCopies() || m.code == a.Code()) && k.isInReach(ctx, a.Version) {
			base = &a.Record
		}
		break
	}
	next := v.Record
	if err := m.replace(ctx, v, &next, base); err != nil {
		return err
	}
	slog.Info("a recording that was sealed after the backup has taken up its rows from lost+found", "signal", v.Ref())
	return cmp.Or(k.markLate(ctx, v.Ref()), version.ErrRaced)
}

// surveyFound is a surveyor for the pieces of a manifest in lost+found.
func (k *Keeper) surveyFound(ctx context.Context, groups *placement.Groups, listed []replica.Piece, d replica.Depth) ([]replica.Piece, [][]replica.Condition, error) {
	pieces := slices.Clone(listed)
	if err := k.locate(ctx, groups, pieces); err != nil {
		return nil, nil, err
	} else if slices.ContainsFunc(pieces, hasNoCopy) {
		return nil, nil, replica.ErrNoCopy
	}
	found, err := k.files.Survey(ctx, pieces, d, replica.EveryNode)
	return pieces, found, err
}

func hasNoCopy(p replica.Piece) bool { return len(p.Copies) == 0 }

// lostFormsOf yields the manifests in lost+found that list a version's rows. For an open ingest, they are those of what it closed as.
func (k *Keeper) lostFormsOf(ctx context.Context, r *version.Record) iter.Seq2[*source, error] {
	return func(yield func(*source, error) bool) {
		files, _, err := k.lostEverywhere(ctx, nil)
		if err != nil {
			yield(nil, err)
			return
		}
		wanted := func(rows rowsOf) bool { return rows.name == r.Name && (r.Open || rows.checksum == r.Checksum) }
		for name, file := range files {
			if known, ok := k.lostTops.Get(name); ok && !wanted(known) || version.IsNote(name) {
				continue
			}
			src, err := k.readFound(ctx, file)
			if err != nil {
				continue
			}
			rows := rowsOf{src.Name, src.Checksum}
			if src.IsJoin() { // an amendment has the name and checksum of its recording, and lists nothing
				rows = rowsOf{}
			}
			another := r.Open && (src.Ref() != r.Ref() || !src.Created.Equal(r.Created))
			if k.lostTops.Add(name, rows); wanted(rows) && !another && !yield(src, nil) {
				return
			}
		}
	}
}
