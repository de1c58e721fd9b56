package maintain

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A half copy is kept until its group's move has ended, since it may be the only sound copy of some rows. So moves that
// filled a disk together could each keep the others from ending. Instead a move first books room for its whole group.
//
// Bookings are in memory, and bind only other moves. They decide where and when files are copied, never whether they are safe.

const (
	bookPath = "/node/maintain/book"
	// bookingPaces is how long a booking lasts while none of its files arrive.
	bookingPaces = 150
	// mostAsked bounds the other sites that one try asks for room.
	mostAsked = 64
	// blockSize is the most that a file system adds to a file, as a rule.
	blockSize = 4 << 10
)

// roomRequest asks whether a segment has room for what it lacks of a group.
type roomRequest struct {
	Segment int             `json:"segment"`
	Group   placement.Group `json:"group"`
	Size    segment.Digest  `json:"size"`
	// Book keeps the room, if there is enough. With Anyway it keeps what there is, unless other moves are under way.
	Book   bool `json:"book,omitempty"`
	Anyway bool `json:"anyway,omitempty"`
}

type roomReply struct {
	Granted bool `json:"granted,omitempty"`
	// Busy says that other moves have booked room on the disk.
	Busy bool `json:"busy,omitempty"`
}

// bookings is the moves that one disk has taken on.
type bookings struct {
	turn  chan struct{} // full while moves is in use
	moves map[share]booking
}

type booking struct {
	size  segment.Digest
	lacks int64     // the room that it needed at the last look
	since time.Time // when that changed
}

// book has the sites in some roles of a group's goal keep room for a share. It returns ErrRaced if it has sent the group elsewhere.
func (k *Keeper) book(ctx context.Context, g placement.Group, place placement.Place, roles []int, size segment.Digest) error {
	for _, role := range roles {
		site := place.Next[role]
		if place.Homes.Has(site) {
			continue
		}
		request := roomRequest{Segment: site.Segment, Group: g, Size: size, Book: true}
		var reply roomReply
		if err := k.peers.Call(ctx, site.Node, bookPath, request, &reply); err != nil {
			return err
		} else if reply.Granted {
			continue
		}
		busy, err := k.redirect(ctx, g, place, role, size)
		if err != nil {
			return err
		}
		// No disk seems to have room. But a size counts each link to a file, and part of a second copy is better than none.
		if freeing := k.files.EmptyCaches(ctx); !freeing && !busy {
			request.Anyway = true
			if err := k.peers.Call(ctx, site.Node, bookPath, request, &reply); err != nil {
				return err
			}
		}
		if !reply.Granted {
			return errs.Unavailable.Errorf("the disk of segment %d has no room for the group yet", site.Segment)
		}
	}
	return nil
}

// redirect gives one role of a group's goal to a site that has room, and then returns ErrRaced. If none has, it reports whether any is busy or did not answer.
// A move between fit homes keeps its goal: that was chosen for a reason, which would only begin the move again.
func (k *Keeper) redirect(ctx context.Context, g placement.Group, place placement.Place, role int, size segment.Digest) (busy bool, _ error) {
	s, roster := k.versions, k.files.Roster()
	if !s.Unfit(roster, place.Homes[0]) && !s.Unfit(roster, place.Homes[1]) {
		return false, nil
	}
	within, err := k.listOf(ctx, g)
	if err != nil {
		return false, err
	}
	goal := *place.Next
	to := replica.Target{Within: within, Not: []replica.Site{goal[role]}}
	to.Kept[1-role] = &replica.Copy{Site: goal[1-role]}
	for range mostAsked {
		site, ok := k.files.Choose(to, role)
		if !ok || !k.files.Reachable(roster, site.Node) {
			break
		}
		var reply roomReply
		err := k.peers.Call(ctx, site.Node, bookPath, roomRequest{Segment: site.Segment, Group: g, Size: size}, &reply)
		if err == nil && reply.Granted {
			goal[role], place.Next = site, &goal
			return false, cmp.Or(s.SetPlace(ctx, g, place), version.ErrRaced)
		}
		busy, to.Not = busy || reply.Busy || err != nil, append(to.Not, site)
	}
	return busy, nil
}

// bookHere answers a roomRequest.
func (k *Keeper) bookHere(ctx context.Context, r roomRequest) (reply roomReply, _ error) {
	seg, sh := k.files.Local()[r.Segment], share{r.Segment, r.Group}
	if seg == nil {
		return reply, errs.NotFound.Errorf("node %d has no segment %d", k.versions.Node, r.Segment)
	}
	ctx, cancel := seg.Awake(ctx) // a repair has no deadline
	defer cancel()
	entry, _ := k.booked.LoadOrStore(k.files.DiskOf(r.Segment), &bookings{make(chan struct{}, 1), map[share]booking{}})
	disk := entry.(*bookings)
	select {
	case disk.turn <- struct{}{}:
		defer func() { <-disk.turn }()
	case <-ctx.Done():
		return reply, context.Cause(ctx)
	}
	others, err := k.stillBooked(ctx, disk.moves)
	if err != nil {
		return reply, err
	}
	own, lacks := disk.moves[sh], k.lacks(sh, r.Size)
	if lacks == 0 || own.size.Bytes >= r.Size.Bytes {
		return roomReply{Granted: true}, nil
	}
	others -= own.lacks
	room, err := seg.Room() // last, so that a file that arrives meanwhile is not missed in both
	if err != nil {
		return reply, err
	}
	reply = roomReply{Granted: lacks+others <= room || r.Anyway && others == 0, Busy: others > 0}
	if reply.Granted && r.Book {
		disk.moves[sh] = booking{r.Size, lacks, monotonic.Now()}
	}
	return reply, nil
}

// stillBooked forgets the moves that are complete, have gone elsewhere or stand still, and returns the room that the rest need.
func (k *Keeper) stillBooked(ctx context.Context, moves map[share]booking) (bytes int64, _ error) {
	if len(moves) == 0 {
		return 0, nil
	}
	groups, err := k.versions.Groups(ctx)
	if err != nil {
		return 0, err
	}
	for sh, b := range moves {
		next := groups.Of(sh.group).Next
		if lacks := k.lacks(sh, b.size); lacks != b.lacks {
			b.lacks, b.since = lacks, monotonic.Now()
		}
		if b.lacks == 0 || next == nil || !next.Has(k.site(sh.segment)) || time.Since(b.since) > bookingPaces*k.versions.Pace {
			delete(moves, sh)
		} else {
			moves[sh], bytes = b, bytes+b.lacks
		}
	}
	return bytes, nil
}

// lacks returns about how much more room a share here needs to reach a size.
func (k *Keeper) lacks(sh share, size segment.Digest) int64 {
	has := k.digestOf(sh)
	bytes, files := size.Bytes-has.Bytes, int64(max(1, size.Files-has.Files))
	if bytes <= 0 {
		return 0
	}
	return files * (segment.ImageSize(bytes/files+1) + blockSize)
}

// freeRoom is for work that has found no site for a copy. If some are full, the caches give up their room for its next try.
func (k *Keeper) freeRoom(ctx context.Context) {
	if len(k.files.Roster().Full) > 0 {
		k.files.EmptyCaches(ctx)
	}
}
