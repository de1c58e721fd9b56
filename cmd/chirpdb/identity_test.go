package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// refusedNode runs a node that must stop by itself, and returns its log.
func refusedNode(t *testing.T, dir string, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	log, _ := exec.CommandContext(ctx, clustertest.Binary(t), append([]string{"node", "--dir", dir, "--memory", "256MiB"}, args...)...).CombinedOutput()
	if ctx.Err() != nil {
		t.Fatalf("the node runs on:\n%s", log)
	}
	return string(log)
}

// copySettings copies the files at the top of a node's directory.
func (s *site) copySettings(node int) (dir string) {
	dir = s.t.TempDir()
	for _, name := range []string{"node.json", "node.pem", "node.key", "ca.pem", "users.pem"} {
		text, err := os.ReadFile(filepath.Join(s.NodeDir(node), name))
		succeed(s.t, err)
		succeed(s.t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	return dir
}

// On the snapshot's machine the node's name means that machine. Here its settings say so, in place of /etc/hosts.
func TestASnapshotThatReachesOnlyItselfStops(t *testing.T) {
	t.Parallel()
	s, port := newSite(t, 3), clustertest.ReservePorts(t, config.PortsPerNode)
	snapshot := s.copySettings(2)
	path := filepath.Join(snapshot, "node.json")
	text, err := os.ReadFile(path)
	succeed(t, err)
	succeed(t, os.WriteFile(path, []byte(strings.Replace(string(text), string(s.Nodes[2].Address), fmt.Sprint("localhost:", port), 1)), 0o600))
	if log := refusedNode(t, snapshot, "--listen", fmt.Sprint("127.0.0.1:", port)); !strings.Contains(log, "node 2 is already running") {
		t.Error(log)
	}
}

// It may have the only copies of what goes to lost+found.
func TestARestoreKnowsOfANodeThatWasAddedSinceTheBackup(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.run(true, "catalog", "backup", "backup.gz")
	s.run(true, "cluster", "add")
	s.reopen()
	s.eventually(func() error {
		_, err := os.Stat(filepath.Join(s.NodeDir(0), "added.json"))
		return err
	})
	s.loseEveryLog()
	s.run(true, "catalog", "restore", "backup.gz", "--users", "*", "--accept-loss", "--without", "3")
	succeed(t, s.Start(t.Context(), clustertest.Binary(t), s.Nodes[:3]...))
	if found, err := s.Client(0).Found(t.Context()); err != nil || len(found.Unsearched) == 0 || found.Unsearched[len(found.Unsearched)-1] != 3 {
		t.Errorf("node 3 has not been searched, and lost+found says %+v, %v", found, err)
	}
}

func TestAddingANodeRetiresNoneThatARestorePutBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.run(true, "catalog", "backup", "backup.gz")
	s.run(true, "cluster", "remove", "3")
	for node := range s.Nodes {
		if node != 3 {
			s.Kill(node)
		}
		succeed(t, os.RemoveAll(filepath.Join(s.NodeDir(node), "catalog")))
	}
	s.run(true, "catalog", "restore", "backup.gz", "--dir", s.NodeDir(0), "--users", "*", "--accept-loss")
	s.Restart()
	s.run(true, "cluster", "status")
	s.run(true, "cluster", "add")
	if nodes, err := s.admin.Nodes(t.Context()); err != nil || nodes[3].State != "active" {
		t.Errorf("the nodes are %+v: %v", nodes, err)
	}
}

// forgetAddedNodes is the loss of every system disk, after which the nodes have only their first settings.
func (s *site) forgetAddedNodes(nodes int) {
	for node := range nodes {
		s.Kill(node)
		for _, name := range []string{"catalog", "added.json"} {
			succeed(s.t, os.RemoveAll(filepath.Join(s.NodeDir(node), name)))
		}
	}
}

func TestANodeCanBeAddedAfterOneThatOnlyTheDirectoryKnows(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.run(true, "catalog", "backup", "backup.gz")
	s.run(true, "cluster", "add")
	s.run(true, "cluster", "remove", "3")
	s.forgetAddedNodes(3)
	s.acceptLoss("backup.gz")
	s.run(true, "cluster", "add")
	nodes, err := s.Client(4).Nodes(t.Context())
	if err != nil || nodes[3].State != "removed" || !nodes[4].Up {
		t.Fatalf("the nodes are %+v: %v", nodes, err)
	}
	s.admin = s.Client()
	s.ingest("x", 1, client.IngestOptions{Distribution: client.Distribution{OnSegments: nodes[4].Segments}})
	s.run(true, "check", "x")
}

func TestAMachineThatARestoreNeverHeardOfComesBackAsANewNode(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	revertList := s.backUpWithList()
	s.run(true, "cluster", "add")
	s.reopen()
	s.ingest("x", 1, client.IngestOptions{Distribution: client.Distribution{OnSegments: []int{3}}})
	s.forgetAddedNodes(4)
	old := filepath.Join(t.TempDir(), "old")
	succeed(t, os.Rename(s.NodeDir(3), old))
	revertList()
	s.reopen()
	s.acceptLoss("backup.gz")
	s.run(true, "cluster", "add")
	if log := refusedNode(t, old); !strings.Contains(log, "node 3 is another") {
		t.Fatal(log)
	}

	s.run(true, "cluster", "add")
	s.reopen()
	s.Kill(4)
	succeed(t, os.Rename(filepath.Join(old, "segment-3"), filepath.Join(s.NodeDir(4), "segment-3")))
	s.Restart()
	if nodes, err := s.Client(4).Nodes(t.Context()); err != nil || !slices.Contains(nodes[4].Segments, 3) {
		t.Errorf("the nodes are %+v: %v", nodes, err)
	}
	if found := s.found().Versions; len(found) != 1 || found[0].MissingRows > 0 {
		t.Errorf("lost+found has %+v", found)
	}
}

func TestALostMachineIsReplacedWhileTheCatalogWaitsForIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.ingest("x", 1, client.IngestOptions{})
	s.awaitMembers(3)
	stolen := s.copySettings(2)
	for node := range 3 {
		s.Kill(node)
	}
	succeed(t, os.RemoveAll(s.NodeDir(2)))
	restarted := make(chan error)
	go func() { restarted <- s.Start(t.Context(), clustertest.Binary(t), s.Nodes[:2]...) }()
	s.run(true, "cluster", "replace", "2")
	succeed(t, <-restarted)
	s.read("x")
	s.eventually(func() error {
		if nodes, err := s.admin.Nodes(t.Context()); err != nil || nodes[2].Generation != 1 {
			return fmt.Errorf("the nodes are %+v: %w", nodes, err)
		}
		return nil
	})
	s.awaitMembers(3)
	s.Kill(2)
	if log := refusedNode(t, stolen); !strings.Contains(log, "has been replaced") {
		t.Error(log)
	}
}

