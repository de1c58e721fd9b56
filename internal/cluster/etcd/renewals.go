package etcd

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

// renewPath is where the leader takes a follower's batch of renewals.
const renewPath = "/chirpdb/renew"

// lifetimes has the seconds that each of some leases lasts.
type lifetimes map[lease.LeaseID]int64

// receipt is the leader's answer to a batch.
type receipt struct {
	Renewed lifetimes `json:"renewed"`
	// Applied is the last entry of the log that the leader had applied.
	Applied uint64 `json:"applied"`
}

// A renewer answers the renewals of leases in etcd's place. A follower passes them to the leader in batches, so the leader's
// work does not grow with the cluster. etcd would make a call for each, and a connection too whenever the leader is slow.
//
// Invariants: a lease is reported renewed only once a leader has renewed it, and gone only once its revocation has committed.
type renewer struct {
	server  *etcdserver.EtcdServer
	batches *batcher
}

func newRenewer(s *etcdserver.EtcdServer) *renewer {
	r := &renewer{server: s}
	r.batches = &batcher{send: r.sendToLeader, rest: timeouts.Gather(electionOf(s))}
	return r
}

func (r *renewer) intercept(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if info.FullMethod != pb.Lease_LeaseKeepAlive_FullMethodName {
		return handle(server, stream)
	}
	for {
		var request pb.LeaseKeepAliveRequest
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		seconds, err := r.renew(stream.Context(), lease.LeaseID(request.ID))
		if err != nil {
			return err
		}
		if err := stream.SendMsg(&pb.LeaseKeepAliveResponse{ID: request.ID, TTL: seconds, Header: &pb.ResponseHeader{RaftTerm: r.server.Term()}}); err != nil {
			return err
		}
	}
}

// renew returns a lease's lifetime, or 0 if it is gone. It waits out an election, or a revocation that has yet to commit.
func (r *renewer) renew(ctx context.Context, id lease.LeaseID) (seconds int64, err error) {
	for leases := leaseTimerOf(r.server); ctx.Err() == nil; sleep.For(ctx, tick) {
		if leads(r.server) {
			seconds = leases.renewAll(id)[id]
		} else if seconds, err = r.renewAtLeader(ctx, id); err != nil {
			continue
		}
		if seconds > 0 {
			return seconds, nil
		}
		// Without the read, this member might only be late to apply the grant.
		if leases.Lookup(id) == nil && r.server.LinearizableReadNotify(ctx) == nil && leases.Lookup(id) == nil {
			return 0, nil
		}
	}
	return 0, ctx.Err()
}

// renewAtLeader returns a lease's lifetime, or 0 if the leader did not renew it. A follower that is behind keeps
// its caller waiting, who then moves to another. Nothing else would tell an idle node that its watches have stalled.
func (r *renewer) renewAtLeader(ctx context.Context, id lease.LeaseID) (seconds int64, err error) {
	got, err := r.batches.renew(ctx, id)
	for err == nil && r.server.AppliedIndex() < got.Applied {
		sleep.For(ctx, tick/5)
		err = ctx.Err()
	}
	return got.Renewed[id], err
}

func (r *renewer) sendToLeader(ids []lease.LeaseID) (got receipt, err error) {
	deposed, leader := r.server.LeaderChanged(), r.server.Cluster().Member(r.server.Leader())
	if leader == nil {
		return got, lease.ErrNotPrimary
	}
	// The limit is long, since a call that is given up costs a slow leader a handshake.
	ctx, cancel := context.WithTimeout(context.Background(), 4*electionOf(r.server))
	defer cancel()
	go func() {
		select {
		case <-deposed: // it may never answer
			cancel()
		case <-ctx.Done():
		}
	}()
	body, _ := json.Marshal(ids) // plain numbers
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, leader.PeerURLs[0]+renewPath, bytes.NewReader(body))
	if err != nil {
		return got, err
	}
	reply, err := peerTransport(r.server).RoundTrip(request)
	if err != nil {
		return got, err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if err == nil {
		err = json.Unmarshal(text, &got)
	}
	return got, err
}

// serveRenewals is the leader's side of sendToLeader.
func serveRenewals(s *etcdserver.EtcdServer, w http.ResponseWriter, r *http.Request) {
	var ids []lease.LeaseID
	if err := json.NewDecoder(r.Body).Decode(&ids); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(w).Encode(receipt{leaseTimerOf(s).renewAll(ids...), s.AppliedIndex()}) // it fails only if the caller has gone
}

// A batcher sends one batch of renewals at a time, and rests after each. A renewal is sent even if its caller has left.
type batcher struct {
	send func([]lease.LeaseID) (receipt, error)
	rest time.Duration

	mu struct {
		sync.Mutex
		next    *batch // nil if no renewal waits
		sending bool
	}
}

type batch struct {
	ids map[lease.LeaseID]bool
	// answered is closed once receipt and err are set.
	answered chan struct{}
	receipt  receipt
	err      error
}

// renew puts a lease in the next batch, and returns the answer to that.
func (b *batcher) renew(ctx context.Context, id lease.LeaseID) (receipt, error) {
	b.mu.Lock()
	if b.mu.next == nil {
		b.mu.next = &batch{ids: map[lease.LeaseID]bool{}, answered: make(chan struct{})}
	}
	own := b.mu.next
	own.ids[id] = true
	if !b.mu.sending {
		b.mu.sending = true
		go b.sendAll()
	}
	b.mu.Unlock()
	select {
	case <-own.answered:
		return own.receipt, own.err
	case <-ctx.Done():
		return receipt{}, ctx.Err()
	}
}

func (b *batcher) sendAll() {
	for due := b.take(); due != nil; due = b.take() {
		due.receipt, due.err = b.send(slices.Collect(maps.Keys(due.ids)))
		close(due.answered)
		time.Sleep(b.rest)
	}
}

func (b *batcher) take() *batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	due := b.mu.next
	b.mu.next, b.mu.sending = nil, due != nil
	return due
}
