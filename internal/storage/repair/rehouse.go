package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file ends the move of a group.
//
// Invariant: a segment becomes a home only once it has every file that the old homes can give. Each old home pushes its
// shard to all the new ones, remembers that it has, and asks the other old homes. The last to finish commits.

const pushedPath = "/node/maintain/given"

// attempt identifies one try at a move. Another begins if the group's place changes, or if a new home restarts and so may have lost what it was given.
type attempt struct {
	Place int64 `json:"place"` // the revision of the group's place
	Start int64 `json:"start"` // that of the latest start of any new home's node
}

// push records that the new homes have all of a shard's files as of some digest, or else that they have no room for them.
type push struct {
	attempt
	digest segment.Digest
	noRoom bool
}

// pushQuestion asks an old home whether it has pushed its shard in some attempt.
type pushQuestion struct {
	Segment int             `json:"segment"`
	Group   placement.Group `json:"group"`
	Attempt attempt         `json:"attempt"`
}

type pushAnswer struct {
	// Done says that the new homes have all of its Files, of which there may be none.
	Done  bool `json:"done"`
	Files int  `json:"files"`
	// NoRoom says that its last try found no room.
	NoRoom bool `json:"no_room,omitempty"`
}

// attemptAt returns the present try at a move, and the conditions that none of its new homes has started again.
func (rep *Repairer) attemptAt(ctx context.Context, place placement.Place) (try attempt, unstarted []catalog.Cond, _ error) {
	var keys []string
	for _, node := range place.Next.Nodes() {
		keys = append(keys, version.StartKey(node))
	}
	starts, err := rep.versions.Catalog.GetMany(ctx, keys...)
	try = attempt{Place: place.Rev}
	for _, e := range starts {
		try.Start, unstarted = max(try.Start, e.Rev), append(unstarted, e.Same())
	}
	return try, unstarted, err
}

// finishMove does a shard's part in filling its group's new homes, and commits the move if nobody else's part is left.
// Unless it fails, it returns what holds the move up, if anything.
func (rep *Repairer) finishMove(ctx context.Context, sh upkeep.Shard, place placement.Place) (held placement.Cause, _ error) {
	s, next := rep.versions, *place.Next
	try, unstarted, err := rep.attemptAt(ctx, place)
	if err != nil {
		return "", err
	}
	home := place.Homes.Has(rep.env.Site(sh.Segment))
	if home {
		if held, err := rep.push(ctx, sh, place, try); held != "" || err != nil {
			return held, err
		}
	}
	files, held, err := rep.pushedByHomes(ctx, sh.Group, place, try)
	if held != "" || err != nil {
		return held, err
	}
	if !home { // its shard keeps growing until they are done
		if held, err := rep.push(ctx, sh, place, try); held != "" || err != nil {
			return held, err
		}
	}
	//guard:rehouse-maintained sh.Group.Margin(next, s.View(rep.files.Roster()).Maintained) < 0
	if sh.Group.Margin(next, s.View(rep.files.Roster()).Maintained) < 0 {
		return "", errs.Unavailable.Errorf("too many of nodes %v, which are to have the group, are under maintenance", next.Nodes())
	}
	conds, ops := version.PlaceChanges(map[placement.Group]placement.Place{sh.Group: place.MovedTo(next)})
	//guard:rehouse-stamp files == 0
	if files == 0 { // so nothing shows that the new homes have them all
		for _, node := range next.Nodes() {
			ops = append(ops, rep.env.Stamp(upkeep.EmptyPrefix, node))
		}
	}
	//guard:rehouse-starts unstarted
	return "", s.Commit(ctx, slices.Concat(conds, unstarted), ops...)
}

