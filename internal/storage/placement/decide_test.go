package placement

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// firstStep is Decide for a group whose racks are not crowded.
func firstStep(t *rapid.T, s Shard, view View) Verb {
	a, err := Decide(s, view, Facts{Parted: &s.Place.Homes})
	if err != nil {
		t.Fatal(err)
	}
	return a.Do
}

func TestEveryStepKeepsItsInvariant(t *testing.T) {
	seen := map[Verb]bool{}
	rapid.Check(t, func(t *rapid.T) {
		h, view, compared := drawHoused(t), drawView(t), rapid.Bool().Draw(t, "compared")
		homes, goal := h.Place.Homes, h.Place.Goal()
		settled := h.Place.Next == nil && !homes.Any(view.Unfit)
		needy := homes.Any(func(home replica.Site) bool { return view.Spent(home) || view(home).Full })
		unfillable := func(site replica.Site) bool { return !homes.Has(site) && (view(site).Full || view(site).Stopped) }
		for _, here := range append(homes.Sites(), anySite.Draw(t, "here")) {
			whole := settled && hasFullMargin(h, view) && !view(here).Failed
			step, belongs := firstStep(t, Shard{h, here, compared}, view), homes.And(h.Place.Further).Has(here)
			if seen[step] = true; !map[Verb]bool{
				Rest:           whole && belongs && compared,
				Compare:        !compared && whole && belongs,
				CompareInReach: !compared && !whole && h.Group.K > 0 && settled && homes.Has(here) && !view(here).Failed,
				HandOver:       !belongs && (whole || h.Group.K > 0 && settled && !view(here).Failed && h.Group.Margin(homes, view.Out) > max(0, h.Group.Code().M-h.Group.K)),
				Wait:           settled && !whole,
				Push:           h.Place.Next != nil && !goal.Any(view.Spent) && (needy || !goal.Any(view.Unfit)) && !goal.Any(unfillable),
				AskReplaced:    !settled,
			}[step] {
				t.Fatalf("%v is to %s", here, step)
			}
		}
	})
	if delete(seen, CompareInReach); len(seen) != 6 { // the pairs of troubles cover that rare one
		t.Errorf("only steps %v were drawn", seen)
	}
}

func hasFullMargin(h Housed, view View) bool {
	return h.Group.Margin(h.Place.Homes, view.Out) == h.Place.Homes.Len()-h.Group.Needs()
}

func TestTheStepsBringAnyGroupToFitHomes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, view, here := drawHoused(t), drawView(t), anySite.Draw(t, "here")
		moves := 1
		if h.Place.Goal().Any(func(site replica.Site) bool { return view(site).OnlyFlaps }) {
			moves++ // it may be emptied only after the homes that must be
		}
		for range moves {
			if firstStep(t, Shard{h, here, true}, view) == AskReplaced {
				goal := h.Place.Goal()
				for _, slot := range h.Unwanted(view) {
					if site := goal.At(slot); h.Place.Homes.Has(site) && !view.Unfit(site) {
						t.Fatalf("the fit home %v is to be replaced", site)
					}
					goal = goal.With(slot, replica.Site{Segment: 100 + slot, Node: 100 + slot})
				}
				h.Place.Next = &goal
			}
			if firstStep(t, Shard{h, here, true}, view) == Push {
				h.Place = h.Place.MovedTo(*h.Place.Next)
			}
		}
		if h.Place.Next != nil || h.Place.Homes.Any(view.Unfit) || slices.Contains([]Verb{AskReplaced, Push}, firstStep(t, Shard{h, here, true}, view)) {
			t.Fatalf("after %d moves the group is at %+v", moves, h.Place)
		}
	})
}

