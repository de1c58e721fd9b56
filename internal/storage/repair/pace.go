package repair

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

// restsPerMargin is how many times as long a node rests as it decodes, for each loss that the stripe could still take.
const restsPerMargin = 2

// giveWayToJobs waits for a turn to rebuild a file, and returns what ends that. A decoding reads K files at once, so a rebuild at full
// speed takes the links and the cores, and the disks' queues can't protect jobs from it.
func (rep *Repairer) giveWayToJobs(ctx context.Context, file replica.Piece, to replica.Copy) (end func()) {
	patience := upkeep.CheckPaces * rep.versions.Pace
	for ctx.Err() == nil && priority.HadJob(ctx, patience) {
		rests := restsFor(file, to, rep.files.Serves)
		if rests == 0 {
			break
		}
		select {
		case rep.decoding <- struct{}{}:
			began := monotonic.Now()
			return func() {
				sleep.For(ctx, min(time.Duration(rests)*time.Since(began), patience))
				<-rep.decoding
			}
		case <-time.After(rep.versions.Pace):
		case <-ctx.Done():
		}
	}
	return func() {}
}

// restsFor returns how long the node is to rest after it rebuilds a file, as a multiple of the time that this takes.
//
// Invariant: it is 0 for a file that can simply be copied, and for one whose stripe could not lose another.
func restsFor(file replica.Piece, to replica.Copy, serves func(replica.Copy) bool) int {
	if file.Stripe == nil || slices.ContainsFunc(file.Copies, func(c replica.Copy) bool { return c != to && serves(c) }) {
		return 0
	}
	sure := func(role int) bool { return role != file.Role && serves(file.Stripe.Members[role].Copy) }
	return restsPerMargin * max(0, replica.Margin(file.Stripe.K, file.Stripe.Sites(), sure))
}
