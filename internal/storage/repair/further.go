package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A further home has a group's third copies. They are made after the commit, so no writer waits for them or fails for lack of them.
// It takes only the files whose labels ask for a third copy. So a group can get a further home later, without all its files being copied.
//
// Invariant: nothing counts on a further copy that it has not just seen. Audits and moves deal only with the homes.

// fillWidth is how many shards a filler works on at once.
const fillWidth = 2

// filler makes the further copies of this node's files. There is one for pages and one for rows, so that pages never wait behind rows.
// What it remembers only saves work.
type filler struct {
	*Repairer
	need  segment.Need
	fresh upkeep.Inbox[upkeep.File] // the files that have been labelled since the last tick
	// progress is as of the last tick.
	progress atomic.Pointer[map[upkeep.Shard]fillProgress]

	ticks  int
	states map[upkeep.Shard]*fillState
}

// fillProgress is the bytes of a shard that its further homes should have, and about how many they do.
type fillProgress struct{ wanted, copied int64 }

// circumstances sums up what could cost further homes their files. While it stays the same, they need not be asked again.
type circumstances struct {
	place, start int64 // the revisions of the group's place, and of the latest start of this node or of theirs
	review       int
	tight        bool // one is short of room, and so may delete rows
}

type fillState struct {
	upkeep.ShardInfo
	fresh []segment.Entry
	// shown says that the further homes had all but the fresh files, in some circumstances.
	shown  bool
	in     circumstances
	copied int64 // bytes
	// These are the ticks of the next try, and of the next look at the further homes while tries are put off.
	due, countDue int
}

func (f *filler) step(ctx context.Context) error {
	groups, startOf, err := f.env.FollowGroups(ctx)
	if err != nil {
		return err
	}
	return f.round(ctx, groups, startOf)
}

// round appoints and fills the further homes of this node's shards.
func (f *filler) round(ctx context.Context, groups *placement.Groups, startOf func(node int) int64) error {
	f.look(groups, startOf)
	defer f.publish()

	began, view, places := monotonic.Now(), f.versions.View(f.files.Roster()), map[placement.Group]placement.Place{}
	var filling errgroup.Group
	filling.SetLimit(fillWidth)
	for sh, state := range f.states {
		place, here := state.Place, f.env.Site(sh.Segment)
		if time.Since(began) > upkeep.LabelPaces*f.versions.Pace {
			break // a long round makes way for news
		}
		if place.Next != nil || place.Homes.Any(view.Unfit) || f.scheduler.hasQueue() { // repairs come first
			if !state.shown && f.ticks >= state.countDue && place.Lead(here, view) && !place.Further.Any(view.Out) {
				filling.Go(func() error { return f.count(ctx, sh, state) })
			}
			continue
		}
		if place.Lead(here, view) && len(places) < movesTogether && (!state.shown && f.ticks >= state.due || place.Further.Any(view.GivenUp)) {
			if next := f.appointed(sh.Group, place, place.Further); next.Further != place.Further {
				places[sh.Group] = next
				continue
			}
		}
		if f.ticks >= state.due {
			filling.Go(func() error { return f.tend(ctx, sh, state, view) })
		}
	}
	err := filling.Wait()
	if len(places) > 0 {
		err = cmp.Or(err, f.versions.SetPlaces(ctx, places))
	}
	if errors.Is(err, version.ErrRaced) {
		return nil // the next tick has the new places
	}
	return err
}

// look brings the states up to date. A shard whose fresh files were not offered at the last tick must be compared again.
func (f *filler) look(groups *placement.Groups, startOf func(node int) int64) {
	f.ticks++
	fresh := map[upkeep.Shard][]segment.Entry{} // by whole groups
	for _, file := range f.fresh.Take(math.MaxInt) {
		whole, _ := placement.ParseGroup(file.Label.Group) // the collector wrote it
		fresh[upkeep.Shard{Segment: file.Seg.ID, Group: whole}] = append(fresh[upkeep.Shard{Segment: file.Seg.ID, Group: whole}], file.Entry)
	}
	states, roster := map[upkeep.Shard]*fillState{}, f.files.Roster()
	for sh, now := range f.env.ShardsOfNeed(groups, f.need) {
		in := circumstances{place: now.Place.Rev, start: startOf(f.versions.Node), review: f.ticks / upkeep.ReviewPaces}
		for _, site := range now.Place.Further.All() {
			in.start, in.tight = max(in.start, startOf(site.Node)), in.tight || f.need == segment.FurtherIfRoom && roster.Tight[site.Segment]
		}
		state := cmp.Or(f.states[sh], &fillState{})
		if state.in != in {
			state.due, state.countDue = 0, 0
		}
		state.shown = state.shown && state.in == in && len(state.fresh) == 0 && !in.tight
		state.fresh = slices.DeleteFunc(slices.Clone(fresh[upkeep.Shard{Segment: sh.Segment, Group: sh.Group.Whole()}]), func(e segment.Entry) bool { return !sh.Group.Range.Has(e.Label.Piece()) })
		known := state.copied
		for _, e := range state.fresh {
			known += e.Size
		}
		state.shown = state.shown && now.Digest.Bytes <= known // files that another home has offered this one are not among the fresh
		state.copied = min(state.copied, now.Digest.Bytes)
		state.ShardInfo, state.in, states[sh] = now, in, state
	}
	f.states = states
}

