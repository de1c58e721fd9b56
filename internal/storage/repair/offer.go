package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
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

const (
	offerPath = "/node/maintain/offer"
	// takeWidth is how many files of an offer are copied at once.
	takeWidth = 2
)

// offer asks a segment to have some files of a group, and to copy those that it lacks.
type offer struct {
	Group placement.Group `json:"group"`
	To    replica.Site    `json:"to"`
	Slot  int             `json:"slot"` // of To
	// Digest, if it matches the segment's own, makes the files needless.
	Digest *segment.Digest `json:"digest,omitempty"`
	// Need, if it is one of further copies, says that the digest is of only such files.
	Need  segment.Need `json:"need,omitempty"`
	Files []offered    `json:"files,omitempty"`
	// Further says that To is a further home.
	Further bool `json:"further,omitempty"`
}

// offered is one file of an offer: its label, and where to read it.
type offered struct {
	label.Label
	// Sources has, for a stripe, the places of all its files.
	Sources []replica.Copy `json:"sources"`
	// Further are read only if the Sources fail, since they may not have been made.
	Further []replica.Copy `json:"further,omitempty"`
	// Replaced has, by slot, the old homes' copies of a file that no checksum vouches for. They may differ, so each new home copies the one whose place it takes.
	Replaced []replica.Copy `json:"replaced,omitempty"`
	// Bare leaves the labelling to the collector, since the holding is not known.
	Bare bool `json:"bare,omitempty"`
	// Wrong says that the segment's file is to be replaced, even if it seems whole.
	Wrong bool `json:"wrong,omitempty"`
}

// taken is the answer to an offer.
type taken struct {
	Same bool `json:"same,omitempty"`
	// Files and Bytes are those in the segment's own digest.
	Files int   `json:"files,omitempty"`
	Bytes int64 `json:"bytes,omitempty"`
	// ExtraRoom is as in segment.Status.
	ExtraRoom int64 `json:"spare,omitempty"`
	// Unreadable lists the files of which no source could be read.
	Unreadable []int `json:"unreadable,omitempty"`
}

// send makes an offer. If the site lacks room, it empties the caches and begins to move the group off that site.
func (rep *Repairer) send(ctx context.Context, o offer) (reply taken, err error) {
	if err = rep.peers.Call(ctx, o.To.Node, offerPath, o, &reply); errors.Is(err, errs.Overloaded) {
		rep.files.EmptyCaches(ctx)
		within, unread := rep.listOf(ctx, o.Group)
		if unread != nil {
			return reply, unread
		}
		err = cmp.Or(rep.versions.LeaveFull(ctx, o.Group, o.To, within), err)
	}
	return reply, err
}

// take answers an offer. When it returns, the segment has every file that is not Unreadable.
func (rep *Repairer) take(ctx context.Context, o offer) (reply taken, _ error) {
	//guard:offer-leaving o.Group => placement.Group{}
	seg, err := rep.staying(upkeep.Shard{Segment: o.To.Segment, Group: o.Group})
	if err != nil {
		return reply, err
	}
	if o.Slot < 0 || o.Slot >= o.Group.First.Len() {
		return reply, errs.Invalid.Errorf("a group has no slot %d", o.Slot)
	}
	if o.Digest != nil {
		sh := upkeep.Shard{Segment: o.To.Segment, Group: o.Group}
		own := rep.env.DigestOfNeed(sh, o.Need)
		return taken{Same: samePieces(o.Group, own, *o.Digest) && rep.allServe(serving{sh, o.Slot, own}), Files: own.Files, Bytes: own.Bytes, ExtraRoom: seg.ExtraRoom()}, nil
	}
	failures := make([]error, len(o.Files))
	var copying errgroup.Group
	copying.SetLimit(takeWidth)
	for i, f := range o.Files {
		copying.Go(func() error {
			to := replica.Copy{Site: o.To, File: f.NameIn(o.Slot)}
			if o.Further && !seg.Has(to.File, f.Size) {
				if f.Need != segment.FurtherAlways && seg.ExtraRoom() == 0 {
					failures[i] = errs.Overloaded.Errorf("segment %d has no room to spare for further copies", seg.ID)
					return nil
				}
				defer rep.collector.Recheck(to.File.Owner) // it may be dropped, and the notice pass, before it has arrived
			}
			if failures[i] = rep.restore(ctx, to, f, o.Slot); failures[i] == nil && !f.Bare {
				seg.SetLabels(map[segment.Name]segment.Label{to.File: f.In(o.Group)})
			}
			return nil
		})
	}
	_ = copying.Wait() // the errors are in failures
	for i, err := range failures {
		if errors.Is(err, replica.ErrNoCopy) {
			reply.Unreadable = append(reply.Unreadable, i)
		} else if err != nil {
			return reply, err
		}
	}
	return reply, nil
}

