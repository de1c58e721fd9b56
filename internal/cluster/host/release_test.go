package host_test

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// The test's own connection has a node's certificate and names no protocol, as a node of an earlier release does.
func TestANodeOfAnEarlierReleaseCanNeitherJoinNorCommit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(1)
	conn := c.dial(0)
	defer conn.Close()
	_, joining := pb.NewLeaseClient(conn).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 5})
	_, committing := pb.NewKVClient(conn).Txn(t.Context(), &pb.TxnRequest{})
	renewals := must(pb.NewLeaseClient(conn).LeaseKeepAlive(t.Context()))
	_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv gives the cause of a failure
	_, renewing := renewals.Recv()
	for _, err := range []error{joining, committing, renewing} {
		if err == nil || !strings.Contains(err.Error(), "another release") {
			t.Errorf("got %v, want a refusal", err)
		}
	}
}

// An earlier release calls these paths. With an answer it would take part in a recovery, and join through its own member.
func TestANodeOfAnEarlierReleaseHasNoPartInARecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	peers := rpc.NewPeers(1, identity(c.config(1)), func(node int) string { return c.nodes[node].Addr })
	defer peers.Close()
	calls := map[string]any{"status": recovery.Greeting{From: c.Roster().Seats[1]}, "promise": 1 << 20, "found": recovery.Founding{}, "start": recovery.Cluster{}}
	for name, request := range calls {
		if err := peers.Call(t.Context(), 0, rpc.Prefix+"catalog/"+name, request, nil); err == nil || !strings.Contains(err.Error(), "404") {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// Release 0.4.0.dev1 knows the same migrations, but its nodes write copies without checksums, so neither takes the other's.
func TestANodeOfTheReleaseBeforeChecksumsCannotJoin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(1)
	conn := c.dial(0, grpc.WithUserAgent("chirpdb/4-"+migration.Digest()))
	defer conn.Close()
	if _, err := pb.NewLeaseClient(conn).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 5}); err == nil || !strings.Contains(err.Error(), "another release") {
		t.Errorf("got %v, want a refusal", err)
	}
}
