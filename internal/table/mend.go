package table

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/segment"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

const (
	mendPath = "/node/table/mend"
	// mendRound is the most pieces mended in one transaction: it bounds both the
	// transaction and the work that a crash throws away.
	mendRound = 1024
)

type mendRequest struct {
	Ref signal.Ref `json:"ref"`
	// Suspects are the nodes to ask about their copies. Nil means all.
	Suspects []int `json:"suspects"`
}

// mend gives every piece of a version two sound copies, or says why it can't.
// A copy is struck off only when its replacement is durable.
func (s *Store) mend(ctx context.Context, r mendRequest) (struct{}, error) {
	for {
		var progress bool
		err := untilSettled(ctx, func() (err error) {
			progress, err = s.mendSome(ctx, r)
			return err
		})
		if errors.Is(err, errs.NotFound) {
			return struct{}{}, nil
		} else if err != nil || !progress {
			return struct{}{}, err
		}
	}
}

func (s *Store) mendSome(ctx context.Context, r mendRequest) (progress bool, err error) {
	l, err := s.load(ctx, segment.Background, r.Ref)
	if err != nil {
		return false, err
	}
	suspect := func(node int) bool { return r.Suspects == nil || slices.Contains(r.Suspects, node) }
	files, pieces := l.files(), slices.Clone(l.all())
	found, err := s.survey(ctx, files, byName, suspect)
	if err != nil {
		return false, err
	}
	var orders []recopy
	var at []int
	var unsettled error
	newManifest := false
	place := s.roster().placer(l.Signal)
	for i, p := range files {
		for j, c := range p.Copies {
			if found[i][j] == away && suspect(c.Node) {
				unsettled = errs.Unavailable.Errorf("node %d, which has copies of %s, is out of reach", c.Node, r.Ref)
			}
		}
		o, needed := replacement(p, found[i], func(c condition) bool { return c == sound || c == away })
		if !needed {
			continue
		}
		if i == len(pieces) {
			newManifest = true
			continue
		}
		o.Class, o.Throttle, o.To.Within = segment.Background, true, l.OnSegments
		if o.To.Kept[0] != nil {
			o.To.Want[1] = place.mirror(p.Copies[0].Segment)
		}
		orders, at = append(orders, o), append(at, i)
	}
	if len(orders) == 0 && !newManifest {
		return false, unsettled
	}
	err = s.asWriter(ctx, func(w *mover) error {
		var changed []int
		for len(orders) > 0 && len(changed) == 0 { // pieces past help must not hold up the rest
			n := min(len(orders), mendRound)
			made, failures := w.recopy(ctx, orders[:n])
			for k, i := range at[:n] {
				if unsettled = cmp.Or(unsettled, failures[k]); failures[k] == nil {
					pieces[i], changed = made[k], append(changed, i)
				}
			}
			orders, at = orders[n:], at[n:]
		}
		if len(changed) == 0 && !newManifest {
			return unsettled
		}
		return w.commit(ctx, l, l.version, pieces, changed)
	})
	return err == nil, err
}

// mover is a writer that lasts for one change of placement, or until its node dies.
type mover struct {
	store      *Store
	owner      uint64
	registered int64 // the revision of its live key
}

func (s *Store) asWriter(ctx context.Context, work func(*mover) error) (err error) {
	w := &mover{store: s, owner: rand.Uint64()}
	live := liveKey(w.owner)
	defer s.pins.end(catalog.Delete(live)) // even if the registration's outcome is unknown
	if w.registered, err = s.catalog.Commit(ctx, nil, catalog.PutJSON(live, writer{}).InSession()); err != nil {
		return err
	}
	return work(w)
}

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
	for {
		entries, err := s.catalog.GetMany(ctx, liveKey(w.owner), old.same.Key, epochKey)
		if err != nil {
			return err
		}
		live, epoch := entries[0], entries[2]
		if live.Rev != w.registered || entries[1].Same() != old.same {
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
		isChanged := make([]bool, len(pieces))
		for k, i := range changed {
			pieces[i], isChanged[i] = fresh[k], true
		}
		l := &layout{version: next, listed: pieces}
		var ops []catalog.Op
		if old.Open {
			from := len(old.listed)
			l.listed = pieces[:from:from]
			for _, b := range old.batches {
				to := from + len(b.pieces)
				l.batches = append(l.batches, batch{b.index, pieces[from:to]})
				if slices.Contains(isChanged[from:to], true) {
					ops = append(ops, catalog.PutJSON(batchKey(l.Ref(), b.index), pieces[from:to]))
				}
				from = to
			}
		}
		if old.Manifest.Size > 0 {
			if err := s.writeManifest(ctx, w.owner, &l.version, l.listed); err != nil {
				return err
			}
		}
		ops = append(append(ops, saveOps(l, old.Owners)...), catalog.Delete(live.Key))
		if err := s.commit(ctx, []catalog.Cond{live.Same(), old.same, epoch.Same()}, ops...); !errors.Is(err, errRaced) {
			return err
		}
	}
}
