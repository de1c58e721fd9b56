package placement

import (
	"cmp"
	"fmt"
	"maps"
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

// Room is what decides the codes of a cluster's recordings. It depends only on the nodes in use and any that are being drained, and not on how the cluster came to have them.
//
// The number of nodes decides a code's parity, and the racks only how many pieces go with that. Racks that are too few or too small
// for the parity are passed over, as one rack is: the stripes are then placed by nodes alone.
type Room struct {
	Nodes int `json:"nodes"`
	// Homes has, by M, the most homes that a stripe can have with no more than M in a rack.
	Homes [mostParity + 1]int `json:"homes"`
	// Steady is Homes without one node of a rack that has fewer than M. Such a rack is probably new, or only holds a seat of the catalog.
	Steady [mostParity + 1]int `json:"steady"`
	// Undrained is Homes with the nodes that are being drained.
	Undrained [mostParity + 1]int `json:"undrained"`
	// Racked says that every node names its rack. While some do not, they are probably being named one by one.
	Racked bool `json:"racked"`
}

// RoomOn returns that of some nodes. Clusters that differ only by more than any code needs have the same.
func RoomOn(r *replica.Roster, nodes []int) Room {
	room, racks, sizes := Room{Nodes: min(len(nodes), widest+freeNodes), Racked: true}, RacksOf(r), map[string]int{}
	for _, node := range nodes {
		sizes[racks[node]]++
		room.Racked = room.Racked && r.Nodes[node].Rack != ""
	}
	undrained := maps.Clone(sizes)
	for node, n := range r.Nodes {
		if n.State == member.Draining {
			undrained[racks[node]]++
		}
	}
	for m := range room.Homes {
		homes, needed := 0, 0
		for _, size := range sizes {
			homes += min(size, m)
			if size < m {
				needed = 1
			}
		}
		for _, size := range undrained {
			room.Undrained[m] = min(widest, room.Undrained[m]+min(size, m))
		}
		room.Homes[m], room.Steady[m] = min(widest, homes), min(widest, homes-needed)
	}
	return room
}

// RoomInUse returns that of the nodes which have a segment in use, whether or not they are up.
func RoomInUse(r *replica.Roster) Room {
	nodes := make([]int, len(r.Sites))
	for i, site := range r.Sites {
		nodes[i] = site.Node
	}
	slices.Sort(nodes)
	return RoomOn(r, slices.Compact(nodes))
}

// cutTo returns the code with no more than so many homes, or copies if that would take more space than those.
func (c Code) cutTo(homes int) Code {
	c.K = min(c.K, homes-c.M)
	if c.K < c.M {
		return Code{}
	}
	return c
}

// cut returns a code with as many of its pieces as the racks have room for.
func (r Room) cut(c Code) Code { return c.cutTo(r.Homes[c.M]) }

// Holds reports whether the racks have room for stripes of a code, with at most M in each.
func (r Room) Holds(c Code) bool { return c.Width() <= r.Homes[c.M] }

// Parts reports whether stripes of a code are to survive a rack: the racks hold that code, or a narrower one with the same parity.
func (r Room) Parts(c Code) bool { return r.Holds(c) || !r.cut(c).IsCopies() }

// Best returns the code for a new recording. If it can, it chooses one that needs no particular node of a small rack.
//
// Invariant: it has the parity that the number of nodes allows, takes no more space than two copies, and is not cramped.
func (r Room) Best() Code {
	for _, code := range codes {
		if r.Nodes >= code.Width()+freeNodes {
			return cmp.Or(code.cutTo(r.Steady[code.M]), r.cut(code), code)
		}
	}
	return Code{}
}

// Cramps reports whether stripes of a code must give way to others: they have lost their room, or narrower ones with the same parity could lose a rack.
func (r Room) Cramps(c Code) bool { return r.hasShrunkFrom(c) || r.Racked && !r.Holds(c) && r.Parts(c) }

// hasShrunkFrom reports whether some homes of a code's stripes must have left, and no others can take their place. Either the nodes are too few,
// or a drain is taking the homes by which they survive a rack, as in a cluster this small only two copies then can.
func (r Room) hasShrunkFrom(c Code) bool {
	return c.Width() > r.Nodes || r.Nodes < LeastNodes && r.Racked && !r.Parts(c) && c.Width() <= r.Undrained[c.M]
}

// CrampsAny reports whether that is so of any code that a recording may have.
func (r Room) CrampsAny() bool { return slices.ContainsFunc(codes, r.Cramps) }

// Weakens reports whether rows would survive fewer nodes in the next code than in the stripes that they have, or no longer a rack,
// though no home of those has had to leave.
func (r Room) Weakens(has, next Code) bool {
	return !has.IsCopies() && !r.hasShrunkFrom(has) && (next.M < has.M || r.Holds(has) && !r.Holds(next))
}

// Widens reports whether stripes are to be given a better code unasked. That is so for those of two pieces,
// which release 0.5.0 made of 9+3 when a second rack was begun.
func (r Room) Widens(has Code) bool {
	next := r.CodeFor(has)
	return has.K == narrowest.K && (next.M > has.M || has.K < has.M && next.K > has.K)
}

// CodeFor returns the code for a recording, given the one that it has. It keeps its parity if it can, but is never cut to fill every node.
//
// Invariant: the room neither cramps the result, nor says that it weakens the recording.
func (r Room) CodeFor(has Code) Code {
	best, cut := r.Best(), r.cut(has)
	switch {
	case r.hasShrunkFrom(has):
		if cut.M > best.M && cut.Width() < r.Nodes {
			return cut
		}
	case has.M > best.M:
		if r.Cramps(has) {
			return cut
		}
		return has
	case r.Weakens(has, best): // only fewer pieces than parity can have best's parity and lose a rack too
		if pieces := r.Homes[best.M] - best.M; pieces >= narrowest.K {
			return Code{pieces, best.M}
		}
		return has
	case has.M == best.M && has.K > best.K && r.Holds(has):
		return has
	}
	return best
}
