package repair

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// An unfinished copy of a group is kept until the move has ended, since it may be the only sound copy of some rows. So moves that
// filled a disk together could each keep the others from ending. Instead a move first books room for its whole group,
// and copies nothing to a disk that can't take it all. A group that no disk can take is split into some that fit.
//
// Bookings are in memory, and bind only other moves. They decide where and when files are copied, never whether they are safe.

const (
	bookPath    = "/node/maintain/book"
	reclaimPath = "/node/maintain/reclaim"
	// bookingPaces is how long a booking lasts while none of its files arrive.
	bookingPaces = 150
	// mostAsked bounds the sites that one try asks for room.
	mostAsked = 64
	// mostSlices bounds the places at which one split can cut a group.
	mostSlices = 1024
)

// roomRequest asks whether a segment has room for the files of a group that it lacks.
type roomRequest struct {
	Segment int             `json:"segment"`
	Group   placement.Group `json:"group"`
	Room    int64           `json:"room"` // that the whole group takes
	// Distinct says that the links to a file count as one. That takes a walk of the shard, so it is only for one that seems too large.
	Distinct bool `json:"distinct,omitempty"`
	// KeepsWorkingRoom leaves the room that jobs and ingests need.
	KeepsWorkingRoom bool `json:"sparing,omitempty"`
	// Book keeps the room, if there is enough. Place is then the revision of the group's place.
	Book  bool  `json:"book,omitempty"`
	Place int64 `json:"place,omitempty"`
}

type roomReply struct {
	Granted bool `json:"granted,omitempty"`
	// Free goes with a refusal. It is the room that no other move has booked, which the node's segments on one Disk share.
	Free int64  `json:"free,omitempty"`
	Disk string `json:"disk,omitempty"`
}

// bookings is the moves for which one disk is keeping room.
type bookings struct {
	turn  chan struct{} // full while moves is in use
	moves map[upkeep.Shard]booking
}

type booking struct {
	roomRequest
	lacks int64     // the room that it needed at the last look
	since time.Time // when that changed
}

func (rep *Repairer) askRoom(ctx context.Context, site replica.Site, r roomRequest) (reply roomReply, err error) {
	r.Segment = site.Segment
	err = rep.peers.Call(ctx, site.Node, bookPath, r, &reply)
	return reply, err
}

// book has the site in one slot of a group's goal keep room for it. It returns ErrRaced if it has sent the group elsewhere or split it.
// booked is false if no disk can take the group, whole or split.
func (rep *Repairer) book(ctx context.Context, sh upkeep.Shard, place placement.Place, slot int) (booked bool, _ error) {
	site := place.Next.At(slot)
	if place.Homes.Has(site) {
		return true, nil
	}
	size, _ := rep.sizeOfGroup(ctx, sh, place.Homes, 0)
	request := roomRequest{Group: sh.Group, Room: size.Room, KeepsWorkingRoom: rep.keepsWorkingRoom(ctx, placement.Housed{Group: sh.Group, Place: place}), Book: true, Place: place.Rev}
	if reply, err := rep.askRoom(ctx, site, request); err != nil || reply.Granted {
		return err == nil, err
	}
	if place.InRackOutage(rep.versions.View(rep.files.Roster())) && rep.lookAtLastCopies(ctx) {
		return false, version.ErrRaced
	}
	size, short := rep.sizeOfGroup(ctx, sh, place.Homes, 1+size.Bytes/mostSlices)
	request.Room = placement.Sum(size.Slices).Room
	request.Distinct = request.Room < size.Room
	if reply, err := rep.askRoom(ctx, site, request); err != nil || reply.Granted {
		return err == nil, err
	}
	request.Book = false
	roster := rep.files.Roster()
	view := rep.versions.View(roster)
	flapping := slices.DeleteFunc(slices.Clone(roster.Sites), func(site replica.Site) bool { return !view(site).OnlyFlaps })
	sites, rooms, err := rep.redirect(ctx, request, place, slot, short, flapping)
	if err == nil && len(flapping) > 0 && placement.Fit(size.Slices, rooms, false) == nil {
		sites, rooms, err = rep.redirect(ctx, request, place, slot, short, nil)
	}
	if err != nil {
		return false, err
	}
	rep.files.EmptyCaches(ctx) // for the next try, and for other groups
	// A move that can't end fills the disks only if some rows lack a copy.
	to := placement.Fit(size.Slices, rooms, short)
	if to == nil && rep.fitsButForUnfinished(ctx, sh.Group, site, size.Slices, rooms) {
		to = placement.Fit(size.Slices, rooms, true)
	}
	if (to == nil || slices.Contains(to, placement.Nowhere)) && (short || place.Homes.Any(view.Unfit)) {
		rep.reclaimer.askAll(ctx)
	}
	if to == nil {
		return false, nil
	}
	goals := slices.Repeat([]placement.Slots{*place.Next}, len(to))
	for i, disk := range to {
		if goals[i] = goals[i].With(slot, replica.Site{Segment: placement.Nowhere}); disk != placement.Nowhere {
			goals[i] = goals[i].With(slot, sites[disk])
		}
	}
	return false, cmp.Or(rep.split(ctx, place, slot, placement.Cut(sh.Group, place.Homes, size.Slices, goals)), version.ErrRaced)
}

