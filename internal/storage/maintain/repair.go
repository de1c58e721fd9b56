package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file takes one share through its steps. repairer.go decides when.

// repair takes a share's next step. It returns ErrRaced when it has changed the group's place, as another step follows.
func (k *Keeper) repair(ctx context.Context, sh share, digest segment.Digest) error {
	s := k.versions
	place, err := s.PlaceOf(ctx, sh.group) // ErrSplit leaves the share in doubt, until its parts take over at the next tick
	if err != nil {
		return err
	}
	within, err := k.listOf(ctx, sh.group)
	if err != nil {
		return err
	}
	moveTo := func(goal placement.Slots) error {
		place.Next = &goal
		return cmp.Or(s.SetPlace(ctx, sh.group, place), version.ErrRaced)
	}
	h, view := placement.Housed{Group: sh.group, Place: place}, s.View(k.files.Roster())
	if k.isNeedless(ctx, sh, place, view) {
		return moveTo(place.Homes)
	}
	step := h.Next(k.site(sh.segment), view, false)
	switch step {
	case placement.Rest, placement.Wait:
		return errWaiting
	case placement.Rehouse:
		if k.awaitsRack(ctx, h, view) {
			return cmp.Or(k.compareInReach(ctx, sh, place, digest), errWaiting)
		}
		if goal, ok := s.ReplaceSites(h, h.Unwanted(view), replica.Target{Within: within}); ok && goal != place.Goal() {
			return cmp.Or(s.SetPlace(ctx, sh.group, h.Rehoused(goal, view)), version.ErrRaced)
		}
		if !h.MayMoveInPart(view) {
			k.freeRoom(ctx)
			return k.stay(ctx, sh, place, digest, errNoNode)
		}
		fallthrough
	case placement.Give:
		if err = k.finishMoveQuickly(ctx, sh, place); errors.Is(err, errNoRoom) {
			return k.stay(ctx, sh, place, digest, err)
		} else if errors.Is(err, errWaiting) && place.Homes.Any(func(home replica.Site) bool { return view.Out(home) && !view.Unfit(home) }) {
			return cmp.Or(k.compareInReach(ctx, sh, place, digest), err) // that may be for hours, and a move fills only the slots that change
		}
		return cmp.Or(err, version.ErrRaced)
	case placement.Compare, placement.HandOver:
		if out := place.Homes.Any(view.Out); out && step == placement.Compare {
			return cmp.Or(k.compareInReach(ctx, sh, place, digest), errWaiting)
		} else if goal, ok := s.PartRacks(h, within); ok && !out {
			return moveTo(goal)
		} else if step == placement.Compare {
			if err := k.compare(ctx, sh, place, digest); err != nil {
				return err
			}
			return k.shed(ctx, sh, place)
		}
	}
	if err = k.handOver(ctx, sh); errors.Is(err, errs.Overloaded) { // a home is full, and strays may have the room that its group needs to leave
		return cmp.Or(k.dropSurplus(ctx, sh), err)
	}
	return err
}

var errNoNode = errors.New("there is no node for another copy")

// errHomesHaveAll is in the chain of the error of a share that can't move, but is not in doubt.
var errHomesHaveAll = errors.New("the homes have the files")

// stay is the step of a share that should move, but has nowhere to go. It always fails. That may last until disks are added,
// which takes restarts, so the homes are compared meanwhile: or no audit would end, and no second node could be stopped.
func (k *Keeper) stay(ctx context.Context, sh share, place placement.Place, digest segment.Digest, stuck error) error {
	homes, roster := place.Homes, k.files.Roster()
	if k.makeWay(ctx, sh, place, stuck) {
		stuck = errMakingWay
	}
	if isStray(place, k.site(sh.segment)) {
		if err := k.dropSurplus(ctx, sh); err != nil {
			return fmt.Errorf("%w, and %w", stuck, err)
		}
	}
	if homes.Any(k.versions.View(roster).Out) {
		return cmp.Or(k.compareInReach(ctx, sh, place, digest), errs.Unavailable.Errorf("%w", stuck))
	}
	if err := k.compare(ctx, sh, place, digest); err != nil {
		return fmt.Errorf("%w, and %w", stuck, err)
	}
	return errs.Unavailable.Errorf("%w, though %w", stuck, errHomesHaveAll)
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
		if err := version.UntilSettled(ctx, func() error { return k.repair(ctx, sh, now.digest) }); !errors.Is(err, errWaiting) {
			failure = errors.Join(failure, err)
		}
	}
	return failure
}
