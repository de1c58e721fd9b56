package maintain

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// reclaimer gives back the room of this node's further copies of rows when a disk needs it, and tells each segment how much that could be.
// It runs apart from the fillers, so that no writer waits behind the making of copies.
type reclaimer struct {
	*Keeper
	asked    atomic.Pointer[time.Time] // when a repair or a drain last asked for the room
	gaveBack atomic.Pointer[time.Time] // when a disk last gave some back

	ticks int
	// stuck has the shares that are asked for their room and have failed to give it, each with the tick of its next try.
	stuck map[share]int
}

func (r *reclaimer) step(ctx context.Context) error {
	groups, _, err := r.followGroups(ctx)
	if err != nil {
		return err
	}
	return r.round(ctx, groups)
}

func (r *reclaimer) round(ctx context.Context, groups *placement.Groups) (failure error) {
	r.ticks++
	view, yielding, bytes := r.versions.View(r.files.Roster()), map[share]int64{}, map[int]int64{}
	for sh, now := range r.sharesOfNeed(groups, segment.FurtherIfRoom) {
		// Only homes that are all there, and stay, can show that a further copy is not needed.
		here, place := r.site(sh.segment), now.place
		if !place.Further.Has(here) || place.Next != nil || place.Homes.Any(view.Out) || view(here).Failed {
			continue
		}
		if yielding[sh] = 0; r.stuck[sh] == 0 {
			yielding[sh] = now.digest.Bytes
		}
		bytes[sh.segment] += yielding[sh]
	}
	for id, seg := range r.files.Local() {
		seg.SetReclaimable(bytes[id])
	}
	stuck := map[share]int{}
	for sh, size := range yielding {
		seg := r.files.Local()[sh.segment]
		if !seg.Status().Reclaiming {
			continue
		}
		if r.ticks < r.stuck[sh] {
			stuck[sh] = r.stuck[sh]
		} else if err := r.handOver(ctx, sh); err != nil {
			stuck[sh], failure = r.ticks+waitPaces, cmp.Or(failure, err)
		} else {
			r.gaveBack.Store(new(monotonic.Now()))
		}
		bytes[sh.segment] -= size
		seg.SetReclaimable(bytes[sh.segment])
	}
	r.stuck = stuck
	return failure
}

// askAll has every disk give back the room of its further copies of rows, for a repair or a drain that has found too little.
func (r *reclaimer) askAll(ctx context.Context) {
	if at := r.asked.Load(); at == nil || time.Since(*at) > retryPaces*r.versions.Pace {
		askAll[struct{}](ctx, r.Keeper, reclaimPath, struct{}{}) // one that misses this is asked again
	}
}

func (r *reclaimer) askedHere(context.Context, struct{}) (none struct{}, _ error) {
	r.asked.Store(new(monotonic.Now()))
	for _, seg := range r.files.Local() {
		seg.Reclaim(bookingPaces * r.versions.Pace)
	}
	return none, nil
}

// isReclaiming reports whether a disk here is about to give back room, or has lately. A writer that finds the disks full then tries again.
func (r *reclaimer) isReclaiming(lately time.Duration) bool {
	for _, seg := range r.files.Local() {
		if status := seg.Status(); status.Reclaiming && status.Reclaimable > 0 {
			return true
		}
	}
	at := r.gaveBack.Load()
	return at != nil && time.Since(*at) < lately
}
