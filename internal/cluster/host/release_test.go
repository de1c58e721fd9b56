package host_test

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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
	for _, err := range []error{joining, committing} {
		if err == nil || !strings.Contains(err.Error(), "another release") {
			t.Errorf("got %v, want a refusal", err)
		}
	}
}
