package host_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// stopAll stops a cluster of three, and returns a function that starts it again.
func (c *cluster) stopAll() (startAll func()) {
	c.kill(0, 1)
	c.leave()
	return func() {
		c.start(0, 1)
		serving, closePort := context.WithCancel(c.t.Context())
		c.Host, c.closePort = open(serving, c.config(2)), closePort
		c.t.Cleanup(c.Close)
	}
}

// image returns a function that puts one directory of each node's back as it is now.
func (c *cluster) image(dir string) (putBack func()) {
	for node := range c.nodes {
		check(exec.Command("cp", "-R", "--sparse=always", filepath.Join(c.path("disks", node), dir), c.path("image", node)).Run())
	}
	return func() {
		for node := range c.nodes {
			check(os.RemoveAll(filepath.Join(c.path("disks", node), dir)))
			check(os.Rename(c.path("image", node), filepath.Join(c.path("disks", node), dir)))
		}
	}
}

func TestLogsThatTheNodesKnowToBeOldAreNotRecoveredFrom(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(5)
	start := c.stopAll()
	putBack := c.image("segment-0")
	floor := func(node int) string { return filepath.Join(c.catalogDir(node), "floor") }
	for node := range c.nodes {
		check(os.RemoveAll(floor(node)))
	}
	start()
	for node := range c.nodes {
		c.await("the node to note its new log", func() bool { _, err := os.Stat(floor(node)); return err == nil })
	}
	start = c.stopAll()
	putBack()
	start()
	c.refuses("those of nodes [0 1 2] are missing")
}

func TestLogsOlderThanTheBackupAreNotRecoveredFrom(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	start := c.stopAll()
	putBack := c.image(".")
	start()
	c.verify()
	c.write(50)
	backup := c.backUp()
	start = c.stopAll()
	putBack()
	check(c.restore("ours", host.RestoreRequest{Backup: backup}))
	start()
	c.refuses("older than the backup")
	start = c.stopAll()
	check(c.restore("ours", host.RestoreRequest{AcceptLoss: true}))
	start()
	c.verify()
	if must(c.Catalog().Get(t.Context(), catalog.RestoredKey)).Rev == 0 {
		t.Error("the catalog does not know that it has lost commits")
	}
}

// Node 0's settings are from before node 3 was replaced. The log that is restored has another administrator than the backup.
func TestARestoreGoesByTheBackupForCertificatesAndAnAdministrator(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 3), t.Context()
	replaced := must(c.view.Add(ctx, freeAddrs(), 1))
	const aheadOfTheClock = 2e9
	must(c.view.Replace(ctx, replaced.ID, freeAddrs(), aheadOfTheClock))
	backup := c.backUp()
	must(c.Catalog().Commit(ctx, nil, catalog.Delete("user/admin"), catalog.PutJSON("user/chief", api.Caller{Name: "chief", Admin: true})))
	c.write(5)
	c.restart(1) // so that its log has every commit
	start := c.stopAll()
	c.wipe(0)
	c.wipe(2)
	must(host.Restore(c.config(0), "ours", host.RestoreRequest{Backup: backup, AcceptLoss: true, Without: []int{3}, LastNode: 3, Users: []string{"admin"}}))
	start()
	c.verify()
	if users := must(c.Catalog().GetMany(ctx, "user/admin", "user/chief")); users[0].Rev == 0 || users[1].Rev != 0 {
		t.Errorf("the users are %+v", users)
	}
	if got := must(c.Raft().Roster(ctx)).Withdrawn[3]; got != aheadOfTheClock+16 {
		t.Errorf("node 3's certificates are good from generation %d", got)
	}
}

// outgrown returns a cluster that has grown from three nodes to six since its backup, and has stopped. The first three have
// lost some of their disks, and have their first settings. They are what start starts.
func outgrown(t *testing.T, lost ...string) (c *cluster, all []member.Node, backup []byte, start func()) {
	c = newCluster(t, 3)
	backup, first := c.backUp().Bytes(), c.nodes
	for node := 3; node < 6; node++ {
		c.nodes = append(c.nodes, must(c.view.Add(t.Context(), freeAddrs(), 1)))
		c.start(node)
	}
	c.awaitMembers(0, 1, 2, 3, 4, 5)
	c.await("node 0 to note the last node", func() bool {
		list, _ := os.ReadFile(filepath.Join(filepath.Dir(c.catalogDir(0)), "added.json"))
		return strings.Contains(string(list), c.nodes[5].Addr)
	})
	c.write(5)
	c.kill(3, 4, 5)
	start = c.stopAll()
	all, c.nodes = c.nodes, first
	for node := range c.nodes {
		for _, dir := range lost {
			check(os.RemoveAll(filepath.Join(c.path("disks", node), dir)))
		}
	}
	return c, all, backup, start
}

