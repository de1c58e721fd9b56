package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Rehome returns the goal of a group of stripes with other sites, but for some, in as many of some slots as can have one.
// Those that can't be read go first. A slot for which there is none goes back to its home, if it can.
//
// Invariant: the sites stay on different nodes. A rack gets more than the group can lose only if no other has a node for it,
// and a file that can still be read waits for such a node, if the cluster has one in use.
func (h Housed) Rehome(r *replica.Roster, view View, slots []int, not []replica.Site) Slots {
	const (
		unsound = 1 << iota
		wasHome
		maintained
		flapping
		overfull
		barred
	)
	homes, goal, racks := h.Place.Homes, h.Place.Goal(), RacksFor(r, h.Group.Code())
	isOut := func(slot int) bool { return view.Out(homes.At(slot)) }
	urgent := slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return !isOut(slot) })
	for _, slot := range append(urgent, slices.DeleteFunc(slices.Clone(slots), isOut)...) {
		others := goal.Without(slot)
		best, least, soonest := homes.At(slot), barred, math.Inf(1)
		waits := view.Unfit(best) && !isOut(slot) && !racks.crowdedAt(h.Group, homes, best) && RoomInUse(r).Holds(h.Group.Code())
		for _, site := range r.Sites {
			if others.HasNode(site.Node) || site == goal.At(slot) || slices.Contains(not, site) {
				continue
			}
			f := view(site)
			if h.Bars(view, slot, site) || f.Out() || f.Full || f.Maintained && h.Group.Margin(goal.With(slot, site), view.Maintained) < 0 {
				continue
			}
			cost := onlyIf(f.Unsound, unsound) | onlyIf(homes.Without(slot).HasNode(site.Node), wasHome) | onlyIf(f.Maintained, maintained) |
				onlyIf(f.Unfit, flapping) | onlyIf(others.inRackOf(racks, site.Node) >= h.Group.Code().M, overfull)
			if waits && cost&overfull != 0 {
				continue
			}
			draw := rand.ExpFloat64() / r.Share(site.Segment) // the least falls to each site in proportion to its share
			if cmp.Or(cost-least, cmp.Compare(draw, soonest)) < 0 {
				best, least, soonest = site, cost, draw
			}
		}
		if !others.HasNode(best.Node) {
			goal = goal.With(slot, best)
		}
	}
	return goal
}

func onlyIf(set bool, n int) int {
	if set {
		return n
	}
	return 0
}

// MayMakeWay reports whether a group may go from one of its homes to a site, only to leave its room to another. It must be in good order, and stay as safe.
func (h Housed) MayMakeWay(r *replica.Roster, view View, home, to replica.Site) bool {
	homes := h.Place.Homes
	slot := slices.Index(homes.Sites(), home)
	return slot >= 0 && h.Place.Next == nil && !homes.Any(view.Unfit) && !homes.Any(view.Out) && !homes.HasNode(to.Node) && !h.Group.Crowds(r, homes.With(slot, to), slot)
}
