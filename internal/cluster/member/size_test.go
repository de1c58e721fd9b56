package member_test

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

func TestARunningNodeTakesTheTimeoutsOfAClusterThatHasGrown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ctx, server := t.Context(), catalogtest.Start(t)
		c, nodes := catalogtest.Client(t, 0, server), member.Layout(make([]member.Addrs, 1000), 1)
		want(t, member.Seed(ctx, c, nodes[:3]), nil)
		view, err := member.Join(ctx, c, 0, 0)
		want(t, err, nil)
		var added []catalog.Op
		for _, n := range nodes[3:] {
			added = append(added, catalog.PutJSON(fmt.Sprintf("member/node/%06d", n.ID), n))
		}
		_, err = c.Commit(ctx, nil, added...)
		want(t, err, nil)

		conn, err := grpc.NewClient("passthrough:///"+server.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(memnet.Of(t).Dial))
		want(t, err, nil)
		defer conn.Close()
		lifetime := func() time.Duration {
			live, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("member/live/000000")})
			if err != nil || len(live.Kvs) == 0 {
				t.Fatalf("the node counts as down: %v", err)
			}
			renewals, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
			want(t, err, nil)
			want(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: live.Kvs[0].Lease}), nil)
			lease, err := renewals.Recv()
			want(t, err, nil)
			return time.Duration(lease.TTL) * time.Second
		}
		for lifetime() != timeouts.For(1000).Claim {
			time.Sleep(10 * time.Millisecond)
		}
		if c.Timeouts() != timeouts.For(1000) || !view.Live(0) {
			t.Errorf("the timeouts are %+v, and live is %v", c.Timeouts(), view.Live(0))
		}
	})
}
