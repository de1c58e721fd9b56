package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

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
	settings.Format = 1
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