// acceptLoss leaves a backup on node 0, with leave to lose commits.
func (c *cluster) acceptLoss(backup []byte, lastNode int) error {
	_, err := host.Restore(c.config(0), "ours", host.RestoreRequest{Backup: bytes.NewReader(backup), Users: []string{"admin"}, AcceptLoss: true, LastNode: lastNode})
	return err
}

// awaitsAndKeepsAll checks that a restore waits for nodes 3 to 5, and then has every commit from their logs.
func (c *cluster) awaitsAndKeepsAll(all []member.Node) {
	c.await("the restore to wait or to end", func() bool {
		return c.Roster().Restored != 0 || strings.Contains(c.log(0), "the restore waits for nodes [3 4 5]")
	})
	c.nodes = all
	c.start(3, 4, 5)
	if c.verify(); c.Roster().Restored != 0 {
		c.t.Error("the catalog was restored with loss, though three of its six logs survive")
	}
}

func TestARestoreWaitsForNodesThatWereAddedSinceTheBackup(t *testing.T) {
	t.Parallel()
	c, all, backup, start := outgrown(t, "system/catalog", "segment-0", "segment-1")
	check(c.acceptLoss(backup, 0))
	start()
	c.awaitsAndKeepsAll(all)
}

func TestARestoreWaitsForAddedNodesThatItsNodeHasForgotten(t *testing.T) {
	t.Parallel()
	c, all, backup, start := outgrown(t, ".")
	if err := c.acceptLoss(backup, 0); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "--last-node") {
		t.Fatalf("a node that can't know of later ones gave %v", err)
	}
	check(c.acceptLoss(backup, 5))
	start()
	c.awaitsAndKeepsAll(all)
}

// Node 1 has a disk from before the restore, and hears of that only once nodes 0 and 3 go on.
func TestANodeThatMissedARestoreAcceptsOneThatItPutBack(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 4), t.Context()
	backup := c.backUp().Bytes()
	check(errors.Join(c.view.Drain(ctx, 2), c.view.Remove(ctx, 2)))
	c.await("node 1 to note the removal", func() bool {
		roster, _ := os.ReadFile(filepath.Join(c.catalogDir(1), "roster.json"))
		return strings.Contains(string(roster), fmt.Sprint(trust.Forever))
	})
	c.kill(0, 1, 2)
	c.leave()
	check(os.Rename(c.path("disks", 1), c.path("copy", 1)))
	for node := range c.nodes {
		c.wipe(node)
	}
	check(c.acceptLoss(backup, 3))
	c.start(0, 1, 3)
	c.Host = open(ctx, c.config(2))
	t.Cleanup(c.Close)
	c.view = must(c.Join(ctx))
	c.awaitWhole()

	c.signal(0, syscall.SIGSTOP)
	c.signal(3, syscall.SIGSTOP)
	c.kill(1)
	c.wipe(1)
	check(os.Rename(c.path("copy", 1), c.path("disks", 1)))
	c.start(1)
	peers := rpc.NewPeers(2, c.identity(2, 0), func(node int) string { return c.nodes[node].Addr })
	defer peers.Close()
	greet := func() error {
		return peers.Call(ctx, 1, rpc.Prefix+catalog.Protocol+"/catalog/status", recovery.Greeting{From: c.Roster().Seats[2]}, new(recovery.Status))
	}
	c.await("node 1 to refuse node 2", func() bool { return errors.Is(greet(), errs.Denied) })
	c.refuses("nodes [0 1 3] do not answer")
	c.signal(0, syscall.SIGCONT)
	c.signal(3, syscall.SIGCONT)
	brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	if err := c.AwaitRefusal(brief); err != nil {
		t.Errorf("node 2 would have ended: %v", err)
	}
	c.await("node 1 to accept node 2", func() bool { return greet() == nil })

	c.awaitWhole()
	check(c.view.Drain(ctx, 2))
	patient, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	removal := make(chan error, 1)
	go func() { removal <- c.view.Remove(patient, 2) }() // it may be cut off before it sees its own removal, and a real node then ends
	if err := c.AwaitRefusal(patient); !errors.Is(err, errs.Denied) {
		t.Errorf("once it has been removed again, node 2 hears %v", err)
	}
	cancel()
	if err := <-removal; err != nil && !errors.Is(err, context.Canceled) {
		t.Errorf("the removal gave %v", err)
	}
}
