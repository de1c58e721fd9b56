package placement

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// rosterOf returns active nodes of four segments each, dealt over some racks.
func rosterOf(nodes, racks int) *replica.Roster {
	r := &replica.Roster{}
	for i := range 4 * nodes {
		r.Sites = append(r.Sites, replica.Site{Segment: i%nodes*4 + i/nodes, Node: i % nodes})
	}
	for node := range nodes {
		if r.Nodes = append(r.Nodes, member.Node{State: member.Active}); racks > 0 {
			r.Nodes[node].Rack = fmt.Sprint(node % racks)
		}
	}
	return r
}

// recording returns the pairs that an ingest would choose.
func recording(r *replica.Roster, name string, pieces int) (pairs []Slots) {
	_, want := placerOf(r, name, pieces)
	for i := range pieces {
		w := want(i)
		for k := i; w[1] == nil; k++ {
			if site := r.Sites[k%len(r.Sites)]; r.Apart(site.Node, w[0].Node) {
				w[1] = &site
			}
		}
		pairs = append(pairs, SlotsOf(*w[0], *w[1]))
	}
	return pairs
}

func changed(before, after []Slots) (copies int) {
	for i := range before {
		copies += int(Move{Bytes: 1, From: before[i], To: after[i]}.Copied())
	}
	return copies
}

func TestSpreadMovesTheLeastAndLeavesEachOldNodeOneStretch(t *testing.T) {
	const pieces = 120
	before := recording(rosterOf(4, 0), "x", pieces)
	after := slices.Clone(before)
	Spread(rosterOf(5, 0), after)
	if moved := changed(before, after); moved != 2*pieces/5 {
		t.Errorf("%d copies moved", moved)
	}
	for node, most := range []int{1, 1, 1, 1, 4} {
		stretches := 0
		for i, pair := range after {
			if pair.HasNode(node) && !after[(i+pieces-1)%pieces].HasNode(node) {
				stretches++
			}
		}
		if stretches > most {
			t.Errorf("node %d has %d stretches", node, stretches)
		}
	}
}

func TestSpreadKeepsCopiesApartAndEvensTheFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from, to := rapid.IntRange(3, 9).Draw(t, "from"), rapid.IntRange(4, 12).Draw(t, "to")
		racks := rapid.SampledFrom([]int{0, 3}).Draw(t, "racks")
		pairs, r := recording(rosterOf(from, racks), "x", rapid.IntRange(1, 400).Draw(t, "pieces")), rosterOf(max(from, to), racks)
		Spread(r, pairs)
		held := make([]int, len(r.Nodes))
		for _, pair := range pairs {
			if held[pair.At(0).Node]++; !r.Apart(pair.At(0).Node, pair.At(1).Node) {
				t.Fatalf("a piece is on %v", pair)
			}
		}
		within := 1
		if to <= from { // the one node that is short may have the second copies of all that the fullest could give
			within = 2
		}
		if slices.Max(held) <= leastRun+1 { // a signal that is short for its cluster keeps its runs, on fewer nodes
			if held = slices.DeleteFunc(held, func(n int) bool { return n == 0 }); len(held) < min(len(r.Nodes), len(pairs)/leastRun) {
				t.Fatalf("only %d nodes have first copies of %d pieces", len(held), len(pairs))
			}
		}
		if racks == 0 && slices.Max(held)-slices.Min(held) > within {
			t.Fatalf("the nodes have %v first copies", held)
		}
	})
}

// regrouped stores recordings on the first nodes of a roster, and moves groups to even out disks of some capacities.
func regrouped(r *replica.Roster, first, racks, recordings int, capacity func(replica.Site) float64) (s *Usage, moves []Move, least float64) {
	var disks []Disk
	for _, site := range r.Sites {
		disks = append(disks, Disk{Site: site, Capacity: capacity(site)})
	}
	s, sizes := NewUsage(disks), map[Slots]int64{}
	for i := range recordings {
		for _, pair := range recording(rosterOf(first, racks), fmt.Sprint(i), 2*first+i*37%(30*first)) {
			sizes[pair]++
			s.Add(pair.At(0), 1)
			s.Add(pair.At(1), 1)
		}
	}
	var groups []Move
	for pair, size := range sizes {
		groups = append(groups, Move{Group{First: pair}, size, pair, pair})
	}
	least = s.Excess()
	return s, s.Regroup(r, groups, nil), least
}

func TestWholeGroupsEvenOutALargeClusterByCapacity(t *testing.T) {
	for _, c := range []struct {
		first, nodes, racks int
		newCapacity, within float64
	}{{75, 80, 0, 1, 0.02}, {75, 80, 5, 2, 0.02}, {20, 60, 0, 1, 0.3}} { // in the last, a new disk takes only some ten groups
		r := rosterOf(c.nodes, c.racks)
		s, moves, least := regrouped(r, c.first, c.racks, 150, func(site replica.Site) float64 {
			if site.Node >= c.first {
				return 1e6 * c.newCapacity
			}
			return 1e6
		})
		var moved int64
		for _, m := range moves {
			if moved += m.Copied(); !r.Apart(m.To.At(0).Node, m.To.At(1).Node) {
				t.Fatalf("%+v: a group goes to %v", c, m.To)
			}
		}
		nodes, disks := s.Spread()
		t.Logf("%+v: %d moves, %.3f of the least; nodes within %.3f and disks within %.3f", c, len(moves), float64(moved)/least, nodes, disks)
		if float64(moved) > least || nodes > c.within {
			t.Errorf("%+v: moved %d where %.0f would do, and the nodes are within %.3f", c, moved, least, nodes)
		}
	}
}

// The fullest disk of the fullest node has only pieces whose other copies are on the emptiest node.
func TestNodesAreEvenedThoughTheFullestDiskCanGiveNothing(t *testing.T) {
	r := rosterOf(4, 0)
	site := func(segment int) replica.Site { return replica.Site{Segment: segment, Node: segment / 4} }
	var disks []Disk
	for i, used := range []float64{20, 16, 14, 14, 16, 16, 16, 16} {
		disks = append(disks, Disk{Site: site(i/2*4 + i%2), Used: used, Capacity: 1000})
	}
	var groups []Sliced
	for _, homes := range []Slots{SlotsOf(site(0), site(4)), SlotsOf(site(1), site(8)), SlotsOf(site(12), site(1))} {
		groups = append(groups, Sliced{Move{Group{First: homes}, 4, homes, homes}, []Slice{{Bytes: 4}}})
	}
	s := NewUsage(disks)
	split := s.Carve(r, groups, nil)
	if nodes, _ := s.Spread(); nodes > 0 || len(split) != 1 || split[0][0].Copied() != 4 {
		t.Errorf("one move would even the nodes, but they are within %.2f after %v", nodes, split)
	}
}
