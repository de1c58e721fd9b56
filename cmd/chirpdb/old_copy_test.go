package main

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// pgx has only ca.pem to go by.
func TestAnOldCopyOfTheDirectoryHandsOutAFileThatExcludesAReplacedMachine(t *testing.T) {
	t.Parallel()
	s, old := newSite(t, 3), t.TempDir()
	execute(t, "cp", "-R", filepath.Join(s.Dir, "cluster.json"), filepath.Join(s.Dir, "authority"), filepath.Join(s.Dir, "users"), old)
	replaced := s.copySettings(2)
	s.Kill(2)
	s.run(true, "cluster", "replace", "2")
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
