package repair

import (
	"cmp"
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file takes one shard through its steps. scheduler.go decides when.

// failed returns the outcome of a try that ended with an error, or with none.
func failed(err error) placement.Outcome { return placement.Outcome{Err: err} }

// Try takes a shard through its steps until it is done, waits or fails. digest is that of its files when it was listed.
func (rep *Repairer) Try(ctx context.Context, sh upkeep.Shard, digest segment.Digest) (last placement.Outcome) {
	err := version.UntilSettled(ctx, func() error {
		if last = failed(rep.scheduler.retraceOnce(ctx, sh)); last.Done() {
			last = rep.repair(ctx, sh, digest)
		}
		return last.Err
	})
	last.Err = err
	return last
}

// repair takes a shard's next step: it finds the facts that placement.Decide asks for, and carries out the action.
// It fails with ErrRaced when it has changed the group's place, as another step follows.
func (rep *Repairer) repair(ctx context.Context, sh upkeep.Shard, digest segment.Digest) placement.Outcome {
	s := rep.versions
	place, err := s.PlaceOf(ctx, sh.Group) // after ErrSplit, the group's parts take over at the next tick
	if err != nil {
		return failed(err)
	}
	within, err := rep.listOf(ctx, sh.Group)
	if err != nil {
		return failed(err)
	}
	h, view := placement.Housed{Group: sh.Group, Place: place}, s.View(rep.files.Roster())
	for facts := (placement.Facts{}); ; {
		a, err := placement.Decide(placement.Shard{Housed: h, Site: rep.env.Site(sh.Segment)}, view, facts)
		switch a.Do {
		case placement.AskHomesWhole:
			_, short := rep.sizeOfGroup(ctx, sh, place.Homes, 0)
			facts.HomesWhole = new(!short)
		case placement.AskMarginShown:
			facts.MarginShown = new(rep.showsMargin(ctx, h, view))
		case placement.AskReplaced:
			goal, ok := s.ReplaceSites(h, h.Unwanted(view), replica.Target{Within: within})
			if !ok {
				goal = place.Goal()
			}
			facts.Replaced = &goal
		case placement.AskParted:
			homes, _ := s.PartRacks(h, within)
			facts.Parted = &homes
		case placement.Push:
			if facts.PushHeld, err = rep.finishMoveQuickly(ctx, sh, place); facts.PushHeld == "" {
				return failed(cmp.Or(err, version.ErrRaced))
			}
		case placement.SetGoal:
			return failed(cmp.Or(s.SetPlace(ctx, sh.Group, a.Place), version.ErrRaced))
		case placement.Stay:
			return rep.stay(ctx, sh, place, digest, a)
		case placement.CompareInReach:
			return cmp.Or(rep.compareInReach(ctx, sh, place, digest), placement.Outcome{Wait: a.Why})
		case placement.Compare:
			if out := rep.compare(ctx, sh, place, digest); !out.Done() {
				return out
			}
			return rep.shed(ctx, sh, place)
		case placement.HandOver:
			out := rep.handOver(ctx, sh)
			if errors.Is(out.Err, errs.Overloaded) { // a home is full, and strays may have the room that its group needs to leave
				return cmp.Or(rep.dropSurplus(ctx, sh), out)
			}
			return out
		default:
			return placement.Outcome{Wait: a.Why, Err: err}
		}
	}
}

// stay carries out placement.Stay, for a group that should move but has nowhere to go. That may last until disks are added, which takes restarts.
// So it compares the homes meanwhile. Otherwise no audit would end, and no second node could be stopped.
func (rep *Repairer) stay(ctx context.Context, sh upkeep.Shard, place placement.Place, digest segment.Digest, a placement.Action) (out placement.Outcome) {
	if a.Why == placement.NoNode {
		rep.freeRoom(ctx)
	}
	if a.Why == placement.NoRoom {
		if err := rep.startAgain(ctx, sh, place); err != nil {
			return failed(err)
		}
	}
	stuck, view := a.Why, rep.versions.View(rep.files.Roster())
	if rep.makeWay(ctx, sh, place, stuck) {
		stuck = placement.MakingWay
	}
	if a.DropsSurplus {
		out = rep.dropSurplus(ctx, sh)
	}
	if out.Done() && place.Homes.Any(view.Out) {
		return cmp.Or(rep.compareInReach(ctx, sh, place, digest), placement.Outcome{Stuck: stuck})
	} else if out.Done() {
		out = cmp.Or(rep.compare(ctx, sh, place, digest), placement.Outcome{HomesWhole: true})
	}
	out.Stuck = stuck
	return out
}

// listOf returns the segments to which a user has confined a group, if any. It finds them in the holdings of the group's files here.
func (rep *Repairer) listOf(ctx context.Context, g placement.Group) ([]int, error) {
	if g.ConfinedTo(nil) {
		return nil, nil
	}
	var ids []version.HoldingID
	for _, seg := range rep.files.Local() {
		for _, e := range seg.InGroup(g.Whole().String(), segment.Range{}, segment.Name{}, upkeep.FilesAtOnce/len(rep.files.Local())+1) {
			l, _ := label.Parse(e.Label)
			ids = append(ids, l.Holding())
		}
	}
	holdings, err := rep.versions.Holdings(ctx, ids)
	for _, h := range holdings {
		if g.ConfinedTo(h.OnSegments) {
			return h.OnSegments, nil
		}
	}
	return nil, err
}