// fitsButForUnfinished reports whether a group would fit, counting as free the room that its unfinished copy takes on the site that it is going to.
// After a split, each part either keeps its files there, or frees their room as its move ends.
func (rep *Repairer) fitsButForUnfinished(ctx context.Context, g placement.Group, site replica.Site, all []placement.Slice, rooms []int64) bool {
	unfinished, _ := rep.askSize(ctx, site, g, 0) // one that does not answer has none
	return placement.Fit(all, append(slices.Clip(rooms), unfinished.Room), false) != nil
}

// redirect looks for another site with room for one slot of a group's goal, leaving out those in not. If it finds one, it commits the new goal
// and returns ErrRaced. Otherwise it returns one site of each disk that it asked, and that disk's free room.
func (rep *Repairer) redirect(ctx context.Context, r roomRequest, place placement.Place, slot int, short bool, not []replica.Site) (sites []replica.Site, rooms []int64, _ error) {
	within, err := rep.listOf(ctx, r.Group)
	if err != nil {
		return nil, nil, err
	}
	s, roster, goal := rep.versions, rep.files.Roster(), *place.Next
	// Only need puts two homes in one rack, since they would be parted again.
	needed := short || place.Homes.Any(s.View(roster).Unfit)
	h, to, disks := placement.Housed{Group: r.Group, Place: place}, replica.Target{Within: within, Not: not}, map[int][]string{}
	choose := func() (replica.Site, bool) {
		if r.Group.K == 0 {
			return rep.files.ChooseBeside(to, slot, goal.Without(slot).Sites())
		}
		site := h.Rehome(roster, s.View(roster), []int{slot}, to.Not).At(slot)
		return site, site != place.Homes.At(slot) && site != goal.At(slot)
	}
	for range mostAsked {
		site, ok := choose()
		if !ok || !rep.files.Reachable(roster, site.Node) || h.Bars(s.View(roster), slot, site) || !needed && r.Group.Crowds(roster, goal.With(slot, site), slot) {
			break
		}
		reply, _ := rep.askRoom(ctx, site, r) // one that does not answer has no room
		if reply.Granted {
			place.Next = new(goal.With(slot, site))
			return nil, nil, cmp.Or(s.SetPlace(ctx, r.Group, place), version.ErrRaced)
		}
		if reply.Free > 0 && !slices.Contains(disks[site.Node], reply.Disk) {
			sites, rooms, disks[site.Node] = append(sites, site), append(rooms, reply.Free), append(disks[site.Node], reply.Disk)
		}
		to.Not = append(to.Not, site)
	}
	return sites, rooms, nil
}

