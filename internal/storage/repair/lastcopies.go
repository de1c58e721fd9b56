package repair

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

// This file finds whether the rows that a rack's absence has left with no margin would all fit on the other disks.

const shortfallPath = "/node/maintain/shortfall"

// lastCopies is what this node last found.
type lastCopies struct {
	fit    atomic.Bool
	looked atomic.Pointer[time.Time]
}

// lastCopiesFit reports whether they were found to fit, so lately that it was in this outage.
func (rep *Repairer) lastCopiesFit() bool {
	looked := rep.lastCopies.looked.Load()
	return rep.lastCopies.fit.Load() && time.Since(*looked) < upkeep.RetryPaces*rep.versions.Pace
}

// lookAtLastCopies asks every node, unless it has just done so. It reports whether it has now found them to fit.
func (rep *Repairer) lookAtLastCopies(ctx context.Context) (fit bool) {
	last := rep.lastCopies.looked.Load()
	if last != nil && time.Since(*last) < upkeep.RetryPaces*rep.versions.Pace || !rep.lastCopies.looked.CompareAndSwap(last, new(monotonic.Now())) {
		return false
	}
	replies, _ := upkeep.AskAll[shortfall](ctx, rep.env, shortfallPath, struct{}{}) // one that does not answer has nothing to give, and no room
	var need, room int64
	for _, node := range replies {
		need += node.Need
	}
	for _, node := range replies {
		room += min(node.Room, need-node.Need) // it can take no copy of its own files
	}
	fit = len(replies) > 0 && need <= room
	rep.lastCopies.fit.Store(fit)
	return fit
}

// shortfall is one node's share of the room that the groups with no margin need, and the room that it has for them or has given them.
type shortfall struct {
	Need int64 `json:"need,omitempty"`
	Room int64 `json:"room,omitempty"`
}

func (rep *Repairer) shortfallHere(ctx context.Context, _ struct{}) (s shortfall, _ error) {
	groups, err := rep.versions.Groups(ctx)
	if err != nil {
		return s, err
	}
	view, disks := rep.versions.View(rep.files.Roster()), map[string]bool{}
	for sh, now := range rep.env.Shards(groups) {
		h, here := placement.Housed{Group: sh.Group, Place: now.Place}, rep.env.Site(sh.Segment)
		out := int64(len(h.Place.Homes.Where(view.Unfit)))
		switch {
		case out == 0 || h.MayLoseAnother(view) || view.Unfit(here):
		case h.Place.Homes.Has(here):
			s.Need += now.Digest.Room * out / (int64(h.Place.Homes.Len()) - out)
		case h.Place.Goal().Has(here): // it has been copied already
			s.Room += now.Digest.Room
		}
	}
	for id, seg := range rep.files.Local() {
		room, err := seg.Room()
		if disk := rep.files.DiskOf(id); err == nil && !disks[disk] && !view.Unfit(rep.env.Site(id)) {
			s.Room, disks[disk] = s.Room+room, true
		}
	}
	return s, nil
}
