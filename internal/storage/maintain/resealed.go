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

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A catalog from before a seal or a move lists files that may have been freed since. Joins, amendments and appends depend on that very version,
// so no copy that is brought back could replace it. It takes up the files in lost+found that have its name and checksum.

// takeUpRows does that for a version that lacks a page or some rows, and then returns ErrRaced. It returns nil if there is nothing to take up.
func (k *Keeper) takeUpRows(ctx context.Context, v *version.Version) error {
	if purpose, _ := version.PurposeOf(v.Ref()); purpose != "" || v.Made != nil {
		return nil
	}
	if restored, err := k.env.RestoredEntry(ctx); err != nil || restored.Rev == 0 {
		return err
	}
	paged, prefix := *v, *v
	paged.Tail = nil
	if batches, _ := v.Unbroken(); len(batches) > 0 { // they too are taken up if they can be. Any others are mended one by one, which takes room
		prefix.Tail = batches[:min(len(batches), catalog.MaxOps/2)]
		if _, err := k.takeUpFullest(ctx, &prefix); err != nil {
			return err
		}
	}
	if lacks, err := k.takeUpFullest(ctx, &paged); err != nil || !lacks || !v.Open {
		return err
	}
	return k.followSealedBase(ctx, v)
}

// takeUpFullest is takeUpRows for all that v lists. It also reports whether that lacks anything.
func (k *Keeper) takeUpFullest(ctx context.Context, v *version.Version) (lacks bool, _ error) {
	if lost, err := k.versions.LostPage(ctx, v.All(), v.Groups); err != nil && !errors.Is(err, replica.ErrNoCopy) {
		return false, err
	} else if lost == nil && k.env.IsInReach(ctx, v) {
		return false, nil
	}
	early := k.whyEarly(ctx) // before the search, which it vouches for
	var best *source
	var lost map[signal.Box]bool
	least := k.missingRows(ctx, pagesOf(v)) // the other rows are linked back under their own names
	for src, err := range k.lostFormsOf(ctx, &v.Record) {
		if err != nil {
			return true, err
		}
		code, unread := k.codeAt(ctx, src, 0)
		lacking, rows, ok := k.lackingIn(ctx, src, v)
		switch {
		case unread != nil || !ok:
		case rows == 0 && (v.Seal != nil || !code.IsCopies()):
			return true, k.replaceWith(ctx, v, src, nil)
		case rows < least:
			best, lost, least = src, lacking, rows
		}
	}
	if early != nil || best == nil {
		return true, early
	}
	return true, k.replaceWith(ctx, v, best, lost)
}

// pagesOf returns a listed version as a source, with no gaps for any batches that it lacks.
func pagesOf(v *version.Version) *source {
	src := &source{Record: v.Record, page: v.All(), groups: v.Groups}
	src.Rows = src.page.Totals().Rows
	return src
}

// lackingIn returns the pieces of a version that a source can't give, and their rows. ok says that the version may take it up, and list those as lost.
//
// Invariant: it gives up no file from which any of them may yet be read. Lost+found has those that only a lost page listed,
// and the mover sees to the source's damaged files.
func (k *Keeper) lackingIn(ctx context.Context, src *source, v *version.Version) (lacking map[signal.Box]bool, rows int64, ok bool) {
	lacking, roster, want := map[signal.Box]bool{}, k.files.Roster(), v.All().Totals()
	var sum uint64 // an open ingest may have closed with other batches
	for p, err := range k.piecesOf(ctx, src) {
		if err != nil {
			return nil, 0, false
		} else if p.Box.From >= want.To {
			break
		} else if sum += p.Sum; len(p.Copies) > 0 {
			continue
		}
		for own, err := range v.All().During(k.env.OpenOrSkip(ctx, segment.Background, v.Groups), p.Box.From, p.Box.To) {
			//guard:take-up-remains k.leftOf(ctx, v.Groups.Everywhere(roster, own)) != nothingLeft
			if err != nil || own.Box.Overlap(p.Box) > 0 && k.leftOf(ctx, v.Groups.Everywhere(roster, own)) != nothingLeft {
				return nil, 0, false
			}
		}
		lacking[p.Box], rows = true, rows+int64(p.Box.Streams)
	}
	return lacking, rows, sum == want.Sum && (rows == 0 || k.env.CheckSteady(roster) == nil) // a node that is only late may have them
}

// whyEarly returns errMoving while stripes may be hidden, because nodes have yet to start or to sort their files. A repair would copy their rows twice.
func (k *Keeper) whyEarly(ctx context.Context) error {
	restored, err := k.env.RestoredEntry(ctx)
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

// baseOf returns the version whose files an append should share, given a list of its rows, or nil if none can be read. That one takes up its own rows first.
func (k *Keeper) baseOf(ctx context.Context, v *version.Version, all *manifest.Page, open manifest.Opener) (base *version.Version, err error) {
	for a, unread := range k.ancestors(ctx, v) {
		base, err = a.Version, unread
		break
	}
	if base == nil && err == nil {
		base, err = k.formerBase(ctx, v, all, open)
	}
	if base != nil && err == nil {
		err = k.takeUpRows(ctx, base)
	}
	if err != nil || base == nil || !k.env.IsInReach(ctx, base) {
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
// It lists some pieces as lost.
func (k *Keeper) replaceWith(ctx context.Context, v *version.Version, src *source, lost map[signal.Box]bool) error {
	nearest, err := k.baseOf(ctx, v, src.page, k.openAnywhere(ctx, src.groups))
	if err != nil {
		return err
	}
	m := k.newMover(segment.Background, new(atomic.Int64))
	m.place, m.found, m.unfound = inPlace(v.OnSegments), src, lost
	has, err := k.codeAt(ctx, src, cmp.Or(nearest, &version.Version{}).Samples)
	if err != nil {
		return err
	}
	if room := k.versions.RoomForStripes(); !placement.ByHand(&v.Signal) && (v.Seal != nil && len(lost) == 0 || !has.IsCopies()) { // damaged copies can't be sealed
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
	slog.Info("a recording that was sealed or moved after the backup has taken up its rows from lost+found", "signal", v.Ref())
	return cmp.Or(k.markLate(ctx, v.Ref()), version.ErrRaced)
}

// surveyFound is a surveyor for the pieces of a manifest in lost+found.
func (k *Keeper) surveyFound(ctx context.Context, groups *placement.Groups, listed []replica.Piece, d replica.Depth) ([]replica.Piece, [][]replica.Condition, error) {
	pieces := slices.Clone(listed)
	if err := k.locate(ctx, groups, pieces); err != nil {
		return nil, nil, err
	}
	for i, p := range pieces {
		if len(p.Copies) == 0 {
			pieces[i].Copies = groups.Locate(listed[i]).Copies
		}
	}
	found, err := k.files.Survey(ctx, pieces, d, replica.EveryNode)
	return pieces, found, err
}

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
