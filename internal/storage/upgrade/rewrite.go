package upgrade

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A migration reads pageKeys keys at a time, and has up to commitsAtOnce transactions under way, of about batchBytes each.
const (
	pageKeys      = 1000
	commitsAtOnce = 4
	batchBytes    = catalog.MaxBytes / 8
	batchOps      = catalog.MaxOps / 8
)

// commit is a transaction of the running migration. It fails once another node has taken that over.
func (u *Upgrader) commit(ctx context.Context, conds []catalog.Cond, ops ...catalog.Op) error {
	//guard:migration-fence u.fence
	_, err := u.versions.Catalog.Commit(ctx, append(slices.Clip(conds), u.fence), ops...)
	return err
}

// rewrite gives edit each entry under a prefix, in order, and commits the changes that it returns, in batches.
// One entry's changes are made together, and only if it is still as it was read. Batches may commit in any order,
// so no two entries may change the same key.
func (u *Upgrader) rewrite(ctx context.Context, prefix string, edit func(catalog.Entry) ([]catalog.Op, error)) error {
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(commitsAtOnce)
	var next batch
	flush := func() {
		if full := next; len(full.ops) > 0 {
			commits.Go(func() error { return u.commit(ctx, full.conds, full.ops...) })
		}
		next = batch{}
	}
	for e, err := range u.versions.Walk(ctx, prefix, pageKeys, pageKeys) {
		var ops []catalog.Op
		if err == nil {
			ops, err = edit(e)
		}
		if err != nil {
			return cmp.Or(commits.Wait(), err)
		}
		u.advance(ctx)
		if next.add(e, ops); next.bytes >= batchBytes || len(next.ops) >= batchOps {
			flush()
		}
	}
	flush()
	return commits.Wait()
}

// batch is a transaction as it is gathered.
type batch struct {
	conds []catalog.Cond
	ops   []catalog.Op
	bytes int
}

func (b *batch) add(read catalog.Entry, ops []catalog.Op) {
	if len(ops) > 0 {
		//guard:migration-record read.Same()
		b.conds, b.ops = append(b.conds, read.Same()), append(b.ops, ops...)
	}
	for _, op := range ops {
		b.bytes += len(op.Key()) + len(op.Value())
	}
}
