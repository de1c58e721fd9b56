package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// No node can tell that the seventh has never had a seat.
func TestARestoreOfSevenNodesWaitsForTheSeventh(t *testing.T) {
	t.Parallel()
	s := newSite(t, 7)
	s.ingest("x", 1, client.IngestOptions{})
	s.run(true, "catalog", "backup", "backup.gz")
	s.loseEveryLog()
	s.run(true, "catalog", "restore", "backup.gz", "--users", "*", "--accept-loss")
	started := make(chan error, 1)
	go func() { started <- s.Start(t.Context(), clustertest.Binary(t), s.Nodes[:6]...) }()
	s.eventually(func() error {
		if len(started) > 0 {
			t.Fatalf("six nodes have ended their start, with %v", <-started)
		}
		if log, _ := os.ReadFile(s.LogFile(0)); !strings.Contains(string(log), "the restore waits for nodes [6]") {
			return errors.New("node 0 does not say that it waits for node 6")
		}
		return nil
	})
	succeed(t, s.Start(t.Context(), clustertest.Binary(t), s.Nodes[6]))
	succeed(t, <-started)
	s.admin = s.Client()
	s.read("x")
}

// Only the cluster's directory knows of the removal: the backup and the nodes' settings are older.
func TestARestoreDoesNotWaitForANodeThatWasRemovedSinceTheBackup(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.run(true, "catalog", "backup", "backup.gz")
	s.run(true, "cluster", "remove", "3")
	s.run(true, "cluster", "stop")
	for node := range s.Nodes {
		succeed(t, os.RemoveAll(filepath.Join(s.NodeDir(node), "catalog")))
	}
	s.run(true, "catalog", "restore", "backup.gz", "--dir", s.NodeDir(0), "--users", "*", "--accept-loss")
	s.run(true, "cluster", "start")
}

// Only the cluster's directory tells them from two nodes that died together, with the only copies of something in lost+found.
func TestTwoNodesThatWereRemovedSinceTheBackupAreRemovedAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 5)
	s.ingest("x", 1, client.IngestOptions{})
	s.run(true, "catalog", "backup", "backup.gz")
	s.run(true, "cluster", "remove", "4")
	s.run(true, "cluster", "remove", "3")
	s.run(true, "cluster", "stop")
	for node := range s.Nodes {
		succeed(t, os.RemoveAll(filepath.Join(s.NodeDir(node), "catalog")))
	}
	s.run(true, "catalog", "restore", "backup.gz", "--dir", s.NodeDir(0), "--users", "*", "--accept-loss")
	s.run(true, "cluster", "start")
	s.admin = s.Client()
	s.run(true, "cluster", "remove", "4")
	s.run(true, "cluster", "remove", "3")
	s.read("x")
}

// Node 7 is newer than the backup and than node 6's settings. Neither has a seat, so it never calls node 6.
func TestARestoreOnANodeWithNoSeatFindsAnotherThroughTheSeats(t *testing.T) {
	t.Parallel()
	s := newSite(t, 7)
	s.run(true, "catalog", "backup", "backup.gz")
	s.run(true, "cluster", "add")
	s.reopen()
	s.loseEveryLog()
	execute(t, clustertest.Binary(t), "catalog", "restore", filepath.Join(s.dir, "backup.gz"), "--dir", s.NodeDir(6), "--cluster=",
		"--users", "*", "--accept-loss", "--last-node", "7")
	s.Restart()
	s.run(true, "list", "--via", "7")
}

// A node calls only those with seats, and they may all have been given up.
func TestARestoreTakesTheAddressOfAMovedNodeFromTheClustersDirectory(t *testing.T) {
	whole, err := config.Init(t.TempDir(), []string{"a", "b", "c"}, 1, nil)
	succeed(t, err)
	own, err := config.OpenNode(whole.NodeDir(0))
	succeed(t, err)
	succeed(t, whole.ReplaceNode(2, "d", func(config.Node) error { return nil }))
	consultCluster(whole, own, new(host.RestoreRequest))
	if got, want := own.Nodes[2].Address, whole.Nodes[2].Address; got != want {
		t.Errorf("it would call node 2 at %s, and not %s", got, want)
	}
}
