package version

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A load has an open, nameless holding, which becomes its version's in its last transaction. So one that never ends
// leaves nothing: the holding goes when the writer is released. Any node can take any step.

// loadPaces is the life of an idle load, an hour at the usual pace. A person may have to change a tape.
const loadPaces = 6 * TermPaces

// Loading is a load under way. It does not change.
type Loading struct {
	Writer uint64 `json:"writer"`
	User   string `json:"user"`
	// Record is the version to be, with the counts that its pieces must reach.
	Record Record `json:"record"`
	Pieces int64  `json:"pieces"` // about
	// Origin says, for the events, where the version came from.
	Origin string `json:"origin"`
}

func loadOf(owner uint64) string { return fmt.Sprintf("%s%016x/", loadPrefix, owner) }

func (l *Loading) key(part string) string { return loadOf(l.Writer) + part }

func (s *Store) renewLoad(l *Loading) catalog.Op {
	return catalog.PutJSON(LiveKey(l.Writer), writer{Until: s.Clock.Now().Add(loadPaces * s.Pace), Load: true})
}

func endLoad(owner uint64) []catalog.Op {
	return []catalog.Op{catalog.Delete(LiveKey(owner)), catalog.DeletePrefix(loadOf(owner))}
}

// RegisterLoad refuses at once what could not be committed in the end, and otherwise gives a load its writer.
func (s *Store) RegisterLoad(ctx context.Context, l *Loading) error {
	if _, _, _, err := s.prepareLoad(ctx, l); err != nil {
		return err
	}
	l.Writer = rand.Uint64()
	ops, err := l.Hold(nil, 0)
	if err != nil {
		return err
	}
	return s.Commit(ctx, nil, append(ops, catalog.PutJSON(l.key("about"), l).IfRoom(), s.renewLoad(l))...)
}

// Ref returns the reference of the load's holding.
func (l *Loading) Ref() signal.Ref { return ForLoad.ref(l.Record.Name, l.Writer) }

// Hold returns the changes that make the load's holding, with a tree that lists its first few pieces.
func (l *Loading) Hold(tree []manifest.Child, folded int64) ([]catalog.Op, error) {
	return createNameless(Holding{ID: HoldingID{Owner: l.Writer}, Ref: l.Ref(), Open: true, OnSegments: l.Record.OnSegments, Tree: tree, Folded: folded})
}

// Loading returns a load that is under way.
func (s *Store) Loading(ctx context.Context, owner uint64) (*Loading, error) {
	l := &Loading{Writer: owner}
	e, err := s.Catalog.Get(ctx, l.key("about"))
	if err != nil {
		return nil, err
	} else if e.Rev == 0 {
		return nil, errs.NotFound.Errorf("the load has ended, or was idle for too long: load the dump again")
	}
	return l, e.Decode(l)
}

// ReleaseLoad ends a load, and so deletes its files.
func (s *Store) ReleaseLoad(ctx context.Context, l *Loading) error {
	return s.Commit(ctx, nil, endLoad(l.Writer)...)
}

// whileLoading is UntilCommitted for a step of a load. It returns ErrRaced if the load has ended.
func (s *Store) whileLoading(ctx context.Context, l *Loading, try func() error) error {
	var ended error
	err := s.UntilCommitted(ctx, func() error {
		err := try()
		if !errors.Is(err, ErrRaced) {
			return err
		}
		if live, err := s.Catalog.Get(ctx, LiveKey(l.Writer)); err != nil || live.Rev == 0 {
			ended = ErrRaced
			return err
		}
		return err
	})
	return cmp.Or(err, ended)
}

// SaveLoaded enters the files of a load's index-th piece, which were written after groups was read. It returns ErrRaced if the load has ended.
func (s *Store) SaveLoaded(ctx context.Context, l *Loading, index int64, parts []replica.Piece, groups *placement.Groups) error {
	return s.whileLoading(ctx, l, func() (err error) {
		if groups == nil {
			if groups, err = s.Groups(ctx); err != nil {
				return err
			}
			if parts, err = s.Files.Secure(ctx, l.Record.Class(), l.Writer, parts, true); err != nil {
				return err
			}
		}
		defer func() { groups = nil }() // another try must look at the copies again
		s.Enter(groups, parts, placement.ByHand(&l.Record.Signal))
		//guard:load-piece-live catalog.Exists(LiveKey(l.Writer))
		//guard:load-piece-epoch InEpoch(groups)
		return s.Commit(ctx, []catalog.Cond{catalog.Exists(LiveKey(l.Writer)), InEpoch(groups)}, PutBatch(l.Writer, index, parts), s.renewLoad(l))
	})
}

// loadedSoFar returns what a load keeps, without the pieces that a missing one comes before. Those that
// were sent again after its tree had listed them are returned apart. It returns ErrRaced if the load has ended.
func (s *Store) loadedSoFar(ctx context.Context, l *Loading) (_ *Version, again map[signal.Box]replica.Piece, _ error) {
	if live, err := s.Catalog.Get(ctx, LiveKey(l.Writer)); err != nil || live.Rev == 0 {
		return nil, nil, cmp.Or(err, ErrRaced)
	}
	have, err := s.LoadKept(ctx, l.Ref())
	if errors.Is(err, errs.NotFound) {
		return nil, nil, ErrRaced
	} else if err != nil {
		return nil, nil, err
	}
	var unbroken []Batch
	again = map[signal.Box]replica.Piece{}
	for _, b := range have.Tail {
		if b.Index == have.Held.Folded+int64(len(unbroken)) {
			unbroken = append(unbroken, b)
		} else if b.Index < have.Held.Folded {
			for _, p := range b.Pieces {
				again[p.Box] = p
			}
		}
	}
	have.Tail = unbroken
	return have, again, nil
}

