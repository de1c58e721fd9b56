package placement

import (
	"encoding/json"
	"math/bits"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const drawnNodes = 9

var anySite = rapid.Map(rapid.IntRange(0, 2*drawnNodes-1), func(id int) replica.Site { return replica.Site{Segment: id, Node: id / 2} })

func drawSlots(t *rapid.T, n int) Slots {
	return SlotsOf(rapid.SliceOfNDistinct(anySite, n, n, func(s replica.Site) int { return s.Node }).Draw(t, "sites")...)
}

// drawHoused returns a group of copies or of stripes, which may have moved and may be moving.
func drawHoused(t *rapid.T) Housed {
	g := Group{K: rapid.SampledFrom([]int{0, 0, 2, 4}).Draw(t, "k"), Gen: rapid.Uint32().Draw(t, "generation")}
	g.First = drawSlots(t, g.Needs()+rapid.IntRange(1, 3).Draw(t, "m"))
	h := Housed{g, Place{Homes: drawSlots(t, g.First.Len())}}
	h.Group.Further, h.Place.Further = drawSlots(t, rapid.IntRange(0, 2).Draw(t, "named")), drawSlots(t, rapid.IntRange(0, 2).Draw(t, "further"))
	if rapid.Bool().Draw(t, "moving") {
		h.Place.Next = new(drawSlots(t, g.First.Len()))
	}
	return h
}

func drawView(t *rapid.T) View {
	troubles := []Fitness{
		{Away: true}, {Away: true, Unfit: true}, {Unfit: true}, {Unfit: true, OnlyFlaps: true}, {Unfit: true, Failed: true},
		{Full: true}, {Maintained: true}, {Maintained: true, Stopped: true, Away: true},
	}
	all := rapid.MapOf(anySite, rapid.SampledFrom(troubles)).Draw(t, "troubles")
	return func(site replica.Site) Fitness { return all[site] }
}

func TestTheMarginIsOneLessThanTheFewestLossesThatLeaveTooFewHomes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g, view := drawHoused(t).Group, drawView(t)
		homes := SlotsOf(rapid.SliceOfN(anySite, 1, 12).Draw(t, "homes")...) // which may share nodes
		fewest := drawnNodes
		for lost := range uint(1 << drawnNodes) {
			var left uint
			for _, site := range homes.All() {
				if !view.Out(site) {
					left |= 1 << site.Node &^ lost
				}
			}
			if bits.OnesCount(left) < g.Needs() {
				fewest = min(fewest, bits.OnesCount(lost))
			}
		}
		if got := g.Margin(homes, view.Out); max(got, -1) != fewest-1 {
			t.Fatalf("the margin is %d, and %d losses are too many", got, fewest)
		}
	})
}

//proves:without-margin without-witnesses
func TestStripesDoWithoutHomesOnlyIfTheRestHaveAMarginAndOutnumberTheParity(t *testing.T) {
	for code, mostOut := range map[Code]int{{9, 3}: 2, {4, 2}: 1, {3, 3}: 2, {2, 2}: 1, {2, 3}: 1} {
		var homes Slots
		for node := range code.Width() {
			homes = homes.And(SlotsOf(replica.Site{Segment: node, Node: node}))
		}
		h := Housed{Group{First: homes, K: code.K}, Place{Homes: homes}}
		for out := range code.Width() {
			if got := h.MayDoWithout(func(home replica.Site) bool { return home.Node < out }); got != (out <= mostOut) {
				t.Errorf("%s may do without %d homes: %v", code, out, got)
			}
		}
	}
}

func TestGroupsAndPlacesAreReadAsTheyWereWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHoused(t)
		g, err := ParseGroup(h.Group.String())
		text, _ := json.Marshal(h)
		var read Housed
		if err != nil || g != h.Group || json.Unmarshal(text, &read) != nil || read.Group != g || read.Place.Homes != h.Place.Homes || read.Place.Goal() != h.Place.Goal() {
			t.Fatalf("%s was read as %v and %v: %v", text, g, read, err)
		}
	})
	pair := SlotsOf(replica.Site{Segment: 7, Node: 3}, replica.Site{Segment: 0, Node: 12})
	text, _ := json.Marshal(Place{Homes: pair})
	if got := (Group{First: pair, Gen: 5}).String() + string(text); got != `3.7-12.0-5{"homes":[{"segment":7,"node":3},{"segment":0,"node":12}]}` {
		t.Errorf("a pair is stored as %s", got)
	}
}

func TestFurtherHomesAreFitApartAndStay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, view := &replica.Roster{Tight: rapid.MapOf(rapid.IntRange(0, 2*drawnNodes), rapid.Bool()).Draw(t, "tight")}, drawView(t)
		for range drawnNodes {
			r.Nodes = append(r.Nodes, member.Node{Rack: rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "rack")})
		}
		r.Sites = rapid.SliceOfDistinct(anySite, rapid.ID).Draw(t, "active")
		homes, has := drawSlots(t, 2), drawSlots(t, rapid.IntRange(0, 1).Draw(t, "further"))
		got := Appoint(r, view, homes, has, FurtherHomes)
		if again := Appoint(r, view, homes, got, FurtherHomes); again != got || (Group{}).Margin(homes.And(got), func(replica.Site) bool { return false }) != 1+got.Len() {
			t.Fatalf("it appoints %v, and then %v", got, again)
		}
		onlyFlaps := got.Any(func(site replica.Site) bool { return view(site).OnlyFlaps })
		if got.Any(view.Unfit) && !onlyFlaps {
			t.Fatalf("it appoints %v, which is unfit", got)
		}
		inRack := func(site replica.Site) bool {
			return homes.Any(func(home replica.Site) bool { return r.SameRack(home.Node, site.Node) })
		}
		for _, site := range r.Sites {
			if view(site) == (Fitness{}) && !homes.HasNode(site.Node) && (got.Len() < FurtherHomes || onlyFlaps || got.Any(inRack) && !inRack(site) && !r.Tight[site.Segment]) {
				t.Fatalf("it appoints %v, and not %v", got, site)
			}
		}
	})
}
