package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A group may need room when all the free room is on a node that already has one of its files, and so can't take another.
// Other groups then make way: they move to that node from the disks that the first group could use.
//
// Invariant: they go only to a disk with more room than all those disks have together, so no two groups push others to and fro.

const makeWayPath = "/node/maintain/make-way"

// wayRequest asks a segment to move about Room bytes of its groups to another site, which has Free bytes for them.
type wayRequest struct {
	Segment int          `json:"segment"`
	Room    int64        `json:"room"`
	To      replica.Site `json:"to"`
	Free    int64        `json:"free"`
}

// makeWay asks other groups to move, so as to free room for one that has nowhere to go. It reports whether any are doing so.
func (rep *Repairer) makeWay(ctx context.Context, sh upkeep.Shard, place placement.Place, stuck placement.Cause) bool {
	roster := rep.files.Roster()
	view := rep.versions.View(roster)
	slot := slices.IndexFunc(place.Homes.Sites(), view.Spent)
	if slot < 0 {
		return false
	}
	size, short := rep.sizeOfGroup(ctx, sh, place.Homes, 0)
	settled := rep.settledSites(ctx, placement.Housed{Group: sh.Group, Place: place}, size.Room)
	var open, beside []replica.Site
	for _, site := range roster.Sites {
		switch f := view(site); {
		case f.Out() || f.Maintained:
		case !settled.HasNode(site.Node):
			open = append(open, site)
		case !f.Unfit && !f.Full:
			beside = append(beside, site)
		}
	}
	if sh.Group.K > 0 && !view.Out(place.Homes.At(slot)) { // it would sooner wait than crowd a rack
		open = slices.DeleteFunc(open, func(site replica.Site) bool { return sh.Group.Crowds(roster, place.Homes.With(slot, site), slot) })
	}
	// One that has no node may only be waiting for a narrower code, or for a rack.
	lacksRoom := stuck == placement.NoRoom || slices.ContainsFunc(open, func(site replica.Site) bool { return view(site).Full })
	if !lacksRoom || len(open) == 0 || len(beside) == 0 {
		return false
	}
	from, to := rep.roomiestFirst(ctx, sh.Group, open), rep.roomiestFirst(ctx, sh.Group, beside)[0]
	var usable int64
	for _, disk := range from {
		usable += disk.free
	}
	if to.free <= usable {
		return false
	}
	size, _ = rep.sizeOfGroup(ctx, sh, place.Homes, 1+size.Bytes/mostSlices)
	if placement.Fit(size.Slices, []int64{usable + to.free}, short) == nil {
		return false
	}
	wanted, leaving := min(placement.Sum(size.Slices).Room, to.free), int64(0)
	for _, disk := range from {
		var more int64
		if leaving < wanted && rep.peers.Call(ctx, disk.Node, makeWayPath, wayRequest{disk.Segment, wanted - leaving, to.Site, to.free - leaving}, &more) == nil {
			leaving += more
		}
	}
	return leaving > 0
}

// settledSites returns the sites that a group is sure to end up on, whose nodes can therefore take no other file of it.
// They are the homes that may stay, and if several must be replaced, the new ones that have room.
func (rep *Repairer) settledSites(ctx context.Context, h placement.Housed, room int64) placement.Slots {
	homes := h.Place.Homes
	sites := slices.DeleteFunc(homes.Sites(), rep.versions.View(rep.files.Roster()).Spent)
	for _, site := range h.Place.Goal().All() {
		if len(sites) == homes.Len()-1 || homes.Has(site) {
			continue
		}
		if reply, _ := rep.askRoom(ctx, site, roomRequest{Group: h.Group, Room: room}); reply.Granted { // one that does not answer has none
			sites = append(sites, site)
		}
	}
	return placement.SlotsOf(sites...)
}

// siteRoom is a site, and the room on its disk that no move has booked.
type siteRoom struct {
	replica.Site
	free int64
}

