package placement

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Dealt is a stripe that is yet to be written.
type Dealt struct {
	Homes Slots
	// Pieces has the index of the piece for each of the K first homes, or Nowhere for a filler.
	Pieces []int
}

// Lap returns how many of a recording's pieces to deal at once: about as many as its runs take to go round the nodes, in whole stripes.
func Lap(nodes int, pieces int64, code Code) int {
	laps := (pieces-1)/int64(mostRun*nodes) + 1
	return int(((pieces-1)/laps/int64(code.K) + 1) * int64(code.K))
}

// Deal puts pieces into the groups of a table. For each it is given the sites where it may stay, the best first. It gives each
// stripe the group whose homes have most of the pieces that are left, so few need copying, and fewer leave their runs.
//
// Invariant: each piece is in one stripe, and the stripes are as few as can hold them.
func Deal(r *replica.Roster, code Code, table []Slots, pieces []Slots, seed uint64) (stripes []Dealt) {
	d := newDealer(pieces)
	places, groups, placed := segmentPlaces(r), make([][]replica.Site, len(table)), make([][]int, len(table))
	for i, j := range rand.New(rand.NewPCG(seed, 0)).Perm(len(table)) {
		groups[i] = table[j].Sites()
		for _, site := range groups[i] {
			placed[i] = append(placed[i], places[site.Segment])
		}
	}
	asData, asParity, parities := make([]float64, len(places)), make([]float64, len(places)), map[int]int{}
	for left := len(pieces); left > 0; left -= code.K {
		for _, site := range r.Sites {
			// Parity goes round the nodes, and keeps off the disks that are short of room or slow.
			place := places[site.Segment]
			asData[place], asParity[place] = d.worth(site), 2*r.Share(site.Segment)-float64(parities[site.Node])/mostRun
			if !r.Sound(site) {
				asParity[place]--
			}
		}
		var best []replica.Site
		most := math.Inf(-1)
		for i, homes := range groups {
			var worth float64
			for _, place := range placed[i][:code.K] {
				worth += asData[place]
			}
			for _, place := range placed[i][code.K:] {
				worth += asParity[place]
			}
			if worth > most {
				best, most = homes, worth
			}
		}
		stripe := Dealt{SlotsOf(best...), make([]int, code.K)}
		for role, site := range best[:code.K] {
			stripe.Pieces[role] = d.take(d.onSite[0][site], d.onNode[0][site.Node])
		}
		for _, site := range best[code.K:] {
			parities[site.Node]++
		}
		stripes = append(stripes, stripe)
	}
	// What is left fills the empty roles: first where it has another copy, and then anywhere.
	fill := func(candidates func(replica.Site) int) {
		for _, stripe := range stripes {
			for role, piece := range stripe.Pieces {
				if piece == Nowhere {
					stripe.Pieces[role] = candidates(stripe.Homes.At(role))
				}
			}
		}
	}
	fill(func(site replica.Site) int { return d.take(d.onSite[1][site], d.onNode[1][site.Node]) })
	fill(func(replica.Site) int { return d.take(&d.all) })
	return stripes
}

// dealer knows which pieces are left, by the sites and nodes of their first copies, and then of their others.
type dealer struct {
	taken  []bool
	all    pile
	onSite [2]map[replica.Site]*pile
	onNode [2]map[int]*pile
	piles  [][]*pile // those that each piece is in
}

// pile is some pieces in order. Those that have been taken are dropped when they come to the top.
type pile struct {
	pieces []int
	left   int
}

func newDealer(pieces []Slots) *dealer {
	d := &dealer{taken: make([]bool, len(pieces)), onSite: [2]map[replica.Site]*pile{{}, {}}, onNode: [2]map[int]*pile{{}, {}}}
	for i, sites := range pieces {
		piles := []*pile{&d.all}
		for slot, site := range sites.All() {
			piles = append(piles, pileAt(d.onSite[min(slot, 1)], site), pileAt(d.onNode[min(slot, 1)], site.Node))
		}
		for _, p := range piles {
			p.pieces, p.left = append(p.pieces, i), p.left+1
		}
		d.piles = append(d.piles, piles)
	}
	return d
}

func pileAt[Key comparable](piles map[Key]*pile, key Key) *pile {
	if piles[key] == nil {
		piles[key] = &pile{}
	}
	return piles[key]
}

// worth returns how good a site is as the next stripe's home for a piece. The nodes with most left go first, so that all run out together.
func (d *dealer) worth(site replica.Site) float64 {
	const staysOnNode, staysOnDisk = 1, 0.25
	node, disk := d.onNode[0][site.Node], d.onSite[0][site]
	if node == nil || node.left == 0 {
		return 0
	}
	mean := float64(d.all.left) / float64(len(d.onNode[0]))
	worth := staysOnNode + float64(node.left)/(1+mean)
	if disk != nil && disk.left > 0 {
		worth += staysOnDisk
	}
	return worth
}

// take returns the first piece that is left in any of some piles, which may be nil, or else Nowhere.
func (d *dealer) take(piles ...*pile) int {
	for _, p := range piles {
		if p == nil || p.left == 0 {
			continue
		}
		p.pieces = p.pieces[slices.IndexFunc(p.pieces, func(piece int) bool { return !d.taken[piece] }):]
		piece := p.pieces[0]
		for _, in := range d.piles[piece] {
			in.left--
		}
		d.taken[piece] = true
		return piece
	}
	return Nowhere
}

// Rows yields each role that is no filler, and the index of its piece.
func (d Dealt) Rows(yield func(role, piece int) bool) {
	for role, piece := range d.Pieces {
		if piece != Nowhere && !yield(role, piece) {
			return
		}
	}
}
