package placement

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func firstNodes(n int) (nodes []int) {
	for node := range n {
		nodes = append(nodes, node)
	}
	return nodes
}

func everySite(replica.Site) bool { return true }

func TestTheCodeSuitsTheNodesAndRacks(t *testing.T) {
	for _, c := range []struct {
		nodes, racks int
		has, want    Code
	}{
		{nodes: 7}, {nodes: 8, want: Code{4, 2}}, {nodes: 13, want: Code{4, 2}}, {nodes: 14, want: Code{9, 3}},
		{nodes: 75, racks: 1, want: Code{9, 3}}, {nodes: 75, racks: 2, want: Code{3, 3}}, {nodes: 75, racks: 3, want: Code{6, 3}}, {nodes: 75, racks: 4, want: Code{9, 3}},
		{nodes: 8, racks: 2, want: Code{2, 2}}, {nodes: 9, racks: 3, want: Code{4, 2}},
		{nodes: 12, has: Code{9, 3}, want: Code{9, 3}}, {nodes: 11, has: Code{9, 3}, want: Code{4, 2}},
		{nodes: 13, racks: 3, has: Code{9, 3}, want: Code{6, 3}}, {nodes: 7, racks: 2, has: Code{4, 2}, want: Code{2, 2}},
		{nodes: 5, racks: 2, has: Code{4, 2}, want: Code{2, 2}}, {nodes: 11, racks: 3, has: Code{9, 3}, want: Code{6, 3}}, {nodes: 4, racks: 2, has: Code{4, 2}},
		{nodes: 6, has: Code{4, 2}, want: Code{4, 2}}, {nodes: 5, has: Code{4, 2}}, {nodes: 14, has: Code{4, 2}, want: Code{9, 3}},
	} {
		room := RoomOn(rosterOf(c.nodes, c.racks), firstNodes(c.nodes))
		if got := room.CodeFor(c.has); got != c.want || room.Cramps(got) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func checkHomes(t *rapid.T, r *replica.Roster, g Group, homes Slots) {
	if g.Margin(homes, func(replica.Site) bool { return false }) != g.Code().M {
		t.Fatalf("homes %s share a node", homes)
	}
	for slot := range homes.Len() {
		if g.Crowds(r, homes, slot) {
			t.Fatalf("homes %s could not lose a rack", homes)
		}
	}
}

func TestEveryGroupOfATableSurvivesARackAndUsesOnlyUsableDisks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := rapid.IntRange(8, 30).Draw(t, "nodes")
		r, out := rosterOf(nodes, rapid.IntRange(0, 6).Draw(t, "racks")), rapid.IntRange(-1, 4*nodes).Draw(t, "out")
		code := RoomOn(r, firstNodes(nodes)).Best()
		table := Table(r, code, func(site replica.Site) bool { return site.Segment != out })
		all := Table(r, code, everySite)
		if len(table) == 0 {
			t.Fatalf("there is no group for %s", code)
		}
		for _, homes := range table {
			checkHomes(t, r, Group{First: homes, K: code.K}, homes)
			if homes.Any(func(site replica.Site) bool { return site.Segment == out }) || !slices.Contains(all, homes) {
				t.Fatalf("without segment %d, the table has %s", out, homes)
			}
		}
	})
}

func TestATableNeedsAsManyNodesAsAStripeHasHomes(t *testing.T) {
	for up, want := range map[int]bool{11: false, 12: true} {
		if table := Table(rosterOf(14, 0), Code{9, 3}, func(site replica.Site) bool { return site.Node < up }); len(table) > 0 != want {
			t.Errorf("%d nodes give %d groups", up, len(table))
		}
	}
}

func TestDealingFillsTheStripesAndLeavesMostPiecesOnTheirNodes(t *testing.T) {
	for _, c := range []struct {
		nodes, racks, pieces int
		mostMoved            float64
	}{{8, 0, 1, 0}, {8, 0, 64, 0.05}, {18, 0, 64, 0.1}, {18, 5, 500, 0.02}, {75, 5, 64, 0.3}, {75, 5, 2048, 0.01}, {75, 0, 4096, 0.01}} {
		r := rosterOf(c.nodes, c.racks)
		code, all := RoomOn(r, firstNodes(c.nodes)).Best(), recording(r, "x", c.pieces)
		stripes, moved, copied, files := 0, 0, 0, make([]int, c.nodes)
		for lap := range slices.Chunk(all, Lap(c.nodes, int64(c.pieces), code)) {
			var dealt []int
			for _, stripe := range Deal(r, code, Table(r, code, everySite), lap, 1) {
				stripes++
				for _, node := range stripe.Homes.Nodes() {
					files[node]++
				}
				for role, piece := range stripe.Rows {
					home := stripe.Homes.At(role)
					dealt, moved, copied = append(dealt, piece), moved+onlyIf(home.Node != lap[piece].At(0).Node, 1), copied+onlyIf(!lap[piece].Has(home), 1)
				}
			}
			if slices.Sort(dealt); !slices.Equal(dealt, firstNodes(len(lap))) {
				t.Fatalf("%+v: the stripes have the pieces %v", c, dealt)
			}
		}
		report := fmt.Sprintf("%+v: %d stripes, %d pieces change node, %d are copied, and a node has %d to %d files", c, stripes, moved, copied, slices.Min(files), slices.Max(files))
		if t.Log(report); stripes != (c.pieces-1)/code.K+1 || float64(moved) > c.mostMoved*float64(c.pieces) {
			t.Fail()
		}
	}
}

