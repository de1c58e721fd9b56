package table

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// errRaced says that a transaction lost a race, and is worth planning again.
var errRaced = errs.Conflict.Errorf("the signal kept changing: try again")

// commit is a catalog transaction whose failed conditions are errRaced.
func (s *Store) commit(ctx context.Context, conds []catalog.Cond, ops ...catalog.Op) error {
	_, err := s.catalog.Commit(ctx, conds, ops...)
	if errors.Is(err, errs.Conflict) {
		return errRaced
	}
	return err
}

// untilSettled repeats try while it loses races.
func untilSettled(ctx context.Context, try func() error) error {
	const leastTries = 100 // and for at least a minute, since somebody is winning each race
	for i, start := 0, time.Now(); ; i++ {
		if err := try(); !errors.Is(err, errRaced) || i >= leastTries && time.Since(start) > time.Minute {
			return err
		}
		if !sleep.For(ctx, rand.N(time.Millisecond<<min(i, 7))) {
			return ctx.Err()
		}
	}
}

// maxOwners is the most Owners to which appends may bring a version. A repair, move or purge
// rewrites all their use keys in one transaction, half of which is left for what repairs add.
func maxOwners(nodes int) int {
	const longestKey = 256
	return min(catalog.MaxOps/2, catalog.MaxBytes/2/(longestKey+2*nodes))
}

// saveOps returns the changes that make next a version's record, in place of
// one that used the files of some former owners. It sets next's Owners and Nodes.
func saveOps(next *layout, former []uint64) []catalog.Op {
	uses := map[uint64]tallies{}
	next.Nodes = nil
	for _, p := range next.files() {
		for _, c := range p.Copies {
			uses[c.File.Owner] = uses[c.File.Owner].add(c.Node, next.Ingest != nil)
			next.Nodes = extend(next.Nodes, c.Node/8+1)
			next.Nodes[c.Node/8] |= 1 << (c.Node % 8)
		}
	}
	if next.Open {
		uses[next.Ingest.Writer] = nil // its files are not all known yet
	}
	next.Owners = slices.Sorted(maps.Keys(uses))
	ops := []catalog.Op{catalog.PutJSON(refKey(versionPrefix, next.Ref()), next.version)}
	for owner, files := range uses {
		ops = append(ops, catalog.Put(refKey(usesOf(owner), next.Ref()), files))
	}
	for _, owner := range former {
		if _, used := uses[owner]; !used {
			ops = append(ops, catalog.Delete(refKey(usesOf(owner), next.Ref())))
		}
	}
	if len(former) > 0 {
		ops = append(ops, sweepNotice(former))
	}
	return ops
}

// extend pads b with zeros to at least n bytes.
func extend(b []byte, n int) []byte { return append(b, make([]byte, max(0, n-len(b)))...) }
