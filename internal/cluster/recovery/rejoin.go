package recovery

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// rejoin takes the node one step nearer to having exactly one replica, a running voter, or none if it is off the roster.
//
// It moves the old id to a dead address, adds a learner, promotes that, and only then removes the old id. So every node
// on the roster always has a voter, and majorities never shrink. Each step is chosen from the membership as it is now,
// since an earlier one may have been dropped, or may take effect late.
func (l *loop) rejoin(ctx context.Context) (busy bool, err error) {
	call, cancel := context.WithTimeout(ctx, l.Timing().call())
	defer cancel()
	m, self, raft := l.member(), l.cfg.Self, l.cfg.Raft
	// Read in this order, a learner that is promoted here is one that Advance will see if the roster changes.
	c, err := raft.Cluster(call)
	if err != nil {
		return true, err
	}
	r, err := l.Confirm(call)
	if err != nil {
		return true, err
	}
	if err := l.dropRestore(ctx); err != nil {
		return true, err
	}
	wanted := holds(r.target(), self.Node)
	if m == nil {
		switch {
		case wanted:
			return true, l.enter(ctx, call, c)
		case r.Holds(self.Node):
			return false, nil
		}
		return false, l.prune(ctx, nil, r)
	}
	own, listed := c.find(m.id)
	switch {
	case m.incarnation > c.Incarnation:
		return true, nil
	case !listed || own.Addr != self.CatalogAddr:
		return true, l.stopIfRunning(ctx, m)
	case !wanted || !m.State().HasLog:
		return true, nil
	case own.Learner:
		return true, l.then(raft.Promote(call, m.id))
	}
	l.locked(func() { m.votes = true })
	for _, old := range c.Of(self.Node) {
		if old.ID != m.id {
			return true, l.then(raft.Remove(call, old.ID))
		}
	}
	if !l.Settled() {
		if err := l.prune(ctx, m, r); err != nil {
			return true, err
		}
		l.locked(func() { m.settled, l.mu.damagedAt, l.mu.foundAt, l.mu.retries = true, time.Time{}, time.Time{}, 0 })
		l.locked(func() { l.mu.steady = m.incarnation })
		l.cfg.Log.Info("the catalog member on this node votes", "incarnation", m.incarnation)
	}
	l.checked, l.version, l.rest, l.forPromises = monotonic.Now(), r.Version, 0, 0
	return false, nil
}

// then has the next step follow at once, if this one succeeded.
func (l *loop) then(err error) error {
	if err == nil {
		l.Wake()
	}
	return err
}

// enter takes a step towards running a learner. Changes to Raft use call, which has a deadline.
func (l *loop) enter(ctx, call context.Context, c Cluster) error {
	self, raft := l.cfg.Self, l.cfg.Raft
	var id, promise uint64
	var started bool
	l.locked(func() { id, promise, started = l.mu.unused, l.mu.stored.Promise, l.mu.member != nil })
	if started || c.Incarnation < promise || monotonic.Now().Before(l.resume) {
		return l.Trouble()
	}
	if _, listed := c.find(id); listed {
		err := l.Start(ctx, c)
		if err != nil {
			l.backOff()
		}
		return err
	}
	for _, old := range c.Replicas {
		switch {
		case old.Node() != self.Node && old.Addr != self.CatalogAddr:
		case old.Learner:
			return l.then(raft.Remove(call, old.ID))
		case old.Addr != "":
			return l.then(raft.Move(call, Replica{ID: old.ID}))
		}
	}
	return l.then(raft.AddLearner(call, Replica{ID: id, Addr: self.CatalogAddr}))
}

// prune clears away old logs, if the node's member is still m.
func (l *loop) prune(ctx context.Context, m *running, r Roster) error {
	return l.inTurn(ctx, func() error {
		if l.mu.member != m {
			return nil
		}
		l.cfg.Disk.Prune(r.Restored)
		if m == nil {
			l.load()
		}
		return nil
	})
}

// dropRestore is called when the catalog has answered, so that leave to lose commits does not outlive its occasion.
func (l *loop) dropRestore(ctx context.Context) error {
	if l.restoring {
		if err := l.inTurn(ctx, l.cfg.Disk.DropRestore); err != nil {
			return err
		}
	}
	l.restoring, l.restore = false, nil
	l.locked(func() { l.mu.backups, l.mu.failure = map[int]int64{l.cfg.Self.Node: 0}, "" })
	return nil
}
