package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file ends the move of a group.
//
// Invariant: a segment becomes a home only once it has every file that the old homes can give. Each old home offers its
// share to both new ones, remembers that it has, and asks the other old home. The last to finish commits.

const givenPath = "/node/maintain/given"

// errWaiting says that a share's move can go no further until another node has done its part.
var errWaiting = errors.New("the group's other home has yet to give its files")

// attempt is one try at a move. If the place changes, or a new home starts again and so may have lost what it was given, another begins.
type attempt struct {
	Place  int64                 `json:"place"`  // the revision of the group's place
	Starts [replica.Copies]int64 `json:"starts"` // the revisions of the last starts of the new homes' nodes
}

// gift is a share that its group's new homes have been given in full, or else have no room for.
type gift struct {
	attempt
	digest segment.Digest
	noRoom bool
}

// givenQuestion asks an old home how far it has come.
type givenQuestion struct {
	Segment int             `json:"segment"`
	Group   placement.Group `json:"group"`
	Attempt attempt         `json:"attempt"`
}

type givenAnswer struct {
	// Done says that the new homes have all of its Files, of which there may be none.
	Done  bool `json:"done"`
	Files int  `json:"files"`
	// NoRoom says that its last try ended in errNoRoom.
	NoRoom bool `json:"no_room,omitempty"`
}

// attemptAt returns the present try at a move, and the keys of its new homes' starts.
func (k *Keeper) attemptAt(ctx context.Context, place placement.Place) (attempt, []catalog.Entry, error) {
	starts, err := k.versions.Catalog.GetMany(ctx, version.StartKey(place.Next[0].Node), version.StartKey(place.Next[1].Node))
	if err != nil {
		return attempt{}, nil, err
	}
	return attempt{place.Rev, [replica.Copies]int64{starts[0].Rev, starts[1].Rev}}, starts, nil
}

// finishMove does a share's part in filling its group's new homes, and commits the move if nobody else's part is left.
func (k *Keeper) finishMove(ctx context.Context, sh share, place placement.Place) error {
	s, next := k.versions, *place.Next
	try, starts, err := k.attemptAt(ctx, place)
	if err != nil {
		return err
	}
	home := place.Homes.Has(k.site(sh.segment))
	if home {
		if err := k.give(ctx, sh, place, try); err != nil {
			return err
		}
	}
	files, err := k.givenByHomes(ctx, sh.group, place, try)
	if err != nil {
		return err
	}
	if !home { // its share keeps growing until they are done
		if err := k.give(ctx, sh, place, try); err != nil {
			return err
		}
	}
	//guard:rehouse-maintained k.files.BothMaintained(k.files.Roster(), next[0].Node, next[1].Node)
	if k.files.BothMaintained(k.files.Roster(), next[0].Node, next[1].Node) {
		return errs.Unavailable.Errorf("nodes %d and %d, which are to have the group, are both under maintenance", next[0].Node, next[1].Node)
	}
	conds, ops := version.PlaceChanges(map[placement.Group]placement.Place{sh.group: {Homes: next, Former: &place.Homes, Rev: place.Rev}})
	//guard:rehouse-stamp files == 0
	if files == 0 { // so nothing shows that the new homes have them all
		ops = append(ops, k.stamp(emptyPrefix, next[0].Node), k.stamp(emptyPrefix, next[1].Node))
	}
	//guard:rehouse-first-start starts[0].Same()
	//guard:rehouse-second-start starts[1].Same()
	return s.Commit(ctx, append(conds, starts[0].Same(), starts[1].Same()), ops...)
}

// give offers a share to its group's new homes, unless it has already. A file of which no copy is left holds up nothing: its version is marked as hurt.
func (k *Keeper) give(ctx context.Context, sh share, place placement.Place, try attempt) error {
	if k.hasGiven(sh, try) {
		return nil
	}
	if _, err := k.labelOrMark(ctx); err != nil {
		return err
	}
	// One new home can be filled while the other is away.
	digest, roster := k.digestOf(sh), k.files.Roster()
	roles := slices.DeleteFunc([]int{0, 1}, func(role int) bool { return !k.files.Reachable(roster, place.Next[role].Node) })
	var booked []int
	for _, role := range roles {
		if err := k.book(ctx, sh, place, role); err == nil {
			booked = append(booked, role)
		} else if !errors.Is(err, errNoRoom) {
			return err
		}
	}
	if len(booked) < len(roles) { // and one can while the other lacks room
		k.gifts.Store(sh, gift{try, digest, true})
		if len(booked) == 0 || place.Homes.Has(place.Next[booked[0]]) {
			return errNoRoom
		}
		_, err := k.spread(ctx, sh, place.Homes, *place.Next, booked, ignore)
		return cmp.Or(err, errNoRoom)
	}
	k.gifts.Delete(sh)
	result, err := k.spread(ctx, sh, place.Homes, *place.Next, roles, ignore)
	switch {
	case err != nil:
		return err
	//guard:rehouse-both-reached len(roles) < replica.Copies
	case len(roles) < replica.Copies:
		return errWaiting
	//guard:rehouse-all-copied result.unreached > 0
	case result.unreached > 0:
		return errs.Unavailable.Errorf("%d of its files could not be copied, though they may not be lost", result.unreached)
	}
	k.gifts.Store(sh, gift{try, digest, false})
	return nil
}

func (k *Keeper) hasGiven(sh share, try attempt) bool {
	last, ok := k.gifts.Load(sh)
	return ok && last == gift{try, k.digestOf(sh), false}
}

// givenByHomes returns how many files a group's old homes have given, or errWaiting if one may have more, or errNoRoom if it found none for them.
func (k *Keeper) givenByHomes(ctx context.Context, g placement.Group, place placement.Place, try attempt) (files int, _ error) {
	roster, stopped := k.files.Roster(), false
	for _, home := range place.Homes {
		var answer givenAnswer
		switch {
		case roster.Failed[home.Segment] || k.files.Lost(roster, home.Node):
			continue
		case !roster.IsLive(home.Node) && roster.Is(home.Node, member.Draining) && k.files.Maintained(roster, home.Node):
			stopped = true // it is being retired, and may never start again
			continue
		case !k.files.Reachable(roster, home.Node):
			//guard:rehouse-awaits-home return 0, errWaiting => continue
			return 0, errWaiting
		}
		if err := k.peers.Call(ctx, home.Node, givenPath, givenQuestion{home.Segment, g, try}, &answer); err != nil {
			return 0, fmt.Errorf("asking node %d whether it has given its files: %w", home.Node, err)
		} else if answer.NoRoom {
			return 0, errNoRoom
		}
		//guard:rehouse-all-given !answer.Done
		if !answer.Done {
			return 0, errWaiting
		}
		files += answer.Files
	}
	if stopped && files == 0 {
		return 0, errWaiting
	}
	return files, nil
}

func (k *Keeper) givenHere(ctx context.Context, q givenQuestion) (answer givenAnswer, _ error) {
	sh := share{q.Segment, q.Group}
	if k.files.Local()[sh.segment] == nil {
		return answer, errs.NotFound.Errorf("node %d has no segment %d", k.versions.Node, sh.segment)
	}
	if k.digestOf(sh).Files == 0 { // or they have yet to be labelled
		if _, err := k.labelOrMark(ctx); err != nil {
			return answer, err
		}
	}
	digest := k.digestOf(sh)
	last, _ := k.gifts.Load(sh)
	return givenAnswer{Done: digest.Files == 0 || k.hasGiven(sh, q.Attempt), Files: digest.Files, NoRoom: last == gift{q.Attempt, digest, true}}, nil
}
