package repair

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// reclaimTries is how often a shard may fail to give back its room before writers stop waiting for that.
const reclaimTries = 3

// reclaimer deletes this node's further copies of rows when a disk needs their room, and tells each segment how much room that would be.
// It runs apart from the fillers, so that no writer waits behind the making of copies.
type reclaimer struct {
	*Repairer
	asked    atomic.Pointer[time.Time] // when a repair or a drain last asked for the room
	gaveBack atomic.Pointer[time.Time] // when a disk last gave some back

	ticks int
	// failures counts the tries in a row at which a shard has not given its room.
	failures map[upkeep.Shard]int
}

func (r *reclaimer) step(ctx context.Context) error {
	groups, _, err := r.env.FollowGroups(ctx)
	if err != nil {
		return err
	}
	return r.round(ctx, groups)
}

func (r *reclaimer) round(ctx context.Context, groups *placement.Groups) (failure error) {
	r.ticks++
	view, bytes := r.versions.View(r.files.Roster()), map[int]int64{}
	var yielding []upkeep.Shard
	for sh, now := range r.env.ShardsOfNeed(groups, segment.FurtherIfRoom) {
		// A shard that is to be handed over counts too, since a group soon leaves a further home that lacks room.
		if !(placement.Shard{Housed: placement.Housed{Group: sh.Group, Place: now.Place}, Site: r.env.Site(sh.Segment)}).MayYield(view) {
			continue
		}
		if yielding = append(yielding, sh); r.failures[sh] < reclaimTries {
			bytes[sh.Segment] += now.Digest.Bytes
		}
	}
	for id, seg := range r.files.Local() {
		if was := seg.Status(); was.Reclaiming && was.Reclaimable > bytes[id] { // here, or by the repairer
			r.gaveBack.Store(new(monotonic.Now()))
		}
		seg.SetReclaimable(bytes[id])
	}
	failures := map[upkeep.Shard]int{}
	for _, sh := range yielding {
		if !r.files.Local()[sh.Segment].Status().Reclaiming {
			continue
		}
		if failures[sh] = r.failures[sh]; failures[sh] >= reclaimTries && r.ticks%upkeep.WaitPaces != 0 {
			continue
		}
		if out := r.giveBack(ctx, sh); out.Done() {
			failures[sh] = 0
		} else if out.Failed() { // it waits if the repairer is doing the same
			failures[sh], failure = failures[sh]+1, cmp.Or(failure, error(out))
		}
	}
	r.failures = failures
	return failure
}

// giveBack deletes a shard of further copies, by handing it over. After a restore with loss, they may really be a home's files, so the group is retraced first.
func (r *reclaimer) giveBack(ctx context.Context, sh upkeep.Shard) placement.Outcome {
	if err := r.scheduler.retraceOnce(ctx, sh); errors.Is(err, version.ErrRaced) || errors.Is(err, version.ErrSplit) {
		return placement.Outcome{Wait: placement.Regrouped}
	} else if err != nil {
		return failed(err)
	}
	return r.handOver(ctx, sh)
}

// AskAll has every disk give back the room of its further copies of rows, for a repair or a drain that has found too little.
func (r *reclaimer) askAll(ctx context.Context) {
	if at := r.asked.Load(); at == nil || time.Since(*at) > upkeep.RetryPaces*r.versions.Pace {
		upkeep.AskAll[struct{}](ctx, r.env, reclaimPath, struct{}{}) // one that misses this is asked again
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
