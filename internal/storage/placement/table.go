package placement

import (
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// groupsPerDisk is about how many of a table's groups each disk is in. A lost disk is rebuilt onto so many others.
const groupsPerDisk = 64

// Table returns the groups to seal into, all of whose homes are usable. It is empty if too few nodes or racks are.
//
// Every node derives the same table from the roster, so the number of groups does not grow with the number of recordings.
// A group with a home that is out is left out, unless that would leave few. Only then do others stand in, and make new groups.
//
// Invariant: a group's homes are on different nodes, with at most code.M in any of RacksFor.
func Table(r *replica.Roster, code Code, usable func(replica.Site) bool) []Slots {
	racks := RacksFor(r, code)
	sites := slices.DeleteFunc(slices.Clone(r.Sites), func(site replica.Site) bool { return !usable(site) })
	isUsable := bySegment(sites)
	all := drawGroups(racks, r, code, r.Sites)
	whole := slices.DeleteFunc(slices.Clone(all), func(homes Slots) bool {
		return homes.Any(func(site replica.Site) bool { return isUsable[site.Segment] == nil })
	})
	if 4*len(whole) > len(all) {
		return whole
	}
	return drawGroups(racks, r, code, sites)
}

func bySegment(sites []replica.Site) map[int]*replica.Site {
	index := map[int]*replica.Site{}
	for i, site := range sites {
		index[site.Segment] = &sites[i]
	}
	return index
}

// segmentPlaces numbers from 0 all the segments that the cluster has had. Their own numbers jump by millions after a restore.
func segmentPlaces(r *replica.Roster) map[int]int {
	var segments []int
	for _, n := range r.Nodes {
		segments = append(segments, n.Segments...)
	}
	for _, site := range r.Sites {
		segments = append(segments, site.Segment)
	}
	places := map[int]int{}
	for place, segment := range slices.Compact(slices.Sorted(slices.Values(segments))) {
		places[segment] = place
	}
	return places
}

// drawGroups gives each site some groups. Each takes the first sites that fit from its own fixed sequence
// of segmentPlaces, so a disk that is added or lost changes only the groups that draw it.
func drawGroups(racks Racks, r *replica.Roster, code Code, sites []replica.Site) (table []Slots) {
	places, highest := segmentPlaces(r), 0
	for _, site := range r.Sites {
		highest = max(highest, places[site.Segment])
	}
	numbers := 1 << bits.Len(uint(highest))
	index := make([]*replica.Site, numbers)
	for i, site := range sites {
		index[places[site.Segment]] = &sites[i]
	}
	for _, first := range sites {
		for turn := range (groupsPerDisk-1)/code.Width() + 1 {
			random, homes := rand.New(rand.NewPCG(uint64(places[first.Segment]), uint64(turn))), SlotsOf(first)
			slot := random.IntN(code.Width()) // of the first
			for draws := 0; homes.Len() < code.Width(); draws++ {
				if draws > 64*numbers { // every site has been drawn
					return nil
				}
				if site := index[random.IntN(numbers)]; site != nil && !homes.HasNode(site.Node) && homes.inRackOf(racks, site.Node) < code.M {
					homes = homes.And(SlotsOf(*site))
				}
			}
			before, after := homes.Cut(code.Width() - slot)
			table = append(table, after.And(before))
		}
	}
	return table
}

// inRackOf counts the sites in a node's rack.
func (s Slots) inRackOf(racks []string, node int) (n int) {
	for _, site := range s.All() {
		if max(site.Node, node) < len(racks) && racks[site.Node] == racks[node] {
			n++
		}
	}
	return n
}

// TakesStripes reports whether a site can be a home of new ones.
func (v View) TakesStripes(site replica.Site) bool {
	f := v(site)
	return !v.Spent(site) && !f.Out() && !f.Full && !f.Maintained
}

// WithoutOne returns a code with a piece fewer, if its racks need a node that can't take stripes now and can then do without it.
// That survives as much, and takes a little more room. Otherwise it returns the code as it is.
func WithoutOne(r *replica.Roster, view View, code Code) Code {
	if !r.HasRacks() || code.K <= code.M || !RoomInUse(r).Holds(code) {
		return code
	}
	usable := map[int]bool{}
	for _, site := range r.Sites {
		if view.TakesStripes(site) {
			usable[site.Node] = true
		}
	}
	now := RoomOn(r, slices.Collect(maps.Keys(usable)))
	if len(usable) >= code.Width() && now.Homes[code.M] == code.Width()-1 {
		code.K--
	}
	return code
}