// troubles is every way in which a site can be out of order, and none.
var troubles = map[string]Fitness{
	"fit": {}, "away": {Away: true}, "lost": {Away: true, Unfit: true}, "draining": {Unfit: true}, "flapping": {Unfit: true, OnlyFlaps: true, Unsound: true},
	"failed": {Unfit: true, Failed: true}, "full": {Full: true}, "slow": {Unsound: true},
	"maintained": {Maintained: true}, "stopped": {Maintained: true, Stopped: true, Away: true},
	"lost with others": {Away: true, Unfit: true, Absence: replica.WithOthers}, "lost with its rack": {Away: true, Unfit: true, Absence: replica.WithRack},
}

func onNode(node int) replica.Site { return replica.Site{Segment: node, Node: node} }

// The parts that a site can play in housedCases. Each is the number of its node.
const (
	firstHome, secondHome = 0, 1
	furtherHome, newHome  = 20, 21
	stray, firstUnused    = 22, 30
)

// housedCases returns groups of copies and of stripes: at rest, on the move from their second home, and on a provisional move.
func housedCases() (all []Housed) {
	for _, code := range []Code{{0, 2}, {4, 2}, {9, 3}} {
		var homes Slots
		for node := range code.K + code.M {
			homes = homes.And(SlotsOf(onNode(node)))
		}
		g, further, next := Group{First: homes, K: code.K}, SlotsOf(onNode(furtherHome)), homes.With(secondHome, onNode(newHome))
		all = append(all, Housed{g, Place{Homes: homes}}, Housed{g, Place{Homes: homes, Further: further}},
			Housed{g, Place{Homes: homes, Next: &next}}, Housed{g, Place{Homes: homes, Further: further, Next: &next, Provisional: true}})
	}
	return all
}

// explore visits each action that Decide can come to, whatever the answers to its questions and however a push ends.
func explore(t *testing.T, s Shard, view View, f Facts, visit func(Action, Facts)) {
	a, err := Decide(s, view, f)
	if err != nil {
		t.Fatal(err)
	}
	var answers []Facts
	answer := func(unknown bool, set func(*Facts)) {
		if !unknown {
			t.Fatalf("%+v is to %s again", s, a.Do)
		}
		answers = append(answers, f)
		set(&answers[len(answers)-1])
	}
	for _, yes := range []bool{false, true} {
		goal := s.Place.Goal()
		switch a.Do {
		case AskHomesWhole:
			answer(f.HomesWhole == nil, func(f *Facts) { f.HomesWhole = &yes })
		case AskMarginShown:
			answer(f.MarginShown == nil, func(f *Facts) { f.MarginShown = &yes })
		case AskReplaced:
			for _, slot := range s.Unwanted(view)[:onlyIf(yes, len(s.Unwanted(view)))] {
				goal = goal.With(slot, onNode(firstUnused+slot))
			}
			answer(f.Replaced == nil, func(f *Facts) { f.Replaced = &goal })
		case AskParted:
			goal = goal.With(secondHome, onNode(secondHome+onlyIf(yes, firstUnused)))
			answer(f.Parted == nil, func(f *Facts) { f.Parted = &goal })
		case Push:
			answer(f.PushHeld == "", func(f *Facts) { f.PushHeld = map[bool]Cause{false: OtherPusher, true: NoRoom}[yes] })
		}
	}
	if answers == nil || a.Do == Push {
		visit(a, f)
	}
	for _, f := range answers {
		explore(t, s, view, f, visit)
	}
}