func (f *filler) publish() {
	progress := make(map[upkeep.Shard]fillProgress, len(f.states))
	for sh, state := range f.states {
		progress[sh] = fillProgress{state.Digest.Bytes, min(state.copied, state.Digest.Bytes)}
	}
	f.progress.Store(&progress)
}

// count finds how much of a shard its further homes have, and gives them nothing.
func (f *filler) count(ctx context.Context, sh upkeep.Shard, state *fillState) error {
	reply, err := f.askFurther(ctx, sh.Group, state.Place.Further, f.need, state.Digest)
	state.copied, state.shown, state.countDue = reply.Bytes, reply.Same, f.ticks+upkeep.RetryPaces
	return err
}

// tend does what is due for one shard. Whatever may have to be tried again waits for some ticks.
func (f *filler) tend(ctx context.Context, sh upkeep.Shard, state *fillState, view placement.View) (err error) {
	switch place := state.Place; {
	case !place.Homes.Has(f.env.Site(sh.Segment)) || place.Further.Any(view.Out) || state.shown && len(state.fresh) == 0:
		return nil
	case place.Further.Len() == 0:
		state.copied = 0
	default:
		err = f.fill(ctx, sh, state)
		if state.shown, state.fresh = err == nil, nil; state.shown {
			state.copied = state.Digest.Bytes
		}
	}
	if !state.shown || state.in.tight {
		state.due = f.ticks + upkeep.RetryPaces
	}
	if errors.Is(err, errs.Overloaded) {
		return f.seekRoom(ctx, sh, state.ShardInfo, view)
	} else if err != nil && !errors.Is(err, replica.ErrNoCopy) {
		state.due = f.ticks + upkeep.WaitPaces
	}
	return err
}

// fill offers a shard's further homes the fresh files, or all unless they are known to have the others.
func (f *filler) fill(ctx context.Context, sh upkeep.Shard, state *fillState) error {
	batches := slices.Chunk(state.fresh, upkeep.FilesAtOnce)
	if !state.shown {
		reply, err := f.askFurther(ctx, sh.Group, state.Place.Further, f.need, state.Digest)
		if state.copied = reply.Bytes; err != nil || reply.Same {
			return err
		} else if reply.ExtraRoom == 0 && f.need == segment.FurtherIfRoom {
			return errs.Overloaded.Errorf("the further homes of group %s have no room to spare", sh.Group)
		}
		batches = f.env.BatchesOf(sh)
	}
	var unreadable error
	for entries := range batches {
		entries = slices.DeleteFunc(entries, func(e segment.Entry) bool { return e.Label.Need() != f.need })
		if err := f.offerFurther(ctx, sh, state.Place, entries); errors.Is(err, replica.ErrNoCopy) {
			unreadable = err // which must not keep the others from their copies
		} else if err != nil {
			return err
		}
	}
	return unreadable
}

// seekRoom gives a group other further homes, if some have twice the room that a shard needs. With less it might go to and fro.
func (f *filler) seekRoom(ctx context.Context, sh upkeep.Shard, now upkeep.ShardInfo, view placement.View) error {
	next := f.appointed(sh.Group, now.Place, placement.Slots{})
	if next.Further == now.Place.Further || next.Further.Len() == 0 || !now.Place.Lead(f.env.Site(sh.Segment), view) {
		return nil
	}
	reply, err := f.askFurther(ctx, sh.Group, next.Further, f.need, now.Digest)
	if err != nil || reply.ExtraRoom < 2*f.env.DigestOfNeed(sh, segment.FurtherIfRoom).Room {
		return err
	}
	return f.versions.SetPlace(ctx, sh.Group, next)
}

