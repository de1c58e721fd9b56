package placement

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// names draws few enough that some repeat, as those of links do.
var names = rapid.Custom(func(t *rapid.T) segment.Name {
	return segment.Name{Owner: rapid.Uint64Range(1, 4).Draw(t, "owner"), Serial: rapid.Uint64Range(0, 40).Draw(t, "serial")}
})

var files = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Slice {
	name := names.Draw(t, "name")
	size := 1 + int64(name.Serial*name.Serial*name.Owner%97)
	return Slice{name, size, size + 2, 0}
}), 1, 200)

func TestGatherKeepsLinksTogetherAndCountsTheirRoomOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		given, grain := files.Draw(t, "files"), rapid.Int64Range(1, 500).Draw(t, "grain")
		all := Gather(given, grain)
		for i, s := range all {
			within := segment.Range{From: s.From}
			if i+1 < len(all) {
				within.To = all[i+1].From
			}
			own := slices.DeleteFunc(slices.Clone(given), func(f Slice) bool { return !within.Has(f.From) })
			if s.Bytes != Sum(own).Bytes || s.Room != Sum(slices.Compact(own)).Room || s.Bytes < grain && len(all) > 1 {
				t.Fatalf("slice %d is %+v, for %+v", i, s, own)
			}
		}
		if Sum(all).Bytes != Sum(given).Bytes {
			t.Fatalf("%+v became %+v", given, all)
		}
	})
}

func TestFitGivesEachDiskOneRangeWithinItsRoom(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all, partly := Gather(files.Draw(t, "files"), 1), rapid.Bool().Draw(t, "partly")
		size, largest := Sum(all).Room, slices.MaxFunc(all, func(a, b Slice) int { return cmp.Compare(a.Room, b.Room) }).Room
		rooms := rapid.SliceOfN(rapid.Int64Range(1, size), 0, 12).Draw(t, "rooms")
		to := Fit(all, rooms, partly)

		var sure, placed int64 // what fits however the slices fall, and what has
		for _, room := range rooms {
			sure += max(0, room-largest+1)
		}
		taken := make([]int64, len(rooms))
		for i, disk := range to {
			if i > 0 && disk != to[i-1] && slices.Contains(to[:i], disk) {
				t.Fatalf("a disk has two ranges: %v", to)
			}
			if disk != Nowhere {
				taken[disk], placed = taken[disk]+all[i].Room, placed+all[i].Room
			}
		}
		for disk, room := range rooms {
			if taken[disk] > room {
				t.Fatalf("the disks take %v", taken)
			}
		}
		switch {
		case to != nil && (len(to) != len(all) || placed*leastShare < size || placed < size && !partly):
			t.Fatalf("it places %d of %d: %v", placed, size, to)
		case placed < min(sure, size) && (sure >= size || partly && sure*leastShare >= size):
			t.Fatalf("it places %d of %d, and %d would fit", placed, size, sure)
		}
	})
}

func TestFitUsesFewDisksAndLeavesThemRoom(t *testing.T) {
	for _, c := range []struct {
		rooms []int64
		want  []int
	}{
		{[]int64{10, 90, 90, 20, 90}, []int{0, 34, 33, 0, 33}},
		{[]int64{80, 40}, []int{67, 33}},
	} {
		taken := make([]int, len(c.rooms))
		for _, disk := range Fit(slices.Repeat([]Slice{{Room: 1}}, 100), c.rooms, false) {
			taken[disk]++
		}
		if !slices.Equal(taken, c.want) {
			t.Errorf("disks with %v take %v of 100", c.rooms, taken)
		}
	}
}

// A model keeps a place for each name. The groups must agree with it after any splits, as must every link to a piece.
func TestEveryPieceIsInOnePartAfterAnySplits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites := rosterOf(2, 0).Sites
		whole := Group{First: SlotsOf(sites[0], sites[1]), Gen: 3}
		piece := func(name segment.Name) replica.Piece {
			return replica.Piece{Gen: whole.Gen, Copies: []replica.Copy{{Site: sites[0], File: name}, {Site: sites[1], File: segment.Name{Owner: 9}}}}
		}
		all, groups := Gather(files.Draw(t, "files"), 1), &Groups{}
		records, homes := map[segment.Name]Place{}, map[segment.Name]Slots{}
		for range rapid.IntRange(1, 5).Draw(t, "splits") {
			old := groups.Find(piece(rapid.SampledFrom(all).Draw(t, "piece").From))
			own := slices.DeleteFunc(slices.Clone(all), func(s Slice) bool { return !old.Group.Range.Has(s.From) })
			goals := make([]Slots, len(own))
			for i, s := range own {
				goals[i] = SlotsOf(sites[0], rapid.SampledFrom(sites[1:4]).Draw(t, "goal"))
				homes[s.From] = goals[i]
			}
			parts := Cut(old.Group, old.Place.Homes, own, goals)
			var read []Housed
			for _, part := range parts {
				from := part.Group.Range.From
				records[from] = Place{Homes: part.To}
				read = append(read, Housed{Group{First: whole.First, Gen: whole.Gen, Range: segment.Range{From: from}}, records[from]})
			}
			earlier := groups
			groups = groups.With(read)
			if _, ok := groups.Of(old.Group); ok != (len(parts) == 1) {
				t.Fatalf("after a cut into %d, the old group is known: %t", len(parts), ok)
			}
			if place, ok := earlier.Of(old.Group); !ok || place != old.Place {
				t.Fatal("the earlier places have changed")
			}
			for _, part := range parts {
				parsed, err := ParseGroup(part.Group.String())
				if place, _ := groups.Of(part.Group); place.Homes != part.To || err != nil || parsed != part.Group || !parsed.Overlaps(old.Group) {
					t.Fatalf("%s is at %+v, and is parsed as %s, %v", part.Group, place, parsed, err)
				}
			}
		}
		for name, want := range homes {
			if got := groups.Find(piece(name)); got.Place.Homes != want || groups.Find(piece(name.As(77))) != got {
				t.Fatalf("%s is in %+v, and was sent to %v", name, got, want)
			}
		}
		other := names.Draw(t, "any name")
		having := slices.DeleteFunc(slices.Clone(groups.Parts(whole)), func(h Housed) bool { return !h.Group.Range.Has(other) })
		if len(having) != 1 || having[0] != groups.Find(piece(other)) {
			t.Fatalf("%s is in %v", other, having)
		}
	})
}

