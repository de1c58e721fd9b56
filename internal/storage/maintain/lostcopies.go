package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const takeLostPath = "/node/maintain/take-lost"

// lostKeeper keeps each file of this node's lost+found in that of two active nodes. Those files are in no group, so no repair does.
// It looks when a node starts or is in trouble, and when files arrive. A copy that goes at another time is one that an operator has deleted.
type lostKeeper struct {
	*Keeper
	secured atomic.Pointer[lostPass] // the last pass that succeeded
	patient atomic.Bool              // the next pass waits for a node that is away
	// stuck is set while passes fail, as for want of room. Health then says so, in place of an audit that would refuse the maintenance that adds room.
	stuck atomic.Bool
}

// lostPass is what a pass over lost+found has allowed for.
type lostPass struct {
	troubled []int
	roster   string // the state and failed segments of each of those
	starts   int64  // the revision up to which starts have been taken up
	losses   int64  // the sum of the segments' Losses
}

// troublesOf sums up the state and failed segments of some nodes.
func (k *Keeper) troublesOf(nodes []int) (troubles string) {
	for _, node := range nodes {
		n := k.versions.Members.Node(node)
		troubles += fmt.Sprint(node, n.State, n.Failed, ";")
	}
	return troubles
}

// passAfter returns what a pass would allow for now, and whether the last one, which may be nil, did not.
func (k *Keeper) passAfter(last *lostPass) (pass lostPass, due bool) {
	pass.troubled, pass.starts = k.troubled(), k.repairer.lastStart()
	pass.roster = k.troublesOf(pass.troubled)
	for _, seg := range k.files.Local() {
		pass.losses += seg.Losses()
	}
	return pass, last == nil || last.roster != pass.roster || last.starts != pass.starts || last.losses != pass.losses
}

func (l *lostKeeper) hasAny() (some bool) {
	for _, seg := range l.files.Local() {
		some = some || seg.Status().Failure == nil && seg.AnyLost()
	}
	return some
}

// comparedTo returns the revision after which a start must keep its audit open for the sake of lost+found.
func (l *lostKeeper) comparedTo() int64 {
	if l.patient.Load() || l.stuck.Load() || !l.hasAny() {
		return math.MaxInt64
	}
	return cmp.Or(l.secured.Load(), &lostPass{}).starts
}

func (l *lostKeeper) step(ctx context.Context) error {
	pass, due := l.passAfter(l.secured.Load())
	if !due && !l.stuck.Load() {
		return nil
	}
	if l.hasAny() {
		// A copy that is only away, or has yet to be sorted, would be made again for nothing.
		all, err := l.lostEveryone(ctx, nil)
		patient := len(pass.troubled) == 0 && len(all.silent) > 0
		if l.patient.Store(patient); err != nil || patient || all.Unsorted {
			return err
		}
		d, err := l.recordedDoubts(ctx, l.files.Roster(), nil)
		if err != nil {
			return err
		}
		out, _ := all.needed(d)
		for id, seg := range l.files.Local() {
			if seg.Status().Failure == nil {
				err = cmp.Or(err, l.secure(ctx, id, seg, len(out) > 0))
			}
		}
		if err != nil {
			l.stuck.Store(true)
			return err
		}
	}
	l.secured.Store(&pass)
	l.stuck.Store(false)
	return nil
}