func TestRehomingReplacesAsManyHomesAsThereAreNodesFor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := rapid.IntRange(12, 20).Draw(t, "nodes")
		r := rosterOf(nodes, rapid.SampledFrom([]int{0, 7}).Draw(t, "racks"))
		homes := rapid.SampledFrom(Table(r, Code{9, 3}, everySite)).Draw(t, "homes")
		lost := rapid.SliceOfNDistinct(rapid.SampledFrom(homes.Nodes()), 1, 3, rapid.ID).Draw(t, "lost")
		view := View(func(site replica.Site) Fitness {
			return Fitness{Unfit: slices.Contains(lost, site.Node), Away: slices.Contains(lost, site.Node)}
		})
		h := Housed{Group{First: homes, K: 9}, Place{Homes: homes}}
		h.Place = h.Rehoused(h.Rehome(r, view, h.Unwanted(view), nil), view)
		checkHomes(t, r, h.Group, h.Place.Goal())
		if want := min(len(lost), nodes-12); len(h.ToFill()) != want || len(h.Unwanted(view)) != len(lost)-want || !h.MayMoveInPart(view) {
			t.Fatalf("without nodes %v, %s goes to %s", lost, homes, h.Place.Goal())
		}
	})
}

func TestStripesAreDrawnAlikeHoweverHighTheSegmentsAreNumbered(t *testing.T) {
	nodesOf := func(jump int) (all [][]int) {
		r := rosterOf(9, 0)
		for i, site := range r.Sites {
			if site.Node == 8 {
				r.Sites[i].Segment += jump
			}
		}
		table := Table(r, Code{4, 2}, everySite)
		for _, stripe := range Deal(r, Code{4, 2}, table, slices.Repeat([]Slots{SlotsOf(r.Sites[8])}, 40), 1) {
			all = append(all, stripe.Homes.Nodes())
		}
		return all
	}
	if dense, sparse := nodesOf(0), nodesOf(1<<14); !slices.EqualFunc(dense, sparse, slices.Equal) {
		t.Errorf("the stripes went from %v to %v", dense, sparse)
	}
}

// inRacksOf returns the room of a cluster whose racks have some sizes.
func inRacksOf(sizes ...int) Room {
	var racks []string
	for rack, size := range sizes {
		racks = append(racks, slices.Repeat([]string{strconv.Itoa(rack)}, size)...)
	}
	r := rosterOf(len(racks), 0)
	for node, rack := range racks {
		r.Nodes[node].Rack = rack
	}
	return RoomInUse(r)
}

func TestSmallRacksTakeNoParityFromACode(t *testing.T) {
	for _, c := range []struct {
		racks     []int
		has, want Code
		unasked   bool
	}{
		{racks: []int{8, 1}, want: Code{4, 2}},
		{racks: []int{14, 2}, want: Code{9, 3}},
		{racks: []int{4, 4, 1}, want: Code{2, 2}},
		{racks: []int{6, 2}, want: Code{2, 2}},
		{racks: []int{8, 1}, has: Code{4, 2}, want: Code{4, 2}},
		{racks: []int{6, 1}, has: Code{4, 2}, want: Code{4, 2}},
		{racks: []int{14, 2}, has: Code{9, 3}, want: Code{9, 3}},
		{racks: []int{14, 3}, has: Code{9, 3}, want: Code{3, 3}, unasked: true},
		{racks: []int{14, 2}, has: Code{2, 2}, want: Code{2, 3}, unasked: true},
		{racks: []int{14, 5}, has: Code{2, 3}, want: Code{3, 3}, unasked: true},
		{racks: []int{6, 1}, has: Code{2, 2}, want: Code{2, 2}},
	} {
		room := inRacksOf(c.racks...)
		if got := room.CodeFor(c.has); got != c.want || c.unasked != (room.Cramps(c.has) || room.Widens(c.has)) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestNoGrowthLowersWhatARecordingSurvives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.IntRange(1, 14), 1, 4).Draw(t, "racks")
		has := inRacksOf(sizes...).Best()
		for range rapid.IntRange(1, 12).Draw(t, "added") {
			if rack := rapid.IntRange(0, len(sizes)).Draw(t, "rack"); rack < len(sizes) {
				sizes[rack]++
			} else {
				sizes = append(sizes, 1)
			}
			room := inRacksOf(sizes...)
			next := room.CodeFor(has)
			losesRack := !has.IsCopies() && room.Holds(has) && !room.Holds(next)
			if next.M < max(has.M, room.Best().M-1) || losesRack || room.Cramps(next) || room.Widens(next) {
				t.Fatalf("in racks of %v, %s becomes %s", sizes, has, next)
			}
			if rapid.Bool().Draw(t, "asked") || room.Cramps(has) || room.Widens(has) {
				has = next
			}
		}
	})
}
