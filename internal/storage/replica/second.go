package replica

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// AddSecondCopies copies pieces that have one copy, so that they can be published. It also returns the bytes that it copied.
// It puts none on a node that this one can't reach, since they would not count here.
//
// A piece that can't be copied is returned as it was. If any has lost its only copy, the error is a *LostError.
func (s *Store) AddSecondCopies(ctx context.Context, owner string, lone []Piece) (_ []Piece, copied int64, _ error) {
	roster, orders := s.Roster(), make([]Recopy, len(lone))
	unreachable := slices.DeleteFunc(slices.Clone(roster.Sites), func(site Site) bool { return s.Reachable(roster, site.Node) })
	for i, p := range lone {
		orders[i] = Recopy{From: p, Part: p, To: Target{Kept: [Copies]*Copy{&p.Copies[0]}, Not: unreachable}, Owner: OwnerID(owner), Class: segment.Job}
	}
	made, failures := s.RecopyAll(ctx, orders)
	var lost LostError
	for i, p := range lone {
		if failures[i] == nil {
			copied += p.Size
			continue
		}
		made[i] = p
		if found, err := s.Survey(ctx, []Piece{p}, ByName, EveryNode); err == nil && AllGone(found[0]) {
			lost.add(p)
		}
	}
	if len(lost.Boxes) > 0 {
		return made, copied, &lost
	}
	return made, copied, cmp.Or(failures...)
}
