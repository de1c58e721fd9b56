package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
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
