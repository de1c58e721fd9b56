package maintain

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A half copy is kept until its group's move has ended, since it may be the only sound copy of some rows. So moves that
// filled a disk together could each keep the others from ending. Instead a move first books room for its whole group,
// and copies nothing to a disk that can't take it all.
//
// Bookings are in memory, and bind only other moves. They decide where and when files are copied, never whether they are safe.

const (
	bookPath = "/node/maintain/book"
	bulkPath = "/node/maintain/bulk"
	// bookingPaces is how long a booking lasts while none of its files arrive.
	bookingPaces = 150
	// mostAsked bounds the other sites that one try asks for room.
	mostAsked = 64
	// blockSize is the most that a file system adds to a file, as a rule.
	blockSize = 4 << 10
)

// errNoRoom says that no disk can take a group that has to move.
var errNoRoom = errors.New("no disk has room for the whole group")

// bulk is the size of a share.
type bulk struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
	// Distinct says that the links to a file count as one. That takes a walk of the share, so it is only for one that seems too large.
	Distinct bool `json:"distinct,omitempty"`
}

// bulkRequest asks for the size of a share.
type bulkRequest struct {
	Segment  int             `json:"segment"`
	Group    placement.Group `json:"group"`
	Role     int             `json:"role"`
	Distinct bool            `json:"distinct,omitempty"`
}

// roomRequest asks whether a segment has room for what it lacks of a group.
type roomRequest struct {
	Segment int             `json:"segment"`
	Group   placement.Group `json:"group"`
	Role    int             `json:"role"`
	Size    bulk            `json:"size"`
	// Book keeps the room, if there is enough.
	Book bool `json:"book,omitempty"`
	// Place is the revision of the group's place. It goes with Book.
	Place int64 `json:"place,omitempty"`
}

type roomReply struct {
	Granted bool `json:"granted,omitempty"`
}

// bookings is the moves that one disk has taken on.
type bookings struct {
	turn  chan struct{} // full while moves is in use
	moves map[share]booking
}

type booking struct {
	place int64 // the revision of the group's place when it was made
	role  int
	size  bulk
	lacks int64     // the room that it needed at the last look
	since time.Time // when that changed
}

// book has the site in one role of a group's goal keep room for it. It returns ErrRaced if it has sent the group elsewhere, or else errNoRoom.
func (k *Keeper) book(ctx context.Context, sh share, place placement.Place, role int) error {
	site := place.Next[role]
	if place.Homes.Has(site) {
		return nil
	}
	request := roomRequest{Segment: site.Segment, Group: sh.group, Role: role, Book: true, Place: place.Rev}
	for _, distinct := range []bool{false, true} {
		size := k.groupBulk(ctx, sh, place.Homes, role, distinct)
		if distinct && size.Files == request.Size.Files { // it has no links
			break
		}
		request.Size = size
		var reply roomReply
		if err := k.peers.Call(ctx, site.Node, bookPath, request, &reply); err != nil || reply.Granted {
			return err
		}
	}
	if err := k.redirect(ctx, sh.group, place, role, request.Size); err != nil {
		return err
	}
	k.files.EmptyCaches(ctx)
	return errNoRoom
}

// redirect gives one role of a group's goal to a site that has room, and then returns ErrRaced. It returns nil if none has.
func (k *Keeper) redirect(ctx context.Context, g placement.Group, place placement.Place, role int, size bulk) error {
	within, err := k.listOf(ctx, g)
	if err != nil {
		return err
	}
	s, roster, goal := k.versions, k.files.Roster(), *place.Next
	// Only need puts both copies in one rack, since they would be parted again.
	needed := s.Unfit(roster, place.Homes[0]) || s.Unfit(roster, place.Homes[1]) || roster.Full[place.Homes[role].Segment]
	to := replica.Target{Within: within, Not: []replica.Site{goal[role]}}
	to.Kept[1-role] = &replica.Copy{Site: goal[1-role]}
	for range mostAsked {
		site, ok := k.files.Choose(to, role)
		if !ok || !k.files.Reachable(roster, site.Node) || !needed && !roster.Apart(site.Node, goal[1-role].Node) {
			break
		}
		var reply roomReply
		err := k.peers.Call(ctx, site.Node, bookPath, roomRequest{Segment: site.Segment, Group: g, Role: role, Size: size}, &reply)
		if err == nil && reply.Granted {
			goal[role], place.Next = site, &goal
			return cmp.Or(s.SetPlace(ctx, g, place), version.ErrRaced)
		}
		to.Not = append(to.Not, site)
	}
	return nil
}