// carved puts pieces of one size on some pairs of a roster's disks, and plans to even those out.
func carved(r *replica.Roster, pairs []Slots, gen uint32, anchor func(Slots) Anchor) (s *Usage, parts []Part, least float64) {
	var disks []Disk
	for _, site := range r.Sites {
		disks = append(disks, Disk{Site: site, Capacity: 1e12})
	}
	s, held := NewUsage(disks), map[Slots][]Slice{}
	for i, pair := range pairs {
		held[pair] = append(held[pair], Slice{From: segment.Name{Owner: 1, Serial: uint64(i)}, Bytes: pieceBytes})
		s.addPair(pair, pieceBytes)
	}
	var groups []Sliced
	anchors := map[Group]Anchor{}
	for pair, own := range held {
		g := Group{First: pair, Gen: gen}
		groups, anchors[g] = append(groups, Sliced{Move{g, Sum(own).Bytes, pair, pair}, Gather(own, s.Grain())}), anchor(pair)
	}
	least, parts = s.Excess(), slices.Concat(s.Clone().Carve(r, groups, anchors)...)
	for _, g := range groups {
		if !slices.ContainsFunc(parts, func(p Part) bool { return p.Group.Whole() == g.Group }) {
			parts = append(parts, Part{Move: g.Move})
		}
	}
	for _, part := range parts {
		s.addPair(part.From, -float64(part.Bytes))
		s.addPair(part.To, float64(part.Bytes))
	}
	return s, parts, least
}

const pieceBytes = 1 << 20

func TestCarveEvensTheNodesAndMovesLittleMoreThanTheLeast(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old := rapid.IntRange(3, 8).Draw(t, "old nodes")
		r := rosterOf(old+rapid.IntRange(1, 3).Draw(t, "new nodes"), 0)
		pairs := recording(rosterOf(old, 0), "x", rapid.IntRange(2000, 20000).Draw(t, "pieces"))
		s, parts, least := carved(r, pairs, 0, func(Slots) Anchor { return Anchor{} })
		var moved int64
		for _, part := range parts {
			if moved += part.Copied(); !r.Apart(part.To.At(0).Node, part.To.At(1).Node) {
				t.Fatalf("a part goes to %v", part.To)
			}
		}
		if nodes, disks := s.Spread(); !s.Even() || float64(moved) > 1.1*least {
			t.Fatalf("%.2f times the least moves, and the spreads are %.3f and %.3f", float64(moved)/least, nodes, disks)
		}
	})
}

func TestCarveKeepsToEachDistribution(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := rosterOf(rapid.IntRange(4, 9).Draw(t, "nodes"), rapid.SampledFrom([]int{0, 3}).Draw(t, "racks"))
		gen := rapid.SampledFrom([]uint32{0, FirstGen([]int{0})}).Draw(t, "generation")
		var pairs []Slots
		anchors := map[Slots]Anchor{}
		for node := range 3 {
			pair := SlotsOf(r.Sites[node], r.Sites[(node+1)%3])
			anchors[pair] = Anchor{Together: rapid.Bool().Draw(t, "together"), Paired: rapid.Bool().Draw(t, "paired")}
			pairs = append(pairs, slices.Repeat([]Slots{pair}, rapid.IntRange(1, 300).Draw(t, fmt.Sprint("pieces", node)))...)
		}
		_, parts, _ := carved(r, pairs, gen, func(p Slots) Anchor { return anchors[p] })
		mirrors, bytes := map[replica.Site]replica.Site{}, int64(0)
		for _, part := range parts {
			if bytes += part.Bytes; gen != 0 && part.To.At(0) != part.From.At(0) || !r.Apart(part.To.At(0).Node, part.To.At(1).Node) {
				t.Fatalf("a part goes from %v to %v", part.From, part.To)
			}
			if !anchors[part.From].Paired {
				continue
			}
			if mirror, ok := mirrors[part.To.At(0)]; ok && mirror != part.To.At(1) {
				t.Fatalf("%v has the mirrors %v and %v", part.To.At(0), mirror, part.To.At(1))
			}
			mirrors[part.To.At(0)] = part.To.At(1)
		}
		if bytes != int64(len(pairs))*pieceBytes {
			t.Fatalf("the parts have %d bytes", bytes)
		}
	})
}