// serving identifies an answer of allServe: a shard with some files, as the home in one slot.
type serving struct {
	upkeep.Shard
	slot   int
	digest segment.Digest
}

// allServe reports whether a shard's files can be read as those of one slot, which equal digests do not show. Some may be known to be rotten.
// And a disk from before the group left and came back may have them under another slot's names.
// Each of the many other homes of stripes asks, so for stripes the answer is cached.
func (rep *Repairer) allServe(sh serving) bool {
	if at, ok := rep.served.Get(sh); ok && time.Since(at) < upkeep.ReviewPaces/2*rep.versions.Pace {
		return true
	}
	for entries := range rep.env.BatchesOf(sh.Shard) {
		for _, e := range entries {
			l, _ := label.Parse(e.Label)
			if e.Name != l.NameIn(sh.slot) || l.K > 0 && e.Size != l.Members[sh.slot].Size || rep.files.Local()[sh.Segment].IsRotten(e.Name) {
				return false
			}
		}
	}
	if sh.Group.K > 0 {
		rep.served.Add(sh, monotonic.Now())
	}
	return true
}

// restore makes a copy on this node, unless it is whole already. Both homes of a group may offer a file at once,
// and under several names if versions have links to it. It is copied once.
func (rep *Repairer) restore(ctx context.Context, to replica.Copy, f offered, slot int) error {
	first, done := replica.Copy{Site: to.Site, File: to.File.First()}, make(chan struct{})
	for {
		other, busy := rep.restoring.LoadOrStore(first, done)
		if !busy {
			break
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer close(done)
	defer rep.restoring.Delete(first)
	seg, size := rep.files.Local()[to.Segment], f.FileIn(slot, f.Sources).Size
	has := func(name segment.Name) bool { return !f.Wrong && seg.Has(name, size) }
	if has(to.File) {
		return nil
	}
	for _, twin := range seg.NamesOf(to.File, size) {
		if !f.Wrong && seg.Link(twin, to.File.Owner) == nil && has(to.File) {
			return nil
		}
	}
	defer rep.giveWayToJobs(ctx, f.FileIn(slot, f.Sources), to)()
	from := func(sources []replica.Copy, but replica.Copy) error {
		p, roster := f.FileIn(slot, sources), rep.files.Roster()
		// A lost node would take seconds not to answer.
		p.Copies = slices.DeleteFunc(p.Copies, func(c replica.Copy) bool { return c == but || rep.files.Lost(roster, c.Node) })
		return rep.files.Restore(ctx, segment.Background, p, to)
	}
	//guard:restore-own-slot len(f.Replaced) > slot
	if len(f.Replaced) > slot && f.Replaced[slot] != to && rep.files.Serves(f.Replaced[slot]) {
		if err := from(f.Replaced[slot:][:1], to); !errors.Is(err, replica.ErrEveryCopyBad) {
			return err
		}
	}
	err := from(f.Sources, to) // if it is not there, it would be reported as damaged
	if errors.Is(err, replica.ErrNoCopy) {
		// If the file is here but rotten, its good pages may be the only ones. A disk from before a link was made has the first name.
		all := append(slices.Concat(f.Sources, f.Further), to)
		for _, c := range all {
			all = append(all, replica.Copy{Site: c.Site, File: c.File.First()})
		}
		err = from(all, replica.Copy{})
	}
	return err
}

// tally counts the files of a shard that were offered and could not be copied.
type tally struct {
	unreadable int // those that could not be copied
	unreached  int // those of them of which a copy may yet be read
}

// spread offers a shard's files to the sites in some slots, and calls done with each batch of files that all of those now have.
// A file of a stripe belongs in only one slot, so only that slot's answer counts for it.
func (rep *Repairer) spread(ctx context.Context, sh upkeep.Shard, from placement.Place, to placement.Slots, slots []int, done func([]upkeep.File) error) (result tally, _ error) {
	seg := rep.files.Local()[sh.Segment]
	for entries := range rep.env.BatchesOf(sh) {
		files, offers, holdings, err := rep.stillHeld(ctx, seg, entries, from)
		if err != nil {
			return result, err
		}
		replies := make([]taken, to.Len())
		var sending errgroup.Group
		for _, slot := range slots {
			sending.Go(func() (err error) {
				replies[slot], err = rep.send(ctx, offer{Group: sh.Group, To: to.At(slot), Slot: slot, Files: offers})
				return err
			})
		}
		if err := sending.Wait(); err != nil {
			return result, err
		}
		unreadable := map[int][]int{} // by file, the slots
		for slot, reply := range replies {
			for _, i := range reply.Unreadable {
				if len(unreadable[i]) == 0 || sh.Group.K > 0 { // whole copies are alike
					unreadable[i] = append(unreadable[i], slot)
				}
			}
		}
		var safe []upkeep.File
		var degraded []*version.Holding
		var missed []replica.Piece
		for i, f := range files {
			for _, slot := range unreadable[i] {
				degraded, missed = append(degraded, holdings[i]), append(missed, offers[i].FileIn(slot, offers[i].Sources))
			}
			//guard:handover-unreadable len(unreadable[i]) > 0
			lacking := len(unreadable[i]) > 0
			if sh.Group.K > 0 {
				own := label.RoleOf(f.Entry)
				//guard:handover-own-home !slices.Contains(slots, own)
				//guard:handover-own-unreadable slices.Contains(unreadable[i], own)
				lacking = !slices.Contains(slots, own) || slices.Contains(unreadable[i], own)
			}
			if !lacking {
				safe = append(safe, f)
			}
		}
		found, err := rep.files.Survey(ctx, missed, replica.ByName, replica.EveryNode)
		result.unreadable += len(missed)
		result.unreached += len(slices.DeleteFunc(found, replica.AllGone))
		if err := cmp.Or(err, rep.env.MarkDegraded(ctx, degraded), done(safe)); err != nil {
			return result, err
		}
	}
	return result, seg.Status().Failure // a failed disk lists nothing
}

// stillHeld returns those of some files whose holdings still exist, each with its offer and holding. It has the collector look at the others.
func (rep *Repairer) stillHeld(ctx context.Context, seg *segment.Segment, entries []segment.Entry, from placement.Place) (files []upkeep.File, offers []offered, holdings []*version.Holding, _ error) {
	ids := make([]version.HoldingID, len(entries))
	var unsummed []uint64 // owners whose files an earlier release labelled
	for i, e := range entries {
		l, _ := label.Parse(e.Label)
		ids[i] = l.Holding()
		if l.K == 0 && l.Rows == nil {
			unsummed = append(unsummed, e.Name.Owner)
		}
	}
	if len(unsummed) > 0 {
		if err := rep.collector.CompleteLabels(ctx, upkeep.Union(unsummed)); err != nil {
			return nil, nil, nil, err
		}
		for i, e := range entries {
			entries[i].Label = cmp.Or(seg.LabelOf(e.Name), e.Label)
		}
	}
	found, err := rep.versions.Holdings(ctx, ids)
	for i, e := range entries {
		if !version.Keeps(found[ids[i]], e.Name) {
			rep.collector.Recheck(e.Name.Owner)
			continue
		}
		l, _ := label.Parse(e.Label)
		sources := []replica.Copy{{Site: rep.env.Site(seg.ID), File: e.Name}}
		for slot, home := range from.Homes.All() {
			sources = append(sources, replica.Copy{Site: home, File: l.NameIn(slot)})
		}
		var further []replica.Copy
		for _, home := range from.Further.All() {
			if l.Need.Further() {
				further = append(further, replica.Copy{Site: home, File: l.NameIn(label.FurtherSlot)})
			}
		}
		for slot, m := range l.Members { // a whole copy there would be offered by its holder, but a decoding needs K at once
			further = append(further, replica.Copy{Site: from.Goal().At(slot), File: m.Name}, replica.Copy{Site: cmp.Or(from.Former, &from.Homes).At(slot), File: m.Name})
		}
		file := offered{Label: l, Sources: sources, Further: further}
		if l.K == 0 && l.FileIn(0, nil).Sum == 0 {
			file.Replaced = sources[1:]
		}
		files, offers, holdings = append(files, upkeep.File{Entry: e, Seg: seg}), append(offers, file), append(holdings, found[ids[i]])
	}
	return files, offers, holdings, err
}

// or returns the outcome of a try that ended with these offers, and with an error or none.
func (t tally) or(err error) placement.Outcome {
	return cmp.Or(failed(err), placement.Outcome{Unreadable: t.unreadable})
}

// samePieces reports whether two shards of a group have the same pieces. The files of one stripe differ in size.
func samePieces(g placement.Group, a, b segment.Digest) bool {
	return a == b || g.K > 0 && a.Files == b.Files && a.Hash == b.Hash
}
