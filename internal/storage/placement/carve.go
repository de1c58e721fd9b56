package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Sliced is a group that may be split, as a move to where it is.
type Sliced struct {
	Move
	Slices []Slice
}

// Grain returns the size of slices that are fine enough to make the disks Even.
func (s *Usage) Grain() int64 {
	const slicesPerDisk = 128
	var used float64
	for _, node := range s.nodes {
		used += node.Used
	}
	return 1 + int64(used)/int64(slicesPerDisk*len(s.disks))
}

// Carve is Regroup for groups that are too few or too large: it moves slices. It returns the parts of each group of which any is to move.
//
// Confined first copies and linked files stay, and no segment gets a second mirror for paired groups. The first copies
// of a scan or a stream leave their segment only if nothing else will even the nodes.
func (s *Usage) Carve(r *replica.Roster, groups []Sliced, anchors map[Group]Anchor) (split [][]Part) {
	slices.SortFunc(groups, func(a, b Sliced) int {
		return cmp.Or(a.From.compare(b.From), a.Slices[0].From.Compare(b.Slices[0].From))
	})
	goals := make([][]Slots, len(groups))
	for i, g := range groups {
		goals[i] = slices.Repeat([]Slots{g.From}, len(g.Slices))
	}
	// gather returns the goals and sizes of the slices of some groups, and those groups' indexes.
	gather := func(want func(confined bool, a Anchor) bool) (homes []Slots, sizes []int64, at []int) {
		for i, g := range groups {
			if a := anchors[g.Group]; want(!g.Group.ConfinedTo(nil), a) && !slices.Contains(a.Linked[1:], true) {
				homes, at = append(homes, goals[i]...), append(at, i)
				for _, slice := range g.Slices {
					sizes = append(sizes, slice.Bytes)
				}
			}
		}
		return homes, sizes, at
	}
	move := func(want func(confined bool, a Anchor) bool, shed func([]Slots, []int64)) {
		if homes, sizes, at := gather(want); len(homes) > 0 && !s.Even() {
			shed(homes, sizes)
			for _, i := range at {
				homes = homes[copy(goals[i], homes):]
			}
		}
	}
	pass := func(aim Aim, lastResort bool) {
		firstStays := func(confined bool, a Anchor) bool { return confined || a.Linked[0] || a.Together && !lastResort }
		move(func(confined bool, a Anchor) bool { return !a.Paired && !firstStays(confined, a) },
			func(homes []Slots, sizes []int64) { s.Shed(r, homes, sizes, aim, 0) })
		move(func(confined bool, a Anchor) bool { return !a.Paired && firstStays(confined, a) },
			func(homes []Slots, sizes []int64) { s.Shed(r, homes, sizes, aim, 1) })
		if aim == EvenDisks { // two copies move for each that has to, so other groups go first
			fixed, _, _ := gather(func(confined bool, a Anchor) bool { return a.Paired && !confined && firstStays(confined, a) })
			move(func(confined bool, a Anchor) bool { return a.Paired && !firstStays(confined, a) },
				func(homes []Slots, sizes []int64) { s.shedPairsOf(r, homes, sizes, fixed) })
			move(func(_ bool, a Anchor) bool { return a.Paired }, func(homes []Slots, sizes []int64) { s.Shed(r, homes, sizes, aim, replica.Copies) })
		}
	}
	pass(NoOvershoot, false)
	pass(EvenDisks, false)
	if !s.NodesEven() {
		// The nodes may be as even as whole pieces allow, so the last resort is kept only if it gains something.
		before, were := s.Clone(), make([][]Slots, len(goals))
		for i := range goals {
			were[i] = slices.Clone(goals[i])
		}
		pass(EvenDisks, true)
		if s.nodesOver() > before.nodesOver()-evenNodes/4 {
			*s, goals = *before, were
		}
		pass(EvenNodesSingly, false)
	}
	for i, g := range groups {
		bunch(g.Slices, goals[i])
		if parts := Cut(g.Group, g.From, g.Slices, goals[i]); len(parts) > 1 || parts[0].To != g.From {
			split = append(split, parts)
		}
	}
	return split
}

// bunch has neighbouring slices of about one size trade goals, so that equal goals are together and make one part.
func bunch(all []Slice, goals []Slots) {
	for from, to := 0, 0; from < len(all); from = to {
		for to < len(all) && sizeClass(all[to].Bytes) == sizeClass(all[from].Bytes) {
			to++
		}
		slices.SortFunc(goals[from:to], Slots.compare)
	}
}
