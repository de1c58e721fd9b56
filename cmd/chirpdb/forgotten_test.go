package main

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// firstSettings returns a copy of a node's directory as it was before the node ran.
func (s *site) firstSettings(node int) string {
	dir := s.t.TempDir()
	for _, name := range []string{"node.pem", "node.key", "ca.pem", "users.pem"} {
		text, err := os.ReadFile(filepath.Join(s.NodeDir(node), name))
		succeed(s.t, err)
		succeed(s.t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	settings, err := config.OpenNode(s.NodeDir(node))
	succeed(s.t, err)
	settings.Format, settings.Migrations = 1, nil
	text, err := json.Marshal(settings)
	succeed(s.t, err)
	succeed(s.t, os.WriteFile(filepath.Join(dir, "node.json"), text, 0o600))
	return dir
}

func TestARestoreOnANodeThatHasLostItsRecordsMustBeToldOfLaterNodes(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.run(true, "catalog", "backup", "backup.gz")
	s.run(true, "cluster", "add")
	restore := []string{"catalog", "restore", filepath.Join(s.dir, "backup.gz"), "--dir", s.firstSettings(0), "--users", "*", "--accept-loss"}
	if out, err := exec.Command(clustertest.Binary(t), append(restore, "--cluster=")...).CombinedOutput(); err == nil || !strings.Contains(string(out), "knows only of nodes 0 to 2") {
		t.Errorf("it was told nothing, and gave %v: %s", err, out)
	}
	restore = append(restore, "--without", "3") // which it must then know of
	execute(t, clustertest.Binary(t), append(restore, "--cluster=", "--last-node", "3")...)
	s.run(true, restore...)
}

// Node 3 is replaced twice after the backup, and then every record of that is lost but the cluster's directory, which the restore is not shown.
func TestGivingUpANodeWithdrawsTheMachinesThatReplacedIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.run(true, "catalog", "backup", "backup.gz")
	for range 2 {
		s.Kill(3)
		s.eventually(func() error {
			return exec.Command(clustertest.Binary(t), "cluster", "replace", "3", "--cluster", s.Dir).Run()
		})
	}
	givenUp := s.copySettings(3)
	s.restoreWithoutNode3()
	if log := refusedNode(t, givenUp); !strings.Contains(log, "has been replaced") {
		t.Error(log)
	}
	s.run(true, "cluster", "replace", "3")
	s.run(true, "list", "--via", "3")
}

// restoreWithoutNode3 loses every log and list of nodes, restores on node 0 as if the cluster's directory were elsewhere, and starts the first three nodes.
func (s *site) restoreWithoutNode3() {
	dir, err := config.Open(s.Dir)
	succeed(s.t, err)
	succeed(s.t, dir.Stop(s.t.Context(), dir.Nodes...))
	for node := range 4 {
		succeed(s.t, os.RemoveAll(filepath.Join(s.NodeDir(node), "catalog")))
		succeed(s.t, os.RemoveAll(filepath.Join(s.NodeDir(node), "added.json")))
	}
	execute(s.t, clustertest.Binary(s.t), "catalog", "restore", filepath.Join(s.dir, "backup.gz"), "--dir", s.NodeDir(0), "--cluster=",
		"--users", "*", "--accept-loss", "--last-node", "3", "--without", "3")
	succeed(s.t, dir.Start(s.t.Context(), clustertest.Binary(s.t), dir.Nodes[:3]...))
}

// backUpWithList writes backup.gz, and returns a function that puts the cluster's list of nodes back as it was then.
func (s *site) backUpWithList() (revertList func()) {
	s.run(true, "catalog", "backup", "backup.gz")
	path := filepath.Join(s.Dir, "cluster.json")
	list, err := os.ReadFile(path)
	succeed(s.t, err)
	return func() { succeed(s.t, os.WriteFile(path, list, 0o600)) }
}

func TestANumberThatIsGivenAgainHasANewCertificate(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	revertList := s.backUpWithList()
	s.run(true, "cluster", "add")
	givenUp := s.copySettings(3)
	s.restoreWithoutNode3()
	revertList()
	succeed(t, os.RemoveAll(s.NodeDir(3)))
	s.run(true, "cluster", "add")
	s.run(true, "list", "--via", "3")
	if log := refusedNode(t, givenUp); !strings.Contains(log, "has been replaced") {
		t.Error(log)
	}
}

func TestALocalClusterIsRestoredWithoutANodesDirectory(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.ingest("x", 1, client.IngestOptions{})
	s.run(true, "catalog", "backup", "backup.gz")
	s.loseEveryLog()
	succeed(t, os.RemoveAll(s.NodeDir(0)))
	s.acceptLoss("backup.gz")
	s.read("x")
}

// The credential can be renewed only once the cluster runs, and that may need this node.
func TestANodeIsReplacedWithoutTheUsersDirectories(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	succeed(t, os.RemoveAll(filepath.Join(s.Dir, "users")))
	s.Kill(2)
	if out := s.run(false, "cluster", "replace", "2"); !strings.Contains(out, "user renew") {
		t.Errorf("while the others serve: %s", out)
	}
	s.Kill(0)
	s.Kill(1)
	succeed(t, os.RemoveAll(s.NodeDir(2)))
	dir, err := config.Open(s.Dir)
	succeed(t, err)
	started := make(chan error)
	go func() { started <- dir.Start(t.Context(), clustertest.Binary(t), dir.Nodes[:2]...) }() // they wait for the third
	s.eventually(func() error {
		if !anyRuns(dir) { // the replacement would then be left for `cluster start`
			return errors.New("neither node has been started")
		}
		return nil
	})
	s.run(true, "cluster", "replace", "2")
	succeed(t, <-started)
	s.run(true, "user", "renew", "admin")
	s.run(true, "list", "--via", "2")
}

// The user's directory is from before the removal, of which its client has kept a note.
func TestAClientAcceptsARemovedNodeThatARestorePutBack(t *testing.T) {
	t.Parallel()
	s, user := newSite(t, 4), t.TempDir()
	succeed(t, os.CopyFS(user, os.DirFS(s.UserDir("admin"))))
	revertList := s.backUpWithList()
	s.run(true, "cluster", "remove", "3")
	s.eventually(func() error {
		execute(t, clustertest.Binary(t), "list", "--cluster", user)
		_, err := os.Stat(filepath.Join(user, "withdrawn-"+s.ID+".json"))
		return err
	})
	s.forgetAddedNodes(3)
	succeed(t, os.RemoveAll(s.NodeDir(3)))
	revertList()
	s.acceptLoss("backup.gz")
	execute(t, clustertest.Binary(t), "list", "--cluster", user, "--via", "3")
}

// The first time its generation is the catalog's, and the second time one that only the cluster's directory has saved.
func TestAReplacedLocalNodeStartsWithoutItsDirectory(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.Kill(2)
	s.eventually(func() error {
		return exec.Command(clustertest.Binary(t), "cluster", "replace", "2", "--cluster", s.Dir).Run()
	})
	for range 2 {
		s.awaitMembers(3)
		s.run(true, "cluster", "stop")
		succeed(t, os.RemoveAll(s.NodeDir(2)))
		s.run(true, "cluster", "start")
		s.run(true, "list", "--via", "2")
	}
}
