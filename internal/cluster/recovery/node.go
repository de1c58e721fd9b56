// Package recovery keeps the catalog's members running without ever trusting a disk to be up to date.
// It does no disk or network work of its own.
//
// Raft is safe only if voters never forget, and a disk that was emptied or put back from a copy breaks that. So:
//
//  1. A member's id lasts for one process. A node that restarts joins under a new one (rejoin.go).
//  2. Old files are kept until the new ones hold a snapshot that has been verified.
//  3. If too few members are left to admit the others, a read quorum of nodes promise a new incarnation, stop
//     their members and say where their logs end. A node never joins an incarnation before its promise.
//  4. The latest log founds the new incarnation, with all its entries committed (recover.go).
//  5. That has a voter for every node on the roster, so it commits nothing until a majority has the copy.
//  6. The roster changes by one node at a time, through a record that names both sets (change.go).
//
// A read quorum shares two nodes with every majority, so no commit is lost while one node has an old or empty disk.
// A majority of nodes that have not restarted will do as well, since none of them can have one.
package recovery

import (
	"context"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// Config is what a Node works with.
type Config struct {
	Self Seat
	// Roster is the newest that the node has a copy of.
	Roster Roster
	// Moved holds the addresses that are known to be newer than Roster's.
	Moved map[int]Addrs
	// Others lists some more nodes that a restore seats if they answer.
	Others []int
	// Outsiders lists some nodes that are not founders, which are asked before an empty catalog is founded.
	Outsiders []Seat
	// Restore is set if a restore has been asked for on this node.
	Restore *Restore
	// Backup is the revision of a backup that has been left on this node since the catalog last ran, or 0.
	Backup int64
	// Timing is that for quick disks.
	Timing func() Timing

	Disk    Disk
	Network Network
	Raft    Raft
	// Changed is told of each newer roster, and of each change in Seats. It gets one call at a time.
	Changed func(Roster, []Seat)
	Log     *slog.Logger
}

// Node is one node's part in recoveries and rejoins.
type Node struct {
	cfg Config
	// turn is held, as a lock, to use the disk and to start or stop the member. Run releases it first, once it has read the disk.
	turn chan struct{}
	wake chan struct{}
	// loaded is when the disk was last read. It is guarded by turn.
	loaded time.Time
	drags  drags

	adopting sync.Mutex // orders the calls of Changed, and is taken before mu
	told     []Seat     // what Changed was last given; guarded by adopting
	mu       struct {
		sync.Mutex
		roster Roster
		moved  map[int]Addrs
		// callers has the nodes that have greeted this process.
		callers map[int]Seat
		// overruled is a roster that the node had, and that the catalog has shown to be false.
		overruled Roster
		// backups has each node's Greeting.Backup, until the catalog runs.
		backups map[int]int64
		// found is the roster that a failed recovery found in the latest log. It may never have been committed.
		found        Roster
		foundAt      time.Time
		coordinating bool
		// founding counts the calls of Found that wait for their member.
		founding int
		// failedAt is when the node last failed to found an incarnation.
		failedAt time.Time
		trouble  error
		leave    Leave
		// writes has the times of the last keptWrites.
		writes []time.Duration
		// retries is Status.Retries.
		retries int
		// failure is Status.Failure.
		failure string
		// steady is the incarnation of the last member that had a log, if one has settled and none has since ended by itself.
		steady uint64

		// These change only during a turn.
		ready     bool
		stored    Stored
		damagedAt time.Time
		// unused is an id that no process has had.
		unused uint64
		member *running
	}
}

// running is the node's member.
type running struct {
	Member
	id, incarnation uint64
	started         time.Time
	// founded is set, during a turn, once it has opened as a founder.
	founded bool
	// These are guarded by Node.mu. A member is settled once it is its node's only replica, and the old files are gone.
	votes, settled bool
	startup        time.Duration
}

// New returns a node that answers nothing until it is run.
func New(cfg Config) *Node {
	n := &Node{cfg: cfg, turn: make(chan struct{}, 1), wake: make(chan struct{}, 1)}
	n.turn <- struct{}{}
	n.mu.roster, n.mu.moved = cfg.Roster, map[int]Addrs{cfg.Self.Node: cfg.Self.Addrs}
	maps.Insert(n.mu.moved, maps.All(cfg.Moved))
	n.mu.backups = map[int]int64{cfg.Self.Node: cfg.Backup}
	n.mu.callers, n.drags.asked = map[int]Seat{}, map[int]askedDrag{}
	n.mu.unused = newID(cfg.Self.Node)
	n.told = n.Seats()
	return n
}

// locked runs f with mu held.
func (n *Node) locked(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

// inTurn runs f during a turn, unless the node has stopped.
func (n *Node) inTurn(ctx context.Context, f func() error) error {
	select {
	case n.turn <- struct{}{}:
		defer func() { <-n.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if !n.mu.ready {
		return n.notReady()
	}
	return f()
}

func (n *Node) notReady() error {
	return errs.Unavailable.Errorf("node %d is starting or stopping", n.cfg.Self.Node)
}

// Wake has the node look at once at its member and at the catalog.
func (n *Node) Wake() {
	select {
	case n.wake <- struct{}{}:
	default: // one is enough
	}
}

// Roster returns the newest committed roster that this node knows.
func (n *Node) Roster() (r Roster) {
	n.locked(func() { r = n.mu.roster })
	return r
}

// Seats returns where to look for the catalog: the roster's seats, each with the address that its node last gave, and
// this node while it runs a member. A restore may keep no former seat, and its roster can then be read nowhere else.
func (n *Node) Seats() []Seat {
	n.mu.Lock()
	defer n.mu.Unlock()
	seats := slices.Clone(n.mu.roster.All())
	if n.mu.member != nil && !holds(seats, n.cfg.Self.Node) {
		seats = append(seats, n.cfg.Self)
	}
	for i, s := range seats {
		if addrs, ok := n.mu.moved[s.Node]; ok {
			seats[i].Addrs = addrs
		}
	}
	return seats
}

// Addr returns the address of a node that a recovery may call, or "".
func (n *Node) Addr(node int) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if addrs, ok := n.mu.moved[node]; ok {
		return addrs.Addr
	}
	seats := slices.Concat(n.mu.roster.All(), n.mu.found.All())
	if n.cfg.Restore != nil {
		seats = append(seats, n.cfg.Restore.Seats...)
	}
	for _, s := range seats {
		if s.Node == node {
			return s.Addr
		}
	}
	return ""
}

// Adopt takes a committed roster, if it is newer.
func (n *Node) Adopt(r Roster) { n.learn(n.cfg.Self, r, Roster.Before) }

// Confirm reads the catalog's roster, and takes it. No true copy that the node had before the read can be newer, so it overrules one that claims to be.
func (n *Node) Confirm(ctx context.Context) (Roster, error) {
	had := n.Roster()
	r, err := n.cfg.Raft.Roster(ctx)
	if err != nil {
		return r, err
	}
	n.learn(n.cfg.Self, r, func(own, r Roster) bool {
		if r.Before(own) && reflect.DeepEqual(own, had) {
			n.mu.overruled = own
			return true
		}
		return own.Before(r)
	})
	if own := n.Roster(); own.rejects(r) { // it may have known no catalog as the read began
		return r, twoCatalogs(own, r)
	}
	return r, nil
}

// learn takes in a node's address, and a roster if the one that this node has yields to it. yields is called with mu held.
func (n *Node) learn(from Seat, r Roster, yields func(own, r Roster) bool) {
	n.adopting.Lock()
	defer n.adopting.Unlock()
	newer := false
	n.locked(func() {
		if newer = !n.mu.roster.rejects(r) && yields(n.mu.roster, r); newer {
			for _, s := range r.All() {
				if !slices.Contains(n.mu.roster.All(), s) {
					delete(n.mu.moved, s.Node)
				}
			}
			n.mu.roster, n.mu.foundAt = r, time.Time{}
		}
		n.mu.moved[from.Node], n.mu.moved[n.cfg.Self.Node] = from.Addrs, n.cfg.Self.Addrs
	})
	if seats := n.Seats(); newer || !slices.Equal(n.told, seats) {
		n.told = seats
		n.cfg.Changed(n.Roster(), seats)
		n.Wake()
	}
}

// Settled reports whether the node's member has its vote, or the node needs none.
func (n *Node) Settled() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.mu.member != nil && n.mu.member.settled || !holds(n.mu.roster.target(), n.cfg.Self.Node)
}

// Trouble returns what the catalog is waiting for, or nil.
func (n *Node) Trouble() (err error) {
	n.locked(func() { err = n.mu.trouble })
	return err
}

// Loading reports whether the node is founding an incarnation, or its member is being sent a copy of the catalog.
func (n *Node) Loading() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.mu.founding > 0 || n.mu.member != nil && time.Since(n.mu.member.State().Copied) < n.Timing().call()
}

func (n *Node) member() (m *running) {
	n.locked(func() { m = n.mu.member })
	return m
}

// load reads the disk, during a turn. A promise outlives the failure of the disk that it was on.
func (n *Node) load() {
	stored := n.cfg.Disk.Load()
	n.loaded = monotonic.Now()
	n.locked(func() {
		stored.Promise = max(stored.Promise, n.mu.stored.Promise, n.mu.roster.Restored)
		n.mu.stored = stored
	})
}

// reload reads the disk again if that was some time ago and no member runs, since a disk that was away may be back.
func (n *Node) reload() {
	if n.mu.member == nil && time.Since(n.loaded) > n.Timing().call() {
		was := n.mu.stored.Log
		n.load()
		if !reflect.DeepEqual(was, n.mu.stored.Log) {
			// A recovery may have chosen this node for the log that it reported. Without that id it cannot found anything.
			n.locked(func() { n.mu.unused = newID(n.cfg.Self.Node) })
		}
	}
}

// savePromise raises the promise, during a turn.
func (n *Node) savePromise(incarnation uint64) error {
	if incarnation < n.mu.stored.Promise {
		return errs.Conflict.Errorf("node %d has promised incarnation %d", n.cfg.Self.Node, n.mu.stored.Promise)
	}
	err := n.cfg.Disk.SavePromise(incarnation)
	if err == nil {
		n.locked(func() { n.mu.stored.Promise = incarnation })
	}
	return err
}

// start gives the unused id to a member, during a turn.
func (n *Node) start(c Cluster, launch func(id uint64) (Member, error)) (*running, error) {
	self, ok := c.find(n.mu.unused)
	if !ok || n.mu.member != nil {
		return nil, errs.Conflict.Errorf("node %d has no place in incarnation %d that it may use", n.cfg.Self.Node, c.Incarnation)
	}
	if err := n.savePromise(c.Incarnation); err != nil {
		return nil, err
	}
	n.locked(func() { n.mu.unused = newID(n.cfg.Self.Node) })
	member, err := launch(self.ID)
	if err != nil {
		return nil, err
	}
	m := &running{Member: member, id: self.ID, incarnation: c.Incarnation, started: monotonic.Now(), votes: !self.Learner}
	n.locked(func() { n.mu.member = m })
	n.Wake()
	return m, nil
}

// stop ends the member, if there is one, during a turn.
func (n *Node) stop() {
	if m := n.mu.member; m != nil {
		failed := m.State().Ended
		m.Stop()
		hadLog := m.State().HasLog
		n.load()
		n.locked(func() {
			if failed {
				n.mu.steady = 0
			} else if hadLog && n.mu.steady != 0 {
				n.mu.steady = m.incarnation
			}
			// If nobody could copy its log, that is still the latest, and would found the next incarnation too.
			if n.mu.member = nil; m.founded && !m.settled {
				n.mu.failedAt = monotonic.Now()
			}
		})
	}
}

// stopIfRunning ends m, unless another has taken its place.
func (n *Node) stopIfRunning(ctx context.Context, m *running) error {
	return n.inTurn(ctx, func() error {
		if n.mu.member == m {
			n.stop()
		}
		return nil
	})
}

// Restart ends a sound member, so that another rejoins. The node stays steady, and so the catalog outlives the loss of one more meanwhile.
func (n *Node) Restart(ctx context.Context) error {
	defer n.Wake()
	return n.stopIfRunning(ctx, n.member())
}
