package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Move is a group, with its size, that is to go from some homes to others. Any further homes that have most of it come last.
type Move struct {
	Group    Group
	Bytes    int64
	From, To Slots
}

// Copied returns the bytes that the move writes.
func (m Move) Copied() (bytes int64) {
	for _, site := range m.To.All() {
		if !m.From.Has(site) {
			bytes += m.Bytes
		}
	}
	return bytes
}

// Anchor is what the distributions of a group's versions ask of it.
type Anchor struct {
	// Together says that it has first copies of a scan or a stream, and Paired that it has pieces with paired mirrors.
	Together, Paired bool
	// Stay is set for the primary, and for the mirror, if they can't move without those of another group.
	Stay [replica.Copies]bool
	// Linked is set for each slot whose files are also another group's, so that its move would free no room.
	Linked [widest]bool
}

// Regroup brings the disks nearer to even by moving whole groups. It is given each group as a move to where it is, and returns those that go elsewhere.
//
// No disk or node gives more than it has too much, or takes more than it lacks, so no byte moves needlessly. The groups that two nodes
// share go to one node together, since a recording's run is dealt over those groups. The first copies of a confined group stay.
func (s *Usage) Regroup(r *replica.Roster, groups []Move, anchors map[Group]Anchor) []Move {
	type candidate struct {
		Move
		bundle uint64
	}
	all, widest := make([]candidate, len(groups)), 0
	for i, g := range groups {
		all[i] = candidate{g, xxh3.HashString(fmt.Sprint(g.From.At(0).Node, g.From.At(1).Node))}
		widest = max(widest, g.From.Len())
	}
	slices.SortFunc(all, func(a, b candidate) int {
		if order := cmp.Or(cmp.Compare(a.bundle, b.bundle), cmp.Compare(b.Bytes, a.Bytes)); order != 0 {
			return order
		}
		return cmp.Compare(a.Group.String(), b.Group.String())
	})
	level, apart := s.level(), apartIn(r)
	for pass := range uint64(widest) {
		var last *nodeUsage
		for i := range all {
			g := &all[i]
			if i > 0 && g.bundle != all[i-1].bundle {
				last = nil
			}
			slot, size := int((g.bundle+pass)%uint64(g.To.Len())), float64(g.Bytes)
			from, node := s.disks[g.To.At(slot)], s.byID[g.To.At(slot).Node]
			if from == nil || from.fill(-size) < level || slot < replica.Copies && anchors[g.Group].Stay[slot] ||
				slot < widest && anchors[g.Group].Linked[slot] || slot == 0 && !g.Group.ConfinedTo(nil) {
				continue
			}
			fits := func(p *nodeUsage) bool {
				if p != node && (node.fill(-size) < level || p.fill(size) > level) {
					return false
				}
				to := emptiest(p.disks, size)
				return to.fill(size) <= level && r.TakesWrites(to.Site) && g.To.admits(slot, to.Node, apart)
			}
			if last == nil || !fits(last) {
				roomy := slices.DeleteFunc(slices.Clone(s.nodes), func(p *nodeUsage) bool { return !fits(p) })
				if len(roomy) == 0 {
					continue
				}
				last = emptiest(roomy, 0)
			}
			s.Add(g.To.At(slot), -size)
			g.To = g.To.With(slot, emptiest(last.disks, size).Site)
			s.Add(g.To.At(slot), size)
		}
	}
	var moves []Move
	for _, g := range all {
		if g.To != g.From {
			moves = append(moves, g.Move)
		}
	}
	return moves
}
