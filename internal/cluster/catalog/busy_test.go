package catalog_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

// reader is a member whose keys are all absent. It never gets to the end of reading a stuck one.
type reader struct {
	pb.UnimplementedKVServer
	stuck string
	asked atomic.Int32 // for the other key, "quick"
}

func (m *reader) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if strings.Contains(r.String(), "quick") {
		m.asked.Add(1)
	} else if strings.Contains(r.String(), m.stuck) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &pb.TxnResponse{Responses: []*pb.ResponseOp{{}}}, nil
}

func (m *reader) serve(t *testing.T, node int) catalog.Member {
	port, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	pb.RegisterKVServer(server, m)
	go server.Serve(port) //nolint:errcheck // it ends with the test
	t.Cleanup(server.Stop)
	return catalog.Member{Node: node, Addr: port.Addr().String()}
}

func TestCallsStayWithAMemberThatIsOnlyBusy(t *testing.T) {
	t.Parallel()
	busy, other := &reader{stuck: "slow"}, &reader{stuck: "none"}
	c, ctx := catalogtest.Client(t, 0, busy.serve(t, 0), other.serve(t, 1)), t.Context()
	var slow sync.WaitGroup
	var done atomic.Bool
	slow.Go(func() {
		defer done.Store(true)
		if _, err := c.Get(ctx, "slow"); err != nil {
			t.Errorf("no other member was asked: %v", err)
		}
	})
	for !done.Load() {
		must(c.Get(ctx, "quick"))
		time.Sleep(10 * time.Millisecond)
	}
	slow.Wait()
	const calls = 20
	before := busy.asked.Load()
	for range calls {
		must(c.Get(ctx, "quick"))
	}
	if asked := busy.asked.Load() - before; asked < calls {
		t.Errorf("after one slow answer, the member got %d of %d calls", asked, calls)
	}
}
