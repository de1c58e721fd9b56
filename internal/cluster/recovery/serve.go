package recovery

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// Greeting is what two nodes tell each other, so that both end with the newer roster and each other's address.
type Greeting struct {
	From   Seat   `json:"from"`
	Roster Roster `json:"roster"`
	// Backup is the revision of a backup that has been left on the node since the catalog last ran, or 0.
	Backup int64 `json:"backup,omitempty"`
	// Seeks lists the nodes that the caller's restore could not reach.
	Seeks []int `json:"seeks,omitempty"`
	// Leave is the widest that the node has heard of, while it knows no catalog.
	Leave Leave `json:"leave,omitempty"`
	// Drag is what the node itself asks for, or 0.
	Drag int `json:"drag,omitempty"`
}

// Status is a node's answer to a greeting, or its promise. Stored.Log is exact only in a promise.
type Status struct {
	Greeting
	Stored
	// ID is for its next member, and changes with each promise. The node keeps it only in memory, so no later process can use it.
	ID uint64 `json:"id,omitempty"`
	// Reached is the latest Backup that the node has heard of.
	Reached int64     `json:"reached,omitempty"`
	Clock   time.Time `json:"clock,omitzero"`
	// Sought has those of the greeting's Seeks that have greeted this process, each with the address that it gave.
	Sought []Seat `json:"sought,omitempty"`
	// Coordinating is set while the node leads a recovery.
	Coordinating bool `json:"coordinating,omitempty"`
	// Unfit is set if it has lately failed to found an incarnation, or would be far slower at it than another.
	Unfit bool `json:"unfit,omitempty"`
	// Saving is set in a promise, and is how long its disk took over that.
	Saving time.Duration `json:"saving,omitempty"`
	// Write is the least time that its disk has lately taken to replace a small file.
	Write time.Duration `json:"write,omitempty"`
	// Steady is set if its log is that of a member of this very process, and so can't be from an old disk.
	Steady bool `json:"steady,omitempty"`
	// Failure says why its last recovery or member failed, until the catalog runs.
	Failure string `json:"failure,omitempty"`

	// The rest describes its member. Incarnation is 0 if it has none.
	Incarnation uint64 `json:"incarnation,omitempty"`
	Votes       bool   `json:"votes,omitempty"`
	HasLeader   bool   `json:"has_leader,omitempty"`
	// Leaderless is how long it has known no leader.
	Leaderless time.Duration `json:"leaderless,omitempty"`
	Lag        Lag           `json:"lag,omitzero"`
	// TakesPart is set if it has a leader and a log that counts, and is not stuck behind.
	TakesPart bool `json:"takes_part,omitempty"`
	// Startup is how long it took to make its files.
	Startup time.Duration `json:"startup,omitempty"`
	// Retries is how many of the node's members in a row a recovery has ended for taking too long.
	Retries int `json:"retries,omitempty"`
}

// overdue reports whether the member has had its time to find a leader. That is no less than another would take to start,
// and doubles with each try, so that slow disks get enough in the end.
func (s Status) overdue(t Timing) bool {
	return s.Leaderless>>s.Retries >= max(t.leaderless(), min(s.Startup, t.founding()))
}

// greeting is called with mu held.
func (n *Node) greeting() Greeting {
	g := Greeting{From: n.cfg.Self, Roster: n.mu.roster, Backup: n.mu.backups[n.cfg.Self.Node]}
	g.Drag, _ = n.drags.standing(n.cfg.Self.Node)
	if !g.Roster.IsFounded() {
		g.Leave = n.mu.leave
	}
	return g
}

func (n *Node) status() (Status, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.mu.ready {
		return Status{}, n.notReady()
	}
	s := Status{Greeting: n.greeting(), Stored: n.mu.stored, Coordinating: n.mu.coordinating, Retries: n.mu.retries, Clock: monotonic.Now()}
	s.ID, s.Failure = n.mu.unused, n.mu.failure
	if n.mu.writes != nil {
		s.Write = slices.Min(n.mu.writes)
	}
	s.Reached = slices.Max(slices.Collect(maps.Values(n.mu.backups)))
	s.Unfit = time.Since(n.mu.failedAt) < n.Timing().memory()
	// Once the catalog has run, a node that seems new may only have been set up again.
	if !s.hasEntries() && n.mu.roster.Version > 0 || time.Since(n.mu.damagedAt) < n.Timing().memory() {
		s.Log = nil
	}
	if m := n.mu.member; m != nil {
		state := m.State()
		if state.HasLog {
			s.Log, s.Outdated = &Position{Incarnation: m.incarnation}, false
		} else {
			m.startup = max(0, state.Copied.Sub(m.started))
		}
		if state.Learner {
			state.Leaderless = m.started // the voters speak for their leader
		}
		if !state.Ended {
			s.Incarnation, s.Votes, s.HasLeader = m.incarnation, m.votes, state.Leaderless.IsZero()
			s.Lag, s.Startup, s.TakesPart = state.Lag, m.startup, s.HasLeader && state.HasLog && !state.Behind
			if !s.HasLeader {
				s.Leaderless = min(time.Since(state.Leaderless), time.Since(state.Copied))
			}
		}
	}
	s.Steady = n.mu.steady != 0 && s.Log != nil && s.Log.Incarnation >= n.mu.steady && !s.Outdated
	return s, nil
}

// Greet answers a greeting, without touching the member's disk.
func (n *Node) Greet(_ context.Context, in Greeting) (Status, error) {
	n.hear(in)
	s, err := n.status()
	n.locked(func() {
		n.mu.callers[in.From.Node] = in.From
		for _, node := range in.Seeks {
			if caller, ok := n.mu.callers[node]; ok {
				s.Sought = append(s.Sought, caller)
			}
		}
	})
	return s, err
}