// push copies a shard to its group's new homes, unless it has already. It returns what holds that up, if anything.
// A file of which no copy is left does not hold it up: its version is marked as degraded instead.
func (rep *Repairer) push(ctx context.Context, sh upkeep.Shard, place placement.Place, try attempt) (held placement.Cause, _ error) {
	if rep.hasPushed(sh, try) {
		return "", nil
	}
	if _, err := rep.collector.LabelOrMark(ctx); err != nil {
		return "", err
	}
	// One new home can be filled while another is away.
	digest, roster := rep.env.DigestOf(sh), rep.files.Roster()
	due := placement.Housed{Group: sh.Group, Place: place}.ToFill()
	slots := slices.DeleteFunc(slices.Clone(due), func(slot int) bool { return !rep.files.Reachable(roster, place.Next.At(slot).Node) })
	var booked []int
	for _, slot := range slots {
		if ok, err := rep.book(ctx, sh, place, slot); err != nil {
			return "", err
		} else if ok {
			booked = append(booked, slot)
		}
	}
	if len(booked) < len(slots) { // and one can while another lacks room
		rep.pushes.Store(sh, push{try, digest, true})
		if slices.ContainsFunc(booked, func(slot int) bool { return !place.Homes.Has(place.Next.At(slot)) }) {
			if _, err := rep.spread(ctx, sh, place, *place.Next, booked, ignore); err != nil {
				return "", err
			}
		}
		return placement.NoRoom, nil
	}
	rep.pushes.Delete(sh)
	result, err := rep.spread(ctx, sh, place, *place.Next, slots, ignore)
	switch {
	case err != nil:
		return "", err
	//guard:rehouse-both-reached len(slots) < len(due)
	case len(slots) < len(due):
		return placement.NewHomeOut, nil
	//guard:rehouse-all-copied result.unreached > 0
	case result.unreached > 0:
		return "", errs.Unavailable.Errorf("%d of its files could not be copied, though they may not be lost", result.unreached)
	}
	rep.pushes.Store(sh, push{try, digest, false})
	return "", nil
}

func (rep *Repairer) hasPushed(sh upkeep.Shard, try attempt) bool {
	last, ok := rep.pushes.Load(sh)
	return ok && last == push{try, rep.env.DigestOf(sh), false}
}

// pushedByHomes asks a group's old homes how many files they have pushed. If one has yet to finish, it returns the cause.
func (rep *Repairer) pushedByHomes(ctx context.Context, g placement.Group, place placement.Place, try attempt) (files int, held placement.Cause, _ error) {
	roster, stopped := rep.files.Roster(), false
	// A stripe's home that keeps its slot has nothing to give but news of stripes, which enough others have too.
	silent := place.Homes.Where(rep.versions.View(roster).Out)
	enough := placement.Housed{Group: g, Place: place}.MayDoWithout(func(home replica.Site) bool {
		return slices.Contains(silent, slices.Index(place.Homes.Sites(), home))
	})
	for slot, home := range place.Homes.All() {
		var answer pushAnswer
		switch {
		case roster.Failed[home.Segment] || rep.files.Lost(roster, home.Node):
			continue
		case !roster.IsLive(home.Node) && roster.Is(home.Node, member.Draining) && rep.files.Maintained(roster, home.Node):
			stopped = true // it is being retired, and may never start again
			continue
		case slices.Contains(silent, slot):
			if enough && place.Next.At(slot) == home {
				continue
			}
			//guard:rehouse-awaits-home return 0, placement.HomeOut, nil => continue
			return 0, placement.HomeOut, nil
		}
		if err := rep.peers.Call(ctx, home.Node, pushedPath, pushQuestion{home.Segment, g, try}, &answer); err != nil {
			return 0, "", fmt.Errorf("asking node %d whether it has given its files: %w", home.Node, err)
		} else if answer.NoRoom {
			return 0, placement.NoRoom, nil
		}
		//guard:rehouse-all-given !answer.Done
		if !answer.Done {
			return 0, placement.OtherPusher, nil
		}
		files += answer.Files
	}
	if stopped && files == 0 {
		return 0, placement.HomeOut, nil
	}
	return files, "", nil
}

func (rep *Repairer) pushedHere(ctx context.Context, q pushQuestion) (answer pushAnswer, _ error) {
	sh := upkeep.Shard{Segment: q.Segment, Group: q.Group}
	if rep.files.Local()[sh.Segment] == nil {
		return answer, errs.NotFound.Errorf("node %d has no segment %d", rep.versions.Node, sh.Segment)
	}
	if rep.env.DigestOf(sh).Files == 0 { // or they have yet to be labelled
		if _, err := rep.collector.LabelOrMark(ctx); err != nil {
			return answer, err
		}
	}
	digest := rep.env.DigestOf(sh)
	last, _ := rep.pushes.Load(sh)
	return pushAnswer{Done: digest.Files == 0 || rep.hasPushed(sh, q.Attempt), Files: digest.Files, NoRoom: last == push{q.Attempt, digest, true}}, nil
}
