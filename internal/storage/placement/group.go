package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Pair is the sites of a piece's copies, the primary first.
type Pair [replica.Copies]replica.Site

// Group names the pieces that were first written to one pair. They stay together for ever, so a
// repair moves them all by changing one record, and no manifest changes.
type Group struct {
	First Pair
	// Gen counts the earlier groups of that pair, from a FirstGen. A group takes no new pieces once it has begun to move.
	Gen uint32
}

// gensPerList is how many generations lie between one FirstGen and the next.
const gensPerList = 1 << 12

// FirstGen returns the generation from which the pieces that are confined to a list of segments count.
// So they share no group with others, and a repair can keep them to their list.
func FirstGen(within []int) uint32 {
	if len(within) == 0 {
		return 0
	}
	const lists = math.MaxUint32 / gensPerList
	return uint32(1+xxh3.HashString(fmt.Sprint(slices.Sorted(slices.Values(within))))%lists) * gensPerList
}

// ConfinedTo reports whether a group's first copies should stay on a list of segments. The empty list is any segment.
func (g Group) ConfinedTo(within []int) bool { return g.Gen-g.Gen%gensPerList == FirstGen(within) }

// GroupOf returns the group of a piece as a manifest lists it.
func GroupOf(p replica.Piece) Group { return Group{Pair{p.Copies[0].Site, p.Copies[1].Site}, p.Gen} }

const groupFormat = "%d.%d-%d.%d-%d"

func (g Group) String() string {
	return fmt.Sprintf(groupFormat, g.First[0].Node, g.First[0].Segment, g.First[1].Node, g.First[1].Segment, g.Gen)
}

// ParseGroup reverses String.
func ParseGroup(text string) (g Group, err error) {
	_, err = fmt.Sscanf(text, groupFormat, &g.First[0].Node, &g.First[0].Segment, &g.First[1].Node, &g.First[1].Segment, &g.Gen)
	return g, err
}

// Place is where a group is. The catalog has one only for a group that has begun to move.
type Place struct {
	Homes Pair `json:"homes"`
	// Next is where the group is being copied to.
	Next *Pair `json:"next,omitempty"`
	// Former is where it was before Homes.
	Former *Pair `json:"former,omitempty"`
	// Rev is the revision of the record, or 0 if there is none.
	Rev int64 `json:"-"`
}

// Goal returns where the group will be once any move has ended.
func (p Place) Goal() Pair { return *cmp.Or(p.Next, &p.Homes) }

// Has reports whether a site is one of the pair.
func (p Pair) Has(site replica.Site) bool { return slices.Contains(p[:], site) }

// HasNode reports whether either site is on a node.
func (p Pair) HasNode(node int) bool { return p[0].Node == node || p[1].Node == node }

// Groups is the places of all groups at one moment. It must not be changed.
type Groups struct {
	// Epoch is the revision of the key that is rewritten with any place, and whenever a disk may have lost files.
	Epoch int64
	Moved map[Group]Place
}

// Of returns a group's place.
func (gs *Groups) Of(g Group) Place {
	if place, ok := gs.Moved[g]; ok {
		return place
	}
	return Place{Homes: g.First}
}

// Enter puts pieces whose copies have just been made in the open group of their pair and list.
func (gs *Groups) Enter(pieces []replica.Piece) {
	for i := range pieces {
		p := &pieces[i]
		for p.Gen -= p.Gen % gensPerList; gs.Of(GroupOf(*p)).Rev != 0; {
			p.Gen++
		}
	}
}

// Locate returns a manifest's piece with its copies where they are now. The result has no group.
func (gs *Groups) Locate(p replica.Piece) replica.Piece {
	if place, ok := gs.Moved[GroupOf(p)]; ok {
		p.Copies = place.Homes.copies(p)
	}
	return p
}

// LocateAll is Locate for each piece.
func (gs *Groups) LocateAll(pieces []replica.Piece) []replica.Piece {
	located := make([]replica.Piece, len(pieces))
	for i, p := range pieces {
		located[i] = gs.Locate(p)
	}
	return located
}

// Anywhere is Locate, but also lists where copies may be that the homes have yet to be given.
func (gs *Groups) Anywhere(p replica.Piece) replica.Piece {
	g := GroupOf(p)
	place := gs.Of(g)
	all := place.Homes.copies(p)
	for _, pair := range []*Pair{place.Next, place.Former, &g.First} {
		for _, c := range cmp.Or(pair, &place.Homes).copies(p) {
			if !slices.Contains(all, c) {
				all = append(all, c)
			}
		}
	}
	p.Copies = all
	return p
}

// Everywhere is Anywhere for a search that must miss nothing. A disk from before a link was made has the file under its
// first name. And a place keeps only one earlier pair, so a group that has moved may have left files on any segment.
func (gs *Groups) Everywhere(r *replica.Roster, p replica.Piece) replica.Piece {
	all := gs.Anywhere(p)
	known := all.Copies
	if gs.Of(GroupOf(p)).Former != nil {
		for node, n := range r.Nodes {
			for _, segment := range n.Segments {
				site := replica.Site{Segment: segment, Node: node}
				for _, c := range slices.Compact(Pair{site, site}.copies(p)) {
					if !slices.Contains(known, c) {
						all.Copies = append(all.Copies, c)
					}
				}
			}
		}
	}
	for _, c := range all.Copies {
		if first := c.File.First(); first != c.File {
			all.Copies = append(all.Copies, replica.Copy{Site: c.Site, File: first})
		}
	}
	return all
}

// copies returns a piece's files on the pair. A copy keeps its name wherever it goes.
func (p Pair) copies(piece replica.Piece) []replica.Copy {
	return []replica.Copy{{Site: p[0], File: piece.Copies[0].File}, {Site: p[1], File: piece.Copies[1].File}}
}
