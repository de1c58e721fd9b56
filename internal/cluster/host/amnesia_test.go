package host_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// dial returns a connection to a node's member.
func (c *cluster) dial(node int) *grpc.ClientConn {
	tls := credentials.NewTLS(c.identity(c.view.Self(), 0).Client(trust.AnyNode))
	conn := must(grpc.NewClient("passthrough:///"+c.nodes[node].CatalogAddr, grpc.WithTransportCredentials(tls), grpc.WithNoProxy()))
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// leader returns the node whose member leads, among those running.
func (c *cluster) leader() (leader int) {
	tls := credentials.NewTLS(identity(c.config(c.view.Self())).Client(trust.AnyNode))
	c.await("a leader", func() bool {
		i := slices.IndexFunc(c.Roster().Seats, func(s host.Seat) bool {
			conn := must(grpc.NewClient("passthrough:///"+s.CatalogAddr, grpc.WithTransportCredentials(tls), grpc.WithNoProxy()))
			defer conn.Close()
			if !s.Member {
				return false
			}
			status, err := pb.NewMaintenanceClient(conn).Status(c.t.Context(), &pb.StatusRequest{})
			return err == nil && status.Leader == status.Header.MemberId
		})
		leader = c.Roster().Seats[max(i, 0)].Node
		return i >= 0
	})
	return leader
}

// refuses checks that the catalog stays silent for several election times, rather than answer without the last keys.
func (c *cluster) refuses() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
	defer cancel()
	entries, _, err := c.Catalog().List(ctx, "key/", catalog.ListOptions{})
	if !errors.Is(err, errs.Unavailable) || !strings.Contains(err.Error(), "node 2 at "+c.nodes[2].CatalogAddr+": unreachable") {
		c.t.Fatalf("the catalog answered with %d of %d acknowledged keys, and error %v", len(entries), c.keys, err)
	}
}

// Node 1 misses some commits, node 0 forgets them, and node 2, which has them, is down.
// Plain Raft lets 0 and 1 form a majority without those commits.
func TestForgetfulMemberAndLaggingPeerDoNotServe(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(c *cluster) (forget func()){
		"old disk":   func(c *cluster) func() { return c.copyDisk(0) },
		"empty disk": func(c *cluster) func() { return func() { c.wipe(0) } },
		"disk as first installed": func(c *cluster) func() {
			return func() {
				c.wipe(0)
				check(host.Init(c.catalogDir(0)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.write(5)
			forget := prepare(c)
			c.kill(1)
			c.write(50)
			c.kill(0, 2)
			forget()
			c.start(0, 1)
			c.awaitLog(1, "catching up")
			c.refuses()

			c.start(2)
			c.verify()
			c.awaitWhole()
			c.kill(2)
			c.write(1)
			c.verify()
		})
	}
}

// The leader knows how far the old disk once reached, and etcd panics on being told.
func TestOldDiskUnderTheSameLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	leader := c.leader()
	follower := (leader + 1) % 3
	putBack := c.copyDisk(follower)
	c.write(50)
	c.awaitWhole()
	c.kill(follower)
	putBack()
	before := c.view.Boot(follower)
	c.start(follower)
	c.await("the node to be back", func() bool { return c.view.Live(follower) && c.view.Boot(follower) != before })
	c.awaitWhole()
	c.kill(leader)
	c.write(1) // needs the follower, as a voter and as a witness
	c.verify()
}

func TestRestartWithOneMemberMissing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.kill(1)
	c.write(20)
	c.kill(0, 2)
	c.start(0, 1) // node 1 is behind, and must vote for node 0
	c.verify()
	c.write(1)
}

// With three nodes, the two that are up may both have old witness files too.
func TestThreeNodesWaitRatherThanForget(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(5)
	forget := c.copyDisk(0)
	c.kill(1)
	c.write(50)
	c.kill(0)
	c.Close()
	c.closePort()
	forget()
	c.start(0, 1)
	c.awaitLog(0, "until 3 of the witnesses")
	c.awaitLog(1, "until 3 of the witnesses")

	c.start(2)
	members := []catalog.Member{{Node: 0, Addr: c.nodes[0].CatalogAddr}}
	client := must(catalog.New(catalog.Config{Node: 3, Members: members, TLS: c.identity(0, 0).Client(trust.AnyNode)}))
	defer client.Close()
	c.await("every key", func() bool {
		entries, _, err := client.List(t.Context(), "key/", catalog.ListOptions{})
		if err == nil && len(entries) != c.keys {
			t.Fatalf("the catalog has %d of %d acknowledged keys", len(entries), c.keys)
		}
		return err == nil
	})
}