// bookHere answers a roomRequest.
func (k *Keeper) bookHere(ctx context.Context, r roomRequest) (reply roomReply, _ error) {
	seg, sh := k.files.Local()[r.Segment], share{r.Segment, r.Group}
	if seg == nil {
		return reply, errs.NotFound.Errorf("node %d has no segment %d", k.versions.Node, r.Segment)
	}
	if r.Role < 0 || r.Role >= replica.Copies {
		return reply, errs.Invalid.Errorf("a group has no role %d", r.Role)
	}
	if _, leaving := k.leaving.Load(sh); leaving { // so what it has may go
		return reply, errs.Unavailable.Errorf("segment %d is handing over group %s", r.Segment, r.Group)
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
	// A group that has been elsewhere may need more than it did, and the room may have gone meanwhile.
	if old, ok := disk.moves[sh]; ok && old.place < r.Place {
		others -= old.lacks
		delete(disk.moves, sh)
	}
	own, lacks := disk.moves[sh], k.lacks(sh, r.Role, r.Size)
	if lacks == 0 || own.size.Bytes >= r.Size.Bytes {
		return roomReply{Granted: true}, nil
	}
	others -= own.lacks
	room, err := seg.Room() // last, so that a file that arrives meanwhile is not missed in both
	if err != nil {
		return reply, err
	}
	if reply.Granted = lacks+others <= room; reply.Granted && r.Book {
		disk.moves[sh] = booking{r.Place, r.Role, r.Size, lacks, monotonic.Now()}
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
		if lacks := k.lacks(sh, b.role, b.size); lacks != b.lacks {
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
func (k *Keeper) lacks(sh share, role int, size bulk) int64 {
	has := k.bulkOf(sh, role, size.Distinct)
	bytes, files := size.Bytes-has.Bytes, int64(max(1, size.Files-has.Files))
	if bytes <= 0 {
		return 0
	}
	return files * (segment.ImageSize(bytes/files+1) + blockSize)
}

// groupBulk returns the size of the largest of a share and those on its group's homes. A home may have only a part, which would fit where the whole does not.
func (k *Keeper) groupBulk(ctx context.Context, sh share, homes placement.Pair, role int, distinct bool) bulk {
	size, roster := k.bulkOf(sh, role, distinct), k.files.Roster()
	for _, home := range homes {
		if home == k.site(sh.segment) || roster.Failed[home.Segment] || !roster.IsLive(home.Node) || !k.files.Reachable(roster, home.Node) {
			continue
		}
		var other bulk
		if k.peers.Call(ctx, home.Node, bulkPath, bulkRequest{home.Segment, sh.group, role, distinct}, &other) == nil && other.Bytes > size.Bytes {
			size = other
		}
	}
	return size
}

func (k *Keeper) bulkHere(_ context.Context, r bulkRequest) (bulk, error) {
	if k.files.Local()[r.Segment] == nil || r.Role < 0 || r.Role >= replica.Copies {
		return bulk{}, errs.NotFound.Errorf("node %d has no segment %d", k.versions.Node, r.Segment)
	}
	return k.bulkOf(share{r.Segment, r.Group}, r.Role, r.Distinct), nil
}

// bulkOf measures a share here, as it would be on the home that has some role.
func (k *Keeper) bulkOf(sh share, role int, distinct bool) bulk {
	if !distinct {
		digest := k.digestOf(sh)
		return bulk{Files: digest.Files, Bytes: digest.Bytes}
	}
	size, seen := bulk{Distinct: true}, map[segment.Name]bool{}
	for entries := range k.batchesOf(sh) {
		for _, e := range entries {
			l, _ := parseLabel(e.Label)
			if first := l.Names[role].First(); !seen[first] {
				seen[first], size.Files, size.Bytes = true, size.Files+1, size.Bytes+e.Size
			}
		}
	}
	return size
}

// freeRoom is for work that has found no site for a copy. If some are full, the caches give up their room for its next try.
func (k *Keeper) freeRoom(ctx context.Context) {
	if len(k.files.Roster().Full) > 0 {
		k.files.EmptyCaches(ctx)
	}
}
