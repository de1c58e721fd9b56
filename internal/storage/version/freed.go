package version

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A holding's absence does not show that it was dropped: a catalog that is stale or damaged lacks holdings too. So the commit
// that deletes one also notes its owner. The notes are in a fixed number of buckets, each of which forgets its oldest.
// Together they reach back about a million owners, in 22 MB at most.
const freedBuckets, freedInBucket = 1 << 14, 64

func freedKey(owner uint64) string { return fmt.Sprintf("%s%04x", freedPrefix, owner%freedBuckets) }

func freedKeys(owners []uint64) (keys []string) {
	for _, owner := range owners {
		keys = append(keys, freedKey(owner))
	}
	return keys
}

// noteFreed returns the part of a transaction that notes some owners.
func (s *Store) noteFreed(ctx context.Context, owners ...uint64) (conds []catalog.Cond, ops []catalog.Op, _ error) {
	keys := freedKeys(owners)
	buckets, err := s.Catalog.GetMany(ctx, slices.Compact(slices.Sorted(slices.Values(keys)))...)
	for _, e := range buckets {
		var noted []uint64
		if err := e.Decode(&noted); err != nil {
			return nil, nil, err
		}
		before := len(noted)
		for i, owner := range owners {
			if keys[i] == e.Key && !slices.Contains(noted, owner) {
				noted = append(noted, owner)
			}
		}
		if len(noted) > before {
			//guard:freed-bucket e.Same()
			conds, ops = append(conds, e.Same()), append(ops, catalog.PutJSON(e.Key, noted[max(0, len(noted)-freedInBucket):]))
		}
	}
	return conds, ops, err
}

// Freed returns those of up to 1,000 owners that are known to have had a holding deleted.
func (s *Store) Freed(ctx context.Context, owners []uint64) (map[uint64]bool, error) {
	if len(owners) == 0 {
		return nil, nil
	}
	entries, err := s.Catalog.GetMany(ctx, freedKeys(owners)...)
	freed := map[uint64]bool{}
	for i, e := range entries {
		var noted []uint64
		if err := e.Decode(&noted); err != nil {
			return nil, err
		}
		freed[owners[i]] = slices.Contains(noted, owners[i])
	}
	return freed, err
}
