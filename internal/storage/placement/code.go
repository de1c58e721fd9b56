package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Code is the shape of a stripe: K pieces and M parity files, any K of which give the rest. The zero Code is two whole copies.
type Code struct {
	K int `json:"k"`
	M int `json:"m"`
}

// Width counts a stripe's homes.
func (c Code) Width() int { return c.K + c.M }

// IsCopies reports whether it is the zero Code.
func (c Code) IsCopies() bool { return c.K == 0 }

// FurtherHomes returns how many a page needs, to survive as many losses as the rows that it lists.
func (c Code) FurtherHomes() int { return max(FurtherHomes, c.M-replica.LeastMargin) }

func (c Code) String() string {
	if c.IsCopies() {
		return "two copies"
	}
	return fmt.Sprintf("%d+%d", c.K, c.M)
}

// codes are those that a cluster may choose, the safest first.
var codes = []Code{{9, 3}, {4, 2}}

// narrowest is the least that they are cut to.
var narrowest = Code{2, 2}

// widest and mostParity are those of the first.
const widest, mostParity = 12, 3

// LeastNodes is the fewest that get any code.
const LeastNodes = 8

// freeNodes is how many nodes a new stripe leaves out, so that a repair has somewhere to go.
const freeNodes = 2

// Sealable reports whether a version is of the kind that is kept in stripes: a closed recording that may lie anywhere.
func Sealable(sig *api.Signal) bool { return sig.Made == nil && !sig.Open && !ByHand(sig) }

// Room is what decides the codes of a cluster's recordings.
type Room struct {
	Nodes int `json:"nodes"`
	// Homes has, by M, the most homes that a stripe can have with no more than M in a rack.
	Homes [mostParity + 1]int `json:"homes"`
	// Racked says that every node names its rack. While some do not, they are probably being named one by one.
	Racked bool `json:"racked"`
	// Shrunk says that the racks would hold stripes, but for the nodes that have been drained or removed.
	// Otherwise a lone node outside the largest rack is probably the first of a new one.
	Shrunk bool `json:"shrunk,omitempty"`
}

// RoomOn returns that of some nodes. Clusters that differ only by more than any code needs have the same.
func RoomOn(r *replica.Roster, nodes []int) Room {
	once := slices.Clone(nodes)
	for node, n := range r.Nodes {
		if n.State == member.Draining || n.State == member.Removed {
			once = append(once, node)
		}
	}
	room := countRoom(r, nodes)
	room.Shrunk = !room.Holds(narrowest) && countRoom(r, once).Holds(narrowest)
	return room
}

// RoomInUse returns that of the nodes which have a segment in use, whether or not they are up.
func RoomInUse(r *replica.Roster) Room {
	return RoomOn(r, slices.Compact(slices.Sorted(slices.Values(SlotsOf(r.Sites...).Nodes()))))
}

func countRoom(r *replica.Roster, nodes []int) Room {
	room, racks, sizes := Room{Nodes: min(len(nodes), widest+freeNodes), Racked: true}, RacksOf(r), map[string]int{}
	for _, node := range nodes {
		sizes[racks[node]]++
		room.Racked = room.Racked && r.Nodes[node].Rack != ""
	}
	for m := range room.Homes {
		for _, size := range sizes {
			room.Homes[m] = min(widest, room.Homes[m]+min(size, m))
		}
	}
	return room
}

// cut returns a code with as many of its pieces as the racks have room for, or copies if that would take more space than those.
func (r Room) cut(c Code) Code {
	if c.K = min(c.K, r.Homes[c.M]-c.M); c.K < c.M {
		return Code{}
	}
	return c
}

// Holds reports whether the racks have room for stripes of a code, with at most M in each.
func (r Room) Holds(c Code) bool { return r.cut(c) == c }

// Best returns the code for a new recording.
//
// Invariant: it has room for a home on each of Width nodes with at most M in any rack, and takes no more space than two copies.
func (r Room) Best() Code {
	for _, code := range codes {
		if r.Nodes >= code.Width()+freeNodes && !r.cut(code).IsCopies() {
			return r.cut(code)
		}
	}
	return Code{}
}

// Cramps reports whether stripes of a code must give way to narrower ones, or to copies: they have too few nodes, or could not lose a rack where others could.
func (r Room) Cramps(c Code) bool {
	return c.Width() > r.Nodes || r.Racked && !r.Holds(c) && (r.Shrunk || !cmp.Or(r.cut(c), r.Best()).IsCopies())
}

// CrampsAny reports whether that is so of any code that a recording may have.
func (r Room) CrampsAny() bool { return slices.ContainsFunc(codes, r.Cramps) }

// CodeFor returns the code for a recording, given the one that it has. It keeps its parity if it can, but is never cut to fill every node.
//
// Invariant: the room does not cramp the result.
func (r Room) CodeFor(has Code) Code {
	switch {
	case has.M <= r.Best().M || has.Width() > r.Nodes && r.cut(has).Width() >= r.Nodes:
		return r.Best()
	case r.Cramps(has):
		return cmp.Or(r.cut(has), r.Best())
	}
	return has
}