// Call greets another node.
func (n *Node) Call(ctx context.Context, node int) (Status, error) { return n.ask(ctx, node, nil) }

// survey returns the answers of those of some nodes that give one soon.
func (n *Node) survey(ctx context.Context, nodes []int) answers {
	ctx, cancel := context.WithTimeout(ctx, n.Timing().call())
	defer cancel()
	return gather(nodes, func(Status) bool { return false }, func(node int) (Status, error) { return n.Call(ctx, node) })
}

// Idle lists those of some nodes that answer, and whose members take no part.
func (n *Node) Idle(ctx context.Context, nodes []int) (idle []int) {
	for node, s := range n.survey(ctx, nodes) {
		if !s.TakesPart {
			idle = append(idle, node)
		}
	}
	return idle
}

// TakesPart reports whether the node's member does, or the node has no seat.
func (n *Node) TakesPart() bool {
	s, _ := n.status() // it takes none until it is ready
	return s.TakesPart || !n.Roster().Holds(n.cfg.Self.Node)
}

// OthersLags returns those of the other members that answer soon.
func (n *Node) OthersLags(ctx context.Context) (lags []Lag) {
	for node, s := range n.survey(ctx, n.Roster().Nodes()) {
		if node != n.cfg.Self.Node {
			lags = append(lags, s.Lag)
		}
	}
	return lags
}

// ask greets another node, and asks where some others are.
func (n *Node) ask(ctx context.Context, node int, seeks []int) (Status, error) {
	var own Greeting
	n.locked(func() { own = n.greeting() })
	own.Seeks = seeks
	s, err := n.cfg.Network.Greet(ctx, node, own)
	if err == nil {
		n.hear(s.Greeting)
	}
	return s, err
}

// hear takes in what a node says, but for a roster that the catalog has overruled.
func (n *Node) hear(g Greeting) {
	n.locked(func() {
		if g.From.Node != n.cfg.Self.Node {
			n.mu.backups[g.From.Node] = g.Backup
			n.drags.note(g.From.Node, g.Drag, n.cfg.Timing().memory())
		}
		n.mu.leave = max(n.mu.leave, g.Leave)
		if reflect.DeepEqual(g.Roster, n.mu.overruled) {
			g.Roster = Roster{}
		}
	})
	n.learn(g.From, g.Roster, Roster.Before)
}

// Promise stops the member for good, and returns the end of the node's log. Each incarnation is promised at most once.
func (n *Node) Promise(ctx context.Context, incarnation uint64) (s Status, err error) {
	err = n.inTurn(ctx, func() error {
		if n.reload(); incarnation == n.mu.stored.Promise {
			return errs.Conflict.Errorf("node %d has already promised incarnation %d", n.cfg.Self.Node, incarnation)
		}
		began := monotonic.Now()
		if err := n.savePromise(incarnation); err != nil {
			return err
		}
		saving := time.Since(began)
		n.noteWrite(saving)
		if own, _ := n.status(); own.overdue(n.Timing()) && !n.Settled() { // it is ready during a turn
			n.locked(func() { n.mu.retries++ })
		}
		n.stop()
		n.locked(func() { n.mu.unused = newID(n.cfg.Self.Node) })
		s, err = n.status()
		s.Saving = saving
		return err
	})
	return s, err
}

// WhilePromised runs f during a turn, if the promise with some id is the node's last, and its log is as that reported.
func (n *Node) WhilePromised(ctx context.Context, id uint64, f func()) error {
	return n.inTurn(ctx, func() error {
		if n.mu.unused != id {
			return errs.Conflict.Errorf("node %d has restarted, or promised a later incarnation", n.cfg.Self.Node)
		}
		f()
		return nil
	})
}

// Found founds an incarnation that this node has promised, and returns the roster that its log ends
// with. If that needs other quorums than f.Roster, the new files are dropped and nothing is founded.
func (n *Node) Found(ctx context.Context, f Founding) (Roster, error) {
	var m *running
	err := n.inTurn(ctx, func() (err error) {
		m, err = n.start(f.Cluster, func(uint64) (Member, error) { return n.cfg.Disk.Found(ctx, f) })
		if err != nil && !errors.Is(err, errs.Conflict) {
			n.locked(func() { n.mu.failedAt = monotonic.Now() })
		}
		return err
	})
	if err != nil {
		return Roster{}, err
	}
	// This takes long, so it is outside the turn: a higher promise may end it.
	n.locked(func() { n.mu.founding++ })
	result, err := m.Applied(ctx)
	n.locked(func() { n.mu.founding-- })
	if err == nil && result.sameQuorums(f.Roster) {
		err = n.inTurn(ctx, func() error {
			if n.mu.member != m {
				return errs.Conflict.Errorf("node %d has promised a later incarnation", n.cfg.Self.Node)
			}
			m.Open()
			m.founded = true
			return nil
		})
		if err == nil {
			return result, nil
		}
	}
	damaged := m.State().Damaged && !f.FromBackup && f.Lender == nil
	n.locked(func() {
		if damaged {
			n.mu.damagedAt = monotonic.Now()
		}
		if err != nil && !errors.Is(err, errs.NotFound) && n.mu.member == m {
			n.mu.failedAt = monotonic.Now()
		}
	})
	return result, errors.Join(err, n.stopIfRunning(context.WithoutCancel(ctx), m))
}

// Start runs an empty member in a cluster that lists this node's unused id.
func (n *Node) Start(ctx context.Context, c Cluster) error {
	return n.inTurn(ctx, func() error {
		_, err := n.start(c, func(id uint64) (Member, error) { return n.cfg.Disk.Join(c, id) })
		return err
	})
}