// secure passes over a file that is damaged in every copy within reach, unless some segment is out that may have a sound one.
// None has one of a file that is ruined.
func (l *lostKeeper) secure(ctx context.Context, id int, seg *segment.Segment, someOut bool) error {
	lost, err := seg.Lost()
	var all []sought
	for name, size := range lost {
		if seg.IsRuined(name) {
			continue
		}
		whole := seg.Has(name, size)
		if !whole && !seg.IsRotten(name) {
			_ = seg.ScrubLost(ctx, name, size) // which reports it, so that other copies are sought now, and not once a node has died
			whole = seg.Has(name, size)
		}
		if size == 0 && someOut { // it has no size at which to seek another copy
			err = cmp.Or(err, errs.Corrupt.Errorf("file %s in lost+found is empty, and a sound copy may be out of reach", name))
		} else if whole || someOut && seg.IsRotten(name) {
			all = append(all, sought{name, size})
		}
	}
	var copying errgroup.Group
	copying.SetLimit(takeWidth)
	for files := range slices.Chunk(all, offerFiles) {
		for i, seen := range l.where(ctx, files) {
			copying.Go(func() error {
				if err := l.complete(ctx, files[i], l.site(id), seen); someOut || !errors.Is(err, errs.Corrupt) {
					return err
				}
				return nil
			})
		}
	}
	return cmp.Or(err, copying.Wait())
}

// lostOffer asks a segment to have a file in its lost+found.
type lostOffer struct {
	sought
	To      int            `json:"to"`
	Sources []replica.Copy `json:"sources"`
}

// complete gives a file here the copies that it lacks. Its other holder picks the same sites.
func (l *lostKeeper) complete(ctx context.Context, f sought, here replica.Site, seen []sighting) error {
	roster := l.files.Roster()
	o := lostOffer{sought: f, Sources: []replica.Copy{{Site: here, File: f.Name}}}
	var holders []int
	for _, s := range seen {
		if s.Site != here {
			o.Sources = append(o.Sources, replica.Copy{Site: s.Site, File: f.Name})
		}
		if s.Lost && roster.Is(s.Node, member.Active) {
			holders = union(holders, []int{s.Node})
		}
	}
	for len(holders) < replica.Copies {
		to, ok := l.siteForLost(roster, f.Name, holders)
		if !ok {
			l.freeRoom(ctx)
			return errs.Unavailable.Errorf("there is no node for another copy of %s", f.Name)
		}
		o.To = to.Segment
		if err := l.peers.Call(ctx, to.Node, takeLostPath, o, nil); err != nil {
			return err
		}
		holders = append(holders, to.Node)
	}
	return nil
}

// siteForLost picks a site on another node than the holders, and if it can in another rack.
func (k *Keeper) siteForLost(roster *replica.Roster, name segment.Name, holders []int) (best replica.Site, ok bool) {
	var top uint64
	for _, site := range roster.Sites {
		if slices.Contains(holders, site.Node) || !roster.TakesWrites(site) || !k.files.Reachable(roster, site.Node) {
			continue
		}
		score := xxh3.HashStringSeed(name.String(), uint64(site.Segment)) >> 1
		if len(holders) == 0 || roster.Apart(holders[0], site.Node) {
			score |= 1 << 63
		}
		if !ok || score > top {
			best, top, ok = site, score, true
		}
	}
	return best, ok
}

// takeLost answers a lostOffer. The error is errs.Corrupt if no source will ever give the file.
func (k *Keeper) takeLost(ctx context.Context, o lostOffer) (none struct{}, _ error) {
	seg := k.files.Local()[o.To]
	if seg == nil {
		return none, errs.NotFound.Errorf("node %d has no segment %d", k.versions.Node, o.To)
	}
	if seg.Has(o.Name, o.Size) {
		return none, seg.Preserve(o.Name)
	}
	return none, k.fetchLost(ctx, seg, o)
}

// fetchLost copies a file from an offer's sources into a segment's lost+found.
func (k *Keeper) fetchLost(ctx context.Context, seg *segment.Segment, o lostOffer) error {
	file := replica.Blob(o.Size)
	file.Copies = o.Sources
	err := k.files.WithCopyBuffer(ctx, o.Size, func(data []byte) error {
		if err := k.files.FetchSpan(ctx, segment.Background, file, segment.Span{To: o.Size}, data); err != nil {
			return err
		}
		return seg.WriteLost(ctx, o.Name, data)
	})
	if errors.Is(err, replica.ErrEveryCopyBad) {
		return errs.Corrupt.Errorf("file %s is damaged in every copy", o.Name)
	}
	return err
}
