package table

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// mover is a writer that lasts for one change of placement, or until its node dies.
type mover struct {
	store      *Store
	owner      uint64
	registered int64 // the revision of its live key
	// relies names the records that keep alive any files of others that it lists.
	relies []catalog.Cond
}

// asMover registers a mover for as long as work runs.
func (s *Store) asMover(ctx context.Context, work func(*mover) error) (err error) {
	w := &mover{store: s, owner: rand.Uint64()}
	live := liveKey(w.owner)
	defer s.pins.end(catalog.Delete(live)) // even if the registration's outcome is unknown
	if w.registered, err = s.catalog.Commit(ctx, nil, catalog.PutJSON(live, writer{}).InSession()); err != nil {
		return err
	}
	return work(w)
}

// live holds for as long as the mover's files are kept.
func (w *mover) live() catalog.Cond { return catalog.Cond{Key: liveKey(w.owner), Rev: w.registered} }

func (w *mover) recopy(ctx context.Context, orders []recopy) ([]Piece, []error) {
	for i := range orders {
		orders[i].Owner = w.owner
	}
	return w.store.recopyAll(ctx, orders)
}

// commit replaces old with the record next and the pieces given, which hold the
// same rows. changed says which pieces have new copies. In an open ingest they
// must match old.all() one for one.
func (w *mover) commit(ctx context.Context, old *layout, next version, pieces []Piece, changed []int) error {
	s := w.store
	conds := append([]catalog.Cond{w.live(), old.same}, w.relies...)
	keys := []string{epochKey}
	for _, cond := range conds {
		keys = append(keys, cond.Key)
	}
	for { // a new epoch alone does not waste the copying
		entries, err := s.catalog.GetMany(ctx, keys...)
		if err != nil {
			return err
		}
		epoch := entries[0]
		if !slices.EqualFunc(conds, entries[1:], func(c catalog.Cond, e catalog.Entry) bool { return c.Rev == e.Rev }) {
			return errRaced
		}
		fresh := make([]Piece, len(changed))
		for k, i := range changed {
			fresh[k] = pieces[i]
		}
		if epoch.Rev > w.registered {
			if fresh, err = s.secure(ctx, segment.Background, w.owner, fresh, true); err != nil {
				return err
			}
		}
		for k, i := range changed {
			pieces[i] = fresh[k]
		}
		l, ops := old.rearranged(next, pieces, changed)
		if old.Manifest.Size > 0 {
			if err := s.writeManifest(ctx, w.owner, &l.version, l.listed); err != nil {
				return err
			}
		}
		ops = append(append(ops, saveOps(l, old.Owners)...), catalog.Delete(liveKey(w.owner)))
		if err := s.commit(ctx, append(slices.Clip(conds), epoch.Same()), ops...); !errors.Is(err, errRaced) {
			return err
		}
	}
}

// rearranged returns l with another record and other pieces. An open ingest's
// are dealt back to its batches, and ops rewrite those with a changed piece.
func (l *layout) rearranged(record version, pieces []Piece, changed []int) (next *layout, ops []catalog.Op) {
	if !l.Open {
		return &layout{version: record, listed: pieces}, nil
	}
	isChanged := make([]bool, len(pieces))
	for _, i := range changed {
		isChanged[i] = true
	}
	from := len(l.listed)
	next = &layout{version: record, listed: pieces[:from:from]}
	for _, b := range l.batches {
		to := from + len(b.pieces)
		next.batches = append(next.batches, batch{index: b.index, pieces: pieces[from:to]})
		if slices.Contains(isChanged[from:to], true) {
			ops = append(ops, catalog.PutJSON(batchKey(next.Ref(), b.index), pieces[from:to]))
		}
		from = to
	}
	return next, ops
}
