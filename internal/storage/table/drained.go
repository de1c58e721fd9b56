package table

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Drained reports whether no version has a copy on a node that is draining, so
// that it can be removed without anything being left with one copy.
func (s *Store) Drained(ctx context.Context, node int) (bool, error) {
	// The first walk spares commits in flight a new epoch at every poll.
	if vacant, err := s.vacant(ctx, node); !vacant {
		return false, err
	}
	if err := s.newEpoch(ctx); err != nil {
		return false, err
	}
	return s.vacant(ctx, node)
}

func (s *Store) vacant(ctx context.Context, node int) (bool, error) {
	for v, err := range s.versions(ctx) {
		if err == nil && !v.mayUse(node) {
			continue
		}
		if err != nil || !v.Open {
			return false, err
		}
		l, err := s.load(ctx, segment.Background, v.Ref())
		if errors.Is(err, errs.NotFound) {
			continue
		}
		if err != nil || slices.ContainsFunc(l.files(), func(p Piece) bool { return onNode(p.Copies, node) }) {
			return false, err
		}
	}
	return true, nil
}
