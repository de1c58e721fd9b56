package etcd

import (
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// restPerWatcher bounds a member's messages about one prefix to 2,000 a second.
// When a thousand nodes start, each is told of every other: one message apiece
// would keep the leader from renewing leases, and each lapse is two more changes.
const restPerWatcher = 500 * time.Microsecond

// batchWatches returns an interceptor under which a watch rests after each
// message, for longer the more there are of the same prefix. Changes made
// meanwhile go together. It relies on clients opening a stream for each watch.
func batchWatches() grpc.StreamServerInterceptor {
	var crowds sync.Map // a prefix to the number of its watches
	return func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if info.FullMethod != pb.Watch_Watch_FullMethodName {
			return handle(server, stream)
		}
		w := &watch{ServerStream: stream, crowds: &crowds}
		defer w.end()
		return handle(server, w)
	}
}

type watch struct {
	grpc.ServerStream
	crowds *sync.Map

	mu             sync.Mutex
	crowd          *atomic.Int64 // nil until the client has named its prefix
	held           *pb.WatchResponse
	resting, ended bool
}

func (w *watch) RecvMsg(m any) error {
	if err := w.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if create := m.(*pb.WatchRequest).GetCreateRequest(); create != nil && w.crowd == nil && !w.ended {
		crowd, _ := w.crowds.LoadOrStore(string(create.Key), new(atomic.Int64))
		w.crowd = crowd.(*atomic.Int64)
		w.crowd.Add(1)
	}
	return nil
}

func (w *watch) SendMsg(m any) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	next := m.(*pb.WatchResponse)
	if len(next.Events) == 0 || next.Canceled { // these speak of all before them, so must not overtake
		if err := w.flush(); err != nil {
			return err
		}
		return w.ServerStream.SendMsg(m)
	}
	if w.held == nil {
		w.held = &pb.WatchResponse{WatchId: next.WatchId}
	}
	w.held.Header, w.held.Events = next.Header, append(w.held.Events, next.Events...)
	if w.resting {
		return nil
	}
	return w.sendAndRest()
}

func (w *watch) sendAndRest() error {
	w.resting = true
	time.AfterFunc(time.Duration(w.crowd.Load())*restPerWatcher, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.resting = false; w.held != nil && !w.ended {
			_ = w.sendAndRest() // a failed send ends the stream, so nothing follows a gap
		}
	})
	return w.flush()
}

func (w *watch) flush() error {
	held := w.held
	if held == nil {
		return nil
	}
	w.held = nil
	return w.ServerStream.SendMsg(held)
}

// end discards what is held: the client's next watch starts from what it has.
func (w *watch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ended = true; w.crowd != nil {
		w.crowd.Add(-1)
	}
}
