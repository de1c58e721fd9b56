package config_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

func TestARenewalNeverEndsWithACredentialFromBefore(t *testing.T) {
	c := must(config.Init(t.TempDir(), []string{"a", "b", "z"}, 1, nil))
	path := filepath.Join(c.Dir, "drafts", "ann")
	var draft []byte
	var stolen, latest string
	must(0, c.AddUser(api.Caller{Name: "ann"}, func(a api.Account) error {
		draft, stolen = must(os.ReadFile(path)), a.Serial
		return nil
	}))
	must(0, os.WriteFile(path, draft, 0o600)) // as a power cut could bring it back
	must(0, c.Renew("ann", func(a api.Account) error {
		latest = a.Serial
		return nil
	}))
	if given := must(config.OpenCredential(c.UserDir("ann"))).Identity.Self().Serial; latest == stolen || given != latest {
		t.Errorf("%s was renewed as %s, and the user has %s", stolen, latest, given)
	}
}

// OpenSSL is what libpq and asyncpg check a node with.
// nameAsEarlierReleasesDid gives a node's certificate the name of its first generation.
func nameAsEarlierReleasesDid(c *config.Cluster, node int) {
	authority := must(tls.LoadX509KeyPair(filepath.Join(c.Dir, "authority", "nodes.pem"), filepath.Join(c.Dir, "authority", "nodes.key")))
	path := filepath.Join(c.NodeDir(node), "node.pem")
	cert := readCert(path)
	cert.DNSNames[0] = trust.NodeName(node)
	der := must(x509.CreateCertificate(rand.Reader, cert, authority.Leaf, cert.PublicKey, authority.PrivateKey))
	must(0, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
}

func readCert(path string) *x509.Certificate {
	block, _ := pem.Decode(must(os.ReadFile(path)))
	return must(x509.ParseCertificate(block.Bytes))
}

func TestSQLClientsRefuseWithdrawnNodes(t *testing.T) {
	c := must(config.Init(t.TempDir(), strings.Split("abcdefghijkl", ""), 1, nil))
	replace := func(node int) { must(0, c.ReplaceNode(node, "", func(config.Node) error { return nil })) }
	good := map[string]bool{}
	note := func(node int, ok bool) string {
		path := filepath.Join(t.TempDir(), "node.pem")
		must(0, os.WriteFile(path, must(os.ReadFile(filepath.Join(c.NodeDir(node), "node.pem"))), 0o600))
		good[path] = ok
		return path
	}
	for generation := range 3 {
		if generation == 1 {
			nameAsEarlierReleasesDid(c, 1)
		}
		note(1, false)
		replace(1)
	}
	for _, node := range []int{0, 1, 11} {
		note(node, true)
	}
	note(3, false)
	replace(3)
	note(3, false)
	c.Nodes[3].Removed = true

	note(4, false)
	replace(4)
	note(4, false)
	note(5, false)
	for _, node := range []int{4, 5} { // a restore gives them up, and only the first is replaced
		c.Nodes[node].Generation = trust.GenerationAt(time.Now())
	}
	replace(4)
	note(4, true)

	replacedEarlier := note(2, false)
	replace(2)
	nameAsEarlierReleasesDid(c, 2)
	note(2, true)
	must(0, c.Save())
	must(0, c.AddUser(api.Caller{Name: "ann"}, func(api.Account) error { return nil }))

	byGo := func(ca, path string) error {
		roots := x509.NewCertPool()
		roots.AddCert(readCert(ca))
		_, err := readCert(path).Verify(x509.VerifyOptions{Roots: roots})
		return err
	}
	authorities := []string{filepath.Join(c.UserDir(config.Admin), "ca.pem"), filepath.Join(c.UserDir("ann"), "ca.pem")}
	t.Run("Go", func(t *testing.T) {
		for _, ca := range authorities {
			for path, want := range good {
				if err := byGo(ca, path); (err == nil) != want && path != replacedEarlier {
					t.Errorf("of %v, which is good (%t), Go says %v", readCert(path).Subject, want, err)
				}
			}
		}
	})
	t.Run("Go, of a node that an earlier release replaced", func(t *testing.T) {
		var broken error
		if byGo(authorities[0], replacedEarlier) == nil {
			broken = errors.New("it has the names of its successor, and is believed")
		}
		knownbug.Expect(t, "pgx believes a node that an earlier release replaced", broken)
	})
	t.Run("OpenSSL", func(t *testing.T) {
		if _, err := exec.LookPath("openssl"); err != nil {
			t.Skip("needs openssl")
		}
		for _, ca := range authorities {
			for path, want := range good {
				said, err := exec.CommandContext(t.Context(), "openssl", "verify", "-x509_strict", "-CAfile", ca, path).CombinedOutput()
				if (err == nil) != want {
					t.Errorf("of %v, which is good (%t), OpenSSL says %s", readCert(path).Subject, want, said)
				}
			}
		}
	})
}
