package placement

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// This file decides every step of a repair. It does no I/O: package repair finds the facts and carries out the actions.

// Shard is one site's files of a group.
type Shard struct {
	Housed
	Site replica.Site
	// Compared says that the homes were found to have those files, and that nothing since could have cost them any.
	Compared bool
}

// Facts are what takes calls to other nodes, or a random draw, to find out. Each is unset until Decide has asked for it.
type Facts struct {
	// HomesWhole says that no home has fewer files than another.
	HomesWhole *bool
	// MarginShown says that any further homes on which the group's margin depends have all its files.
	MarginShown *bool
	// Replaced is the goal with other sites in the Unwanted slots, or the same goal if there are none.
	Replaced *Slots
	// Parted is the homes with one moved out of a crowded rack, or the same homes if none need be or can be.
	Parted *Slots
	// PushHeld is why the Push that was just tried could not end the move.
	PushHeld Cause
}

// Verb is the kind of an Action.
type Verb string

// The verbs. After one of the first four, the caller sets that field of the Facts and decides again.
const (
	AskHomesWhole  Verb = "ask whether the homes are whole"
	AskMarginShown Verb = "ask whether the margin is shown"
	AskReplaced    Verb = "ask for replacements"
	AskParted      Verb = "ask for another rack"

	// Rest and Wait do nothing.
	Rest Verb = "rest"
	Wait Verb = "wait"
	// SetGoal begins, redirects or calls off a move.
	SetGoal Verb = "set the goal"
	// Push copies the shard to the group's new homes, and ends the move if no other home has yet to.
	Push Verb = "push"
	// Compare copies to the other homes whatever they lack. CompareInReach does so for those that are not out, and then waits.
	Compare        Verb = "compare"
	CompareInReach Verb = "compare in reach"
	// Stay is for a group that should move but has nowhere to go. It looks for room, and compares the homes meanwhile.
	Stay Verb = "stay"
	// HandOver deletes each file that the homes show they have.
	HandOver Verb = "hand over"
)

// Action is a shard's next step.
type Action struct {
	Do Verb
	// Why is the cause of a Wait, a CompareInReach or a Stay.
	Why Cause
	// Place is what a SetGoal is to commit.
	Place Place
	// DropsSurplus lets a Stay delete the files that have two sound copies elsewhere.
	DropsSurplus bool
}

// Decide returns a shard's next step, or an error if that would break one of these invariants:
//
//  1. Nothing is deleted from a home, or from a site that is to be one.
//  2. The sites of a new goal are on different nodes, unless the group's were not.
//  3. Every wait names its cause.
func Decide(s Shard, view View, f Facts) (Action, error) {
	a := s.decide(view, f)
	broken := ""
	switch p := s.Place; {
	case (a.Do == HandOver || a.DropsSurplus) && !p.IsStray(s.Site):
		broken = "deletes from a home"
	case a.Do == SetGoal && a.Place.Goal().sharesNode() && !p.Homes.sharesNode() && !p.Goal().sharesNode():
		broken = "puts two homes on one node"
	case (a.Do == Wait || a.Do == CompareInReach || a.Do == Stay) && a.Why == "":
		broken = "waits without a cause"
	default:
		return a, nil
	}
	return Action{}, errs.Internal.Errorf("the next step for group %s on segment %d, %q, %s", s.Group, s.Site.Segment, a.Do, broken)
}

// IsIdle reports whether a shard has nothing to do until its group's place or some site's fitness changes. That takes no facts.
func (s Shard) IsIdle(view View) bool {
	do := s.decide(view, Facts{}).Do
	return do == Rest || do == Wait
}

// MayYield reports whether a shard could be handed over for the sake of its room: it is on no home, and the homes are in good order.
func (s Shard) MayYield(view View) bool {
	s.Compared = true
	do := s.decide(view, Facts{Parted: &s.Place.Homes}).Do
	return !s.Place.Homes.Has(s.Site) && (do == Rest || do == HandOver)
}

