package member

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// stagger spaces the live nodes' bids for a vacancy, so that a thousand do not all bid at once.
const stagger = 50 * time.Millisecond

// Lead competes for a name until ctx ends, and runs work whenever this node has it.
// work's context ends when the node learns that it has lost the name, which may be
// after a successor has started: work must put fence in each of its commits.
// If work returns sooner, the name is contested again.
func (v *View) Lead(ctx context.Context, name string, work func(ctx context.Context, fence catalog.Cond)) {
	key := leadPrefix + name
	for ctx.Err() == nil {
		changed := v.follower.Changed()
		if !v.vacant(v.follower.Get(key)) {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		sleep.For(ctx, time.Duration(v.rank())*stagger)
		if held := v.follower.Get(key); v.vacant(held) {
			if claim, err := v.catalog.Claim(ctx, []catalog.Cond{held.Same()}, key, v.self); err == nil {
				v.serve(ctx, claim, work)
			}
			sleep.For(ctx, retryAfter)
		}
	}
}

// Leader returns the node that was last seen to have a name.
func (v *View) Leader(name string) (node int, ok bool) {
	held := v.follower.Get(leadPrefix + name)
	ok = held.Rev != 0 && held.Decode(&node) == nil
	return node, ok
}

// vacant reports whether a name is free, or in this node's name without its
// knowing: left by an earlier process, or by a bid whose outcome was unknown.
func (v *View) vacant(held catalog.Entry) bool {
	holder := v.self
	return held.Decode(&holder) == nil && holder == v.self && v.Node(v.self).State != Removed
}

func (v *View) rank() (rank int) {
	for id := range v.self {
		if v.Live(id) {
			rank++
		}
	}
	return rank
}

func (v *View) serve(ctx context.Context, claim *catalog.Claim, work func(context.Context, catalog.Cond)) {
	term, end := context.WithCancel(ctx)
	defer end()
	go func() {
		defer end()
		v.awaitLoss(term, claim)
	}()
	work(term, claim.Fence)

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_, _ = v.catalog.Commit(ctx, []catalog.Cond{claim.Fence}, catalog.Delete(claim.Fence.Key)) // or it goes with the node
}
