package catalogtest

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Memory is as much of etcd as package catalog uses: keys, leases and watches, without Raft or
// files. It starts no goroutine of its own. TestMemoryAnswersAsEtcdDoes holds it to the real one.
type Memory struct {
	pb.UnimplementedKVServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedWatchServer

	mu      sync.Mutex
	rev     int64
	events  []*mvccpb.Event // every change, in order
	live    map[string]*mvccpb.KeyValue
	leases  map[int64]lease
	changed chan struct{}
}

type lease struct {
	seconds int64
	renewed time.Time
}

// NewMemory returns an empty catalog at some revision.
func NewMemory(rev int64) *Memory {
	return &Memory{rev: rev, live: map[string]*mvccpb.KeyValue{}, leases: map[int64]lease{}, changed: make(chan struct{})}
}

// Register has a server answer from m. Several servers may.
func (m *Memory) Register(s *grpc.Server) {
	pb.RegisterKVServer(s, m)
	pb.RegisterLeaseServer(s, m)
	pb.RegisterWatchServer(s, m)
}

// Rev returns the latest revision.
func (m *Memory) Rev() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.rev
}

// At returns a copy without the changes after a revision.
func (m *Memory) At(rev int64) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := NewMemory(rev)
	c.events, c.live, c.leases = slices.Clip(m.events[:m.after(rev)]), m.liveAt(rev), maps.Clone(m.leases)
	for _, kv := range c.live {
		if kv.Lease != 0 {
			c.leases[kv.Lease] = m.leases[kv.Lease] // one that has ended since runs out at once
		}
	}
	return c
}

// after returns the index of the first event after a revision.
func (m *Memory) after(rev int64) int {
	i, _ := slices.BinarySearchFunc(m.events, rev+1, func(e *mvccpb.Event, rev int64) int { return cmp.Compare(e.Kv.ModRevision, rev) })
	return i
}

func (m *Memory) liveAt(rev int64) map[string]*mvccpb.KeyValue {
	live := map[string]*mvccpb.KeyValue{}
	for _, e := range m.events[:m.after(rev)] {
		apply(live, e)
	}
	return live
}

func apply(live map[string]*mvccpb.KeyValue, e *mvccpb.Event) {
	if e.Type == mvccpb.Event_DELETE {
		delete(live, string(e.Kv.Key))
	} else {
		live[string(e.Kv.Key)] = e.Kv
	}
}

// within reports whether a key is in a range, as etcd spells one.
func within(key string, from, to []byte) bool {
	if len(to) == 0 {
		return key == string(from)
	}
	return key >= string(from) && (key < string(to) || string(to) == "\x00")
}

func find(live map[string]*mvccpb.KeyValue, from, to []byte) (found []*mvccpb.KeyValue) {
	if len(to) == 0 {
		if kv := live[string(from)]; kv != nil {
			found = append(found, kv)
		}
		return found
	}
	for key, kv := range live {
		if within(key, from, to) {
			found = append(found, kv)
		}
	}
	slices.SortFunc(found, func(a, b *mvccpb.KeyValue) int { return slices.Compare(a.Key, b.Key) })
	return found
}

// change notes a part of the next revision, which finish ends.
func (m *Memory) change(kind mvccpb.Event_EventType, kv *mvccpb.KeyValue) {
	kv.ModRevision = m.rev + 1
	m.events = append(m.events, &mvccpb.Event{Type: kind, Kv: kv})
	apply(m.live, m.events[len(m.events)-1])
}

func (m *Memory) finish() *pb.ResponseHeader {
	if m.after(m.rev) < len(m.events) {
		m.rev++
		close(m.changed)
		m.changed = make(chan struct{})
	}
	return &pb.ResponseHeader{Revision: m.rev, RaftTerm: 1}
}

