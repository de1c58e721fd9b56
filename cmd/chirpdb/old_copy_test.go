package main

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// pgx has only ca.pem to go by.
func TestAnOldCopyOfTheDirectoryHandsOutAFileThatExcludesAReplacedMachine(t *testing.T) {
	t.Parallel()
	checkOldCopyExcludesAReplacedMachine(t, func(string) {})
}

// An unreadable file stops a command where a crash might: the directory has learnt of the replacement, and no user has.
func TestTheNextCommandFinishesRewritingUsersFiles(t *testing.T) {
	t.Parallel()
	checkOldCopyExcludesAReplacedMachine(t, func(old string) {
		obstacle := filepath.Join(old, "users", "aaron")
		succeed(t, os.MkdirAll(filepath.Join(obstacle, "client.json"), 0o700))
		if out, err := exec.Command(clustertest.Binary(t), "user", "add", "ann", "--dir", old, "--cluster", old).CombinedOutput(); err == nil {
			t.Fatalf("the command was not cut short: %s", out)
		}
		succeed(t, os.RemoveAll(obstacle))
	})
}

// checkOldCopyExcludesAReplacedMachine replaces a node, calls meanwhile, and then adds a user from an old copy of the cluster's directory.
func checkOldCopyExcludesAReplacedMachine(t *testing.T, meanwhile func(old string)) {
	s, old := newSite(t, 3), t.TempDir()
	execute(t, "cp", "-R", filepath.Join(s.Dir, "cluster.json"), filepath.Join(s.Dir, "authority"), filepath.Join(s.Dir, "users"), old)
	replaced := s.copySettings(2)
	s.Kill(2)
	s.run(true, "cluster", "replace", "2")
	meanwhile(old)
	execute(t, clustertest.Binary(t), "user", "add", "ann", "--dir", old, "--cluster", old)
	for _, user := range []string{"admin", "ann"} {
		ca, err := os.ReadFile(filepath.Join(old, "users", user, "ca.pem"))
		succeed(t, err)
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(ca)
		for dir, good := range map[string]bool{replaced: false, s.NodeDir(2): true, s.NodeDir(1): true} {
			pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "node.pem"), filepath.Join(dir, "node.key"))
			succeed(t, err)
			if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots}); (err == nil) != good {
				t.Errorf("of %v, which is good (%t), %s's file says %v", pair.Leaf.Subject, good, user, err)
			}
		}
	}
}

func TestACopyOfALocalClusterDoesNotStartWhileTheOriginalServes(t *testing.T) {
	t.Parallel()
	s, trial := newSite(t, 3), t.TempDir()
	execute(t, "cp", "-R", filepath.Join(s.Dir, "cluster.json"), filepath.Join(s.Dir, "authority"), filepath.Join(s.Dir, "users"), trial)
	out, err := exec.Command(clustertest.Binary(t), "cluster", "start", "--dir", trial, "--cluster", trial).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "stop the original") {
		t.Errorf("it ended with %v, and said: %s", err, out)
	}
}
