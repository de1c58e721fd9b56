package member

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

const (
	// stagger spaces the live nodes' claims for a vacancy, so that a thousand do not all claim it at once.
	stagger = 50 * time.Millisecond
	// Duties have homes only in a cluster of at least homesFrom nodes.
	homesFrom = 2 * recovery.MaxSeats
	noHome    = -1

	// A node gives up a duty once it has been cut off for cutOffLimit. For holdOff after that it takes the duty from nobody, and
	// takes a vacancy only after the others have had cutOffLimit to. Someone must lead even if every node is cut off.
	cutOffLimit = 3 * time.Second
	holdOff     = 30 * time.Second
)

// duties lists the names that have homes.
var duties = []string{"admission", "catalog", "table"}

// Lead is Hold for a duty that any node can do. The name has a home node, which takes it over whenever it is up.
// Otherwise the first node to start would have every duty, and probably the catalog's leader as well.
func (v *View) Lead(ctx context.Context, name string, work func(ctx context.Context, fence catalog.Cond)) {
	v.compete(ctx, name, func() int { return homeOf(name, v.Nodes()) }, work)
}

// homeOf returns a duty's home. Taken across the racks, the first nodes are likely to keep the catalog, and the next are the homes.
// It ignores who is up, so that one node's failure moves no other's duty.
func homeOf(name string, nodes []Node) int {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.State == Removed })
	duty := slices.Index(duties, name)
	if duty < 0 || len(nodes) < homesFrom {
		return noHome
	}
	return AcrossRacks(nodes)[recovery.MaxSeats+duty].ID
}

// Hold competes for a name until ctx ends, and runs work whenever this node has it.
// work's context ends when the node learns that it has lost the name, which may be
// after a successor has started: work must put fence in each of its commits.
// If work returns sooner, the name is contested again.
func (v *View) Hold(ctx context.Context, name string, work func(ctx context.Context, fence catalog.Cond)) {
	v.compete(ctx, name, func() int { return noHome }, work)
}

func (v *View) compete(ctx context.Context, name string, home func() int, work func(context.Context, catalog.Cond)) {
	key := leadPrefix + name
	var gaveWay time.Time
	for ctx.Err() == nil {
		changed, nodesChanged := v.follower.Changed(), v.Changed()
		home, wait := home(), time.Duration(0)
		var again <-chan time.Time
		if time.Since(gaveWay) < holdOff || !gaveWay.IsZero() && v.cutOff() {
			home, wait, again = noHome, cutOffLimit, time.After(holdOff)
		}
		if !v.mayTake(v.follower.Get(key), home) {
			select {
			case <-changed:
			case <-nodesChanged:
			case <-again:
			case <-ctx.Done():
			}
			continue
		}
		sleep.For(ctx, wait+time.Duration(v.rank(max(0, home)))*stagger)
		if held := v.follower.Get(key); v.mayTake(held, home) {
			if claim, err := v.catalog.Claim(ctx, []catalog.Cond{held.Same()}, key, v.self); err == nil && v.serve(ctx, claim, work) {
				slog.Warn("this node reaches few of the others, and has given up a duty", "duty", name)
				gaveWay = monotonic.Now()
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

// mayTake reports whether this node is a name's home, or the name is free, or in this node's
// name without its knowing: left by an earlier process, or by a claim whose outcome was unknown.
func (v *View) mayTake(held catalog.Entry, home int) bool {
	holder := v.self
	return held.Decode(&holder) == nil && (holder == v.self || home == v.self) && v.Node(v.self).State != Removed
}

// rank counts the live nodes that claim a vacancy before this one, going round from the first.
func (v *View) rank(first int) (rank int) {
	for id, nodes := first, max(len(v.Nodes()), v.self+1); id != v.self; id = (id + 1) % nodes {
		if v.Live(id) {
			rank++
		}
	}
	return rank
}

// GiveWayWhenCutOff has this node give up its duties while it suspects most of the other live nodes. A duty is held
// by the catalog's lease alone, which says nothing of whether its holder can reach those that it works with.
func (v *View) GiveWayWhenCutOff(suspect func(node int) bool) { v.suspect.Store(&suspect) }

func (v *View) cutOff() bool {
	suspect, balance := v.suspect.Load(), 0
	for id := range v.Nodes() {
		switch {
		case suspect == nil || id == v.self || !v.Live(id):
		case (*suspect)(id):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// awaitCutOff reports whether this node has been cut off for cutOffLimit before ctx ends.
func (v *View) awaitCutOff(ctx context.Context) bool {
	for reached := monotonic.Now(); sleep.For(ctx, cutOffLimit/6); {
		if !v.cutOff() {
			reached = monotonic.Now()
		} else if time.Since(reached) >= cutOffLimit {
			return true
		}
	}
	return false
}

// serve does the work of a claim, and reports whether it gave way.
func (v *View) serve(ctx context.Context, claim *catalog.Claim, work func(context.Context, catalog.Cond)) bool {
	term, end := context.WithCancel(ctx)
	defer end()
	go func() {
		defer end()
		v.awaitLoss(term, claim)
	}()
	gaveWay := make(chan bool, 1)
	go func() {
		defer end()
		gaveWay <- v.awaitCutOff(term)
	}()
	work(term, claim.Fence)
	end()

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_, _ = v.catalog.Commit(ctx, []catalog.Cond{claim.Fence}, catalog.Delete(claim.Fence.Key)) // or it goes with the node
	return <-gaveWay
}