// FoldLoaded moves a load's pieces from the catalog into pages, so that the catalog holds only the recent ones.
func (s *Store) FoldLoaded(ctx context.Context, l *Loading) error {
	have, _, err := s.loadedSoFar(ctx, l)
	if err != nil || len(have.Tail) == 0 {
		return err
	}
	ops, err := s.Fold(ctx, have, have.Tail)
	if err != nil {
		return err
	}
	//guard:load-fold-live catalog.Exists(LiveKey(l.Writer))
	//guard:load-fold-tree have.Held.Same
	return s.Commit(ctx, []catalog.Cond{catalog.Exists(LiveKey(l.Writer)), have.Held.Same, InEpoch(have.Groups)}, ops...)
}

// prepareLoad returns the record that a load would commit now, and the rest of that transaction.
func (s *Store) prepareLoad(ctx context.Context, l *Loading) (*Record, []catalog.Cond, []catalog.Op, error) {
	v := l.Record
	h, err := s.Head(ctx, v.Name)
	if err != nil {
		return nil, nil, nil, err
	} else if h.Latest != 0 {
		return nil, nil, nil, errs.Exists.Errorf("signal %s exists: load the dump under another name, or drop that first", v.Name)
	}
	if h, err = h.Next(api.Caller{Name: v.Owner}); err != nil {
		return nil, nil, nil, err
	}
	v.Version, v.Holding, v.Maker, v.RunBy, v.LabelledBy = h.Latest, HoldingID{Owner: l.Writer}, "", "", ""
	v.Labels = nil
	conds, ops, err := s.bindDumped(ctx, &v, h.ID)
	if err != nil {
		return nil, nil, nil, err
	}
	h.ID = v.ID
	//guard:load-head h.Same
	conds, ops = append(conds, h.Same), append(ops, h.Put().IfRoom())
	if v.Made == nil {
		same, grown, err := s.Grow(ctx, &v, v.Bytes)
		//guard:load-extent same
		return &v, append(conds, same...), append(ops, grown...), err
	}
	v.Charge = v.Due()
	fits, err := s.affordNow(ctx, v.Owner, v.Charge.Bytes)
	//guard:load-quota fits
	return &v, append(conds, fits...), append(ops, v.Charge.enter(v.Charge.Bytes)), err
}

// ErrNotWhole says that a load's pieces are not the version that it was begun for.
var ErrNotWhole = errors.New("its pieces are not the whole of the version that it describes")

// CommitLoad makes the version, and ends the load. It returns ErrRaced if the load has ended already.
func (s *Store) CommitLoad(ctx context.Context, l *Loading) error {
	return s.whileLoading(ctx, l, func() error {
		have, again, err := s.loadedSoFar(ctx, l)
		if err != nil {
			return err
		}
		groups := have.Groups
		b, cover, from := s.NewBuilder(ctx, l.Writer, groups), signal.NewTiling(l.Record.Range(0, l.Record.Samples)), int64(0)
		for pieces, err := range manifest.Chunks(have.All().All(b.Open), Chunk) {
			for i, p := range pieces {
				if later, sent := again[p.Box]; sent && later.Sum == p.Sum { // it was acknowledged too, and the first may have been lost by then
					pieces[i] = later
				}
			}
			if err == nil {
				pieces, err = s.soundAgain(ctx, segment.Interactive, l.Writer, groups, pieces)
			}
			if _, lost := errors.AsType[*replica.LostError](err); lost {
				return errs.Conflict.Errorf("some rows lost both their copies during the load: see `chirpdb cluster status`, and load the dump again")
			} else if err != nil {
				return err
			}
			for _, p := range pieces {
				if samples := l.Record.SamplesIn(p.Box); p.Box.From < from || samples.Streams > 0 && cover.Add(samples) != nil {
					return ErrNotWhole
				}
				from = p.Box.From
			}
			if err := b.Add(pieces...); err != nil {
				return err
			}
		}
		v, conds, ops, err := s.prepareLoad(ctx, l)
		if err == nil {
			err = v.Finish(b, s.Clock.Now())
		}
		if err != nil {
			return err
		} else if want := l.Record; v.Rows != want.Rows || v.Bytes != want.Bytes || v.Checksum != want.Checksum || cover.Check() != nil {
			return ErrNotWhole
		}
		held := v.NewHolding()
		held.Trimmed = true // of its earlier pages, and of pieces that were sent twice or written anew
		// The reference passes from the load's key to the record.
		same, saved, err := holding.Apply(holding.Graph{have.Held}, holding.Edit{Save: []Holding{held}})
		if err != nil {
			return err
		}
		ops = append(ops, v.Put(), Used(v.Ref(), s.Clock.Now()), event.OfSignal(ctx, "load", v.Ref(), fmt.Sprintf("owner %s, %s; %s", v.Owner, v.Access, l.Origin)))
		ops = append(ops, catalog.Delete(have.Same.Key), catalog.DeletePrefix(TailOf(l.Writer)), SweepNotice([]uint64{l.Writer}))
		ops = slices.Concat(ops, saved, s.AskSeal(v), endLoad(l.Writer))
		//guard:load-live catalog.Exists(LiveKey(l.Writer))
		//guard:load-tree same
		//guard:load-epoch InEpoch(groups)
		return s.Commit(ctx, append(slices.Concat(conds, same), catalog.Exists(LiveKey(l.Writer)), InEpoch(groups)), ops...)
	})
}
