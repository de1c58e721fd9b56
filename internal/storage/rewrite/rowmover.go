package rewrite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file gives versions new files for the same rows, for a move, a seal, a rebase or a restore.

// chainMove is one pass over the versions of a name, which gives some of them new files.
type chainMove struct {
	*Rewriter
	class segment.Class
	moved *atomic.Int64 // bytes copied
	// written is the holdings that it has made, and shown is those that it has seen to be whole since they were committed.
	written, shown upkeep.Owners
}

func (rw *Rewriter) newMover(class segment.Class, moved *atomic.Int64) *rowMover {
	return &rowMover{chainMove: &chainMove{rw, class, moved, upkeep.Owners{}, upkeep.Owners{}}, sameMirrors: true}
}

// rowMover moves the pieces of a version, or of several that continue each other.
type rowMover struct {
	*chainMove
	place       layout
	sameMirrors bool
	// redistributes says that the versions get a new distribution.
	redistributes bool
	// code is that of the stripes to move into, if any. Any base must have the same.
	code placement.Code
	// found, if it is set, is where the rows are read, in place of the version's own files.
	found *found.Source
	// unfound has its pieces that can't be read whole. Each is listed as lost if nothing is left of it.
	unfound map[signal.Box]bool
	// links says that it has stripes of that code, which are to stay as they are.
	links bool
	// keepsOldNames is for a move that frees no space, and so need not end the week in which a backup of format 1 serves.
	keepsOldNames bool
	// unasked is for a move that the janitor would make too. If the stripes must go, that lists the pieces which former lacks as lost.
	unasked bool
	former  *formerFiles // of the version in hand
	ordinal int          // of the next piece
}

// rewrite gives new files to a chain of versions, each of which continues the one before, and the first any base. Each has its own transaction,
// and shares the files of the one before. The later appends then follow. prepare is given each version's next record, and readies the mover for it.
func (m *rowMover) rewrite(ctx context.Context, chain []*version.Version, base *version.Record, prepare func(next *version.Record)) error {
	work := func() error {
		for _, old := range chain {
			next := old.Record
			prepare(&next)
			if err := m.replace(ctx, old, &next, base); err != nil {
				return err
			}
			base = &next
		}
		return nil
	}
	if chain[0].Ingest == nil {
		return work()
	}
	return m.versions.WhileMoving(ctx, chain[0].Ref(), func() error {
		if err := work(); err != nil {
			return err
		}
		return m.follow(ctx, chain)
	})
}

// replace commits next in place of old. It shares the files of base, unless that is nil, and has new ones for the other rows.
func (m *rowMover) replace(ctx context.Context, old *version.Version, next, base *version.Record) error {
	purpose := version.ToRewrite
	if m.found != nil {
		purpose = version.ToTakeUp
	} else if m.redistributes {
		purpose = version.ToRedistribute
	}
	return m.rewriting(ctx, old, purpose(&next.Signal, m.code), func(w *version.Mover) error { return m.publish(ctx, w, old, next, base) })
}

// publish writes the new files of replace, and commits them.
func (m *rowMover) publish(ctx context.Context, w *version.Mover, old *version.Version, next, base *version.Record) (err error) {
	from := cmp.Or(base, &version.Record{}).Samples
	if err := w.KeepsAsSafe(ctx, &old.Record, from); err != nil {
		return err
	}
	if gone, err := m.spareHasGone(ctx, old); err != nil {
		return err
	} else if gone {
		w.ForgetSpare(&old.Record)
	}
	m.written[w.Owner] = true
	if m.former, err = m.formerFilesOf(ctx, w, old, base); err != nil {
		return err
	}
	showBase, err := m.extend(ctx, w, old, base)
	if err != nil {
		return err
	}
	showOthers := func() error {
		//guard:loss-second-look m.former.stillLack(ctx) => nil
		return cmp.Or(w.KeepsAsSafe(ctx, &old.Record, from), showBase(), m.former.stillLack(ctx))
	}
	//guard:reseal-reads-back old.Seal != nil && w.SpareFor(&old.Record) != old.Holding
	oldGoAtOnce := old.Open || old.Seal != nil && w.SpareFor(&old.Record) != old.Holding
	w.CheckWith(func(all *manifest.Page) error { return m.showOwn(ctx, w, all, oldGoAtOnce) }, showOthers)
	if old.Open {
		parent, err := m.versions.ParentOf(ctx, old)
		if err != nil {
			return err
		}
		moving := parent.Totals() // its own rows stay, unless they are lost
		if m.found != nil {
			moving = old.All().Totals()
		}
		if err := m.move(ctx, w, old, from, moving); err != nil {
			return err
		}
		return w.Rebase(ctx, old, parent, m.former.mustStay(), m.eventOf(ctx, w, next))
	}
	if err := m.move(ctx, w, old, from, old.Root.Totals); err != nil {
		return err
	}
	held, err := m.versions.Holding(ctx, old.Holding)
	if err != nil {
		return err
	}
	return w.Replace(ctx, old, held, next, version.Keep{Former: m.former.mustStay(), OldNames: m.keepsOldNames}, m.eventOf(ctx, w, next))
}

