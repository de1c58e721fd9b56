package version

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A drop that does not fit in one transaction is made in three steps.
//
//  1. Stage. Its node takes a claim, locks the names in order, and writes the changes to each record and head under
//     stagedPrefix. Readers ignore them. A commit that depends on a locked name waits, so the plan stays true.
//  2. Decide. One commit ends the claim, and writes the drop's ID to decidedKey. From that revision on, readers take
//     its staged records and heads for the real ones. If the claim ends in any other way, the drop is abandoned.
//  3. Settle. Anyone makes the staged changes of the decided drop, or deletes those of an abandoned one: its own node,
//     the janitor, or a commit that meets a lock. This changes nothing that a reader sees. decidedKey goes last.
//
// This file has the first two steps, and staged.go what everyone else does.

// largeDrop is the dropWriter that stages a plan.
type largeDrop struct {
	store *Store
	id    string
	claim catalog.Cond
	part
}

// dropInSteps makes a plan of any size. finish is as for dropAll.
func (s *Store) dropInSteps(ctx context.Context, caller api.Caller, names [][]Doomed, finish finishDrop) error {
	w := &largeDrop{store: s, id: rand.Text()}
	defer w.end(ctx)
	claim, err := s.Catalog.Claim(ctx, nil, stagingPrefix+w.id, nil)
	if err != nil {
		return err
	}
	w.claim = claim.Fence
	t := s.newDropping(caller, w)
	if err := t.plan(ctx, names...); err != nil {
		return err
	}
	with, err := finish(t)
	if err != nil || len(t.versions) == 0 {
		return err
	}
	return w.decide(ctx, append(t.refund(), with...))
}

func (w *largeDrop) begin(ctx context.Context, names []string) error {
	locks := make([]string, len(names))
	for i, name := range names {
		locks[i] = lockKey(name)
		//guard:stage-unlocked {Key: locks[i]}
		w.add([]catalog.Cond{{Key: locks[i]}}, catalog.PutJSON(locks[i], staged{Drop: w.id}))
	}
	if err := w.store.awaitUnlocked(ctx, locks); err != nil {
		return err
	}
	return w.write(ctx)
}

func (w *largeDrop) version(ctx context.Context, same catalog.Cond, early, ops []catalog.Op) error {
	return w.stage(ctx, same.Key, early, ops)
}

// head writes even one that has not changed, as a small drop does, to fail whoever has read the name before.
func (w *largeDrop) head(ctx context.Context, h Head, _ int64) error {
	return w.stage(ctx, h.Same.Key, nil, []catalog.Op{h.Put()})
}

func (w *largeDrop) stage(ctx context.Context, key string, early, ops []catalog.Op) error {
	if w.add(nil, append(early, catalog.PutJSON(stagedKeyOf(key), staged{w.id, ops}))...); w.full() {
		return w.write(ctx)
	}
	return nil
}

// write commits what has been added, if the claim still holds.
func (w *largeDrop) write(ctx context.Context) error {
	//guard:stage-claim w.claim
	w.add([]catalog.Cond{w.claim})
	return w.flush(ctx, w.store)
}

// decide makes the drop, and some other changes with it. It first settles any other that has been decided.
func (w *largeDrop) decide(ctx context.Context, with []catalog.Op) error {
	if err := w.write(ctx); err != nil {
		return err
	}
	s, ops := w.store, append(with, catalog.Delete(w.claim.Key), catalog.Put(decidedKey, []byte(w.id)))
	for {
		//guard:decide-claim w.claim
		//guard:decide-alone {Key: decidedKey}
		if err := s.Commit(ctx, []catalog.Cond{w.claim, {Key: decidedKey}}, ops...); !errors.Is(err, ErrRaced) {
			return err
		}
		if claim, err := s.Catalog.Get(ctx, w.claim.Key); err != nil {
			return err
		} else if claim.Rev == 0 {
			return ErrRaced
		}
		if err := s.SettleDrops(ctx); err != nil {
			return err
		}
	}
}

// end abandons the drop unless it has been decided, and settles it. The outcome does not depend on that, so a failure is left to the janitor.
func (w *largeDrop) end(ctx context.Context) {
	release := catalog.Delete(stagingPrefix + w.id)
	if w.store.Commit(ctx, nil, release) != nil {
		w.store.deleteSoon(release)
	} else if err := w.store.SettleDrops(ctx); err != nil && ctx.Err() == nil {
		slog.Warn("the janitor will tidy up after a large drop", "cause", err)
	}
}