// mayTake states, apart from Decide, when each action is allowed.
func mayTake(s Shard, view View, a Action, f Facts) bool {
	p, homes := s.Place, s.Place.Homes
	settled, out := p.Next == nil && !homes.Any(view.Unfit), homes.Any(view.Out)
	switch goal := a.Place.Goal(); a.Do {
	case Rest:
		return settled && !out && s.Compared && homes.And(p.Further).Has(s.Site)
	case Wait: // never instead of beginning a repair
		return f.PushHeld == OtherPusher || settled && (out || view(s.Site).Failed)
	case Compare:
		return settled && !out && !s.Compared && homes.And(p.Further).Has(s.Site)
	case CompareInReach:
		return out && (a.Why != RackOut || *f.MarginShown && s.MayLoseAnother(view)) && (a.Why != HomeOut || settled)
	case HandOver:
		return settled && !homes.And(p.Further).Has(s.Site) && (!out || s.Group.K > 0 && s.Group.Margin(homes, view.Out) >= replica.LeastMargin)
	case Push:
		return p.Next != nil && !p.Next.Any(func(site replica.Site) bool {
			return !homes.Has(site) && (view.Spent(site) || view(site).Full || view(site).Stopped)
		})
	case Stay:
		return !settled && (f.PushHeld == NoRoom || *f.Replaced == p.Goal()) && a.DropsSurplus == (!homes.Has(s.Site) && !p.Goal().Has(s.Site))
	case SetGoal: // it changes no home, and calls a move off only if all the homes are back
		calledOff := goal == homes && p.Provisional && !out && !homes.Any(view.Unfit) && (s.Group.K == 0 || *f.HomesWhole)
		return a.Place.Homes == homes && goal != p.Goal() && !goal.Any(view.Spent) && (goal != homes || calledOff)
	}
	return false
}

func TestEveryPairOfTroublesHasASafeStep(t *testing.T) {
	parts, seen := []int{firstHome, secondHome, furtherHome, newHome, stray}, map[string]int{}
	try := func(named string, view View) {
		for _, h := range housedCases() {
			for _, here := range parts {
				for _, compared := range []bool{false, true} {
					s := Shard{h, onNode(here), compared}
					explore(t, s, view, Facts{}, func(a Action, f Facts) {
						if seen[fmt.Sprint(a.Do, "/", a.Why)]++; !mayTake(s, view, a, f) || s.IsIdle(view) != (f.PushHeld == "" && (a.Do == Rest || a.Do == Wait)) {
							t.Fatalf("with %s, node %d of %s at %+v is to %s (%s)", named, here, h.Group, h.Place, a.Do, a.Why)
						}
					})
				}
			}
		}
	}
	for i, one := range parts {
		for _, other := range parts[:i] {
			for first := range troubles {
				for second := range troubles {
					all := map[int]Fitness{one: troubles[first], other: troubles[second]}
					try(fmt.Sprintf("node %d %s and node %d %s", one, first, other, second), func(site replica.Site) Fitness { return all[site.Node] })
				}
			}
		}
	}
	if len(seen) != 13 {
		t.Errorf("only these steps were taken: %v", seen)
	}
}

func TestAGoalWithTwoHomesOnOneNodeIsRefused(t *testing.T) {
	s := Shard{Housed: housedCases()[0]}
	lost := func(site replica.Site) Fitness { return Fitness{Unfit: site.Node == secondHome} }
	goal := s.Place.Homes.With(secondHome, replica.Site{Segment: firstUnused, Node: firstHome})
	if a, err := Decide(s, lost, Facts{Replaced: &goal}); err == nil || a.Do != "" {
		t.Errorf("it is to %s", a.Do)
	}
}

func TestPausesGrowUntilATryIsDone(t *testing.T) {
	for out, longest := range map[Outcome]int{{Wait: HomeOut}: LongestPause, {Wait: Deleting, Stuck: MakingWay}: LongestPause, {Stuck: NoRoom}: LongestPause, {Stuck: MakingWay}: 3, {Unreadable: 1}: LongestPause} {
		var tries Tries
		for n := 1; n < 20; n++ {
			var pause int
			if tries, pause = tries.After(out); pause != min(n, longest) || tries.KeepsFailing() != (out.Wait == "" && n >= 3) {
				t.Fatalf("after %d tries that end in %q it pauses for %d, with %+v", n, out, pause, tries)
			}
		}
		if tries, pause := tries.After(Outcome{}); pause != 0 || tries.Failures != 0 {
			t.Errorf("once it is done it pauses for %d, with %+v", pause, tries)
		}
	}
}
