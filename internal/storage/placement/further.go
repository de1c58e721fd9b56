package placement

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// FurtherHomes is how many copies a page, or a row that was placed by hand, gains after it has been committed.
const FurtherHomes = 1

// ByHand reports whether a version is a recording whose placement somebody chose. Its rows get further copies.
func ByHand(sig *api.Signal) bool {
	return sig.Made == nil && (sig.Key == api.ByScan || sig.Key == api.ByStream || len(sig.OnSegments) > 0 || sig.Mirrors == api.Paired)
}

// Appoint returns the n further homes that a group on some homes should have, given those that it has.
//
// Invariant: they are fit or are awaited with their rack, and are on other nodes than the homes and each other. There are fewer only if too few nodes
// can take one. One that it has gives way only to a site with room to spare in a rack that has no copy, so appointing again changes nothing.
// A site that only flaps is taken if there is no other: nothing counts on a further copy, and one there is better than none.
// Among equals a hash of the homes decides. So all nodes agree, and the pieces that share their homes also share a group.
func Appoint(r *replica.Roster, view View, homes, has Slots, n int) Slots {
	const (
		inRack = 1 << iota
		tight
		flapping
		barred
	)
	taken := homes
	for range n {
		cost := func(site replica.Site) (c int) {
			if taken.Any(func(other replica.Site) bool { return r.SameRack(other.Node, site.Node) }) {
				c |= inRack
			}
			if (r.Tight[site.Segment] || !r.Sound(site)) && !has.Has(site) {
				c |= tight
			}
			if view(site).OnlyFlaps {
				c |= flapping
			}
			return c
		}
		best, least, lowest := replica.Site{}, barred, uint64(0)
		for _, site := range r.Sites {
			c, draw := cost(site), xxh3.HashStringSeed(homes.packed, uint64(site.Segment))
			if has.Has(site) {
				draw = 0
			}
			if c > least || c == least && draw >= lowest || taken.HasNode(site.Node) {
				continue
			}
			if f := view(site); has.Has(site) && !view.GivenUp(site) || (!f.Unfit || f.OnlyFlaps) && !f.Full && !f.Away {
				best, least, lowest = site, c, draw
			}
		}
		if least < barred {
			taken = taken.And(SlotsOf(best))
		}
	}
	_, further := taken.Cut(homes.Len())
	return further
}

// Lead reports whether a site is the first of a group's homes, and then of its further homes, that is not out. That one speaks for the group.
func (p Place) Lead(site replica.Site, view View) bool {
	sites := slices.DeleteFunc(p.Homes.And(p.Further).Sites(), view.Out)
	return len(sites) > 0 && sites[0] == site
}
