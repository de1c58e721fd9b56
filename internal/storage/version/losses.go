package version

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// This file has the catalog's part in moving a recording that has lost rows. See rewrite/losses.go.

// Lost returns a lost piece as the mover is to list it, with files on some homes that are never written.
func (w *Mover) Lost(p replica.Piece, homes []replica.Site) replica.Piece {
	name := p.Copies[0].File.As(w.Owner)
	if w.lost == nil {
		w.lost = map[segment.Name]bool{}
	}
	w.lost[name] = true
	p.Stripe, p.Role, p.Further, p.Spare = nil, 0, nil, nil
	p.Copies = []replica.Copy{{Site: homes[0], File: name}, {Site: homes[1], File: name}}
	if !w.code.IsCopies() {
		p.Copies, p.Stripe = p.Copies[:1], replica.UnwrittenStripe(w.code.K, homes, name, p.Size)
	}
	return p
}

// IsLost reports whether a piece is one from Lost.
func (w *Mover) IsLost(p replica.Piece) bool { return w.lost[p.Copies[0].File] }

// Fallbacks returns the older holdings that a version keeps for its rows: its spare, and the Formers of both.
func (s *Store) Fallbacks(ctx context.Context, r *Record) (all []*Holding, _ error) {
	has, err := s.StripesOf(ctx, r)
	ids := has.Formers
	//guard:loss-spare r.HasSpare()
	if err == nil && r.HasSpare() {
		has, err = s.StripesUnder(ctx, r.Spare)
		ids = slices.Concat([]HoldingID{r.Spare}, ids, has.Formers)
	}
	for _, id := range ids {
		if err == nil && !slices.ContainsFunc(all, func(h *Holding) bool { return h.ID == id }) {
			var held *Holding
			held, err = s.Holding(ctx, id)
			all = append(all, held)
		}
	}
	if err != nil {
		return nil, err
	}
	return all, nil
}

// FreeFormers has the holdings of a version's chain give up their Formers. The caller must have seen that it lacks no file.
func (s *Store) FreeFormers(ctx context.Context, r *Record) error {
	for held, err := range s.Chain(ctx, r.Holding) {
		if err == nil && held.Former != (HoldingID{}) {
			err = s.freeFormer(ctx, held)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) freeFormer(ctx context.Context, h *Holding) error {
	former, err := s.Holding(ctx, h.Former)
	if err != nil {
		return err
	}
	next := *h
	next.Former = HoldingID{}
	same, ops, err := holding.Apply(holding.Graph{h, former}, holding.Edit{Save: []Holding{next}})
	if err != nil {
		return err
	}
	//guard:former-holdings same
	return s.Commit(ctx, same, ops...)
}

// NoteRestored is for whoever has just written a lost piece of a version again. Any move that has taken the piece for lost
// then loses its race. It returns ErrRaced if such a move may have committed already.
func (s *Store) NoteRestored(ctx context.Context, v *Version) error {
	var moved error
	err := UntilSettled(ctx, func() error {
		now, err := s.Load(ctx, v.Ref())
		if err != nil {
			return err
		}
		if now.Holding != v.Holding || now.Open && v.Open && now.Held.Parent != v.Held.Parent {
			moved = ErrRaced
			return nil
		}
		now.OnlyMoved()
		now.OnlyRebased()
		//guard:restored-stops-moves now.Put()
		return s.Commit(ctx, []catalog.Cond{now.Same}, now.Put())
	})
	return cmp.Or(err, moved)
}

// AskReseal has the janitor seal a holding of a name afresh. Nothing that continues it counts as proven any more.
func (s *Store) AskReseal(ctx context.Context, name string, id HoldingID) error {
	var users []signal.Ref
	var above []*Holding // parents first
	continues := map[HoldingID]bool{id: true}
	for r, err := range s.Records(ctx, name) {
		if err != nil {
			return err
		}
		var unknown []*Holding
		for held, err := range s.Chain(ctx, r.Holding) {
			if err != nil {
				return err
			} else if _, known := continues[held.ID]; known {
				break
			}
			unknown = append(unknown, held)
		}
		for _, held := range slices.Backward(unknown) {
			if continues[held.ID] = continues[held.Parent]; continues[held.ID] && held.Proof == holding.Proven {
				above = append(above, held)
			}
		}
		if continues[r.Holding] {
			users = append(users, r.Ref())
		}
	}
	for _, held := range slices.Backward(above) {
		if err := s.SetProof(ctx, held.ID, holding.ReadBack); err != nil {
			return err
		}
	}
	if err := s.SetProof(ctx, id, holding.Partial); err != nil {
		return err
	}
	for _, ref := range users {
		if err := UntilSettled(ctx, func() error { return s.withdrawProof(ctx, ref) }); err != nil && !errors.Is(err, errs.NotFound) {
			return err
		}
	}
	return nil
}

// withdrawProof leaves a version unproven, and marked for the janitor.
func (s *Store) withdrawProof(ctx context.Context, ref signal.Ref) error {
	v, err := s.Load(ctx, ref)
	if err != nil {
		return err
	}
	ops := []catalog.Op{s.MarkUnsealed(&v.Record)}
	if v.Seal != nil {
		next := v.resealed()
		next.Seal.Proven = false
		ops = append(ops, next.Put())
	}
	return s.Commit(ctx, []catalog.Cond{v.Same}, ops...)
}
