package replica

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Pair joins pieces that were written Alone into pieces that can be published.
// Two with the same box and sum, on different nodes, become each other's
// copies. Otherwise one is copied, and the other left to be collected.
// It also returns the bytes that it copied.
func (s *Store) Pair(ctx context.Context, owner string, lone []Piece) (paired []Piece, copied int64, err error) {
	at, roster := map[signal.Box]int{}, s.Roster()
	differing := 0
	for _, p := range lone {
		i, seen := at[p.Box]
		if seen && paired[i].Sum != p.Sum {
			differing++
		}
		switch {
		case !seen:
			at[p.Box] = len(paired)
			paired = append(paired, p)
		case len(paired[i].Copies) == Copies:
		case paired[i].Sum == p.Sum && !OnNode(paired[i].Copies, p.Copies[0].Node):
			paired[i].Copies = []Copy{paired[i].Copies[0], p.Copies[0]}
		case !s.Reachable(roster, paired[i].Copies[0].Node):
			paired[i] = p
		}
	}
	var orders []Recopy
	for _, p := range paired {
		if len(p.Copies) < Copies {
			orders = append(orders, Recopy{From: p, Part: p, To: Target{Kept: [Copies]*Copy{&p.Copies[0]}}, Owner: OwnerID(owner), Class: segment.Job})
			copied += p.Size
		}
	}
	if len(orders) > 0 {
		slog.Info("some twins differ or share a node, so their rows are copied", "job", owner, "pieces", len(orders), "differing", differing)
	}
	made, failures := s.RecopyAll(ctx, orders)
	for k, order := range orders {
		if paired[at[order.From.Box]] = made[k]; failures[k] == nil {
			continue
		}
		// A node that is away takes its reports with it, and its tasks are run again. One that
		// has only lost the file would offer the same piece to every later try.
		if found, err := s.Survey(ctx, []Piece{order.From}, ByName, EveryNode); err == nil && found[0][0] == Gone {
			return nil, 0, errs.Corrupt.Errorf("the only copy of some rows was lost before they were committed: %w", failures[k])
		}
	}
	return paired, copied, cmp.Or(failures...)
}
