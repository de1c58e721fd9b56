package recovery

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Disk is a node's files, and the members that it runs on them. It gets one call at a time.
type Disk interface {
	// Load reads what is stored. No member is running. Files that cannot be read count as absent.
	Load() Stored
	// SavePromise returns once the promise is synced.
	SavePromise(incarnation uint64) error
	// Found starts a member on a copy of the latest log, or of the backup. Its port is shut and its files do not count until Open.
	Found(context.Context, Founding) (Member, error)
	// Join starts an empty member. Its files count once they hold a snapshot, and a learner's once that has been verified.
	Join(Cluster, uint64) (Member, error)
	// Prune clears away every log but that of the running member, if there is one.
	// Those of incarnations before restored may hold lost commits, and are set aside instead.
	Prune(restored uint64)
	// DropRestore forgets that a restore was asked for.
	DropRestore() error
}

// Member is one process of Raft's.
type Member interface {
	State() MemberState
	// Applied waits until a founder has applied its whole log, and returns the roster that results.
	// It returns errs.NotFound if the log ends before the founding's Reached.
	Applied(context.Context) (Roster, error)
	// Open has a founder make its files count, and then open its port.
	Open()
	// Stop returns once the process can do nothing more.
	Stop()
}

// MemberState is how a member stands.
type MemberState struct {
	// Leaderless is when it started or last knew a leader. It is zero while it knows one that has made a commit.
	Leaderless time.Time
	// Learner is set until Raft lets it stand for election. A learner never forgets a leader, even one that has gone.
	Learner bool
	// Copied is when it was last seen making its files, or receiving a copy of the catalog.
	Copied time.Time
	Lag    Lag
	HasLog bool
	// Behind is set while it takes in no commits, and can answer no read.
	Behind bool
	Ended  bool
	// Damaged is set if it ended in a way that puts its files in doubt, and Full if it ended for lack of room.
	Damaged, Full bool
}

// Lag is health.Lag, which this package only passes on.
type Lag struct{ Sync, Wake time.Duration }

// ErrFull says why a member that is Full has ended.
var ErrFull = errs.Unavailable.Errorf("its disk has no room for a copy of the catalog: free some, or start it with --data-dir on another disk")

// Network calls the methods of the same names on any node, this one included.
type Network interface {
	Greet(ctx context.Context, node int, in Greeting) (Status, error)
	Promise(ctx context.Context, node int, incarnation uint64) (Status, error)
	Found(ctx context.Context, node int, f Founding) (Roster, error)
	Start(ctx context.Context, node int, c Cluster) error
}

// Raft is the running catalog. Reads are linearizable. A change that fails may yet take effect.
type Raft interface {
	Roster(context.Context) (Roster, error)
	Cluster(context.Context) (Cluster, error)
	AddLearner(context.Context, Replica) error
	Promote(ctx context.Context, id uint64) error
	// Move gives a voter another address.
	Move(context.Context, Replica) error
	Remove(ctx context.Context, id uint64) error
}

// Cluster is the membership of one incarnation.
type Cluster struct {
	Incarnation uint64    `json:"incarnation"`
	Replicas    []Replica `json:"replicas"`
}

// Replica is a member as Raft knows it.
type Replica struct {
	ID uint64 `json:"id"`
	// Addr is empty for an id that no process will use again.
	Addr    string `json:"addr,omitempty"`
	Learner bool   `json:"learner,omitempty"`
}

// An id is random but for its low bits, which are its node's number.
const nodeBits = 16

func newID(node int) uint64 { return (rand.Uint64()|1)<<nodeBits | uint64(node) }

// Node returns the node whose replica it is.
func (r Replica) Node() int { return int(r.ID % (1 << nodeBits)) }

func (c Cluster) find(id uint64) (Replica, bool) {
	if i := slices.IndexFunc(c.Replicas, func(r Replica) bool { return r.ID == id }); i >= 0 {
		return c.Replicas[i], true
	}
	return Replica{}, false
}

// Of returns a node's replicas.
func (c Cluster) Of(node int) []Replica {
	return slices.DeleteFunc(slices.Clone(c.Replicas), func(r Replica) bool { return r.Node() != node })
}

// Votes reports whether a node's last rejoin is complete.
func (c Cluster) Votes(node int) bool {
	own := c.Of(node)
	return len(own) == 1 && !own[0].Learner && own[0].Addr != ""
}

// Founding is the order to found an incarnation.
type Founding struct {
	Cluster
	// ID is the founder's.
	ID uint64 `json:"id"`
	// Roster is the one that the promises are a read quorum of. It becomes the record if there is none, and in a restore.
	Roster Roster `json:"roster"`
	// Reached is a revision that the catalog is known to have had. A log that ends before it is not used.
	Reached int64 `json:"reached,omitempty"`
	// Restore is set if commits may be lost.
	Restore *Restore `json:"restore,omitempty"`
	// Removed lists the nodes that a restore knows to have been removed, and that do not answer.
	Removed []int `json:"removed,omitempty"`
	// FromBackup has a restore use the node's backup instead of its log.
	FromBackup bool `json:"from_backup,omitempty"`
	// Lender is set if the log to copy is another node's.
	Lender *Lender `json:"lender,omitempty"`
}

// Lender names a promise, and the log that it reported.
type Lender struct {
	Replica
	End Position `json:"end"`
}

// Restore is an administrator's leave to lose commits, if the catalog cannot recover otherwise.
type Restore struct {
	// Without gives, for each node that is given up, a generation beyond those of its certificates that the restore knows of.
	Without map[int]int `json:"without,omitempty"`
	// Revision is that of the backup, or 0 if there is none.
	Revision int64 `json:"revision,omitempty"`
	// Seats lists every node that is not known to be removed, in order. Any may have had a seat.
	Seats []Seat `json:"seats,omitempty"`
	// Removed has nodes that are said to have been removed, each with the time or else zero. They are still called.
	Removed map[int]time.Time `json:"removed,omitempty"`
	// Users names the accounts to keep.
	Users []string `json:"users"`
	// Admins has the backup's records of the administrators among them, by key, for a log that has none of those.
	Admins map[string][]byte `json:"admins,omitempty"`
}

// withdrawals returns what a restore that runs at some time withdraws, besides those that the nodes know of.
//
// Invariant: every certificate that a node has had before the restore that gives it up is withdrawn. All records
// of the latest may be lost, so none is spared for seeming newer than the order: its successor is made afterwards.
func (r Restore) withdrawals(known trust.Withdrawn, now time.Time) trust.Withdrawn {
	all := known.With(r.Without)
	for node := range r.Without {
		all.Note(node, max(min(known[node], trust.Forever-1)+1, trust.GenerationAt(now)), false)
	}
	return all
}

// stillRemoved reports whether a node has been removed since the last restore that the backup or a roster shows.
// Any restore may have put it back in use, and it may then have taken a seat.
func (r Restore) stillRemoved(node int, roster Roster) bool {
	// A restore leaps to the time in microseconds, in both its incarnation and its revisions. Without one, no revision gets this far.
	const beforeAnyRestore = 1 << 40
	at, ok := r.Removed[node]
	return ok && max(at.UnixMicro(), beforeAnyRestore) > max(r.Revision, int64(roster.Restored))
}

func (r Restore) givesUp(node int) bool { return r.Without[node] > 0 }
