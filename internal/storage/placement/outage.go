package placement

import (
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// This file has the decisions about how urgent a rebuild is. They choose when and where files are copied, never whether they are safe.

// GivenUp reports whether a site is unfit, and is not one of a rack that is expected back.
func (v View) GivenUp(site replica.Site) bool { return v(site).unfitBeyond(replica.WithRack) }

// unfitBeyond reports whether a site is unfit, and some absence does not explain that.
func (f Fitness) unfitBeyond(least replica.Absence) bool {
	return f.Unfit && (f.Failed || f.Absence < least)
}

// unfitOnlyBy reports whether some homes are unfit, and an absence explains each.
func (p Place) unfitOnlyBy(least replica.Absence, view View) bool {
	return p.Homes.Any(view.Unfit) && !p.Homes.Any(func(home replica.Site) bool { return view(home).unfitBeyond(least) })
}

// InOutage reports whether a group has to move only because several nodes are away together. They will probably
// return, and the rest may be unable to hold what they have. So unless it has a last copy, its move must leave the room that jobs and ingests need.
func (p Place) InOutage(view View) bool { return p.unfitOnlyBy(replica.WithOthers, view) }

// InRackOutage is InOutage for a rack that is expected back.
func (p Place) InRackOutage(view View) bool { return p.unfitOnlyBy(replica.WithRack, view) }

// Rehoused returns the place with a goal that has other sites in the Unwanted slots.
// A stripe's rebuild reads K times what it writes, so that is provisional even if only one node is away.
func (h Housed) Rehoused(goal Slots, view View) Place {
	p := h.Place
	p.Provisional, p.Next = p.Provisional || p.Next == nil && (p.InOutage(view) || h.Group.K > 0), &goal
	return p
}

// Needless reports whether a move was begun in an outage, from which all the homes have returned.
func (p Place) Needless(view View) bool {
	return p.Provisional && p.Goal() != p.Homes && !p.Homes.Any(view.Unfit) && !p.Homes.Any(view.Out)
}

// MayAwaitRack reports whether a group's rebuild can be put off, if its further homes show that they have all its files.
//
// Invariant: a group that waits could lose one more node.
func (h Housed) MayAwaitRack(view View) bool {
	p := h.Place
	return p.Next == nil && p.InRackOutage(view) &&
		h.Group.Margin(p.Homes.And(p.Further), func(site replica.Site) bool { return view.Out(site) || view.Unfit(site) }) >= replica.LeastMargin
}

// MayLoseAnother reports whether a group could lose one more node, if its further homes have all its files.
func (h Housed) MayLoseAnother(view View) bool {
	return h.Group.Margin(h.Place.Homes.And(h.Place.Further), view.Out) >= replica.LeastMargin
}

// Laggards returns the slots in which a group that has to move is being copied to a site that is not sound.
func (p Place) Laggards(view View) []int {
	if !p.Homes.Any(view.Unfit) {
		return nil
	}
	return p.Goal().Where(func(site replica.Site) bool { return !p.Homes.Has(site) && view(site).Unsound })
}
