package replica

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A sealed piece names its spare copies where they were at the seal. Their group is not recorded, and may have moved since.

// SparePlaces returns every place that may have one of a sealed piece's spare copies.
func (r *Roster) SparePlaces(p Piece) (all []Copy) {
	for _, c := range slices.CompactFunc(slices.Clone(p.Spare), func(a, b Copy) bool { return a.File == b.File }) {
		for node, n := range r.Nodes {
			for i := 0; i < len(n.Segments) && n.State != member.Removed; i++ {
				all = append(all, Copy{Site: Site{n.Segments[i], node}, File: c.File})
			}
		}
	}
	return all
}

// NeedsSpare reports whether a sealed piece names a spare, and can be neither read nor decoded without it.
func (s *Store) NeedsSpare(p *Piece) bool {
	if len(p.Spare) == 0 || slices.ContainsFunc(p.Copies, s.Serves) {
		return false
	}
	holders, _ := s.Holders(p)
	return !slices.ContainsFunc(holders, func(node int) bool { return s.Reachable(s.Roster(), node) })
}

// FindSpare asks every node for a piece's spare copies.
func (s *Store) FindSpare(ctx context.Context, p *Piece, d Depth) (copies []Copy) {
	sought := Blob(p.Size)
	sought.Copies = slices.DeleteFunc(s.Roster().SparePlaces(*p), func(c Copy) bool { return !s.Serves(c) || slices.Contains(p.Copies, c) })
	found, err := s.Survey(ctx, []Piece{sought}, d, EveryNode)
	for i, c := range sought.Copies {
		if err == nil && found[0][i].Readable() {
			copies = append(copies, c)
		}
	}
	return copies
}

// fetchSpare is the last resort of a read. It reports whether it could fill parts from a piece's spare.
func (s *Store) fetchSpare(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte) bool {
	copies := s.FindSpare(ctx, p, ByTrace) // a damaged one may have the pages that are wanted
	if len(copies) == 0 {
		return false
	}
	_, err := s.fetchCopies(ctx, class, copies, sel, parts, detour{})
	return err == nil
}
