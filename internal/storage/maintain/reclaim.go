package maintain

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// reclaimTries is how often a share may fail to give back its room before writers stop waiting for that.
const reclaimTries = 3

// reclaimer gives back the room of this node's further copies of rows when a disk needs it, and tells each segment how much that could be.
// It runs apart from the fillers, so that no writer waits behind the making of copies.
type reclaimer struct {
	*Keeper
	asked    atomic.Pointer[time.Time] // when a repair or a drain last asked for the room
	gaveBack atomic.Pointer[time.Time] // when a disk last gave some back

	ticks int
	// failures counts the tries in a row at which a share has not given its room.
	failures map[share]int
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
		if yielding[sh] = 0; r.failures[sh] < reclaimTries {
			yielding[sh] = now.digest.Bytes
		}
		bytes[sh.segment] += yielding[sh]
	}
	for id, seg := range r.files.Local() {
		seg.SetReclaimable(bytes[id])
	}
	failures := map[share]int{}
	for sh, size := range yielding {
		seg := r.files.Local()[sh.segment]
		if !seg.Status().Reclaiming {
			continue
		}
		if failures[sh] = r.failures[sh]; failures[sh] >= reclaimTries && r.ticks%waitPaces != 0 {
			continue
		}
		switch err := r.handOver(ctx, sh); {
		case err == nil:
			r.gaveBack.Store(new(monotonic.Now()))
			failures[sh], bytes[sh.segment] = 0, bytes[sh.segment]-size
			seg.SetReclaimable(bytes[sh.segment])
		case errors.Is(err, errWaiting): // the repairer is doing the same
			r.gaveBack.Store(new(monotonic.Now()))
		default:
			failures[sh], failure = failures[sh]+1, cmp.Or(failure, err)
		}
	}
	r.failures = failures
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
