package upgrade

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A migration reads pageKeys keys at a time, decodes up to pagesAtOnce of those pages, and has up to commitsAtOnce transactions under way, of about batchBytes each.
const (
	pageKeys      = 1000
	pagesAtOnce   = 4
	commitsAtOnce = 4
	batchBytes    = catalog.MaxBytes / 8
	batchOps      = catalog.MaxOps / 8
)

// commit is a transaction of the running migration. It fails once another node has taken that over.
func (u *Upgrader) commit(ctx context.Context, conds []catalog.Cond, ops ...catalog.Op) error {
	//guard:migration-shelf u.shelf.Err() => error(nil)
	if err := u.shelf.Err(); err != nil { // the changes may rest on entries that only seemed to be absent
		return errs.Unavailable.Errorf("the upgrade needs a scratch file on a working disk of node %d, of up to 2 GiB for each million versions: %w", u.versions.Node, err)
	}
	//guard:migration-fence u.fence
	_, err := u.versions.Catalog.Commit(ctx, append(slices.Clip(conds), u.fence), ops...)
	return err
}

// rewrite gives edit each entry under a prefix, in order, and commits the changes that it returns, in batches.
// One entry's changes are made together, and only if it is still as it was read. Batches may commit in any order,
// so no two entries may change the same key.
func (u *Upgrader) rewrite(ctx context.Context, prefix string, edit func(catalog.Entry) ([]catalog.Op, error)) error {
	out := u.newBatcher(ctx)
	for e, err := range u.versions.Walk(ctx, prefix, pageKeys, pageKeys) {
		var ops []catalog.Op
		if err == nil {
			ops, err = edit(e)
		}
		if err != nil {
			return cmp.Or(out.wait(), err)
		}
		u.advance(ctx)
		//guard:migration-record e.Same()
		out.add([]catalog.Cond{e.Same()}, ops...)
	}
	return out.wait()
}

// batcher gathers changes into transactions, and commits several of those at once.
type batcher struct {
	commits *errgroup.Group
	commit  func([]catalog.Cond, []catalog.Op) error

	conds []catalog.Cond
	ops   []catalog.Op
	bytes int
}

func (u *Upgrader) newBatcher(ctx context.Context) *batcher {
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(commitsAtOnce)
	return &batcher{commits: commits, commit: func(conds []catalog.Cond, ops []catalog.Op) error { return u.commit(ctx, conds, ops...) }}
}

// add takes some changes that are to be made together, and their conditions.
func (b *batcher) add(conds []catalog.Cond, ops ...catalog.Op) {
	if len(ops) > 0 {
		b.conds, b.ops = append(b.conds, conds...), append(b.ops, ops...)
	}
	for _, op := range ops {
		b.bytes += len(op.Key()) + len(op.Value())
	}
	if b.bytes >= batchBytes || len(b.ops) >= batchOps {
		b.flush()
	}
}

func (b *batcher) flush() {
	if conds, ops := b.conds, b.ops; len(ops) > 0 {
		b.commits.Go(func() error { return b.commit(conds, ops) })
	}
	b.conds, b.ops, b.bytes = nil, nil, 0
}

// wait commits the rest, and returns the first error of any transaction.
func (b *batcher) wait() error {
	b.flush()
	return b.commits.Wait()
}
