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

// noteFreed returns the part of a transaction that notes an owner.
func (s *Store) noteFreed(ctx context.Context, owner uint64) ([]catalog.Cond, []catalog.Op, error) {
	e, err := s.Catalog.Get(ctx, freedKey(owner))
	if err != nil {
		return nil, nil, err
	}
	var owners []uint64
	if err := e.Decode(&owners); err != nil || slices.Contains(owners, owner) {
		return nil, nil, err
	}
	owners = append(owners[max(0, len(owners)+1-freedInBucket):], owner)
	//guard:freed-bucket e.Same()
	return []catalog.Cond{e.Same()}, []catalog.Op{catalog.PutJSON(e.Key, owners)}, nil
}

// Freed returns those of up to 1,000 owners that are known to have had a holding deleted.
func (s *Store) Freed(ctx context.Context, owners []uint64) (map[uint64]bool, error) {
	if len(owners) == 0 {
		return nil, nil
	}
	keys := make([]string, len(owners))
	for i, owner := range owners {
		keys[i] = freedKey(owner)
	}
	entries, err := s.Catalog.GetMany(ctx, keys...)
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