func TestANodeThatWasRemovedSinceTheBackupIsNotWaitedForAndCanBeRemovedAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.ingest("x", 1, client.IngestOptions{Distribution: client.Distribution{OnSegments: []int{3}}})
	s.run(true, "catalog", "backup", "backup.gz")
	s.run(true, "cluster", "remove", "3")
	s.reopen()
	s.forgetAddedNodes(3)
	s.acceptLoss("backup.gz")
	if nodes, err := s.admin.Nodes(t.Context()); err != nil || nodes[3].State == "removed" {
		t.Fatalf("the nodes are %+v: %v", nodes, err)
	}
	s.run(true, "cluster", "remove", "3")
	s.run(true, "check", "x")
}

// Without the catalog, an old copy of the cluster's directory does not know that the node has been replaced before.
func TestAnOldCopyOfTheDirectoryLeavesNoReplacedCredentialGood(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.awaitMembers(4)
	old := s.Cluster.Cluster
	s.Kill(2)
	s.run(true, "cluster", "replace", "2")
	s.awaitMembers(4)
	stolen := s.copySettings(2)
	s.Kill(2)
	remake := func(dial rpc.Dial) {
		dir := *old
		dir.Nodes, dir.Dial = slices.Clone(old.Nodes), dial
		succeed(t, dir.RemakeNode(t.Context(), 2, ""))
	}

	remake(func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
	if log := refusedNode(t, s.NodeDir(2)); !strings.Contains(log, "does not withdraw") {
		t.Errorf("with no node to ask: %s", log)
	}

	remake(nil)
	s.Restart()
	s.awaitMembers(4)
	s.Kill(2)
	if log := refusedNode(t, stolen); !strings.Contains(log, "has been replaced") {
		t.Error(log)
	}
}
