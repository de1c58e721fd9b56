package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file takes one share through its steps. repairer.go decides when.

// failed returns the outcome of a try that ended with an error, or with none.
func failed(err error) placement.Outcome { return placement.Outcome{Err: err} }

// untilSettled repeats a try while it loses races, or changes the group's place.
func untilSettled(ctx context.Context, try func() placement.Outcome) (last placement.Outcome) {
	err := version.UntilSettled(ctx, func() error {
		last = try()
		return last.Err
	})
	last.Err = err
	return last
}

// repair takes a share's next step. It fails with ErrRaced when it has changed the group's place, as another step follows.
func (k *Keeper) repair(ctx context.Context, sh share, digest segment.Digest) placement.Outcome {
	s := k.versions
	place, err := s.PlaceOf(ctx, sh.group) // ErrSplit leaves the share in doubt, until its parts take over at the next tick
	if err != nil {
		return failed(err)
	}
	within, err := k.listOf(ctx, sh.group)
	if err != nil {
		return failed(err)
	}
	h, live, seen := placement.Housed{Group: sh.group, Place: place}, s.View(k.files.Roster()), map[replica.Site]placement.Fitness{}
	view := placement.View(func(site replica.Site) placement.Fitness {
		if _, ok := seen[site]; !ok {
			seen[site] = live(site)
		}
		return seen[site]
	})
	// Tests fail wherever placement.Decide, given the same facts, would choose otherwise.
	var facts placement.Facts
	shard := placement.Shard{Housed: h, Site: k.site(sh.segment)}
	chose := func(want placement.Action) {
		got, err := placement.Decide(shard, view, facts)
		if want.Why == "" {
			want.Why = got.Why
		}
		if testing.Testing() && (err != nil || !reflect.DeepEqual(got, want)) {
			panic(fmt.Sprintf("Decide chose %+v (%v), and not %+v, for %+v", got, err, want, shard))
		}
		if name := os.Getenv("CHOICES"); name != "" {
			f, _ := os.OpenFile(name, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
			fmt.Fprintln(f, got.Do, "/", got.Why, "/", got.DropsSurplus)
			f.Close()
		}
	}
	for _, shard.Compared = range []bool{true, false} {
		step := h.Next(shard.Site, view, shard.Compared)
		yields := !place.Homes.Has(shard.Site) && (step == placement.StepRest || step == placement.StepHandOver)
		if testing.Testing() && (shard.IsIdle(view) != (step == placement.StepRest || step == placement.StepWait) || shard.Compared && shard.MayYield(view) != yields) {
			panic(fmt.Sprintf("step %d does not fit %+v", step, shard))
		}
	}
	setPlace := func(next placement.Place) placement.Outcome {
		chose(placement.Action{Do: placement.SetGoal, Place: next})
		return failed(cmp.Or(s.SetPlace(ctx, sh.group, next), version.ErrRaced))
	}
	moveTo := func(goal placement.Slots) placement.Outcome {
		place.Next = &goal
		return setPlace(place)
	}
	compareInReach := func(why placement.Cause) placement.Outcome {
		chose(placement.Action{Do: placement.CompareInReach, Why: why})
		return cmp.Or(k.compareInReach(ctx, sh, place, digest), placement.Outcome{Wait: why})
	}
	stay := func(why placement.Cause) placement.Outcome {
		a := placement.Action{Do: placement.Stay, Why: why, DropsSurplus: place.IsStray(shard.Site)}
		chose(a)
		return k.stay(ctx, sh, place, digest, a)
	}
	if facts.HomesWhole = new(k.isNeedless(ctx, sh, place, view)); *facts.HomesWhole {
		return moveTo(place.Homes)
	}
	step := h.Next(k.site(sh.segment), view, false)
	switch step {
	case placement.StepRest, placement.StepWait:
		chose(placement.Action{Do: placement.Wait})
		return placement.Outcome{Wait: placement.HomeOut}
	case placement.StepRehouse:
		if facts.MarginShown = new(k.awaitsRack(ctx, h, view)); *facts.MarginShown {
			return compareInReach(placement.RackOut)
		}
		if goal, ok := s.ReplaceSites(h, h.Unwanted(view), replica.Target{Within: within}); ok && goal != place.Goal() {
			facts.Replaced = &goal
			return setPlace(h.Rehoused(goal, view))
		}
		if facts.Replaced = new(place.Goal()); !h.MayMoveInPart(view) {
			return stay(placement.NoNode)
		}
		fallthrough
	case placement.StepGive:
		chose(placement.Action{Do: placement.Push})
		if facts.PushHeld, err = k.finishMoveQuickly(ctx, sh, place); facts.PushHeld == "" {
			return failed(cmp.Or(err, version.ErrRaced))
		} else if facts.PushHeld == placement.NoRoom {
			return stay(placement.NoRoom)
		} else if place.Homes.Any(func(home replica.Site) bool { return view.Out(home) && !view.Unfit(home) }) {
			return compareInReach(facts.PushHeld)
		}
		chose(placement.Action{Do: placement.Wait})
		return placement.Outcome{Wait: facts.PushHeld}
	case placement.StepCompare, placement.StepHandOver:
		if out := place.Homes.Any(view.Out); out && step == placement.StepCompare {
			return compareInReach(placement.HomeOut)
		} else if goal, ok := s.PartRacks(h, within); ok && !out {
			facts.Parted = &goal
			return moveTo(goal)
		} else if facts.Parted = &goal; step == placement.StepCompare {
			chose(placement.Action{Do: placement.Compare})
			if out := k.compare(ctx, sh, place, digest); !out.Done() {
				return out
			}
			return k.shed(ctx, sh, place)
		}
	}
	chose(placement.Action{Do: placement.HandOver})
	out := k.handOver(ctx, sh)
	if errors.Is(out.Err, errs.Overloaded) { // a home is full, and strays may have the room that its group needs to leave
		return cmp.Or(k.dropSurplus(ctx, sh), out)
	}
	return out
}

// stay is the step of a share that should move, but has nowhere to go. It is never done. That may last until disks are added,
// which takes restarts, so the homes are compared meanwhile: or no audit would end, and no second node could be stopped.
func (k *Keeper) stay(ctx context.Context, sh share, place placement.Place, digest segment.Digest, a placement.Action) (out placement.Outcome) {
	if a.Why == placement.NoNode {
		k.freeRoom(ctx)
	}
	stuck, view := a.Why, k.versions.View(k.files.Roster())
	if k.makeWay(ctx, sh, place, stuck) {
		stuck = placement.MakingWay
	}
	if a.DropsSurplus {
		out = k.dropSurplus(ctx, sh)
	}
	if out.Done() && place.Homes.Any(view.Out) {
		return cmp.Or(k.compareInReach(ctx, sh, place, digest), placement.Outcome{Stuck: stuck})
	} else if out.Done() {
		out = cmp.Or(k.compare(ctx, sh, place, digest), placement.Outcome{HomesWhole: true})
	}
	out.Stuck = stuck
	return out
}

// listOf returns the segments to which a group is confined, if any. The holdings of its files here have the list.
func (k *Keeper) listOf(ctx context.Context, g placement.Group) ([]int, error) {
	if g.ConfinedTo(nil) {
		return nil, nil
	}
	var ids []version.HoldingID
	for _, seg := range k.files.Local() {
		for _, e := range seg.InGroup(g.Whole().String(), segment.Range{}, segment.Name{}, offerFiles/len(k.files.Local())+1) {
			l, _ := parseLabel(e.Label)
			ids = append(ids, l.holding())
		}
	}
	holdings, err := k.versions.Holdings(ctx, ids)
	for _, h := range holdings {
		if g.ConfinedTo(h.OnSegments) {
			return h.OnSegments, nil
		}
	}
	return nil, err
}

// Repair takes every share on this node through its steps now, as the background work does when they are due.
func (k *Keeper) Repair(ctx context.Context) (failure error) {
	groups, err := k.versions.Groups(ctx)
	if err != nil {
		return err
	}
	for sh, now := range k.shares(groups) {
		if out := untilSettled(ctx, func() placement.Outcome { return k.repair(ctx, sh, now.digest) }); out.Failed() {
			failure = errors.Join(failure, out)
		}
	}
	return failure
}
