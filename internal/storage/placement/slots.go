package placement

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Slots is the site of each of a group's files of a piece, the primary first.
// Unlike a slice it is immutable, and can be compared with == and be a map's key.
type Slots struct{ packed string }

// siteBytes is the size of a site in Slots: its segment and its node, in 32 bits each.
const siteBytes = 8

// SlotsOf returns the slots with some sites.
func SlotsOf(sites ...replica.Site) Slots {
	packed := make([]byte, 0, 4*siteBytes)
	for _, site := range sites {
		packed = binary.LittleEndian.AppendUint32(packed, uint32(site.Segment))
		packed = binary.LittleEndian.AppendUint32(packed, uint32(site.Node))
	}
	return Slots{string(packed)}
}

// SitesOf returns the slots that have some copies.
func SitesOf(copies []replica.Copy) Slots {
	sites := make([]replica.Site, 0, 4)
	for _, c := range copies {
		sites = append(sites, c.Site)
	}
	return SlotsOf(sites...)
}

// Len counts the slots.
func (s Slots) Len() int { return len(s.packed) / siteBytes }

// At returns the site in a slot.
func (s Slots) At(slot int) replica.Site {
	word := binary.LittleEndian.Uint64([]byte(s.packed[slot*siteBytes:][:siteBytes]))
	return replica.Site{Segment: int(int32(word)), Node: int(int32(word >> 32))}
}

// All yields each slot and its site.
func (s Slots) All() iter.Seq2[int, replica.Site] {
	return func(yield func(int, replica.Site) bool) {
		for slot := range s.Len() {
			if !yield(slot, s.At(slot)) {
				return
			}
		}
	}
}

// Sites returns the sites in a new slice.
func (s Slots) Sites() []replica.Site {
	sites := make([]replica.Site, s.Len())
	for slot := range sites {
		sites[slot] = s.At(slot)
	}
	return sites
}

// Nodes returns the node of each site.
func (s Slots) Nodes() []int {
	nodes := make([]int, s.Len())
	for slot := range nodes {
		nodes[slot] = s.At(slot).Node
	}
	return nodes
}

// With returns the slots with another site in one.
func (s Slots) With(slot int, site replica.Site) Slots {
	return Slots{s.packed[:slot*siteBytes] + SlotsOf(site).packed + s.packed[(slot+1)*siteBytes:]}
}

// Without returns all the slots but one.
func (s Slots) Without(slot int) Slots {
	return Slots{s.packed[:slot*siteBytes] + s.packed[(slot+1)*siteBytes:]}
}

// And returns the slots, and then some others.
func (s Slots) And(o Slots) Slots { return Slots{s.packed + o.packed} }

// Cut returns the first n slots, and the rest.
func (s Slots) Cut(n int) (first, rest Slots) {
	return Slots{s.packed[:n*siteBytes]}, Slots{s.packed[n*siteBytes:]}
}

// Where returns the slots whose sites pass a test.
func (s Slots) Where(test func(replica.Site) bool) (slots []int) {
	for slot, site := range s.All() {
		if test(site) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// Any reports whether some site passes a test.
func (s Slots) Any(test func(replica.Site) bool) bool {
	for _, site := range s.All() {
		if test(site) {
			return true
		}
	}
	return false
}

// Has reports whether a site is in some slot.
func (s Slots) Has(site replica.Site) bool {
	return s.Any(func(other replica.Site) bool { return other == site })
}

// HasNode reports whether some site is on a node.
func (s Slots) HasNode(node int) bool {
	return s.Any(func(site replica.Site) bool { return site.Node == node })
}

// admits reports whether a node may take one slot. All the nodes must differ, the first two
// be apart, and the node be near no more of the others than the one that it replaces.
func (s Slots) admits(slot, node int, apart func(a, b int) bool) bool {
	nearer := 0
	for other, site := range s.All() {
		if other == slot {
			continue
		}
		if !apart(node, site.Node) {
			if nearer++; node == site.Node || max(slot, other) < replica.Copies {
				return false
			}
		}
		if !apart(s.At(slot).Node, site.Node) {
			nearer--
		}
	}
	return nearer <= 0
}

// compare keeps together the slots on the same nodes, over which a recording's run is dealt.
func (s Slots) compare(o Slots) int {
	bySegment := func(a, b replica.Site) int { return a.Segment - b.Segment }
	return cmp.Or(slices.Compare(s.Nodes(), o.Nodes()), slices.CompareFunc(s.Sites(), o.Sites(), bySegment))
}

// copies returns a piece's files in the slots. A copy keeps its name wherever it goes.
func (s Slots) copies(piece replica.Piece) []replica.Copy {
	if piece.Stripe != nil {
		return []replica.Copy{{Site: s.At(piece.Role), File: piece.Copies[0].File}}
	}
	copies := make([]replica.Copy, s.Len())
	for slot, site := range s.All() {
		copies[slot] = replica.Copy{Site: site, File: piece.Copies[slot].File}
	}
	return copies
}

// furtherCopies returns a piece's files on some further homes. They have the name of its first copy.
func (s Slots) furtherCopies(piece replica.Piece) (copies []replica.Copy) {
	for _, site := range s.All() {
		copies = append(copies, replica.Copy{Site: site, File: piece.Copies[0].File})
	}
	return copies
}

// String gives each site as NODE.SEGMENT, with hyphens between.
func (s Slots) String() string {
	texts := make([]string, s.Len())
	for slot, site := range s.All() {
		texts[slot] = strconv.Itoa(site.Node) + "." + strconv.Itoa(site.Segment)
	}
	return strings.Join(texts, "-")
}

// parseSlots reverses String.
func parseSlots(text string) (Slots, error) {
	var sites []replica.Site
	for field := range strings.SplitSeq(text, "-") {
		before, after, _ := strings.Cut(field, ".")
		node, badNode := strconv.Atoi(before)
		segment, badSegment := strconv.Atoi(after)
		if err := cmp.Or(badNode, badSegment); err != nil {
			return Slots{}, err
		}
		sites = append(sites, replica.Site{Segment: segment, Node: node})
	}
	return SlotsOf(sites...), nil
}

// MarshalJSON gives a list of sites.
func (s Slots) MarshalJSON() ([]byte, error) { return json.Marshal(s.Sites()) }

// UnmarshalJSON reverses MarshalJSON.
func (s *Slots) UnmarshalJSON(data []byte) error {
	var sites []replica.Site
	err := json.Unmarshal(data, &sites)
	*s = SlotsOf(sites...)
	return err
}
