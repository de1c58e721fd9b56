package version

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// HoldingID names a holding. A job has one for each of its results, and other owners have one.
type HoldingID struct {
	Owner uint64 `json:"owner"`
	Index int    `json:"index,omitempty"`
}

func (id HoldingID) key(prefix string) string {
	return fmt.Sprintf("%s%016x/%06d", prefix, id.Owner, id.Index)
}

// Holding keeps the files of its owner that its tree lists. It outlives the version that it was
// made for while an append shares those files.
type Holding struct {
	ID  HoldingID  `json:"id"`
	Ref signal.Ref `json:"ref,omitzero"`
	// Tree is the top page, or in an open ingest the pages so far.
	Tree []manifest.Child `json:"tree,omitempty"`
	// Refs counts the versions and holdings that refer to this one.
	Refs int `json:"refs"`
	// Parent is the holding of the version that an append continues, or of what a job's results have in common.
	Parent HoldingID `json:"parent,omitzero"`
	// Former is the holding that it replaced, if it lists rows as lost. Its files may yet give those: see losses.go.
	Former HoldingID `json:"former,omitzero"`
	// CutAt is set in a spare that has given up its parent. Its tree still lists the samples before that, but their files have gone.
	CutAt int64 `json:"cut_at,omitempty"`
	// OnSegments is the version's, for the repair of its groups.
	OnSegments []int `json:"on_segments,omitempty"`
	// Code is that of its stripes, if all the rows that it lists are in some.
	Code placement.Code `json:"code,omitzero"`
	// Proof is that of those stripes.
	Proof Proof `json:"proof,omitempty"`
	// Appended is set once a holding has been a parent.
	Appended bool `json:"appended,omitempty"`

	// Open marks the holding of an ingest, a load or a job that may yet add to it. It also keeps the files of the tail, and the notes.
	Open bool `json:"open,omitempty"`
	// Folded counts the batches that have gone from the tail into the tree.
	Folded int64 `json:"folded,omitempty"`
	// Term counts the times that the writer has been registered again after a release.
	Term int `json:"term,omitempty"`
	// Trimmed says that it no longer lists some files that it did while it was open.
	Trimmed bool `json:"trimmed,omitempty"`
	// Dissolved marks a holding of lost+found that lists nothing any more. Whatever is left of its files is set aside, to be adopted again.
	Dissolved bool `json:"dissolved,omitempty"`
	// OldNames is the key that keeps the files' names of format 1, if it was converted from that.
	OldNames string `json:"old_names,omitempty"`

	// Same holds while the holding is as it was read.
	Same catalog.Cond `json:"-"`
}

// NewHolding returns the holding of a version that is about to be committed.
func (r *Record) NewHolding() *Holding {
	h := &Holding{ID: r.Holding, Ref: r.Ref(), Refs: 1, Open: r.Open, OnSegments: r.OnSegments, Code: r.Code()}
	if !r.Open {
		h.Tree = []manifest.Child{r.Root}
	}
	return h
}

// Holding reads a holding. It returns ErrRaced if that has gone.
func (s *Store) Holding(ctx context.Context, id HoldingID) (*Holding, error) {
	e, err := s.Catalog.Get(ctx, id.key(holdingPrefix))
	if err != nil || e.Rev == 0 {
		return nil, cmp.Or(err, ErrRaced)
	}
	return decodeHolding(e)
}

// Holdings reads up to catalog.MaxOps holdings, and leaves out those that have gone.
func (s *Store) Holdings(ctx context.Context, ids []HoldingID) (map[HoldingID]*Holding, error) {
	keys := make([]string, len(ids))
	for i, id := range ids {
		keys[i] = id.key(holdingPrefix)
	}
	slices.Sort(keys)
	entries, err := s.Catalog.GetMany(ctx, slices.Compact(keys)...)
	if err != nil {
		return nil, err
	}
	return decodeHoldings(slices.DeleteFunc(entries, func(e catalog.Entry) bool { return e.Rev == 0 }))
}

func decodeHolding(e catalog.Entry) (*Holding, error) {
	h := &Holding{Same: e.Same()}
	return h, e.Decode(h)
}

func decodeHoldings(entries []catalog.Entry) (map[HoldingID]*Holding, error) {
	all := make(map[HoldingID]*Holding, len(entries))
	for _, e := range entries {
		h, err := decodeHolding(e)
		if err != nil {
			return nil, err
		}
		all[h.ID] = h
	}
	return all, nil
}

// Keeps reports whether a holding, which is nil if it has gone, may still list a file that has its label. Notes go when their ingest closes.
func (h *Holding) Keeps(name segment.Name) bool {
	return h != nil && !h.Dissolved && (h.Open || !IsNote(name))
}

// Totals adds up the pieces in its tree, with those of its parents.
func (h *Holding) Totals() manifest.Totals { return (&manifest.Page{Children: h.Tree}).Totals() }

// During yields the pieces that it or its parents keep, whose span of time meets [from, to).
func (h *Holding) During(open manifest.Opener, from, to int64) iter.Seq2[replica.Piece, error] {
	return (&manifest.Page{Children: h.Tree}).Search(open, func(t manifest.Totals) bool { return max(t.From, h.CutAt) < to && t.To > max(from, h.CutAt) })
}

// Put saves the holding.
func (h *Holding) Put() catalog.Op { return catalog.PutJSON(h.ID.key(holdingPrefix), h) }

// Release returns the changes that give up one reference. Commit them on h.Same.
func (h *Holding) Release() []catalog.Op {
	if h.Refs--; h.Refs > 0 {
		return []catalog.Op{h.Put()}
	}
	return []catalog.Op{h.Put(), catalog.PutJSON(h.ID.key(freePrefix), h.ID)}
}

// standsAlone reports whether a holding has one reference, and none of its own that free would have to give up.
func (h *Holding) standsAlone() bool {
	return h.Refs == 1 && h.Parent == HoldingID{} && h.OldNames == ""
}

// deletion returns the changes that delete a holding, and the keys that belong to it.
func (h *Holding) deletion() []catalog.Op {
	return []catalog.Op{
		catalog.Delete(h.Same.Key), catalog.Delete(h.ID.key(commonPrefix)), catalog.DeletePrefix(TailOf(h.ID.Owner)), catalog.DeletePrefix(notesOf(h.ID.Owner)),
	}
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
		//guard:free-holding h.Same
		conds = append(conds, h.Same)
		ops = append(append(ops, h.deletion()...), catalog.Delete(id.key(freePrefix)), SweepNotice([]uint64{id.Owner}))
		if h.OldNames != "" {
			if err := s.forgetOldNames(ctx, h.OldNames); err != nil {
				return err
			}
		}
		if id = h.Parent; id == (HoldingID{}) {
			return s.Commit(ctx, conds, ops...)
		}
		parent, err := s.Holding(ctx, id)
		if err != nil {
			return err
		}
		//guard:free-parent parent.Same
		err = s.Commit(ctx, append(conds, parent.Same), append(ops, parent.Release()...)...)
		if errors.Is(err, ErrRaced) { // with a sibling
			id = h.ID
		} else if err != nil {
			return err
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
	ops = held.fold(batches)
	held.Tree, err = b.Flush()
	return append(ops, held.Put()), err
}

// fold counts the first batches of the tail as in the tree, and returns the changes that delete their records.
func (h *Holding) fold(batches []Batch) (ops []catalog.Op) {
	for _, batch := range batches {
		ops = append(ops, catalog.Delete(BatchKey(h.ID.Owner, batch.Index)))
	}
	h.Folded += int64(len(batches))
	return ops
}