// Range implements etcd's call.
func (m *Memory) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	txn, err := m.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: r}}}})
	if err != nil {
		return nil, err
	}
	return &pb.RangeResponse{Header: txn.Header, Kvs: txn.Responses[0].GetResponseRange().Kvs}, nil
}

func (m *Memory) read(r *pb.RangeRequest) *pb.RangeResponse {
	if catalog.AsksHistory(r) {
		return m.history(r)
	}
	live := m.live
	if r.Revision > 0 && m.after(r.Revision) < len(m.events) {
		live = m.liveAt(r.Revision)
	}
	found := find(live, r.Key, r.RangeEnd)
	if r.SortOrder == pb.RangeRequest_DESCEND {
		slices.Reverse(found)
	}
	bytes := 0
	for i, kv := range found {
		if r.Limit > 0 && (int64(i) == r.Limit || bytes > catalog.PageBytes) {
			return &pb.RangeResponse{Kvs: found[:i], More: true}
		}
		if r.KeysOnly {
			found[i] = &mvccpb.KeyValue{Key: kv.Key, ModRevision: kv.ModRevision, Lease: kv.Lease}
		}
		bytes += len(found[i].Value)
	}
	return &pb.RangeResponse{Kvs: found}
}

func (m *Memory) history(r *pb.RangeRequest) *pb.RangeResponse {
	var held []*mvccpb.KeyValue
	for _, e := range slices.Backward(m.events[:m.after(cmp.Or(r.Revision, m.rev))]) {
		if string(e.Kv.Key) != string(r.Key) {
			continue
		}
		if e.Type == mvccpb.Event_DELETE {
			break
		}
		held = append(held, e.Kv)
		if e.Kv.ModRevision < r.MinModRevision || int64(len(held)) == r.Limit {
			return &pb.RangeResponse{Kvs: held}
		}
	}
	return &pb.RangeResponse{Kvs: append(held, &mvccpb.KeyValue{Key: r.Key})}
}

// Txn implements etcd's call. It does not describe the outcomes of inner transactions or of changes.
func (m *Memory) Txn(_ context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if clashes(r.Success) || clashes(r.Failure) {
		return nil, rpctypes.ErrGRPCDuplicateKey
	} else if max(len(r.Compare), len(r.Success), len(r.Failure)) > catalog.MaxOps+16 { // as package etcd sets it
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	ops := m.chosen(r)
	if err := m.check(ops); err != nil {
		return nil, err
	}
	reply := &pb.TxnResponse{}
	for _, op := range ops {
		if put := op.GetRequestPut(); put != nil {
			m.change(mvccpb.Event_PUT, &mvccpb.KeyValue{Key: put.Key, Value: put.Value, Lease: put.Lease})
		} else if del := op.GetRequestDeleteRange(); del != nil {
			for _, kv := range find(m.live, del.Key, del.RangeEnd) {
				m.change(mvccpb.Event_DELETE, &mvccpb.KeyValue{Key: kv.Key})
			}
		} else {
			reply.Responses = append(reply.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: m.read(op.GetRequestRange())}})
		}
	}
	reply.Header = m.finish()
	return reply, nil
}

// chosen returns the operations on the branches that a transaction takes.
func (m *Memory) chosen(r *pb.TxnRequest) (ops []*pb.RequestOp) {
	branch := r.Success
	if slices.ContainsFunc(r.Compare, m.fails) {
		branch = r.Failure
	}
	for _, op := range branch {
		if inner := op.GetRequestTxn(); inner != nil {
			ops = append(ops, m.chosen(inner)...)
		} else {
			ops = append(ops, op)
		}
	}
	return ops
}

func (m *Memory) fails(c *pb.Compare) bool {
	want := map[pb.Compare_CompareResult]int{pb.Compare_LESS: -1, pb.Compare_GREATER: 1}[c.Result]
	found := find(m.live, c.Key, c.RangeEnd)
	if len(found) == 0 {
		found = []*mvccpb.KeyValue{{}}
	}
	return slices.ContainsFunc(found, func(kv *mvccpb.KeyValue) bool { return cmp.Compare(kv.ModRevision, c.GetModRevision()) != want })
}

