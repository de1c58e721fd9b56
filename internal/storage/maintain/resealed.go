package maintain

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A catalog from before a seal lists copies that may have been freed since. Nobody asked for that, so nobody should have to bring
// the recording back: it takes up the stripes in lost+found that have its name and checksum.

// takeUpStripes does that for a version that lacks a page or some rows, and then returns ErrRaced. It returns nil if there is nothing to take up.
func (k *Keeper) takeUpStripes(ctx context.Context, v *version.Version) error {
	if purpose, _ := version.PurposeOf(v.Ref()); purpose != "" || v.Made != nil {
		return nil
	}
	if restored, err := k.restoredEntry(ctx); err != nil || restored.Rev == 0 {
		return err
	}
	paged := *v
	paged.Tail = nil // those batches are mended from their links
	if lost, err := k.versions.LostPage(ctx, paged.All(), v.Groups); err != nil && !errors.Is(err, replica.ErrNoCopy) {
		return err
	} else if lost == nil && k.isInReach(ctx, &paged) {
		return nil
	}
	early := k.whyEarly(ctx) // before the search, which it vouches for
	for src, err := range k.lostFormsOf(ctx, &v.Record) {
		if err != nil {
			return err
		}
		if code, err := k.codeAt(ctx, src, 0); err == nil && (v.Seal != nil || !code.IsCopies()) && k.missingRows(ctx, src) == 0 {
			return k.replaceWith(ctx, v, src)
		}
	}
	if v.Open && early == nil {
		return k.followSealedBase(ctx, v)
	}
	return early
}

// whyEarly returns errMoving while stripes may be hidden, because nodes have yet to start or to sort their files. A repair would copy their rows twice.
func (k *Keeper) whyEarly(ctx context.Context) error {
	restored, err := k.restoredEntry(ctx)
	if err != nil || len(k.files.Roster().Nodes) < placement.LeastNodes {
		return err
	}
	s := k.searchUnclaimed(ctx, unclaimedQuery{Restore: catalog.LastRestore(restored)})
	for node, u := range s.byNode {
		if u.Unsorted {
			s.silent = append(s.silent, node)
		}
	}
	if k.mayHideStripes(s.silent) {
		return errMoving
	}
	return nil
}

// mayAwaitStripes reports whether a copy that a read has missed here is left to the janitor. If it were linked from a stripe, its other copy would be made too.
func (k *Keeper) mayAwaitStripes(ctx context.Context, groups *placement.Groups, listed replica.Piece, c replica.Copy) bool {
	if restored, err := k.restoredEntry(ctx); err != nil || restored.Rev == 0 || k.files.Local()[c.Segment].IsRotten(c.File) {
		return false
	}
	_, found, err := k.versions.SurveyCopies(ctx, groups, []replica.Piece{listed}, replica.ByName)
	return err == nil && replica.ReadableCopies(found[0]) == 0
}

// followSealedBase rebases an open append that never closed, once the version that it continues has taken up its stripes.
func (k *Keeper) followSealedBase(ctx context.Context, v *version.Version) error {
	base, err := k.baseOf(ctx, v, v.All(), k.openAnywhere(ctx, v.Groups))
	if errors.Is(err, replica.ErrNoCopy) || err == nil && (base == nil || base.Samples != v.Ingest.Base || base.Holding == v.Held.Parent) {
		return nil
	} else if err != nil {
		return err
	}
	return cmp.Or(k.newMover(segment.Background, new(atomic.Int64)).replace(ctx, v, &v.Record, &base.Record), version.ErrRaced)
}

// baseOf returns the version whose files an append should share, given a list of its rows, or nil if none can be read. That one takes up its own stripes first.
func (k *Keeper) baseOf(ctx context.Context, v *version.Version, all *manifest.Page, open manifest.Opener) (base *version.Version, err error) {
	for a, unread := range k.ancestors(ctx, v) {
		base, err = a.Version, unread
		break
	}
	if base == nil && err == nil {
		base, err = k.formerBase(ctx, v, all, open)
	}
	if base != nil && err == nil {
		err = k.takeUpStripes(ctx, base)
	}
	if err != nil || base == nil || !k.isInReach(ctx, base) {
		return nil, err
	}
	return base, nil
}

// codeAt returns that of a source's rows at a sample. Any sealed rows come first, and all have one code.
func (k *Keeper) codeAt(ctx context.Context, src *source, sample int64) (placement.Code, error) {
	for p, err := range src.page.During(k.openAnywhere(ctx, src.groups), sample, math.MaxInt64) {
		return placement.FirstGroup(p).Code(), err
	}
	return placement.Code{}, nil
}

// replaceWith gives a version new files, from a source with its rows. They are links, unless the cluster has no room for the source's code.
func (k *Keeper) replaceWith(ctx context.Context, v *version.Version, src *source) error {
	nearest, err := k.baseOf(ctx, v, src.page, k.openAnywhere(ctx, src.groups))
	if err != nil {
		return err
	}
	m := k.newMover(segment.Background, new(atomic.Int64))
	m.place, m.found = inPlace(v.OnSegments), src
	has, err := k.codeAt(ctx, src, cmp.Or(nearest, &version.Version{}).Samples)
	if err != nil {
		return err
	}
	if room := k.versions.RoomForStripes(); !placement.ByHand(&v.Signal) && (v.Seal != nil || !has.IsCopies()) {
		if m.code, m.links = has, !has.IsCopies() && !room.Cramps(has); !m.links {
			m.code = room.CodeFor(has)
		}
	}
	var base *version.Record
	if nearest != nil && (m.code.IsCopies() || m.code == nearest.Code()) {
		base = &nearest.Record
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