// split commits the parts of a group, each with its own site in one slot of its goal. A part that is sent Nowhere keeps the group's goal.
func (rep *Repairer) split(ctx context.Context, place placement.Place, slot int, parts []placement.Part) error {
	places := place.Split(parts)
	parts = slices.DeleteFunc(parts, func(p placement.Part) bool { return p.To.At(slot).Segment == placement.Nowhere })
	for _, part := range parts {
		own := places[part.Group]
		own.Next = &part.To
		places[part.Group] = own
	}
	if err := rep.versions.SetPlaces(ctx, places); err != nil {
		return err
	}
	if len(places) > 1 {
		slog.Info("a group that fits on no disk has been split", "group", parts[0].Group.Whole().String(), "parts", len(places))
	}
	for _, part := range parts { // at once, or other groups would be split to fit the same room
		_, _ = rep.askRoom(ctx, part.To.At(slot), roomRequest{Group: part.Group, Room: part.Room, Book: true}) // its move books again
	}
	return nil
}

// bookHere answers a roomRequest.
func (rep *Repairer) bookHere(ctx context.Context, r roomRequest) (reply roomReply, _ error) {
	sh := upkeep.Shard{Segment: r.Segment, Group: r.Group}
	seg, err := rep.staying(sh)
	if err != nil {
		return reply, err
	}
	ctx, cancel := seg.Awake(ctx) // a repair has no deadline
	defer cancel()
	entry, _ := rep.booked.LoadOrStore(rep.files.DiskOf(r.Segment), &bookings{make(chan struct{}, 1), map[upkeep.Shard]booking{}})
	disk := entry.(*bookings)
	select {
	case disk.turn <- struct{}{}:
		defer func() { <-disk.turn }()
	case <-ctx.Done():
		return reply, context.Cause(ctx)
	}
	others, err := rep.stillBooked(ctx, disk.moves)
	if err != nil {
		return reply, err
	}
	own, lacks := disk.moves[sh], rep.lacks(r)
	// A group that has been elsewhere may need more than it did, and the room may have gone meanwhile.
	if lacks == 0 || own.Place >= r.Place && own.Room >= r.Room {
		return roomReply{Granted: true}, nil
	}
	room, err := seg.Room() // last, so that a file that arrives meanwhile is not missed in both
	if err != nil {
		return reply, err
	}
	if r.KeepsWorkingRoom {
		room -= seg.WorkingRoom()
	}
	reply = roomReply{Free: room - others + own.lacks, Disk: rep.files.DiskOf(r.Segment)}
	if reply.Granted = lacks <= reply.Free; reply.Granted && r.Book {
		disk.moves[sh] = booking{r, lacks, monotonic.Now()}
	} else if own.Place < r.Place {
		delete(disk.moves, sh)
	}
	return reply, nil
}

// stillBooked forgets the moves that are complete, redirected or stalled. It returns the room that the rest still need.
func (rep *Repairer) stillBooked(ctx context.Context, moves map[upkeep.Shard]booking) (bytes int64, _ error) {
	if len(moves) == 0 {
		return 0, nil
	}
	groups, err := rep.versions.Groups(ctx)
	if err != nil {
		return 0, err
	}
	for sh, b := range moves {
		place, _ := groups.Of(sh.Group) // one that has split has no goal
		if lacks := rep.lacks(b.roomRequest); lacks != b.lacks {
			b.lacks, b.since = lacks, monotonic.Now()
		}
		if b.lacks == 0 || place.Next == nil || !place.Next.Has(rep.env.Site(sh.Segment)) || time.Since(b.since) > bookingPaces*rep.versions.Pace {
			delete(moves, sh)
		} else {
			moves[sh], bytes = b, bytes+b.lacks
		}
	}
	return bytes, nil
}

// lacks returns how much more room a segment here needs to have all of a group.
func (rep *Repairer) lacks(r roomRequest) int64 {
	sh := upkeep.Shard{Segment: r.Segment, Group: r.Group}
	if r.Distinct {
		return max(0, r.Room-placement.Sum(rep.slicesOf(sh, r.Room)).Room)
	}
	return max(0, r.Room-rep.env.DigestOf(sh).Room)
}

// freeRoom is for work that has found no site for a copy. If some disks are full, it empties the caches for the next try.
func (rep *Repairer) freeRoom(ctx context.Context) {
	if len(rep.files.Roster().Full) > 0 {
		rep.files.EmptyCaches(ctx)
	}
}