// clashes reports whether any branch puts a key twice, or also deletes it.
func clashes(ops []*pb.RequestOp) bool {
	puts := map[string]*mvccpb.KeyValue{}
	for _, op := range ops {
		if put := op.GetRequestPut(); put != nil {
			if puts[string(put.Key)] != nil {
				return true
			}
			puts[string(put.Key)] = &mvccpb.KeyValue{Key: put.Key}
		}
	}
	return slices.ContainsFunc(ops, func(op *pb.RequestOp) bool {
		del, inner := op.GetRequestDeleteRange(), op.GetRequestTxn()
		return del != nil && len(find(puts, del.Key, del.RangeEnd)) > 0 || inner != nil && (clashes(inner.Success) || clashes(inner.Failure))
	})
}

// check refuses a lease that has ended, and a revision that is yet to come.
func (m *Memory) check(ops []*pb.RequestOp) error {
	for _, op := range ops {
		id := op.GetRequestPut().GetLease()
		if _, granted := m.leases[id]; id != 0 && !granted {
			return rpctypes.ErrGRPCLeaseNotFound
		} else if op.GetRequestRange().GetRevision() > m.rev {
			return rpctypes.ErrGRPCFutureRev
		}
	}
	return nil
}

// Watch implements etcd's call, for one range.
func (m *Memory) Watch(stream pb.Watch_WatchServer) error {
	first, err := stream.Recv()
	r := first.GetCreateRequest()
	for seen := r.GetStartRevision() - 1; err == nil; {
		m.mu.Lock()
		events, changed := slices.Clone(m.events[m.after(seen):]), m.changed
		seen = max(seen, m.rev)
		m.mu.Unlock()
		events = slices.DeleteFunc(events, func(e *mvccpb.Event) bool { return !within(string(e.Kv.Key), r.Key, r.RangeEnd) })
		if len(events) > 0 {
			err = stream.Send(&pb.WatchResponse{Events: events})
			continue
		}
		select {
		case <-changed:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
	return err
}

// LeaseGrant implements etcd's call.
func (m *Memory) LeaseGrant(ctx context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leases[r.ID] = lease{r.TTL, time.Now()}
	return &pb.LeaseGrantResponse{ID: r.ID, TTL: r.TTL}, catalog.NameProtocol(ctx)
}

// LeaseKeepAlive implements etcd's call.
func (m *Memory) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		r, err := stream.Recv()
		if err != nil {
			return err
		}
		m.mu.Lock()
		l, granted := m.leases[r.ID]
		if granted {
			m.leases[r.ID] = lease{l.seconds, time.Now()}
		}
		header := m.finish()
		m.mu.Unlock()
		if err := stream.Send(&pb.LeaseKeepAliveResponse{Header: header, ID: r.ID, TTL: l.seconds}); err != nil {
			return err
		}
	}
}

// LeaseRevoke implements etcd's call.
func (m *Memory) LeaseRevoke(_ context.Context, r *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, granted := m.leases[r.ID]; !granted {
		return nil, rpctypes.ErrGRPCLeaseNotFound
	}
	m.revoke(r.ID)
	return &pb.LeaseRevokeResponse{}, nil
}

func (m *Memory) revoke(id int64) {
	delete(m.leases, id)
	for _, kv := range find(m.live, nil, []byte{0}) {
		if kv.Lease == id {
			m.change(mvccpb.Event_DELETE, &mvccpb.KeyValue{Key: kv.Key})
		}
	}
	m.finish()
}

// Expire ends the leases that have run out. A leader starts each one's time afresh when it is elected.
func (m *Memory) Expire(elected time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, l := range m.leases {
		if min(time.Since(l.renewed), time.Since(elected)) > time.Duration(l.seconds)*time.Second {
			m.revoke(id)
		}
	}
}
