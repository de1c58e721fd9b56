package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Group names the pieces that were first written to the same sites, or once it has split, a range of them.
// They have one place, so a repair moves them all by changing one record, and no manifest changes.
type Group struct {
	First Slots
	// Further is the further homes that were named for them then.
	Further Slots `json:",omitzero"`
	// K is how many of its slots a read needs, or 0 if each has a whole copy.
	K int `json:",omitzero"`
	// Gen counts the earlier groups of those sites, from a FirstGen. A group takes no new pieces once it has begun to move.
	Gen uint32
	// Range has the first names of the pieces' first copies. Manifests and labels know only whole groups.
	Range segment.Range `json:",omitzero"`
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

// FirstGroup returns the whole group that a manifest's piece was written to.
func FirstGroup(p replica.Piece) Group {
	if s := p.Stripe; s != nil {
		return Group{First: SlotsOf(s.Sites()...), K: s.K, Gen: p.Gen}
	}
	return Group{First: SitesOf(p.Copies), Further: SlotsOf(p.Further...), Gen: p.Gen}
}

// KeyOf returns the name by which a manifest's piece lies in a range of its group. All the files of a stripe have the same.
func KeyOf(p replica.Piece) segment.Name {
	if s := p.Stripe; s != nil {
		return s.Members[s.K].File
	}
	return p.Copies[0].File
}

// Code returns that of the group's stripes, if it has any.
func (g Group) Code() Code {
	if g.K == 0 {
		return Code{}
	}
	return Code{g.K, g.First.Len() - g.K}
}

// Whole returns the group as it was before any split.
func (g Group) Whole() Group {
	g.Range = segment.Range{}
	return g
}

// Needs returns how many of the group's homes a read needs.
func (g Group) Needs() int { return max(1, g.K) }

// Overlaps reports whether a piece could be in both groups, as when one has split from the other.
func (g Group) Overlaps(o Group) bool { return g.Whole() == o.Whole() && g.Range.Overlaps(o.Range) }

// String gives SITES-GEN, then any K after a colon, any further sites after a plus, and the bounds of any range.
func (g Group) String() string {
	text := fmt.Sprintf("%s-%d", g.First, g.Gen)
	if g.K != 0 {
		text += ":" + strconv.Itoa(g.K)
	}
	if g.Further.Len() > 0 {
		text += "+" + g.Further.String()
	}
	if g.Range != (segment.Range{}) {
		text += "/" + g.Range.From.String()
	}
	if g.Range.To != (segment.Name{}) {
		text += "/" + g.Range.To.String()
	}
	return text
}

// ParseGroup reverses String.
func ParseGroup(text string) (g Group, err error) {
	fields, bounds := strings.SplitN(text, "/", 3), []*segment.Name{&g.Range.From, &g.Range.To}
	name, further, widened := strings.Cut(fields[0], "+")
	name, k, coded := strings.Cut(name, ":")
	end := max(0, strings.LastIndexByte(name, '-'))
	if g.First, err = parseSlots(name[:end]); err == nil {
		var gen uint64
		gen, err = strconv.ParseUint(name[end+1:], 10, 32)
		g.Gen = uint32(gen)
	}
	if widened && err == nil {
		g.Further, err = parseSlots(further)
	}
	if coded && err == nil {
		g.K, err = strconv.Atoi(k)
	}
	for i, bound := range fields[1:] {
		err = cmp.Or(err, bounds[i].UnmarshalText([]byte(bound)))
	}
	return g, err
}

// Place is where a group is. The catalog has one only for a group that has begun to move, or has split.
type Place struct {
	Homes Slots `json:"homes"`
	// Further is the homes that are given copies in the background, and so count only once they have shown them.
	Further Slots `json:"further,omitzero"`
	// Next is where the group is being copied to.
	Next *Slots `json:"next,omitempty"`
	// Provisional says that the move began in an outage, and so is called off if that ends first.
	Provisional bool `json:"provisional,omitempty"`
	// Former is where it was before Homes.
	Former *Slots `json:"former,omitempty"`
	// Rev is the revision of the record, or 0 if there is none.
	Rev int64 `json:"-"`
}

// Goal returns where the group will be once any move has ended.
func (p Place) Goal() Slots { return *cmp.Or(p.Next, &p.Homes) }

// SentTo returns the place once a Move to some sites has begun. Further homes change at once, and the old ones hand over their copies.
func (p Place) SentTo(sites Slots) Place {
	homes, further := sites.Cut(p.Homes.Len())
	if homes != p.Homes {
		p.Next, p.Provisional = &homes, false
	}
	if further.Len() > 0 && further != p.Further {
		p = p.WithFurther(further)
	}
	return p
}

// WithFurther returns the place with other further homes.
func (p Place) WithFurther(further Slots) Place {
	if p.Further.Len() > 0 { // so that a search for lost files knows that the group may have left some behind
		p.Former = cmp.Or(p.Former, new(p.Homes))
	}
	p.Further = further
	return p
}

// MovedTo returns the place once a move to some homes has ended.
func (p Place) MovedTo(homes Slots) Place {
	p.Homes, p.Next, p.Provisional, p.Former = homes, nil, false, new(p.Homes)
	p.Further = SlotsOf(slices.DeleteFunc(p.Further.Sites(), func(site replica.Site) bool { return homes.HasNode(site.Node) })...)
	return p
}

// Groups is the places of all groups at one moment. It must not be changed.
type Groups struct {
	// Epoch is the revision of the key that is rewritten with any place, and whenever a disk may have lost files.
	Epoch int64
	// Rev is a revision up to which it has every change of a place.
	Rev int64
	// moved has the parts of each whole group, in order. They cover every name, since each ends where the next begins.
	// It is keyed first by the groups' first sites, so that a later Groups shares most of it.
	moved map[replica.Site]map[Group][]Housed
}

// Housed is a group and its place.
type Housed struct {
	Group Group
	Place Place
}

// With returns the places once some records have been written. A record gives only the start of its range.
func (gs *Groups) With(records []Housed) *Groups {
	written := map[Group][]Housed{}
	for _, r := range records {
		written[r.Group.Whole()] = append(written[r.Group.Whole()], r)
	}
	next := Groups{gs.Epoch, gs.Rev, map[replica.Site]map[Group][]Housed{}}
	for whole, parts := range written {
		site := whole.First.At(0)
		if next.moved[site] == nil {
			next.moved[site] = map[Group][]Housed{}
			maps.Copy(next.moved[site], gs.moved[site])
		}
		next.moved[site][whole] = adjoin(append(parts, gs.moved[site][whole]...))
	}
	for site, groups := range gs.moved {
		if next.moved[site] == nil {
			next.moved[site] = groups
		}
	}
	return &next
}

// adjoin puts a group's parts in order, and ends each where the next begins. Of two that begin together, it keeps the first.
func adjoin(parts []Housed) []Housed {
	slices.SortStableFunc(parts, func(a, b Housed) int { return a.Group.Range.From.Compare(b.Group.Range.From) })
	parts = slices.CompactFunc(parts, func(a, b Housed) bool { return a.Group.Range.From == b.Group.Range.From })
	for i, next := range parts[1:] {
		parts[i].Group.Range.To = next.Group.Range.From
	}
	return parts
}

// AnyMoved reports whether any group has a record.
func (gs *Groups) AnyMoved() bool { return len(gs.moved) > 0 }

// Moved reports whether a whole group has a record, and so takes no new pieces.
func (gs *Groups) Moved(whole Group) bool { return gs.moved[whole.First.At(0)][whole] != nil }

// Parts returns the groups that a whole one has split into, or else that one.
func (gs *Groups) Parts(whole Group) []Housed {
	if parts := gs.moved[whole.First.At(0)][whole]; parts != nil {
		return parts
	}
	return []Housed{{whole, Place{Homes: whole.First, Further: whole.Further}}}
}

// Part returns the part of a whole group whose range has a name.
func (gs *Groups) Part(whole Group, name segment.Name) Housed {
	parts := gs.Parts(whole)
	i, starts := slices.BinarySearchFunc(parts[1:], name, func(h Housed, name segment.Name) int { return h.Group.Range.From.Compare(name) })
	if starts {
		i++
	}
	return parts[i]
}

// Find returns the present group of a manifest's piece, and its place.
func (gs *Groups) Find(p replica.Piece) Housed {
	return gs.Part(FirstGroup(p), KeyOf(p).First())
}

// Of returns a group's place, or false if there is no such group, as once it has split.
func (gs *Groups) Of(g Group) (Place, bool) {
	//guard:group-unsplit h.Group == g => true
	if h := gs.Part(g.Whole(), g.Range.From); h.Group == g {
		return h.Place, true
	}
	return Place{}, false
}

// Enter puts pieces whose copies have just been made in the open group of their sites and list.
func (gs *Groups) Enter(pieces []replica.Piece) {
	for i := range pieces {
		p := &pieces[i]
		for p.Gen -= p.Gen % gensPerList; gs.Moved(FirstGroup(*p)); {
			p.Gen++
		}
	}
}

// Locate returns a manifest's piece with its copies where they are now. The result has no group.
func (gs *Groups) Locate(p replica.Piece) replica.Piece {
	if !gs.AnyMoved() || !gs.Moved(FirstGroup(p)) {
		return p
	}
	homes := gs.Find(p).Place.Homes
	if p.Copies = homes.copies(p); p.Stripe != nil {
		p.Stripe = p.Stripe.At(homes.Sites())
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

// FurtherCopies returns the copies that a manifest's piece has on its group's further homes, if it needs them and they have been made.
func (gs *Groups) FurtherCopies(p replica.Piece) []replica.Copy {
	return gs.Find(p).Place.Further.furtherCopies(p)
}

// Anywhere is Locate, but also lists where copies may be that the homes have yet to be given.
func (gs *Groups) Anywhere(p replica.Piece) replica.Piece {
	return gs.sought(p, gs.Find(p).Place.anywhere)
}

// sought returns a manifest's piece with the copies that a search lists, of its own file and of the others in its stripe.
func (gs *Groups) sought(listed replica.Piece, search func(replica.Piece) []replica.Copy) replica.Piece {
	p := gs.Locate(listed)
	if p.Copies = search(listed); p.Stripe != nil {
		p.Stripe = &replica.Stripe{K: p.Stripe.K, Members: p.Stripe.Members}
		for role := range p.Stripe.Members {
			p.Stripe.Elsewhere = append(p.Stripe.Elsewhere, search(listed.Stripe.File(role))[1:]...) // the first is on its home
		}
	}
	return p
}

func (p Place) anywhere(file replica.Piece) (all []replica.Copy) {
	for _, c := range slices.Concat(p.Homes.copies(file), p.Goal().copies(file), cmp.Or(p.Former, &p.Homes).copies(file), file.Copies,
		p.Further.furtherCopies(file), SlotsOf(file.Further...).furtherCopies(file)) {
		if !slices.Contains(all, c) {
			all = append(all, c)
		}
	}
	return all
}

// Everywhere is Anywhere for a search that must miss nothing. A disk from before a link was made has the file under its
// first name. And a place keeps only the last homes, so a group that has moved may have left files on any segment.
func (gs *Groups) Everywhere(r *replica.Roster, p replica.Piece) replica.Piece {
	place := gs.Find(p).Place
	return gs.sought(p, func(file replica.Piece) []replica.Copy { return place.everywhere(r, file) })
}

// OnAnySegment is Everywhere as if the group had moved, since a restored catalog may not know that it has.
func (gs *Groups) OnAnySegment(r *replica.Roster, p replica.Piece) replica.Piece {
	place := gs.Find(p).Place
	place.Former = cmp.Or(place.Former, &place.Homes)
	return gs.sought(p, func(file replica.Piece) []replica.Copy { return place.everywhere(r, file) })
}

func (p Place) everywhere(r *replica.Roster, file replica.Piece) []replica.Copy {
	all := p.anywhere(file)
	known := all
	if p.Former != nil {
		for node, n := range r.Nodes {
			for _, segment := range n.Segments {
				site := replica.Site{Segment: segment, Node: node}
				for _, c := range slices.Compact(SlotsOf(slices.Repeat([]replica.Site{site}, p.Homes.Len())...).copies(file)) {
					if !slices.Contains(known, c) {
						all = append(all, c)
					}
				}
			}
		}
	}
	for _, c := range all {
		if first := c.File.First(); first != c.File {
			all = append(all, replica.Copy{Site: c.Site, File: first})
		}
	}
	return all
}