func (m *rowMover) eventOf(ctx context.Context, w *version.Mover, next *version.Record) catalog.Op {
	if m.code.IsCopies() {
		return event.OfSignal(ctx, "move", next.Ref(), fmt.Sprintf("by %s, %s mirrors, %d bytes copied", next.Key, next.Mirrors, w.Copied))
	}
	return event.OfSignal(ctx, "seal", next.Ref(), fmt.Sprintf("%s, %d bytes written", m.code, w.Copied))
}

// showOwn checks the files that w has made, just before their commit. Unless the old files are to stay as a spare, they go at once.
// So it returns ErrRaced if any new one has been lost or found rotten meanwhile, and it reads new stripes back first.
func (m *rowMover) showOwn(ctx context.Context, w *version.Mover, all *manifest.Page, oldGoAtOnce bool) error {
	if m.links { // lost+found keeps a list of these stripes too, and the rows can't be read until this commit
		_ = m.spreadPages(ctx, w, all)
		return ctx.Err()
	}
	depth := replica.ByName
	if !m.code.IsCopies() && !oldGoAtOnce {
		//guard:seal-pages-first return m.spreadPages(ctx, w, all) => return nil
		return m.spreadPages(ctx, w, all)
	} else if !m.code.IsCopies() {
		if err := m.spreadPages(ctx, w, all); err != nil {
			return err
		}
		depth = replica.ByReread
	}
	own, racks := upkeep.Owners{w.Owner: true}, placement.RacksFor(m.files.Roster(), m.code)
	made := func(p replica.Piece) bool { return own.Wrote(p) && !w.IsLost(p) }
	return m.env.Survey(replica.InBackground(ctx), w.Groups, filesAmong(all, m.env.Opener(ctx, m.class, w.Groups), own.Wrote, made), depth, func(chunk upkeep.Surveyed) error {
		//guard:move-own-files slices.Contains(slices.Concat(chunk.Found...), replica.Gone)
		if slices.Contains(slices.Concat(chunk.Found...), replica.Gone) {
			return version.ErrRaced
		}
		for i, p := range chunk.Pieces {
			if p.Stripe != nil && (!replica.AllSound(chunk.Found[i]) || racks.Crowded(placement.FirstGroup(p), placement.SlotsOf(p.Stripe.Sites()...))) {
				return errs.Unavailable.Errorf("a node that the new stripes need is out of reach, so the rows stay where they were: try again")
			}
		}
		return nil
	})
}

// move gives w a version's pieces from some sample on, so that it ends with some totals. w must already have the pieces before that sample.
func (m *rowMover) move(ctx context.Context, w *version.Mover, old *version.Version, from int64, all manifest.Totals) (err error) {
	wanted := func(t manifest.Totals) bool { return (from == 0 || t.To > from) && t.From < all.To }
	pieces, look := old.All().Search(m.env.Opener(ctx, m.class, w.Groups), wanted), upkeep.Surveyor(m.versions.SurveyCopies)
	if m.found != nil {
		pieces, look = m.found.Page.Search(m.lostFound.OpenAnywhere(ctx, w.Groups), wanted), m.lostFound.SurveyFound
	}
	switch {
	case m.code.IsCopies():
		err = m.copy(ctx, w, pieces, look)
	case m.links:
		err = m.link(ctx, w, pieces)
	default:
		err = m.encode(ctx, w, pieces, look)
	}
	//guard:move-checksum t.Rows != all.Rows || t.Sum != all.Sum
	if t := w.Totals(); err == nil && (t.Rows != all.Rows || t.Sum != all.Sum) {
		return cmp.Or(m.shunWrong(ctx, w.Groups, pieces, look), errs.Corrupt.Errorf("the rows of %s changed as they were copied, so they stay where they were", old.Ref()))
	}
	return err
}

// shunWrong has every copy of some pieces reread. It returns ErrRaced if that shows one to be bad which seemed sound, since another try will not read it.
func (m *rowMover) shunWrong(ctx context.Context, groups *placement.Groups, pieces iter.Seq2[replica.Piece, error], look upkeep.Surveyor) (outcome error) {
	err := look.All(ctx, groups, pieces, replica.ByName, func(chunk upkeep.Surveyed) error {
		_, found, err := look(ctx, groups, chunk.Listed, replica.ByReread)
		for i := 0; err == nil && i < len(found); i++ {
			if slices.Contains(found[i], replica.Gone) && replica.ReadableCopies(found[i]) < replica.ReadableCopies(chunk.Found[i]) {
				outcome = version.ErrRaced
			}
		}
		return err
	})
	return cmp.Or(err, outcome)
}

