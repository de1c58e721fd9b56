package member

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

const (
	// stagger spaces the live nodes' claims for a vacancy, so that a thousand do not all claim it at once.
	stagger = 50 * time.Millisecond
	// Duties have homes only in a cluster of at least homesFrom nodes.
	homesFrom = 2 * recovery.MaxSeats
	noHome    = -1

	// A node gives up a duty once it has been cut off for cutOffLimit. For holdOff after that, or after losing one whose home it is, and while it is not sound,
	// it takes the duty from nobody, and takes a vacancy only after the others have had cutOffLimit to. Someone must lead even if no node is fit to.
	cutOffLimit = 3 * time.Second
	holdOff     = 30 * time.Second
)

// duties lists the names that have homes.
var duties = []string{"admission", "catalog", "table"}

// Lead is Hold for a duty that any node can do. The name has a home node, which takes it over whenever it is sound.
// Otherwise the first node to start would have every duty, and probably the catalog's leader as well.
func (v *View) Lead(ctx context.Context, name string, work func(ctx context.Context, fence catalog.Cond)) {
	v.compete(ctx, name, func() int { return homeOf(name, v.Ring()) }, work)
}

// homeOf returns a duty's home. Taken across the racks, the first nodes are likely to keep the catalog, and the next are the homes.
// It ignores who is up, so that one node's failure moves no other's duty.
func homeOf(name string, ring []int) int {
	duty := slices.Index(duties, name)
	if duty < 0 || len(ring) < homesFrom {
		return noHome
	}
	return ring[recovery.MaxSeats+duty]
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
	var failedAt time.Time
	bid := func(held catalog.Entry) (time.Duration, bool) {
		c := contest{self: v.self, home: home(), holder: v.self, nodes: len(v.Nodes()), health: v.Health(), isDuty: slices.Contains(duties, name)}
		c.failedLately = time.Since(failedAt) < holdOff || !failedAt.IsZero() && v.cutOff()
		if held.Decode(&c.holder) != nil || v.Node(v.self).State == Removed {
			return 0, false
		}
		return c.bid()
	}
	for ctx.Err() == nil {
		changed, nodesChanged := v.follower.Changed(), v.Changed()
		wait, ok := bid(v.follower.Get(key))
		if !ok {
			select {
			case <-changed:
			case <-nodesChanged:
			case <-time.After(holdOff):
			case <-ctx.Done():
			}
			continue
		}
		sleep.For(ctx, wait)
		held := v.follower.Get(key)
		if _, ok := bid(held); !ok {
			continue
		}
		if claim, err := v.catalog.Claim(ctx, []catalog.Cond{held.Same()}, key, v.self); err == nil {
			switch why := v.serve(ctx, claim, work); {
			case errors.Is(why, errCutOff):
				slog.Warn("this node reaches few of the others, and has given up a duty", "duty", name)
				failedAt = monotonic.Now()
			case errors.Is(why, errLost) && home() == v.self:
				failedAt = monotonic.Now()
			}
		}
		sleep.For(ctx, retryAfter)
	}
}

// contest is what one node knows of the competition for a name.
type contest struct {
	self, home, nodes int
	// holder is self if the name is free, or is in this node's name without its knowing: left by an earlier process, or by a claim whose outcome was unknown.
	holder               int
	health               *health.Picture
	isDuty, failedLately bool
}

// bid reports whether the node should claim the name, and how long it first leaves that to others.
//
// Invariants: every node bids for a vacancy, the sound ones first. Only a sound node takes a name from another, and only the home takes it from a sound one.
func (c contest) bid() (wait time.Duration, ok bool) {
	sound := func(node int) bool { return c.health.Node(node) == health.Sound }
	for id := max(0, c.home); id != c.self; id = (id + 1) % max(c.nodes, c.self+1) {
		if sound(id) {
			wait += stagger
		}
	}
	if c.failedLately || c.marked(c.self) {
		return cutOffLimit + wait, c.holder == c.self
	}
	return wait, c.holder == c.self || sound(c.self) && (c.home == c.self || c.isDuty && c.marked(c.holder))
}

// marked reports whether there is a verdict against a node's process or link. One that only seems down may have joined since this view was made.
func (c contest) marked(node int) bool {
	return c.health.Node(node) != health.Sound && c.health.Verdicts(node) != nil
}

// Leader returns the node that was last seen to have a name.
func (v *View) Leader(name string) (node int, ok bool) {
	held := v.follower.Get(leadPrefix + name)
	ok = held.Rev != 0 && held.Decode(&node) == nil
	return node, ok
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

// The reasons for which a node's work on a name is ended.
var errLost, errCutOff = errors.New("its claim was lost"), errors.New("it was cut off")

// serve does the work of a claim, and returns why that ended.
func (v *View) serve(ctx context.Context, claim *catalog.Claim, work func(context.Context, catalog.Cond)) error {
	term, end := context.WithCancel(ctx)
	why := make(chan error, 3) // the first counts
	go func() {
		defer end()
		v.awaitLoss(term, claim)
		why <- errLost
	}()
	go func() {
		if v.awaitCutOff(term) {
			why <- errCutOff
			end()
		}
	}()
	work(term, claim.Fence)
	why <- nil
	end()
	v.giveUp(claim)
	return <-why
}

// giveUp frees a name. If the catalog is away, it goes on trying in the background, since the claim lasts for as long as this node does.
func (v *View) giveUp(claim *catalog.Claim) {
	try := func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(v.life), time.Second)
		defer cancel()
		_, err := v.catalog.Commit(ctx, []catalog.Cond{claim.Fence}, catalog.Delete(claim.Fence.Key))
		return err
	}
	gone := func(err error) bool { return err == nil || errors.Is(err, errs.Conflict) }
	if err := try(); !gone(err) {
		go func() {
			for !gone(err) && sleep.For(v.life, time.Second) {
				err = try()
			}
		}()
	}
}
