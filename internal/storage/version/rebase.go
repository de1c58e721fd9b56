package version

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// An open append keeps its holding, since its writer goes on adding to that. So it is moved by giving that holding another parent.

// rebaseTries is how many races an open append's rebase may lose to its writer, before the mover's work is wasted.
const rebaseTries = 10

// ParentOf returns the holding that an open ingest continues. If there is none, it describes an empty one with no ID.
func (s *Store) ParentOf(ctx context.Context, open *Version) (*Holding, error) {
	if open.Held.Parent == (HoldingID{}) {
		return &Holding{Ref: open.Ref(), OnSegments: open.OnSegments}, nil
	}
	return s.Holding(ctx, open.Held.Parent)
}

// Rebase has an open append continue the mover's list, in place of its parent and of any of its own pages and batches with the same rows. That may end the mover.
// Any rows beyond its base get a holding that no version has, as if that of the parent had been purged. keepFormer is as in Keep.
func (w *Mover) Rebase(ctx context.Context, open *Version, parent *Holding, keepFormer bool, with catalog.Op) (err error) {
	next, ops := w.base, []catalog.Op{with}
	var created []Holding
	if next == nil || next.Totals().Pieces < w.Totals().Pieces {
		next = &Holding{ID: HoldingID{Owner: w.Owner}, Ref: parent.Ref, OnSegments: parent.OnSegments, Code: w.code}
		if next.Tree, err = w.Flush(); err != nil {
			return err
		}
		if w.base != nil {
			next.Parent = w.base.ID
		}
		if keepFormer {
			next.Former = parent.ID
		}
		created, ops = []Holding{*next}, append(ops, w.ending(open.Ref())...)
	}
	page := &manifest.Page{Children: next.Tree}
	if err := w.check(page); err != nil {
		return err
	}
	if next.ID == parent.ID {
		return errs.Unavailable.Errorf("%s has no other files to continue", open.Ref())
	}
	var conds []catalog.Cond
	if len(w.lost) > 0 { // see NoteRestored
		conds = append(conds, open.Same)
	}
	for range rebaseTries {
		var change part
		if change, err = w.reparent(ctx, open, parent.ID, next, created); err == nil {
			//guard:rebase-append change.conds
			err = w.Commit(ctx, page, slices.Concat(conds, change.conds), slices.Concat(ops, change.ops)...)
		}
		if !errors.Is(err, ErrRaced) {
			break
		}
	}
	return err
}

// reparent writes the pages and the note that an open append needs to continue another holding, as it is now, and returns the transaction that has it do so.
// created has that holding, if it is new.
func (w *Mover) reparent(ctx context.Context, open *Version, from HoldingID, to *Holding, created []Holding) (change part, _ error) {
	s := w.store
	v, err := s.LoadKept(ctx, open.Ref())
	if err != nil || !v.Open || v.Held.Parent != from {
		return change, cmp.Or(err, ErrRaced)
	}
	if err := s.Revive(ctx, v); err != nil {
		return change, err
	}
	parent, err := s.holdingIfAny(ctx, from)
	if err != nil {
		return change, err
	}
	covered, _ := v.Unbroken()
	covered = slices.DeleteFunc(slices.Clone(covered), func(b Batch) bool { return b.Pieces[0].Box.To > to.Totals().To })
	stored, held, was := *v.Held, v.Held, v.with(covered).Totals()
	if held.Tree, err = s.graft(ctx, v, to); err != nil {
		return change, err
	}
	if now := held.Totals(); now.Rows != was.Rows || now.Sum != was.Sum {
		return change, errs.Corrupt.Errorf("the rows that %s continues changed as they were copied, so they stay where they were", v.Ref())
	}
	if len(covered) > 0 {
		same, grown, err := s.Grow(ctx, &v.Record, was.Bytes)
		if err != nil {
			return change, err
		}
		change.add(same, append(grown, fold(held, covered)...)...)
		v.Tail = v.Tail[len(covered):]
	}
	held.Parent, held.Trimmed = to.ID, true
	same, saved, err := holding.Apply(holding.Graph{&stored, parent, w.base}, holding.Edit{Save: append([]Holding{*held}, created...)})
	if err != nil {
		return change, err
	}
	if change.add(slices.Concat(v.Writing(), same, []catalog.Cond{v.Same}), saved...); from == (HoldingID{}) {
		v.Ingest.Grafted = true
		next := v.Record
		next.OnlyMoved()
		next.OnlyRebased()
		change.add(nil, next.Put())
	}
	if v.IsNoted() {
		var noted []catalog.Op
		noted, err = s.writeFullNote(ctx, v)
		change.add(nil, noted...)
	}
	return change, err
}

// graft returns an open append's tree, with a base's in place of the pages for those rows.
func (s *Store) graft(ctx context.Context, v *Version, base *Holding) ([]manifest.Child, error) {
	from := base.Totals().To
	if v.Held.Totals().To <= from {
		return base.Tree, nil
	}
	b := s.NewBuilder(ctx, v.Ingest.Writer, v.Groups)
	if err := b.Continue(base.Tree); err != nil {
		return nil, err
	}
	for p, err := range v.with(nil).During(s.Opener(ctx, segment.Background, v.Groups), from, math.MaxInt64) {
		if err == nil {
			err = b.Add(p)
		}
		if err != nil {
			return nil, err
		}
	}
	return b.Flush()
}
