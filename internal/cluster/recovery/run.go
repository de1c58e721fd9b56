package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// loop is the state that only Run uses.
type loop struct {
	*Node
	// restoring is set if the node has been left a backup or a restore.
	restoring bool
	restore   *Restore
	// unreached lists the restore's nodes that did not answer the last poll.
	unreached []int
	// older is the end of a log that proved to lack the revision olderThan, which a backup has.
	older     Position
	olderThan int64
	// confirmedNew is set once confirmNew has succeeded.
	confirmedNew bool
	// due is since when every poll has called for a recovery.
	due time.Time
	// Nothing is started before resume. rest doubles with each failure.
	resume time.Time
	rest   time.Duration
	// These are how long a recovery waits for the nodes to read their logs, and for one to copy the latest.
	forPromises, forFounder patience
	// checked is when a settled member last made sure of its place, and version is the roster's at that time.
	checked time.Time
	version int
	// Since troubled, the catalog has been waiting. That was last logged at warned.
	troubled, warned time.Time
}

// Run keeps a member running while the node is on the roster, until ctx ends.
func (n *Node) Run(ctx context.Context) {
	n.load()
	n.locked(func() { n.mu.ready = true })
	<-n.turn
	for l := (&loop{Node: n, restoring: n.cfg.Restore != nil || n.cfg.Backup > 0, restore: n.cfg.Restore}); ctx.Err() == nil; {
		t := n.Timing()
		busy, err := l.step(ctx)
		l.report(ctx, err)
		pause := t.idle()
		if err != nil {
			pause = min(pause, t.tick()+time.Since(l.troubled)/10)
		} else if busy {
			pause = t.tick()
		}
		select {
		case <-time.After(pause):
		case <-n.wake:
		case <-ctx.Done():
		}
	}
	n.turn <- struct{}{}
	n.locked(func() { n.mu.ready = false })
	if m := n.member(); m != nil {
		m.Stop()
	}
	<-n.turn
}

// report keeps a step's error for Trouble, and logs one that lasts.
func (l *loop) report(ctx context.Context, err error) {
	l.locked(func() { l.mu.trouble = err })
	switch t := l.Timing(); {
	case err == nil || ctx.Err() != nil:
		l.troubled = time.Time{}
	case l.troubled.IsZero():
		l.troubled = monotonic.Now()
	case time.Since(l.troubled) > t.call() && time.Since(l.warned) > t.leaderless():
		l.warned = monotonic.Now()
		l.cfg.Log.Warn("the catalog member on this node is waiting", "for", err)
	}
}

// backOff puts off the next start of a member or of a recovery.
func (l *loop) backOff() {
	t := l.Timing()
	l.rest = min(max(t.tick(), 2*l.rest), t.longestRest())
	l.resume = monotonic.Now().Add(l.rest)
}

// step does the next thing needed, and reports whether more may follow soon.
func (l *loop) step(ctx context.Context) (busy bool, err error) {
	m, r := l.member(), l.Roster()
	l.Adopt(r) // passes on Seats, if a member has started or stopped
	if m != nil && m.State().Ended {
		l.backOff()
		why := errors.New("its process ended")
		if m.State().Full {
			why = ErrFull
			l.locked(func() { l.mu.failure = fmt.Sprintf("the member on node %d ended: %v", l.cfg.Self.Node, why) })
		}
		return true, errors.Join(why, l.stopIfRunning(ctx, m))
	}
	own, err := l.status()
	if err != nil {
		return false, err
	}
	// A node off the roster has nothing to do, once it has cleared away its logs.
	if m == nil && !l.restoring && !own.hasEntries() && !l.guess().Holds(l.cfg.Self.Node) {
		return false, nil
	}
	if own.HasLeader && l.Settled() && r.Version == l.version && time.Since(l.checked) < l.Timing().memory() {
		return false, nil
	}
	// A leader of another catalog, or of an incarnation before this node's promise, is of no use to it.
	leads := func(s Status) bool { return s.HasLeader && s.Incarnation >= own.Promise && !r.rejects(s.Roster) }
	if !leads(own) {
		if got := l.poll(ctx, leads); !got.any(leads) {
			return true, l.recoverIfDue(ctx, got)
		}
	}
	l.due = time.Time{}
	return l.rejoin(ctx)
}

// guess returns the roster that a recovery would probably find.
func (n *Node) guess() Roster {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.mu.foundAt) < n.Timing().memory() {
		return n.mu.found
	}
	return n.mu.roster
}

// poll greets the nodes that a recovery would ask, until one gives an answer that is enough.
func (l *loop) poll(ctx context.Context, enough func(Status) bool) answers {
	ctx, cancel := context.WithTimeout(ctx, l.Timing().call())
	defer cancel()
	r := l.guess()
	nodes := slices.Concat(r.Nodes(), l.Roster().Nodes(), []int{l.cfg.Self.Node})
	if l.restore != nil {
		nodes = slices.Concat(nodes, l.cfg.Others, nodesOf(l.restore.Seats))
	}
	slices.Sort(nodes)
	seeks := l.unreached
	got := gather(slices.Compact(nodes), enough, func(node int) (Status, error) { return l.ask(ctx, node, seeks) })
	if l.restore != nil && !got.any(enough) {
		l.seek(got)
	}
	return got
}

// seek takes from a poll's answers the addresses of the restore's nodes that gave none.
// A node greets only those with seats, so one that restores without a seat has no other way to find an added or moved node.
func (l *loop) seek(got answers) {
	_, l.unreached = got.split(l.restore.Seats, anyStatus)
	for _, s := range got {
		for _, seat := range s.Sought {
			if slices.Contains(l.unreached, seat.Node) {
				l.learn(seat, Roster{}, Roster.Before)
			}
		}
	}
}

// gather calls the nodes at once, and returns when all have answered or failed, or one answer is enough.
func gather(nodes []int, enough func(Status) bool, call func(node int) (Status, error)) answers {
	results := make(chan *Status, len(nodes))
	for _, node := range nodes {
		go func() {
			if s, err := call(node); err == nil && s.From.Node == node {
				results <- &s
			} else {
				results <- nil
			}
		}()
	}
	got := answers{}
	for range nodes {
		if s := <-results; s != nil {
			if got[s.From.Node] = *s; enough(*s) {
				break
			}
		}
	}
	return got
}
