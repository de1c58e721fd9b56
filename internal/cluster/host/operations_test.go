package host_test

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

func (c *cluster) awaitMembers(nodes ...int) {
	c.t.Helper()
	c.await("the members to change", func() bool {
		return slices.Equal(slices.Sorted(slices.Values(c.Roster().Nodes())), nodes)
	})
	c.awaitWhole()
}

// Each write is conditional on its key being absent, so one that took effect twice would conflict.
func TestPausedLeaderIsLeftAndComesBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	const leader = 0
	c.lead(leader)
	follower := must(c.Catalog().Follow(t.Context(), "key/"))
	c.await("the leader's node to join", func() bool { return c.view.Live(leader) })
	boot := c.view.Boot(leader)
	c.write(5)
	c.signal(leader, syscall.SIGSTOP)
	c.write(20)
	c.await("the follower to catch up", func() bool { return len(follower.Entries()) == c.keys })
	c.await("the paused node to be down", func() bool { return !c.view.Live(leader) })
	c.signal(leader, syscall.SIGCONT)
	c.await("the same process to be live", func() bool { return c.view.Boot(leader) == boot })
	c.verify()
}

func TestMembersAreAddedDrainedAndReplaced(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 3), t.Context()
	c.write(10)
	for node := 3; node < 5; node++ {
		c.nodes = append(c.nodes, must(c.view.Add(ctx, freeAddrs(), 1)))
		c.start(node)
	}
	c.awaitMembers(0, 1, 2, 3, 4)
	check(c.view.Drain(ctx, 0))
	c.await("the drained node to lose its seat", func() bool {
		c.write(1)
		return !c.Roster().Holds(0)
	})
	c.awaitMembers(1, 2, 3, 4)
	c.kill(0, 1)
	c.write(1)

	c.await("node 1 to be down", func() bool { return !c.view.Live(1) })
	c.nodes[1] = must(c.view.Replace(ctx, 1, freeAddrs(), 1))
	c.wipe(1)
	c.start(1)
	c.await("the new address", func() bool {
		return slices.Contains(c.Roster().Seats, recovery.Seat{Node: 1, Addrs: recovery.Addrs(c.nodes[1].Addrs)})
	})
	c.awaitWhole()
	c.kill(3)
	c.write(1)
	c.verify()
}

func TestUsersAreKeptOutOfTheCatalogPort(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	user := must(trust.NewIdentity(must(must(trust.NewAuthority("users")).IssueUser("admin")), c.authority.Cert, nil))
	for _, protocol := range []string{"h2", "http/1.1"} {
		for id, admitted := range map[*trust.Identity]bool{user: false, identity(c.config(1)): true} {
			config := id.Client(trust.AnyNode)
			config.NextProtos = []string{protocol}
			conn := must((&tls.Dialer{Config: config}).DialContext(context.Background(), "tcp", c.nodes[0].CatalogAddr))
			_, _ = conn.Write([]byte("GET /version HTTP/1.1\r\nHost: a\r\n\r\n")) // a refusal shows in the read
			if _, err := conn.Read(make([]byte, 1)); (err == nil) != admitted {
				t.Errorf("%s over %s: %v", id.Self().Name, protocol, err)
			}
			conn.Close()
		}
	}
}

func TestWithdrawnCertificatesOpenNothing(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 3), t.Context()
	added := must(c.view.Add(ctx, freeAddrs(), 1)) // never started, and so given no seat
	// reach tries both of node 0's ports, over connections that it keeps.
	reach := func(generation int) func() (node, member error) {
		id := c.identity(added.ID, generation)
		peers := rpc.NewPeers(added.ID, id, func(int) string { return c.nodes[0].Addr })
		t.Cleanup(peers.Close)
		client := must(catalog.New(catalog.Config{Members: []catalog.Member{{Addr: c.nodes[0].CatalogAddr}}, TLS: id.Client(trust.AnyNode)}))
		t.Cleanup(client.Close)
		return func() (node, member error) {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_, member = client.Get(ctx, "key")
			return peers.Call(t.Context(), 0, rpc.Prefix+catalog.Protocol+"/catalog/status", recovery.Greeting{From: recovery.Seat{Node: added.ID}}, nil), member
		}
	}
	opens := func(try func() (error, error)) func() bool {
		return func() bool { return errors.Join(try()) == nil }
	}
	shut := func(try func() (error, error)) func() bool {
		return func() bool {
			node, member := try()
			return errors.Is(node, errs.Denied) && errors.Is(member, errs.Unavailable)
		}
	}
	first, second := reach(0), reach(1)
	c.await("the first certificate to work", opens(first))
	must(c.view.Replace(ctx, added.ID, added.Addrs, 1))
	c.await("the replaced certificate to be refused", shut(first))
	c.await("the second certificate to work", opens(second))
	check(c.view.Drain(ctx, added.ID))
	check(c.view.Remove(ctx, added.ID))
	c.await("the removed certificate to be refused", shut(second))

	c.kill(0)
	c.start(0)
	c.await("a good certificate to work", opens(reach(trust.Forever)))
	if !shut(reach(1))() {
		t.Error("a restart let the removed node in")
	}
}

// A member may be late to hear of a withdrawal, so Raft's calls must have no reason to go to the old machine.
func TestAReplacedMemberLeavesRaftWithItsCertificate(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 4), t.Context()
	c.kill(1)
	c.await("the node to be replaced", func() bool {
		_, err := c.view.Replace(ctx, 1, c.nodes[1].Addrs, 1)
		return err == nil
	})
	check(c.AwaitWithdrawals(ctx))
	if old := must(c.Raft().Cluster(ctx)).Of(1); len(old) != 1 || old[0].Addr != "" {
		t.Fatalf("Raft still calls %+v", old)
	}
	c.nodes[1].Generation = 1
	c.start(1) // on its old disk
	c.awaitWhole()
}
