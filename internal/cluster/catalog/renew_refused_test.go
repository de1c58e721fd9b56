package catalog_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// leaderless is a member that grants a lease, and then has no leader to renew it.
type leaderless struct {
	pb.UnimplementedLeaseServer
	renewals atomic.Int32
}

func (*leaderless) LeaseGrant(ctx context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return &pb.LeaseGrantResponse{ID: r.ID, TTL: r.TTL}, catalog.NameProtocol(ctx)
}

func (m *leaderless) LeaseKeepAlive(pb.Lease_LeaseKeepAliveServer) error {
	m.renewals.Add(1)
	return rpctypes.ErrGRPCNoLeader
}

// A node that can't hear the others still hears its own member.
func TestANodeThatAnotherRefusesIsNotDeafAndKeepsRenewing(t *testing.T) {
	t.Parallel()
	for memberOn, want := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			port, server, m := bufconn.Listen(1<<16), grpc.NewServer(), new(leaderless)
			pb.RegisterLeaseServer(server, m)
			go server.Serve(port) //nolint:errcheck // it ends with the test
			defer server.Stop()
			c := must(catalog.New(catalog.Config{
				Members: []catalog.Member{{Node: memberOn, Addr: "member:1"}},
				Dial:    func(ctx context.Context, _ string) (net.Conn, error) { return port.DialContext(ctx) },
			}))
			defer c.Close()
			_, _ = c.Claim(t.Context(), nil, "key", true) // it gets a lease, and no further
			time.Sleep(2 * c.Timeouts().Claim)
			before := m.renewals.Load()
			if time.Sleep(c.Timeouts().Claim); m.renewals.Load() > before != want {
				t.Errorf("refused by the member on node %d, node 0 goes on renewing: %t", memberOn, !want)
			}
		})
	}
}