// copy has w list some pieces, each with two copies.
func (m *rowMover) copy(ctx context.Context, w *version.Mover, pieces iter.Seq2[replica.Piece, error], look upkeep.Surveyor) error {
	return look.All(ctx, w.Groups, pieces, replica.ByName, func(chunk upkeep.Surveyed) error {
		var orders []replica.Recopy
		roster, before := m.files.Roster(), w.Copied
		defer func() { m.moved.Add(w.Copied - before) }()
		for i, p := range chunk.Pieces {
			parts := m.place(p, m.ordinal)
			m.ordinal++
			if replica.AllGone(chunk.Found[i]) && (m.unfound[p.Box] && p.Stripe == nil || m.lacks(ctx, p)) {
				if err := cmp.Or(w.AdoptAll(ctx, orders), m.addLost(ctx, w, p, parts[0])); err != nil {
					return err
				}
				orders = nil
				continue
			}
			for _, part := range parts {
				if part.Size == p.Size {
					keep(roster, &part.Target, version.OnHomes(p), chunk.Found[i], m.sameMirrors)
				}
				orders = append(orders, replica.Recopy{From: p, Part: part.Piece, To: part.Target, Class: m.class})
			}
		}
		return w.AdoptAll(ctx, orders)
	})
}

// lacks reports whether the move may go without a piece of which it has found no copy.
func (m *rowMover) lacks(ctx context.Context, p replica.Piece) bool {
	//guard:take-up-damaged m.lostFound.MayBeDamaged(ctx, p)
	return m.unfound[p.Box] && !m.lostFound.MayBeDamaged(ctx, p) || m.former.lack(ctx, p)
}

// addLost has w list a lost piece, with two homes on which it could be restored. Any damaged copies in lost+found stay its own, for the sake of their sound pages.
func (m *rowMover) addLost(ctx context.Context, w *version.Mover, p replica.Piece, to placement.Placed) error {
	var kept []replica.Copy
	if m.unfound[p.Box] {
		damaged, err := m.lostFound.CopiesAnywhere(ctx, []replica.Piece{p}, true)
		if err != nil {
			return err
		}
		kept = found.WorthKeeping(m.files.Roster(), damaged[0])
		kept = kept[:min(len(kept), replica.Copies)]
	}
	if err := cmp.Or(m.files.Link(ctx, kept, w.Owner)...); errors.Is(err, errs.NotFound) { // sorting or adoption has renamed it
		return version.ErrRaced
	} else if err != nil {
		return err
	}
	var homes []replica.Site
	for role := range replica.Copies {
		if role < len(kept) {
			homes = append(homes, kept[role].Site)
		} else if home, ok := m.files.Choose(to.Target, role); ok {
			homes = append(homes, home)
		} else {
			return errs.Unavailable.Errorf("%s", placement.NoNode)
		}
		to.Kept[role] = &replica.Copy{Site: homes[role]}
	}
	p.Gen, p.Copies = to.Gen, slices.Concat(kept, p.Copies)
	lost := w.Lost(p, homes)
	for role, c := range kept {
		lost.Copies[role].File = c.File.As(w.Owner)
	}
	return w.Add(lost)
}

// keep has a target keep the sound copies that are already where it wants them.
// A second copy may stay on any site that is apart from the first, if second copies were scattered before and still are.
func keep(roster *replica.Roster, t *replica.Target, held []replica.Copy, found []replica.Condition, sameMirrors bool) {
	for role, c := range held {
		switch {
		case found[role] != replica.Sound:
		case c.Site == *t.Want[0]:
			t.Kept[0] = &c
		case t.Want[1] != nil && c.Site == *t.Want[1]:
			t.Kept[1] = &c
		case t.Want[1] == nil && sameMirrors && role == 1 && roster.Apart(c.Node, t.Want[0].Node):
			t.Kept[1] = &c
		}
	}
}

// spareHasGone reports whether a restored catalog gives a version a spare that has been freed since the backup.
func (rw *Rewriter) spareHasGone(ctx context.Context, v *version.Version) (bool, error) {
	if !v.HasSpare() {
		return false, nil
	} else if restored, err := rw.env.RestoredEntry(ctx); err != nil || restored.Rev == 0 {
		return false, err
	}
	spare, err := rw.versions.Holding(ctx, v.Spare)
	return err == nil && len(spare.Tree) > 0 && rw.env.IsLostForGood(ctx, v.Groups, spare.Tree[len(spare.Tree)-1].File), rw.env.RacedOr(ctx, v, err)
}