// roomiestFirst asks up to mostAsked sites for their free room, and sorts them by it. A disk's room counts for only one of its segments.
func (rep *Repairer) roomiestFirst(ctx context.Context, g placement.Group, sites []replica.Site) (rooms []siteRoom) {
	disks := map[int][]string{}
	for _, i := range rand.Perm(len(sites))[:min(len(sites), mostAsked)] {
		site := sites[i]
		reply, _ := rep.askRoom(ctx, site, roomRequest{Group: g, Room: math.MaxInt64}) // one that does not answer has none
		if slices.Contains(disks[site.Node], reply.Disk) {
			reply.Free = 0
		}
		rooms, disks[site.Node] = append(rooms, siteRoom{site, max(0, reply.Free)}), append(disks[site.Node], reply.Disk)
	}
	slices.SortFunc(rooms, func(a, b siteRoom) int { return cmp.Or(cmp.Compare(b.free, a.free), a.Segment-b.Segment) })
	return rooms
}

// makeWayHere answers a wayRequest. It returns the bytes that are now on their way to the other site.
func (rep *Repairer) makeWayHere(ctx context.Context, r wayRequest) (leaving int64, _ error) {
	groups, err := rep.versions.Groups(ctx)
	if err != nil {
		return 0, err
	}
	here, roster := rep.env.Site(r.Segment), rep.files.Roster()
	var movable []placement.Housed
	for sh, now := range rep.env.Shards(groups) {
		switch h := (placement.Housed{Group: sh.Group, Place: now.Place}); {
		case sh.Segment != r.Segment:
		case h.Place.Next != nil && !h.Place.Homes.Has(here): // an unfinished copy, whose own move may be stuck
		case h.Place.Goal().Has(r.To) && !h.Place.Goal().And(h.Place.Further).Has(here) && !h.Place.Homes.Any(rep.versions.View(roster).Out):
			leaving += now.Digest.Room
		case h.MayMakeWay(roster, rep.versions.View(roster), here, r.To):
			movable = append(movable, h)
		}
	}
	slices.SortFunc(movable, func(a, b placement.Housed) int { // those that are confined to a list go last
		return cmp.Or(cmp.Compare(a.Group.Gen, b.Group.Gen), cmp.Compare(a.Group.String(), b.Group.String()))
	})
	for _, h := range movable {
		if leaving >= r.Room {
			break
		}
		sent, err := rep.sendAside(ctx, h, wayRequest{r.Segment, r.Room - leaving, r.To, r.Free - leaving})
		if leaving += sent; err != nil && !errors.Is(err, version.ErrRaced) { // another request has sent it
			return 0, err
		}
	}
	return leaving, nil
}

// sendAside begins to move as much of a group as a request wants, splitting it if need be. It returns the room that this will free.
func (rep *Repairer) sendAside(ctx context.Context, h placement.Housed, r wayRequest) (sent int64, _ error) {
	sh, homes := upkeep.Shard{Segment: r.Segment, Group: h.Group}, h.Place.Homes
	slot, all := slices.Index(homes.Sites(), rep.env.Site(r.Segment)), rep.slicesOf(sh, 1+rep.env.DigestOf(sh).Bytes/mostSlices)
	goals, going := slices.Repeat([]placement.Slots{homes.With(slot, replica.Site{Segment: placement.Nowhere})}, len(all)), 0
	if whole := placement.Sum(all).Room; whole <= min(2*r.Room, r.Free) { // which is not worth a split
		r.Room = whole
	}
	for ; going < len(all) && sent < r.Room && sent+all[going].Room <= r.Free; going++ {
		goals[going], sent = homes.With(slot, r.To), sent+all[going].Room
	}
	if going == 0 {
		return 0, nil
	}
	return sent, rep.split(ctx, h.Place, slot, placement.Cut(h.Group, homes, all, goals))
}
