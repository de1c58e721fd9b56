package catalog_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// stage has the nodes of the member that leads, of one that is behind, and of the last that was asked for a key.
type stage struct{ leader, behind, asked atomic.Int64 }

type stagedMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	*stage
	node int64
}

func (m stagedMember) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Leader: 1<<40 | uint64(m.leader.Load())}, nil
}

func (m stagedMember) Range(ctx context.Context, _ *pb.RangeRequest) (*pb.RangeResponse, error) {
	if m.behind.Load() == m.node {
		<-ctx.Done()
	}
	return &pb.RangeResponse{}, ctx.Err()
}

func (m stagedMember) Txn(ctx context.Context, _ *pb.TxnRequest) (*pb.TxnResponse, error) {
	m.asked.Store(m.node)
	_, err := m.Range(ctx, nil)
	return &pb.TxnResponse{Responses: []*pb.ResponseOp{{}}}, err
}

func TestCallsLeaveAFollowerThatLeadsIsUnfitOrIsBehindAndReturn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const own, nobody = 2, -1
		var s stage
		var members []catalog.Member
		ports := map[string]*bufconn.Listener{}
		for node := range 6 {
			addr, server, m := fmt.Sprint("node:", node), grpc.NewServer(), stagedMember{stage: &s, node: int64(node)}
			members, ports[addr] = append(members, catalog.Member{Node: node, Addr: addr}), bufconn.Listen(1<<16)
			pb.RegisterKVServer(server, m)
			pb.RegisterMaintenanceServer(server, m)
			go server.Serve(ports[addr]) //nolint:errcheck // it ends with the test
			defer server.Stop()
		}
		c := must(catalog.New(catalog.Config{Node: 6 + own, Members: members, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return ports[addr].DialContext(ctx)
		}}))
		defer c.Close()
		for _, now := range []struct{ leader, unfit, behind, called int64 }{
			{0, nobody, nobody, own},
			{own, nobody, nobody, 1},
			{0, nobody, nobody, own},
			{0, own, nobody, 3},
			{0, nobody, own, 3},
			{0, nobody, nobody, own},
		} {
			s.leader.Store(now.leader)
			s.behind.Store(now.behind)
			c.Heed(func(node int) bool { return int64(node) != now.unfit })
			time.Sleep(time.Minute)
			began := time.Now()
			if must(c.Get(t.Context(), "key")); s.asked.Load() != now.called || time.Since(began) > 0 {
				t.Errorf("%+v: member %d answered after %v", now, s.asked.Load(), time.Since(began))
			}
		}
	})
}
