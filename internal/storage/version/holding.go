package version

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

type (
	// Holding keeps a set of files. Package holding counts the references to it, and this package reads and commits it.
	Holding = holding.Holding
	// HoldingID names one.
	HoldingID = holding.ID
)

// NewHolding returns the holding of a version that is about to be committed. Store it with holding.Create or holding.Apply.
func (r *Record) NewHolding() Holding {
	h := Holding{ID: r.Holding, Ref: r.Ref(), Open: r.Open, OnSegments: r.OnSegments, Code: r.Code()}
	if !r.Open {
		h.Tree = []manifest.Child{r.Root}
	}
	return h
}

// Holding reads a holding. It returns ErrRaced if that has gone.
func (s *Store) Holding(ctx context.Context, id HoldingID) (*Holding, error) {
	e, err := s.Catalog.Get(ctx, id.Key(holding.Prefix))
	if err != nil || e.Rev == 0 {
		return nil, cmp.Or(err, ErrRaced)
	}
	return holding.Decode(e)
}

// holdingIfAny is Holding, but returns nil for the zero ID.
func (s *Store) holdingIfAny(ctx context.Context, id HoldingID) (none *Holding, _ error) {
	if id == (HoldingID{}) {
		return none, nil
	}
	return s.Holding(ctx, id)
}

// Holdings reads up to catalog.MaxOps holdings, and leaves out those that have gone.
func (s *Store) Holdings(ctx context.Context, ids []HoldingID) (map[HoldingID]*Holding, error) {
	keys := make([]string, len(ids))
	for i, id := range ids {
		keys[i] = id.Key(holding.Prefix)
	}
	slices.Sort(keys)
	entries, err := s.Catalog.GetMany(ctx, slices.Compact(keys)...)
	if err != nil {
		return nil, err
	}
	return decodeHoldings(slices.DeleteFunc(entries, func(e catalog.Entry) bool { return e.Rev == 0 }))
}

func decodeHoldings(entries []catalog.Entry) (map[HoldingID]*Holding, error) {
	all := make(map[HoldingID]*Holding, len(entries))
	for _, e := range entries {
		h, err := holding.Decode(e)
		if err != nil {
			return nil, err
		}
		all[h.ID] = h
	}
	return all, nil
}

// Keeps reports whether a holding, which is nil if it has gone, may still list a file that has its label. Notes go when their ingest closes.
func Keeps(h *Holding, name segment.Name) bool {
	return h != nil && !h.Dissolved && (h.Open || !IsNote(name))
}

// release returns the part of a transaction that gives up a record's or a key's reference to a holding.
func release(h *Holding) ([]catalog.Cond, []catalog.Op, error) {
	return holding.Apply(holding.Graph{h}, holding.Edit{Release: []HoldingID{h.ID}})
}

// standsAlone reports whether a holding has one reference, and none of its own that free would have to give up.
func standsAlone(h *Holding) bool { return h.Refs == 1 && h.Parent == HoldingID{} && h.OldNames == "" }

// deleteBelongings returns the changes that delete the keys which go with a holding.
func deleteBelongings(id HoldingID) []catalog.Op {
	return []catalog.Op{catalog.Delete(id.Key(commonPrefix)), catalog.DeletePrefix(TailOf(id.Owner)), catalog.DeletePrefix(notesOf(id.Owner))}
}

// free deletes a holding that nothing refers to, and then each ancestor that this leaves so.
func (s *Store) free(ctx context.Context, e catalog.Entry) error {
	var id HoldingID
	if err := e.Decode(&id); err != nil {
		return err
	}
	for {
		h, err := s.Holding(ctx, id)
		//guard:free-unused h.Refs > 0
		if err != nil || h.Refs > 0 {
			return err
		}
		if h.Former != (HoldingID{}) {
			if err := s.freeFormer(ctx, h); err != nil {
				return err
			}
			continue
		}
		conds, ops, err := s.noteFreed(ctx, id.Owner)
		if err != nil {
			return err
		}
		if h.OldNames != "" {
			if err := s.forgetOldNames(ctx, h.OldNames); err != nil {
				return err
			}
		}
		parent, err := s.holdingIfAny(ctx, h.Parent)
		if err != nil {
			return err
		}
		same, deleted, err := holding.Apply(holding.Graph{h, parent}, holding.Edit{Delete: []HoldingID{id}})
		if err != nil {
			return err
		}
		if !h.Code.IsCopies() {
			deleted = append(deleted, catalog.Delete(id.Key(excessPrefix)))
		}
		//guard:free-holding-and-parent same
		err = s.Commit(ctx, append(conds, same...), slices.Concat(ops, deleted, deleteBelongings(id), []catalog.Op{SweepNotice([]uint64{id.Owner})})...)
		if parent == nil || err != nil && !errors.Is(err, ErrRaced) { // a sibling may win the race for the parent
			return err
		} else if err == nil {
			id = parent.ID
		}
	}
}

// Users returns up to limit versions that may list a holding's files: its own, and those appended since.
func (s *Store) Users(ctx context.Context, h *Holding, limit int) ([]signal.Ref, error) {
	refs := []signal.Ref{h.Ref}
	if !h.Appended {
		return refs, nil
	}
	later, _, err := s.Catalog.List(ctx, versionsOf(h.Ref.Name), catalog.ListOptions{After: RefKey(RecordPrefix, h.Ref), Limit: limit, KeysOnly: true})
	for _, e := range later {
		refs = append(refs, RefIn(e.Key))
	}
	return refs, err
}

// After yields a name's later versions, dropped or not, in order.
func (s *Store) After(ctx context.Context, ref signal.Ref) iter.Seq2[signal.Ref, error] {
	return s.beyond(ctx, ref, false)
}

// Before yields its earlier ones, the newest first.
func (s *Store) Before(ctx context.Context, ref signal.Ref) iter.Seq2[signal.Ref, error] {
	return s.beyond(ctx, ref, true)
}

func (s *Store) beyond(ctx context.Context, ref signal.Ref, descending bool) iter.Seq2[signal.Ref, error] {
	return func(yield func(signal.Ref, error) bool) {
		for e, err := range s.Catalog.All(ctx, versionsOf(ref.Name), catalog.ListOptions{After: RefKey(RecordPrefix, ref), KeysOnly: true, Descending: descending}) {
			if !yield(RefIn(e.Key), err) {
				return
			}
		}
	}
}

// Fold writes pages for the first batches of an open holding's tail, and returns the changes that move them into its tree.
func (s *Store) Fold(ctx context.Context, v *Version, batches []Batch) (ops []catalog.Op, err error) {
	held := v.Held
	b := s.NewBuilder(ctx, held.ID.Owner, v.Groups)
	if err := b.Continue(held.Tree); err != nil {
		return nil, err
	}
	batches = batches[:min(len(batches), catalog.MaxOps/2)]
	for _, batch := range batches {
		if err := b.Add(batch.Pieces...); err != nil {
			return nil, err
		}
	}
	ops = fold(held, batches)
	held.Tree, err = b.Flush()
	return append(ops, held.Put()), err
}

// fold counts the first batches of the tail as in the tree, and returns the changes that delete their records.
func fold(h *Holding, batches []Batch) (ops []catalog.Op) {
	for _, batch := range batches {
		ops = append(ops, catalog.Delete(BatchKey(h.ID.Owner, batch.Index)))
	}
	h.Folded += int64(len(batches))
	return ops
}
