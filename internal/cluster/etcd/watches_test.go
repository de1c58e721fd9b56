package etcd

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
)

// revisions records the revisions in each message.
type revisions struct {
	grpc.ServerStream
	sent [][]int64
}

func (r *revisions) SendMsg(m any) error {
	var revs []int64
	for _, event := range m.(*pb.WatchResponse).Events {
		revs = append(revs, event.Kv.ModRevision)
	}
	r.sent = append(r.sent, revs)
	return nil
}

func TestACrowdHearsOfChangesInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := &revisions{}
		w := &watch{ServerStream: stream, crowd: new(atomic.Int64)}
		w.crowd.Store(1000)
		change := func(revs ...int64) {
			for _, rev := range revs {
				_ = w.SendMsg(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: rev}}}})
			}
		}
		change(1, 2, 3)
		time.Sleep(1001 * restPerWatcher)
		change(4)
		_ = w.SendMsg(&pb.WatchResponse{}) // progress, which must not pass 4
		change(5)
		w.end()
		time.Sleep(time.Minute)
		w.mu.Lock()
		defer w.mu.Unlock()
		if want := [][]int64{{1}, {2, 3}, {4}, nil}; !slices.EqualFunc(stream.sent, want, slices.Equal) {
			t.Errorf("sent %v, want %v", stream.sent, want)
		}
	})
}

// The batcher's timer has nobody to give an error to, and the stream takes a moment to close.
func TestNothingFollowsABatchThatWasNotWitnessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Notary{server: &etcdserver.EtcdServer{Cfg: config.ServerConfig{TickMs: 50, ElectionTicks: 10}}}
		over := make(chan struct{})
		close(over)
		life, end := context.WithCancel(t.Context())
		defer end()
		stream := &revisions{}
		w := &watch{ServerStream: heldWatch{stream, n, life, end}, crowd: new(atomic.Int64)}
		w.crowd.Store(1)
		change := func(rev int64) {
			_ = w.SendMsg(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: rev}, Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: rev}}}})
		}
		n.last.Store(&round{rev: 1, err: errors.New("too few witnesses"), superseded: over})
		change(1)
		change(2)
		<-life.Done()
		n.last.Store(&round{rev: 3})
		change(3)
		_ = w.SendMsg(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 3}}) // progress
		time.Sleep(time.Minute)
		w.mu.Lock()
		defer w.mu.Unlock()
		if want := [][]int64{{1}}; !slices.EqualFunc(stream.sent, want, slices.Equal) {
			t.Errorf("sent %v, want %v", stream.sent, want)
		}
	})
}

// asking is the stream of a client that has asked for a watch.
type asking struct {
	revisions
	ctx context.Context
}

func (a *asking) Context() context.Context { return a.ctx }

func (*asking) RecvMsg(m any) error {
	m.(*pb.WatchRequest).RequestUnion = &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{}}
	return nil
}

// etcd closes a stream only when its context ends, and may send either kind of message until it has.
func TestAWatchEndsWithABatchThatWasNotWitnessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Notary{server: &etcdserver.EtcdServer{Cfg: config.ServerConfig{TickMs: 50, ElectionTicks: 10}}}
		over := make(chan struct{})
		close(over)
		serve := func(_ any, stream grpc.ServerStream) error {
			send := func(rev int64, events ...*mvccpb.Event) {
				_ = stream.SendMsg(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: rev}, Events: events})
			}
			change := func(rev int64) { send(rev, &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: rev}}) }
			_ = stream.RecvMsg(&pb.WatchRequest{})
			n.last.Store(&round{rev: 2, err: errors.New("too few witnesses"), superseded: over})
			change(1)
			change(2) // which is witnessed, but shares a batch with one that is not
			change(3)
			time.Sleep(time.Second)
			if stream.Context().Err() == nil {
				t.Error("the watch goes on")
			}
			n.last.Store(&round{rev: 4})
			send(3) // progress, with no batch waiting before it
			change(4)
			time.Sleep(time.Second)
			return nil
		}
		client, info := &asking{ctx: t.Context()}, &grpc.StreamServerInfo{FullMethod: pb.Watch_Watch_FullMethodName}
		_ = n.holdWatches(nil, client, info, func(_ any, held grpc.ServerStream) error { return batchWatches()(nil, held, info, serve) })
		if want := [][]int64{{1}}; !slices.EqualFunc(client.sent, want, slices.Equal) {
			t.Errorf("sent %v, want %v", client.sent, want)
		}
	})
}
