package host_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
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
	must(c.view.Replace(ctx, replaced.ID, freeAddrs(), 2))
	backup := c.backUp()
	must(c.Catalog().Commit(ctx, nil, catalog.Delete("user/admin"), catalog.PutJSON("user/chief", api.Caller{Name: "chief", Admin: true})))
	c.write(5)
	c.restart(1) // so that its log has every commit
	start := c.stopAll()
	c.wipe(0)
	c.wipe(2)
	must(host.Restore(c.config(0), "ours", host.RestoreRequest{Backup: backup, AcceptLoss: true, Without: []int{3}, Users: []string{"admin"}}))
	start()
	c.verify()
	if users := must(c.Catalog().GetMany(ctx, "user/admin", "user/chief")); users[0].Rev == 0 || users[1].Rev != 0 {
		t.Errorf("the users are %+v", users)
	}
	if got := must(c.Raft().Roster(ctx)).Withdrawn[3]; got != 3 {
		t.Errorf("node 3's certificates are good from generation %d", got)
	}
}

// restoreOutgrown grows a cluster from three nodes to six after its backup. The first three then lose some of their
// disks, and are started alone with leave to lose commits. It fails if they do not wait for the logs of the others.
func restoreOutgrown(t *testing.T, lost ...string) error {
	c := newCluster(t, 3)
	backup, first := c.backUp(), c.nodes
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
	start := c.stopAll()
	c.nodes = first
	for node := range c.nodes {
		for _, dir := range lost {
			check(os.RemoveAll(filepath.Join(c.path("disks", node), dir)))
		}
	}
	check(c.restore("ours", host.RestoreRequest{Backup: backup, AcceptLoss: true}))
	start()
	c.await("the restore to wait or to end", func() bool {
		return c.Roster().Restored != 0 || strings.Contains(c.log(0), "the restore waits for nodes [3 4 5]")
	})
	if c.Roster().Restored != 0 {
		return errors.New("the catalog was restored from the backup, though three of its six logs survive")
	}
	return nil
}

func TestARestoreWaitsForNodesThatWereAddedSinceTheBackup(t *testing.T) {
	t.Parallel()
	if err := restoreOutgrown(t, "system/catalog", "segment-0", "segment-1"); err != nil {
		t.Error(err)
	}
}

func TestARestoreWaitsForAddedNodesThatItsNodeHasForgotten(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a restore does not wait for nodes that it has forgotten", restoreOutgrown(t, "."))
}
