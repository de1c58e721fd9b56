package host_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

func (c *cluster) awaitMembers(nodes ...int) {
	c.t.Helper()
	c.await("the members to change", func() bool {
		var members []int
		for _, s := range c.Roster().Seats {
			if s.Member {
				members = append(members, s.Node)
			}
		}
		return slices.Equal(slices.Sorted(slices.Values(members)), nodes)
	})
	c.awaitWhole()
}

// Each write is conditional on its key being absent, so one that took effect twice would conflict.
func TestPausedLeaderIsLeftAndComesBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	leader := c.leader()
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

func TestMembersAreDrainedAndReplaced(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 4), t.Context()
	c.write(10)
	c.nodes = append(c.nodes, must(c.view.Add(ctx, freeAddrs(), 1)))
	c.start(4)
	check(c.view.Drain(ctx, 0))
	c.await("the drained node to lose its seat", func() bool {
		c.write(1)
		return !c.Roster().Holds(0)
	})
	c.awaitMembers(1, 2, 3)
	c.kill(0, 1)
	c.write(1)

	c.await("node 1 to be down", func() bool { return !c.view.Live(1) })
	c.nodes[1] = must(c.view.Replace(ctx, 1, freeAddrs(), 1))
	c.wipe(1)
	c.start(1)
	c.await("the new address", func() bool {
		return slices.Contains(c.Roster().Seats, host.Seat{Node: 1, Addrs: c.nodes[1].Addrs, Member: true})
	})
	c.awaitWhole()
	c.kill(2)
	c.write(1)
	c.verify()
}

func TestRottenMemberIsRebuilt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.write(10)
	path, key := filepath.Join(c.catalogDir(0), "member-0", "member", "snap", "db"), []byte("key/000003")
	for i, rot := range []func(db []byte) []byte{
		func(db []byte) []byte { return bytes.ReplaceAll(db, key, []byte("key/900003")) },
		func([]byte) []byte { return bytes.Repeat([]byte("rot"), 1<<14) },
	} {
		c.await("the key to reach the database", func() bool { return bytes.Contains(must(os.ReadFile(path)), key) })
		c.write(1)
		c.await("a later write to reach it", func() bool {
			return bytes.Contains(must(os.ReadFile(path)), fmt.Appendf(nil, "key/%06d", c.keys-1))
		})
		c.kill(0)
		check(os.WriteFile(path, rot(must(os.ReadFile(path))), 0o600))
		c.start(0)
		c.await("a rebuild", func() bool { return strings.Count(c.log(0), "votes again") > i })
	}
	c.kill(1)
	c.write(1)
	c.verify()
}

func TestRestore(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 4), t.Context()
	c.write(10)
	must(c.Catalog().Commit(ctx, nil, catalog.Put("pin", nil).InSession()))
	var backup bytes.Buffer
	check(c.Catalog().Backup(ctx, "ours", &backup))
	before := must(c.Catalog().Commit(ctx, nil, catalog.Put("later", nil)))
	c.kill(0, 1, 2)
	c.wipe(0)
	c.wipe(1)

	sound := backup.Bytes()
	flipped := slices.Clone(sound)
	flipped[len(flipped)-6] ^= 1
	for name, bad := range map[string]struct {
		cluster string
		file    []byte
		kind    errs.Kind
	}{
		"empty":           {"ours", nil, errs.Invalid},
		"another cluster": {"theirs", sound, errs.Invalid},
		"cut short":       {"ours", sound[:len(sound)-20], errs.Corrupt},
		"flipped bit":     {"ours", flipped, errs.Corrupt},
	} {
		err := c.restore(bad.cluster, bytes.NewReader(bad.file))
		if left, _ := os.ReadDir(c.catalogDir(0)); !errors.Is(err, bad.kind) || len(left) > 0 {
			t.Errorf("%s: got %v, and left %v", name, err, left)
		}
	}

	check(c.restore("ours", &backup))
	c.start(0, 1, 2)
	c.await("the new incarnation to spread", func() bool { return c.Roster().Incarnation > 0 && len(c.Roster().Seats) == 4 })
	c.awaitWhole()
	c.kill(0)
	c.verify()
	got := must(c.Catalog().GetMany(ctx, "pin", "later", catalog.RestoredKey, "key/000000"))
	if got[0].Rev != 0 || got[1].Rev != 0 || got[2].Rev == 0 || got[3].Rev <= before || must(c.Catalog().Incarnation(ctx)) == "" {
		t.Errorf("after the restore: %+v", got)
	}
	c.write(1)
}

func TestARestoreKnowsNodesNewerThanTheBackupAndTheSettings(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 4), t.Context()
	var backup bytes.Buffer
	check(c.Catalog().Backup(ctx, "ours", &backup))
	added := must(c.view.Add(ctx, freeAddrs(), 1))
	c.await("a note of the new node", func() bool {
		_, err := os.Stat(c.catalogDir(1) + "/added.json")
		return err == nil
	})
	c.kill(0, 1, 2)
	c.wipe(0) // so that only the others know
	check(c.restore("ours", &backup))
	c.start(0, 1, 2)
	c.await("the new incarnation to spread", func() bool { return c.Roster().Incarnation > 0 && len(c.Roster().Seats) == 4 })
	nodes, _, err := c.Catalog().List(ctx, "member/node/", catalog.ListOptions{})
	if check(err); len(nodes) != 5 || !bytes.Contains(nodes[4].Value, []byte(added.Addr)) {
		t.Errorf("the restored catalog has %d nodes, and lacks %+v", len(nodes), added)
	}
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
			return peers.Call(t.Context(), 0, rpc.Prefix+"catalog/log", 0, nil), member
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
	check(c.view.Remove(ctx, added.ID))
	c.await("the removed certificate to be refused", shut(second))

	c.kill(0)
	c.start(0)
	c.await("a good certificate to work", opens(reach(trust.Forever)))
	if !shut(reach(1))() {
		t.Error("a restart let the removed node in")
	}
}

// Raft's own calls check no withdrawal, so they must have no reason to go to the old machine.
func TestAReplacedMemberLeavesRaftWithItsCertificate(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 4), t.Context()
	c.kill(1)
	c.await("the node to be replaced", func() bool {
		_, err := c.view.Replace(ctx, 1, c.nodes[1].Addrs, 1)
		return err == nil
	})
	check(c.AwaitWithdrawals(ctx))
	if replicas := must(c.Catalog().Replicas(ctx)); len(replicas) != 2 {
		t.Fatalf("Raft still calls %+v", replicas)
	}
	c.nodes[1].Generation = 1
	c.start(1) // on its old disk
	c.awaitWhole()
}
