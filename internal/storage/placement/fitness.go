package placement

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// This file says what the fitness of its sites means for a group: how safe it is, and which sites it must leave. It holds for any
// k+m homes of which k suffice. Two copies are 1+1.

// Margin returns how many more nodes a group on some homes may lose, whichever they are: those that have a home which
// is not in doubt, less the k that a read needs. Below zero, its pieces may be out of reach.
//
// Invariant: every home that is not in doubt has its file of every committed piece.
func (g Group) Margin(homes Slots, inDoubt func(replica.Site) bool) int {
	return replica.Margin(g.Needs(), homes.Sites(), func(slot int) bool { return !inDoubt(homes.At(slot)) })
}

// Fitness is what a node knows of a site. The zero value is one in good order.
type Fitness struct {
	// Unfit says that it should hold nothing: its disk has Failed, its node is lost, or it is being drained or has flapped too long.
	Unfit, Failed bool
	// OnlyFlaps says that it is up, and is Unfit for no other reason than that it has flapped too long.
	OnlyFlaps bool
	// Away says that a call to its node is unlikely to be answered.
	Away bool
	Full bool
	// Maintained says that its node may be stopped at any moment, and Stopped that it has been.
	Maintained, Stopped bool
	// Unsound says that it is up, but slow or flapping.
	Unsound bool
	Absence replica.Absence
}

// Out reports whether the site's files can't be read now.
func (f Fitness) Out() bool { return f.Failed || f.Away }

// View gives the fitness of any site.
type View func(replica.Site) Fitness

// Out reports whether a site's files can't be read now.
func (v View) Out(site replica.Site) bool { return v(site).Out() }

// Unfit reports whether a site should hold nothing.
func (v View) Unfit(site replica.Site) bool { return v(site).Unfit }

// Spent reports whether a site is unfit for more than flapping.
func (v View) Spent(site replica.Site) bool {
	f := v(site)
	return f.Unfit && !f.OnlyFlaps
}

// Maintained reports whether a site's node may be stopped at any moment.
func (v View) Maintained(site replica.Site) bool { return v(site).Maintained }

// Bars reports whether a site is too unfit for one slot of a group's goal. One that only flaps is the last resort for a file that must move,
// and it keeps its own file until that has: a verdict on health may steer a copy, but never prevent one.
func (h Housed) Bars(view View, slot int, site replica.Site) bool {
	homes := h.Place.Homes
	switch f := view(site); {
	case !f.OnlyFlaps:
		return f.Unfit
	case homes.Has(site):
		return !homes.Any(view.Spent)
	}
	was := view(homes.At(slot))
	return was.OnlyFlaps || !was.Unfit && !was.Full
}

// Unwanted returns the slots of a group's goal that need another site. Each is barred, or is not yet a home and can't
// become one: it is full, or stopped, or too much of the goal is under maintenance.
func (h Housed) Unwanted(view View) (slots []int) {
	goal := h.Place.Goal()
	for slot, site := range goal.All() {
		f := view(site)
		if f.Unfit && h.Bars(view, slot, site) || !h.Place.Homes.Has(site) && (f.Full || f.Stopped || f.Maintained && h.Group.Margin(goal, view.Maintained) < 0) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// ToFill returns the slots of a group's goal that must have every file before its move ends. With whole copies that is all.
// With stripes it is those that change, so a move can end though another home is lost, and no node is left to take its place.
func (h Housed) ToFill() (slots []int) {
	for slot, site := range h.Place.Goal().All() {
		if h.Group.K == 0 || site != h.Place.Homes.At(slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// MayMoveInPart reports whether a group's move should go on, although no sites can be found for its Unwanted slots.
func (h Housed) MayMoveInPart(view View) bool {
	return h.Place.Next != nil && !slices.ContainsFunc(h.Unwanted(view), func(slot int) bool { return slices.Contains(h.ToFill(), slot) })
}

// MayDoWithout reports whether a group of stripes can go on with a move, and hand over, while some homes are out. The rest could lose
// another node, and are too many to have all missed a stripe that can be decoded.
func (h Housed) MayDoWithout(out func(replica.Site) bool) bool {
	margin := h.Group.Margin(h.Place.Homes, out)
	//guard:without-margin margin >= replica.LeastMargin => true
	//guard:without-witnesses h.Group.K+margin > h.Group.Code().M => true
	return h.Group.K > 0 && margin >= replica.LeastMargin && h.Group.K+margin > h.Group.Code().M
}
