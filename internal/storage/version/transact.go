package version

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
)

// ErrRaced says that a transaction lost a race, and is worth planning again.
var ErrRaced = holding.ErrRaced

// Commit is a catalog transaction whose failed conditions are ErrRaced. So is a large drop's lock
// on a name that they depend on, which it sees off before it returns.
func (s *Store) Commit(ctx context.Context, conds []catalog.Cond, ops ...catalog.Op) error {
	_, err := s.commitRev(ctx, conds, ops...)
	return err
}

// commitRev is Commit, and returns the revision of the keys that it wrote.
func (s *Store) commitRev(ctx context.Context, conds []catalog.Cond, ops ...catalog.Op) (int64, error) {
	if slices.ContainsFunc(ops, func(op catalog.Op) bool { return op.Key() == EpochKey }) {
		if err := s.giveWay(ctx); err != nil {
			return 0, err
		}
	}
	locks := locksOf(conds)
	conds = slices.Clip(conds)
	for _, lock := range locks {
		//guard:commit-unlocked catalog.Cond{Key: lock}
		conds = append(conds, catalog.Cond{Key: lock})
	}
	if rev, err := s.Catalog.Commit(ctx, conds, ops...); !errors.Is(err, errs.Conflict) {
		return rev, err
	} else if len(locks) == 0 {
		return 0, ErrRaced
	}
	return 0, cmp.Or(s.awaitUnlocked(ctx, locks), ErrRaced)
}

// partBytes is about the most that one transaction writes, of work that can be divided.
const partBytes = 1 << 20

// part is such a transaction, as it is gathered.
type part struct {
	conds []catalog.Cond
	ops   []catalog.Op
	size  int
}

func (p *part) add(conds []catalog.Cond, ops ...catalog.Op) {
	p.conds, p.ops = append(p.conds, conds...), append(p.ops, ops...)
	for _, op := range ops {
		p.size += len(op.Key()) + len(op.Value())
	}
}

func (p *part) full() bool { return p.size > partBytes || len(p.ops) > catalog.MaxOps/2 }

// flush commits the changes, if there are any, and begins the next part.
func (p *part) flush(ctx context.Context, s *Store) (err error) {
	if len(p.ops) > 0 {
		err = s.Commit(ctx, p.conds, p.ops...)
	}
	*p = part{}
	return err
}

// UntilSettled repeats try while it loses races.
func UntilSettled(ctx context.Context, try func() error) error {
	const leastTries = 100 // and for at least a minute, since somebody is winning each race
	for i, start := 0, monotonic.Now(); ; i++ {
		if err := try(); !errors.Is(err, ErrRaced) || i >= leastTries && time.Since(start) > time.Minute {
			return err
		}
		if !sleep.For(ctx, rand.N(time.Millisecond<<min(i, 7))) {
			return ctx.Err()
		}
	}
}

// Walk yields the keys under a prefix, in a first page of one size and then in
// pages of another. Unlike catalog.All it reads each at the latest revision,
// since a walk may outlast the catalog's history.
func (s *Store) Walk(ctx context.Context, prefix string, first, later int) iter.Seq2[catalog.Entry, error] {
	return s.Catalog.All(ctx, prefix, catalog.ListOptions{FirstPage: first, LaterPages: later, Latest: true})
}

// EachKey calls do, several at a time, for the keys under a prefix that sort before
// end, if that is given. A race that do loses is left for the next round.
func (s *Store) EachKey(ctx context.Context, prefix, end string, do func(context.Context, catalog.Entry) error) error {
	var group errgroup.Group
	group.SetLimit(8)
	for e, err := range s.Walk(ctx, prefix, 16, maxPage) { // in most rounds the first key is not yet due
		if err != nil || end != "" && e.Key >= end {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error {
			if err := do(ctx, e); !errors.Is(err, ErrRaced) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
