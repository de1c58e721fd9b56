package member

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// retryAfter is the pause after a call to the catalog has failed.
const retryAfter = 100 * time.Millisecond

// View is one node's copy of the registry, normally a few milliseconds old.
// Reading it costs no call, and it stays as it was while the catalog is out of reach.
type View struct {
	life     context.Context // Join's
	catalog  *catalog.Catalog
	follower *catalog.Follower
	self     int
	boot     string
	state    atomic.Pointer[state]
	suspect  atomic.Pointer[func(node int) bool] // see GiveWayWhenCutOff
	evicted  sync.Map                            // a node to the last of its boots that Evict looked into
}

// Join announces that node self is alive, and keeps doing so until ctx ends or the
// catalog is closed. It waits for the catalog, and fails for a node that was removed.
// It keeps the catalog told of the cluster's size. generation is that of the node's certificate:
// once the node has been replaced, this process counts as down, whatever it claims.
func Join(ctx context.Context, c *catalog.Catalog, self, generation int) (*View, error) {
	v := &View{life: ctx, catalog: c, self: self, boot: rand.Text() + "." + strconv.Itoa(generation)}
	v.state.Store(&state{changed: make(chan struct{})})
	var own catalog.Entry
	err := Persist(ctx, "waiting for the catalog", func() (err error) {
		if own, err = c.Get(ctx, nodeKey(self)); err == nil {
			v.follower, err = c.FollowShared(ctx, prefix)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	changed := v.follower.Changed()
	v.refresh()
	go v.follow(ctx, changed)
	if err := v.reach(ctx, own.Rev); err != nil { // a relay may be behind
		return nil, err
	}
	if _, err := present(v.Nodes(), self); err != nil {
		return nil, err
	}

	// An earlier process's claim may linger. It is simply taken over.
	var claim *catalog.Claim
	err = Persist(ctx, "waiting to join the cluster", func() (err error) {
		claim, err = c.Claim(ctx, nil, liveKey(self), v.boot)
		return err
	})
	if err != nil {
		return nil, err
	}
	go v.stayAlive(ctx, claim)
	return v, v.reach(ctx, claim.Fence.Rev)
}

// Persist repeats try for as long as it finds something unavailable, and logs why.
func Persist(ctx context.Context, doing string, try func() error) error {
	for {
		err := try()
		if !errors.Is(err, errs.Unavailable) || !sleep.For(ctx, retryAfter) {
			return err
		}
		slog.Warn(doing, "error", err)
	}
}

// stayAlive renews the node's claim after a pause or a cut, unless the node has been
// removed. If a copy of the node has taken the claim, it waits until that copy has gone.
func (v *View) stayAlive(ctx context.Context, claim *catalog.Claim) {
	for {
		v.awaitLoss(ctx, claim)
		if !sleep.For(ctx, retryAfter) {
			return
		}
		held, err := v.catalog.Get(ctx, liveKey(v.self))
		holder := v.boot
		if err != nil || held.Decode(&holder) != nil || holder != v.boot || v.Node(v.self).State == Removed {
			continue
		}
		if again, err := v.catalog.Claim(ctx, []catalog.Cond{held.Same()}, held.Key, v.boot); err == nil {
			if held.Rev == 0 {
				slog.Warn("this node was counted as down, and is back")
			}
			claim = again
		}
	}
}

// awaitLoss returns once ctx ends, this node is removed, or a claim has run out or been taken by another process.
func (v *View) awaitLoss(ctx context.Context, claim *catalog.Claim) {
	for {
		changed, fence := v.Changed(), claim.Fence
		if v.Node(v.self).State == Removed || v.follower.Rev() >= fence.Rev && v.follower.Get(fence.Key).Rev != fence.Rev {
			return
		}
		select {
		case <-changed:
		case <-claim.Lost():
			return
		case <-ctx.Done():
			return
		}
	}
}

func (v *View) follow(ctx context.Context, changed <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
			changed = v.follower.Changed()
			v.refresh()
			sleep.For(ctx, v.catalog.Rest())
		}
	}
}

func (v *View) refresh() {
	old := v.state.Load()
	changes := v.follower.Since(old.rev)
	if changes.Rev <= old.rev { // only a restored catalog can have changed like that
		changes = v.follower.Since(0)
	}
	s := old.next(changes, monotonic.Now())
	v.catalog.Resize(len(s.ring))
	v.state.Store(s)
	close(old.changed)
}

// reach waits until the view shows a revision at which a member key was written.
func (v *View) reach(ctx context.Context, rev int64) error {
	for s := v.state.Load(); s.rev < rev; s = v.state.Load() {
		select {
		case <-s.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func at[T any](list []T, i int) (v T) {
	if i >= 0 && i < len(list) {
		v = list[i]
	}
	return v
}

// Self returns this node's number.
func (v *View) Self() int { return v.self }

// Nodes returns every node, the removed ones too, indexed by number.
func (v *View) Nodes() []Node { return v.state.Load().nodes }

// Ring returns RingOf the nodes. It is shared: do not change it.
func (v *View) Ring() []int { return v.state.Load().ring }

// Node returns one node, or the zero Node if there is none of that number.
func (v *View) Node(id int) Node { return at(v.Nodes(), id) }

// Rev changes whenever a node's record does.
func (v *View) Rev(id int) int64 { return at(v.state.Load().revs, id) }

// Live reports whether a node is in touch with the catalog.
func (v *View) Live(id int) bool { return v.Boot(id) != "" }

// Boot identifies a live node's process: it differs after a restart, and is the
// same after a pause or a cut. It is "" for a node that is down.
func (v *View) Boot(id int) string { return at(v.state.Load().boots, id) }

// OwnBoot is what Boot gives for this process while it is live.
func (v *View) OwnBoot() string { return v.boot }

// DownSince returns when this process first saw a node down, or the zero time if it is live.
func (v *View) DownSince(id int) time.Time { return at(v.state.Load().downSince, id) }

// Addr returns a node's host:port, or "" if it is unknown or removed.
func (v *View) Addr(id int) string {
	if n := v.Node(id); n.State != Removed {
		return n.Addr
	}
	return ""
}

// NodeOf returns the node that hosts a segment, or -1 if there is no such segment.
func (v *View) NodeOf(segment int) int {
	if node, ok := v.state.Load().hosts[segment]; ok {
		return node
	}
	return -1
}

// Changed returns a channel that is closed at the next change. Take it before reading.
func (v *View) Changed() <-chan struct{} { return v.state.Load().changed }
