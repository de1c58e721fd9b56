package replica

import (
	"cmp"
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// AddSecondCopies copies pieces that have one copy, so that they can be published. It also returns the bytes that it copied.
func (s *Store) AddSecondCopies(ctx context.Context, owner string, lone []Piece) (_ []Piece, copied int64, _ error) {
	orders := make([]Recopy, len(lone))
	for i, p := range lone {
		orders[i] = Recopy{From: p, Part: p, To: Target{Kept: [Copies]*Copy{&p.Copies[0]}}, Owner: OwnerID(owner), Class: segment.Job}
		copied += p.Size
	}
	made, failures := s.RecopyAll(ctx, orders)
	for i, p := range lone {
		if failures[i] == nil {
			continue
		}
		// A node that is away takes its reports with it, and its tasks are run again. One that
		// has only lost the file would offer the same piece to every later try.
		if found, err := s.Survey(ctx, []Piece{p}, ByName, EveryNode); err == nil && AllGone(found[0]) {
			return nil, 0, errs.Corrupt.Errorf("the only copy of some rows was lost before they were committed: %w", failures[i])
		}
	}
	return made, copied, cmp.Or(failures...)
}
