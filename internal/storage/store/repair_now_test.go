package store

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

// Repair has one try at each of a node's shards in turn, as its workers would. A test that stages a race needs that order, and no other work.
func (s *Store) Repair(ctx context.Context) (failure error) {
	groups, err := s.Groups(ctx)
	if err != nil {
		return err
	}
	for sh, now := range upkeep.New(s.Versions, nil).Shards(groups) {
		if out := s.Try(ctx, sh, now.Digest); out.Failed() {
			failure = errors.Join(failure, out)
		}
	}
	return failure
}
