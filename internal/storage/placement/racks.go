package placement

import (
	"slices"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Racks has, by node, a name that those share which may fail together.
type Racks []string

// RacksOf returns those of a roster. If all nodes are in one rack, each has a name of its own.
func RacksOf(r *replica.Roster) Racks { return racksIn(r, r.HasRacks()) }

// RacksFor returns those that the files of a code are parted among. Each node has its own, if the real ones are too few for that code.
func RacksFor(r *replica.Roster, code Code) Racks {
	return racksIn(r, r.HasRacks() && (code.IsCopies() || RoomInUse(r).Parts(code)))
}

func racksIn(r *replica.Roster, named bool) Racks {
	racks := make(Racks, len(r.Nodes))
	for node, n := range r.Nodes {
		if racks[node] = strconv.Itoa(node); named && n.Rack != "" {
			racks[node] = "rack " + n.Rack
		}
	}
	return racks
}

// Crowded reports whether some rack has so many of a group's homes that the group could not lose it.
func (racks Racks) Crowded(g Group, homes Slots) bool {
	return homes.Any(func(home replica.Site) bool { return racks.crowdedAt(g, homes, home) })
}

// Crowds reports whether the site in one slot is in such a rack, and should leave it.
func (g Group) Crowds(r *replica.Roster, homes Slots, slot int) bool {
	return RacksFor(r, g.Code()).crowdedAt(g, homes, homes.At(slot))
}

func (racks Racks) crowdedAt(g Group, homes Slots, home replica.Site) bool {
	return homes.inRackOf(racks, home.Node) > homes.Len()-g.Needs()
}

// AnyCrowded reports whether some group of stripes of a code that has a record is crowded.
func (gs *Groups) AnyCrowded(racks Racks, code Code) bool {
	for _, wholes := range gs.moved {
		for whole, parts := range wholes {
			if whole.Code() == code && slices.ContainsFunc(parts, func(h Housed) bool { return racks.Crowded(h.Group, h.Place.Homes) }) {
				return true
			}
		}
	}
	return false
}
