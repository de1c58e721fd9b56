package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// keepsWorkingRoom reports whether a group's rebuild must leave free the room that jobs and ingests need.
// A group with one copy left does so only while its rack is expected back and the last copies are not known to fit:
// full disks would then refuse new recordings, and some rows would still have one copy.
func (rep *Repairer) keepsWorkingRoom(ctx context.Context, h placement.Housed) bool {
	view := rep.versions.View(rep.files.Roster())
	if h.Place.InRackOutage(view) && !rep.lastCopiesFit() {
		return true
	}
	return h.Place.InOutage(view) && h.MayLoseAnother(view) && rep.showsMargin(ctx, h, view)
}

// showsMargin reports whether a group could lose another node. If that depends on its further homes, it asks them whether they have all its files.
func (rep *Repairer) showsMargin(ctx context.Context, h placement.Housed, view placement.View) bool {
	left := slices.DeleteFunc(h.Place.Homes.Sites(), view.Out)
	return h.Group.Margin(h.Place.Homes, view.Out) >= replica.LeastMargin || len(left) > 0 && rep.FurtherHaveAll(ctx, h.Group, left[0], h.Place.Further)
}

// finishMoveQuickly calls finishMove, but first redirects a rebuild from a slow or flapping site to a sound one, if any has room.
// It then returns ErrRaced. It also does so if a site becomes unsound while it is being filled.
func (rep *Repairer) finishMoveQuickly(ctx context.Context, sh upkeep.Shard, place placement.Place) (held placement.Cause, _ error) {
	s := rep.versions
	roster := rep.files.Roster()
	laggards := place.Laggards(s.View(roster))
	for _, slot := range laggards {
		size, short := rep.sizeOfGroup(ctx, sh, place.Homes, 0)
		request := roomRequest{Group: sh.Group, Room: size.Room, KeepsWorkingRoom: rep.keepsWorkingRoom(ctx, placement.Housed{Group: sh.Group, Place: place})}
		unsound := slices.DeleteFunc(slices.Clone(roster.Sites), roster.Sound)
		if _, _, err := rep.redirect(ctx, request, place, slot, short, unsound); err != nil {
			return "", err
		}
	}
	filling, stop := s.Until(ctx, version.ErrRaced, func(view placement.View) bool { return len(place.Laggards(view)) > len(laggards) })
	defer stop()
	held, err := rep.finishMove(filling, sh, place)
	if errors.Is(context.Cause(filling), version.ErrRaced) {
		return "", version.ErrRaced
	}
	return held, err
}