// appointed returns a place with the further homes that it should have. It prefers those in keep.
func (rep *Repairer) appointed(g placement.Group, place placement.Place, keep placement.Slots) placement.Place {
	roster := rep.files.Roster()
	return place.WithFurther(placement.Appoint(roster, rep.versions.View(roster), place.Homes, keep, max(placement.FurtherHomes, g.Further.Len())))
}

// askFurther sends the digest of some files to some further homes. It returns the worst of their answers, field by field.
func (rep *Repairer) askFurther(ctx context.Context, g placement.Group, sites placement.Slots, need segment.Need, digest segment.Digest) (least taken, _ error) {
	for i, site := range sites.All() {
		var reply taken
		if err := rep.peers.Call(ctx, site.Node, offerPath, offer{Group: g, To: site, Slot: label.FurtherSlot, Digest: &digest, Need: need}, &reply); err != nil {
			return taken{}, err
		} else if i == 0 {
			least = reply
		}
		least = taken{Same: least.Same && reply.Same, Bytes: min(least.Bytes, reply.Bytes), ExtraRoom: min(least.ExtraRoom, reply.ExtraRoom)}
	}
	return least, nil
}

// offerFurther returns nil once a group's further homes have some of a shard's files. The error is errs.Overloaded if one lacks room.
func (rep *Repairer) offerFurther(ctx context.Context, sh upkeep.Shard, place placement.Place, entries []segment.Entry) error {
	if len(entries) == 0 || place.Further.Len() == 0 {
		return nil
	}
	_, offers, _, err := rep.stillHeld(ctx, rep.files.Local()[sh.Segment], entries, placement.Place{Homes: place.Homes})
	if err != nil {
		return err
	}
	for _, site := range place.Further.All() {
		var reply taken
		if err := rep.peers.Call(ctx, site.Node, offerPath, offer{Group: sh.Group, To: site, Slot: label.FurtherSlot, Files: offers, Further: true}, &reply); err != nil {
			return err
		} else if len(reply.Unreadable) > 0 {
			return errs.Unavailable.Errorf("%d files of group %s could not be given further copies: %w", len(reply.Unreadable), sh.Group, replica.ErrNoCopy)
		}
	}
	return nil
}

// AddFurtherCopies makes the further copies of all this node's files now, as the background work does when they are due.
func (rep *Repairer) AddFurtherCopies(ctx context.Context) error {
	failure := rep.collector.DecideNeeds(ctx)
	if groups, err := rep.versions.Groups(ctx); err == nil { // or the fillers report it
		failure = errors.Join(failure, (&reclaimer{Repairer: rep}).round(ctx, groups))
	}
	for need := range rep.fillers {
		groups, err := rep.versions.Groups(ctx)
		if err == nil {
			err = (&filler{Repairer: rep, need: need}).round(ctx, groups, func(int) int64 { return 0 })
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

// noteLabel has a file that needs further copies offered to its group's further homes at the next tick.
func (rep *Repairer) noteLabel(file upkeep.File) {
	if f := rep.fillers[file.Label.Need()]; f != nil {
		f.fresh.Add(file)
	}
}

// WithFurtherCopies gives a page its further copies now, without waiting for the filler. It returns a new survey of the page.
func (rep *Repairer) WithFurtherCopies(ctx context.Context, groups *placement.Groups, page replica.Piece, depth replica.Depth) (replica.Piece, []replica.Condition, error) {
	file := offered{Label: label.Of(page, version.HoldingID{}), Sources: groups.Locate(page).Copies, Bare: true}
	file.Need = segment.FurtherAlways
	for _, c := range groups.FurtherCopies(page) {
		if rep.files.Reachable(rep.files.Roster(), c.Node) {
			_ = rep.peers.Call(ctx, c.Node, offerPath, offer{Group: groups.Find(page).Group, To: c.Site, Slot: label.FurtherSlot, Files: []offered{file}, Further: true}, nil) // the survey shows a failure
		}
	}
	located, found, err := rep.versions.SurveyCopies(ctx, groups, []replica.Piece{page}, depth)
	if err != nil {
		return page, nil, err
	}
	return located[0], found[0], nil
}

// FurtherHaveAll reports whether a group's further homes show every file that one of its homes has.
func (rep *Repairer) FurtherHaveAll(ctx context.Context, g placement.Group, home replica.Site, further placement.Slots) bool {
	var size shardSize
	if rep.peers.Call(ctx, home.Node, sizePath, sizeRequest{Segment: home.Segment, Group: g, Labelled: true}, &size) != nil {
		return false
	}
	reply, _ := rep.askFurther(ctx, g, further, segment.Undecided, size.Digest) // one that does not answer shows nothing
	return reply.Same
}
