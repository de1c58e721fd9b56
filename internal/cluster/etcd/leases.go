package etcd

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// sweepEvery is the pause between a leader's looks for leases that have run out.
	sweepEvery = 250 * time.Millisecond
	// longestCharge is the most that one sweep takes off a lease. In a longer gap the leader was stalled, and could take no renewals.
	longestCharge = 2 * sweepEvery
	// A busy node renews late before it renews too late, and one that dies gives no such warning. So a holder may be silent for
	// lateFactor times the longest silence that it has broken within lateMemory, up to mostLifetimes of its lease.
	lateFactor    = 5
	lateMemory    = time.Minute
	mostLifetimes = 3
)

// leaseTimer decides when leases run out. etcd's lessor still stores them, but is never told that it leads, and so
// ends none. It would charge its own pauses to the holders, and pass its revocations on to whoever leads by then.
//
// Invariant: a lease runs out only if one leader, in one term, has been able to take renewals for the lease's whole lifetime and has had none.
type leaseTimer struct {
	lease.Lessor
	server *etcdserver.EtcdServer
	tenure atomic.Pointer[tenure] // nil unless the member leads
}

// tenure is the leases' times under one term's leader.
type tenure struct {
	term uint64

	mu      sync.Mutex
	holders map[lease.LeaseID]holder // those that a sweep has seen
}

// holder is how a lease has been kept up.
type holder struct {
	// renewed is set from a renewal to the next sweep, and over from the lease's running out.
	renewed, over bool
	silent        time.Duration
	// late is the longest silence that it has lately broken, and lateAge the time since.
	late, lateAge time.Duration
}

// swept returns a holder after some more time.
func (h holder) swept(elapsed, lifetime time.Duration) holder {
	h.lateAge += elapsed
	if !h.renewed {
		h.silent += elapsed
		h.over = h.silent >= min(max(lifetime, lateFactor*h.late), mostLifetimes*lifetime)
		return h
	}
	if h.silent >= h.late || h.lateAge > lateMemory {
		return holder{late: h.silent}
	}
	return holder{late: h.late, lateAge: h.lateAge}
}

// Promote is called once a leader has applied the entries of earlier terms. Every lease starts afresh, with some grace.
func (l *leaseTimer) Promote(grace time.Duration) {
	term := l.termLed()
	if t := l.tenure.Load(); term == 0 || t != nil && t.term == term {
		return
	}
	t := &tenure{term: term, holders: map[lease.LeaseID]holder{}}
	for _, held := range l.Leases() {
		t.holders[held.ID] = holder{silent: -grace}
	}
	l.tenure.Store(t)
	go l.sweep(t)
}

// Demote is called when the member stops leading.
func (l *leaseTimer) Demote() { l.tenure.Store(nil) }

// renewAll renews those of some leases that have not run out, and returns them. It renews none unless the member leads, and never waits.
func (l *leaseTimer) renewAll(ids ...lease.LeaseID) lifetimes {
	t, renewed := l.tenure.Load(), lifetimes{}
	for _, id := range ids {
		if held := l.Lookup(id); t != nil && held != nil && t.renew(id) {
			renewed[id] = held.TTL()
		}
	}
	return renewed
}

// termLed returns the term in which the member believes that it leads, or 0 if it does not lead or has stopped.
func (l *leaseTimer) termLed() uint64 {
	if status := raftNode(l.server).Status(); status.RaftState == raft.StateLeader {
		return status.GetTerm()
	}
	return 0
}

// sweep revokes the leases that run out, until the tenure ends.
func (l *leaseTimer) sweep(t *tenure) {
	defer l.tenure.CompareAndSwap(t, nil)
	for last := monotonic.Now(); l.tenure.Load() == t && l.termLed() == t.term; {
		time.Sleep(sweepEvery)
		ctx, cancel := context.WithTimeout(context.Background(), l.server.Cfg.ReqTimeout())
		// A read waits for what renewals may wait for: the leader's disk, and a majority.
		err := l.server.LinearizableReadNotify(ctx)
		now := monotonic.Now()
		if err == nil {
			_ = l.revoke(ctx, t.term, t.charge(l.Leases(), now.Sub(last))) // the next sweep tries again
		}
		last = now
		cancel()
	}
}

// revoke proposes to end some leases. Raft drops the proposal unless the member still leads in the given term.
func (l *leaseTimer) revoke(ctx context.Context, term uint64, ids []lease.LeaseID) error {
	if len(ids) == 0 {
		return nil
	}
	proposal := &raftpb.Message{Type: raftpb.MsgProp.Enum(), Term: &term}
	for _, id := range ids {
		data, err := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{}, LeaseRevoke: &pb.LeaseRevokeRequest{ID: int64(id)}})
		if err != nil {
			return err
		}
		proposal.Entries = append(proposal.Entries, &raftpb.Entry{Data: data})
	}
	return raftNode(l.server).Step(ctx, proposal)
}

// charge takes the time since the last sweep off each lease that was not renewed in it, and returns those that have run out.
func (t *tenure) charge(leases []*lease.Lease, elapsed time.Duration) (expired []lease.LeaseID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	holders := make(map[lease.LeaseID]holder, len(leases))
	for _, held := range leases {
		h, seen := t.holders[held.ID]
		if seen {
			h = h.swept(min(elapsed, longestCharge), lifetime(held))
		}
		holders[held.ID] = h
		if h.over {
			expired = append(expired, held.ID)
		}
	}
	t.holders = holders
	return expired
}

// renew reports whether a renewal came in time.
func (t *tenure) renew(id lease.LeaseID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	h, seen := t.holders[id]
	if seen && !h.over {
		h.renewed = true
		t.holders[id] = h
	}
	return !h.over
}

func lifetime(l *lease.Lease) time.Duration { return time.Duration(l.TTL()) * time.Second }
