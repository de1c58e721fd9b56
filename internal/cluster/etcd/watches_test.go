package etcd

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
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
