package rewrite

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A catalog that is restored from before a seal or a move lists files that may have been freed since. Joins, amendments and appends depend on that
// very version, so a copy under another name could not replace it. Instead it takes up, as its own, the files in lost+found with its name and checksum.

// takeUpRows gives a version that lacks a page or some rows the files of a matching manifest in lost+found, and then returns ErrRaced.
// It returns nil if there is nothing to take up.
func (rw *Rewriter) takeUpRows(ctx context.Context, v *version.Version) error {
	if purpose, _ := version.PurposeOf(v.Ref()); purpose != "" || v.Made != nil {
		return nil
	}
	if restored, err := rw.env.RestoredEntry(ctx); err != nil || restored.Rev == 0 {
		return err
	}
	paged, prefix := *v, *v
	paged.Tail = nil
	if batches, _ := v.Unbroken(); len(batches) > 0 { // they too are taken up if they can be. Any others are mended one by one, which takes room
		prefix.Tail = batches[:min(len(batches), catalog.MaxOps/2)]
		if _, err := rw.takeUpFullest(ctx, &prefix, rw.lostFound.FormsOf(ctx, &v.Record)); err != nil {
			return err
		}
	}
	if lacks, err := rw.takeUpFullest(ctx, &paged, rw.lostFound.FormsOf(ctx, &v.Record)); err != nil || !lacks || !v.Open {
		return err
	}
	if err := rw.followSealedBase(ctx, v); err != nil || rw.lostFound.MissingRows(ctx, found.PagesOf(&paged)) == 0 {
		return err
	}
	_, err := rw.takeUpFullest(ctx, &paged, rw.lostFound.NotedFormsOf(ctx, &v.Record))
	return err
}

// takeUpFullest does that for all that v lists, from the one of some forms that has the most of its rows. It also reports whether v lacks anything.
func (rw *Rewriter) takeUpFullest(ctx context.Context, v *version.Version, forms iter.Seq2[*found.Source, error]) (lacks bool, _ error) {
	lostPage, err := rw.versions.LostPage(ctx, v.All(), v.Groups)
	if err != nil && !errors.Is(err, replica.ErrNoCopy) {
		return false, err
	} else if lostPage == nil && rw.env.IsInReach(ctx, v) {
		return false, nil
	}
	hidden, early := rw.lostFound.StripesMayBeHidden(ctx) // before the search, which it vouches for
	if hidden {                                           // a repair would copy their rows twice
		early = errMoving
	}
	var best *found.Source
	var lost map[signal.Box]bool
	least := rw.lostFound.MissingRows(ctx, found.PagesOf(v)) // the other rows are linked back under their own names
	for src, err := range forms {
		if err != nil {
			return true, err
		}
		code, unread := rw.lostFound.CodeAt(ctx, src, 0)
		lacking, rows, ok := rw.lackingIn(ctx, src, v)
		switch {
		case unread != nil || !ok:
		case src.Ref() != v.Ref() && (src.Page.Totals().Gapped || v.Root.Gapped): // the checksum leaves out gaps, so another version's may differ
		case rows == 0 && (v.Seal != nil || !code.IsCopies()):
			return true, rw.replaceWith(ctx, v, src, nil)
		case rows < least || rows == least && rows > 0 && best == nil && lostPage != nil: // even if every piece is damaged, only a list of them lets their pages be saved
			best, lost, least = src, lacking, rows
		}
	}
	if early != nil || best == nil {
		return true, early
	}
	return true, rw.replaceWith(ctx, v, best, lost)
}

// takeUpSpare seals a version afresh from its spare, if that is whole and the version's own manifest has lost a page. It then returns ErrRaced.
// Stand-ins can't mend such a version, since they are found from that manifest.
func (rw *Rewriter) takeUpSpare(ctx context.Context, v *version.Version) error {
	if !v.HasSpare() {
		return nil
	}
	lostPage, err := rw.versions.LostPage(ctx, v.All(), v.Groups)
	if lostPage == nil || err != nil { // the caller meets any failure again
		return ctx.Err()
	}
	spare, err := rw.versions.Holding(ctx, v.Spare)
	if err != nil {
		return err
	}
	src := &found.Source{Record: v.Record, Page: &manifest.Page{Children: spare.Tree}, Groups: v.Groups}
	if spare.CutAt > 0 || spare.Totals().Sum != v.Root.Sum || rw.lostFound.MissingRows(ctx, src) > 0 {
		return ctx.Err()
	}
	return rw.replaceWith(ctx, v, src, nil)
}

