package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// Node 6 gets a second disk after the backup, and is still down when a node is added to the restored cluster.
func TestANodeAddedAfterARestoreIsNotGivenAnAbsentNodesSegment(t *testing.T) {
	t.Parallel()
	s, first, second := newSite(t, 7), t.TempDir(), t.TempDir()
	serveWithTwoDisks := func() (segments []int) {
		node := exec.CommandContext(t.Context(), clustertest.Binary(t), "node", "--dir", s.NodeDir(6), "--memory", "256MiB", "--segment-dirs", first+","+second)
		succeed(t, node.Start())
		t.Cleanup(func() { _ = node.Wait() }) // it has been killed
		s.eventually(func() error {
			return exec.Command(clustertest.Binary(t), "list", "--via", "6", "--cluster", s.Dir).Run()
		})
		nodes, err := s.Client(6).Nodes(t.Context())
		succeed(t, err)
		return nodes[6].Segments
	}
	s.run(true, "catalog", "backup", "backup.gz")
	s.Kill(6)
	had := serveWithTwoDisks()
	if len(had) <= len(s.Nodes[6].Segments) {
		t.Fatalf("node 6 has no new segment: %v", had)
	}
	s.run(true, "cluster", "stop")
	for node := range 6 {
		execute(t, "rm", "-r", filepath.Join(s.NodeDir(node), "catalog"))
	}
	s.run(true, "catalog", "restore", "backup.gz", "--users", "*", "--accept-loss", "--without", "6")
	succeed(t, s.Start(t.Context(), clustertest.Binary(t), s.Nodes[:6]...))
	s.run(true, "cluster", "add")

	s.reopen()
	if added := s.Nodes[7].Segments; slices.ContainsFunc(added, func(id int) bool { return slices.Contains(had, id) }) {
		t.Fatalf("node 7 was given segments %v, and node 6 has %v", added, had)
	}
	// This is `cluster replace`, but for its start of a local node, which would leave out the disks.
	succeed(t, s.ReplaceNode(6, "", placer(t.Context(), s.Cluster.Cluster, s.Client())))
	if has := serveWithTwoDisks(); !slices.Equal(has, had) {
		t.Errorf("node 6 had segments %v, and is back with %v", had, has)
	}
}