// IsStray reports whether a site neither is one of a group's homes nor is to be.
func (p Place) IsStray(site replica.Site) bool { return !p.Homes.Has(site) && !p.Goal().Has(site) }

func (s Shard) decide(view View, f Facts) Action {
	if f.PushHeld != "" {
		return s.whilePushIsHeld(view, f.PushHeld)
	}
	// A move of stripes goes on if a home has come back without its files: one node would take far longer to decode them all than the cluster does.
	if s.Place.Needless(view) {
		if s.Group.K > 0 && f.HomesWhole == nil {
			return Action{Do: AskHomesWhole}
		} else if s.Group.K == 0 || *f.HomesWhole {
			return s.sendTo(s.Place.Homes)
		}
	}
	switch {
	case len(s.Unwanted(view)) > 0:
		return s.rehouse(view, f)
	case s.Place.Next != nil:
		return Action{Do: Push}
	case view(s.Site).Failed:
		return Action{Do: Wait, Why: DiskFailed}
	case s.Place.Homes.Any(view.Out):
		return s.whileHomeIsOut(view)
	}
	return s.atRest(f)
}

// rehouse decides for a group whose goal has Unwanted slots.
func (s Shard) rehouse(view View, f Facts) Action {
	switch mayAwait := s.MayAwaitRack(view); {
	case mayAwait && f.MarginShown == nil:
		return Action{Do: AskMarginShown}
	case mayAwait && *f.MarginShown:
		return Action{Do: CompareInReach, Why: RackOut}
	case f.Replaced == nil:
		return Action{Do: AskReplaced}
	case *f.Replaced != s.Place.Goal():
		return Action{Do: SetGoal, Place: s.Rehoused(*f.Replaced, view)}
	case s.MayMoveInPart(view):
		return Action{Do: Push}
	}
	return s.stay(NoNode)
}

// whilePushIsHeld decides for a move that can't end yet. A home may be away for hours, and a move fills only the slots that change, so the rest are compared meanwhile.
func (s Shard) whilePushIsHeld(view View, why Cause) Action {
	switch {
	case why == NoRoom:
		return s.stay(why)
	case s.Place.Homes.Any(func(home replica.Site) bool { return view.Out(home) && !view.Unfit(home) }):
		return Action{Do: CompareInReach, Why: why}
	}
	return Action{Do: Wait, Why: why}
}

// whileHomeIsOut decides for a group that is not to move, though a home can't be read. Only the homes of stripes can mend each other meanwhile.
func (s Shard) whileHomeIsOut(view View) Action {
	switch {
	case s.Group.K > 0 && s.Place.Homes.Has(s.Site) && !s.Compared:
		return Action{Do: CompareInReach, Why: HomeOut}
	case !s.belongs() && s.MayDoWithout(view.Out):
		return Action{Do: HandOver}
	}
	return Action{Do: Wait, Why: HomeOut}
}

// atRest decides for a group whose homes are all fit and within reach.
func (s Shard) atRest(f Facts) Action {
	switch {
	case s.belongs() && s.Compared:
		return Action{Do: Rest}
	case f.Parted == nil:
		return Action{Do: AskParted}
	case *f.Parted != s.Place.Homes:
		return s.sendTo(*f.Parted)
	case s.belongs():
		return Action{Do: Compare}
	}
	return Action{Do: HandOver}
}

// belongs reports whether the shard is on a home, or on a further one.
func (s Shard) belongs() bool { return s.Place.Homes.Has(s.Site) || s.Place.Further.Has(s.Site) }

func (s Shard) sendTo(goal Slots) Action {
	s.Place.Next = &goal
	return Action{Do: SetGoal, Place: s.Place}
}

func (s Shard) stay(why Cause) Action {
	return Action{Do: Stay, Why: why, DropsSurplus: s.Place.IsStray(s.Site)}
}

// sharesNode reports whether two of the sites are on one node.
func (s Slots) sharesNode() bool {
	return len(slices.Compact(slices.Sorted(slices.Values(s.Nodes())))) < s.Len()
}
