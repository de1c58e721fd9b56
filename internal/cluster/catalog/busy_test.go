package catalog_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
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

func (m *reader) serve(t *testing.T) *bufconn.Listener {
	port, server := bufconn.Listen(1<<16), grpc.NewServer()
	pb.RegisterKVServer(server, m)
	go server.Serve(port) //nolint:errcheck // it ends with the test
	t.Cleanup(server.Stop)
	return port
}

// The clock is simulated, since a member that the test's machine stalls is silent, and is rightly left.
func TestCallsStayWithAMemberThatIsOnlyBusy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, callsStayWithABusyMember)
}

func callsStayWithABusyMember(t *testing.T) {
	ctx, busy, other := t.Context(), &reader{stuck: "slow"}, &reader{stuck: "none"}
	ports := map[string]*bufconn.Listener{"busy:1": busy.serve(t), "other:1": other.serve(t)}
	c := must(catalog.New(catalog.Config{
		Members: []catalog.Member{{Node: 0, Addr: "busy:1"}, {Node: 1, Addr: "other:1"}},
		Dial:    func(ctx context.Context, addr string) (net.Conn, error) { return ports[addr].DialContext(ctx) },
	}))
	defer c.Close()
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