// lackingIn returns the pieces of a version that a source can't give, and how many rows they have. ok says that the version may
// take up the source all the same, and list those pieces as lost.
//
// Invariant: that gives up no file from which any of them may yet be read. Lost+found has the files that only a lost page listed,
// and the mover keeps the source's damaged files.
func (rw *Rewriter) lackingIn(ctx context.Context, src *found.Source, v *version.Version) (lacking map[signal.Box]bool, rows int64, ok bool) {
	lacking, roster, want := map[signal.Box]bool{}, rw.files.Roster(), v.All().Totals()
	var sum uint64 // an open ingest may have closed with other batches
	for p, err := range rw.lostFound.PiecesOf(ctx, src) {
		if err != nil {
			return nil, 0, false
		} else if p.Box.From >= want.To {
			break
		} else if sum += p.Sum; len(p.Copies) > 0 {
			continue
		}
		for own, err := range v.All().During(rw.env.OpenOrSkip(ctx, segment.Background, v.Groups), p.Box.From, p.Box.To) {
			//guard:take-up-remains leftOf(ctx, rw.files, v.Groups.Everywhere(roster, own)) != nothingLeft
			if err != nil || own.Box.Overlap(p.Box) > 0 && leftOf(ctx, rw.files, v.Groups.Everywhere(roster, own)) != nothingLeft {
				return nil, 0, false
			}
		}
		lacking[p.Box], rows = true, rows+int64(p.Box.Streams)
	}
	return lacking, rows, sum == want.Sum && (rows == 0 || rw.env.CheckSteady(roster) == nil) // a node that is only late may have them
}

// followSealedBase rebases an open append that never closed, once the version that it continues has taken up its stripes.
func (rw *Rewriter) followSealedBase(ctx context.Context, v *version.Version) error {
	base, err := rw.baseOf(ctx, v, v.All(), rw.lostFound.OpenAnywhere(ctx, v.Groups))
	if errors.Is(err, replica.ErrNoCopy) || err == nil && (base == nil || base.Samples != v.Ingest.Base || base.Holding == v.Held.Parent) {
		return nil
	} else if err != nil {
		return err
	}
	return cmp.Or(rw.newMover(segment.Background, new(atomic.Int64)).replace(ctx, v, &v.Record, &base.Record), version.ErrRaced)
}

// baseOf returns the version whose files an append should share, given a list of its rows, or nil if none can be read. That one takes up its own rows first.
func (rw *Rewriter) baseOf(ctx context.Context, v *version.Version, all *manifest.Page, open manifest.Opener) (base *version.Version, err error) {
	for a, unread := range rw.ancestors(ctx, v) {
		base, err = a.Version, unread
		break
	}
	if base == nil && err == nil {
		base, err = rw.formerBase(ctx, v, all, open)
	}
	if base != nil && err == nil {
		err = rw.takeUpRows(ctx, base)
	}
	if err != nil || base == nil || !rw.env.IsInReach(ctx, base) {
		return nil, err
	}
	return base, nil
}

// replaceWith gives a version new files from a source with its rows, and lists the pieces in lost as lost.
// The files are hard links, unless the cluster has too few nodes for the source's code.
func (rw *Rewriter) replaceWith(ctx context.Context, v *version.Version, src *found.Source, lost map[signal.Box]bool) error {
	nearest, err := rw.baseOf(ctx, v, src.Page, rw.lostFound.OpenAnywhere(ctx, src.Groups))
	if err != nil {
		return err
	}
	m := rw.newMover(segment.Background, new(atomic.Int64))
	m.place, m.found, m.unfound = inPlace(v.OnSegments), src, lost
	has, err := rw.lostFound.CodeAt(ctx, src, cmp.Or(nearest, &version.Version{}).Samples)
	if err != nil {
		return err
	}
	if room := rw.versions.RoomForStripes(); !placement.ByHand(&v.Signal) && (v.Seal != nil && len(lost) == 0 || !has.IsCopies()) { // damaged copies can't be sealed
		if m.code, m.links = has, !has.IsCopies() && !room.Cramps(has); !m.links {
			m.code = room.CodeFor(has)
		}
	}
	var base *version.Record
	if nearest != nil && (m.code.IsCopies() || m.code == nearest.Code()) {
		base = &nearest.Record
	}
	next := v.Record
	err = m.replace(ctx, v, &next, base)
	if errors.Is(err, errs.Unavailable) && len(lost) > 0 && !has.IsCopies() && !m.links && !placement.ByHand(&v.Signal) {
		// A damaged stripe can't be recoded, so all stay where they lie, and any drain waits for them.
		m.code, m.links, next = has, true, v.Record
		if base != nil && base.Code() != has {
			base = nil
		}
		err = m.replace(ctx, v, &next, base)
	}
	if err != nil {
		return err
	}
	slog.Info("a recording that had lost its files has taken up its rows from lost+found, or from its spare", "signal", v.Ref())
	return cmp.Or(rw.markLate(ctx, v.Ref()), version.ErrRaced)
}
