package config_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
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

// byGo checks a node's certificate as pgx does.
func byGo(ca string, cert *x509.Certificate) error {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(ca)))
	_, err := cert.Verify(x509.VerifyOptions{Roots: roots})
	return err
}

// OpenSSL is what libpq and asyncpg check a node with.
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

	note(2, false)
	replace(2)
	nameAsEarlierReleasesDid(c, 2)
	note(2, false)
	replace(2)
	// The file has one certificate while no node shares its name with a withdrawn machine.
	single := filepath.Join(t.TempDir(), "ca.pem")
	must(0, os.WriteFile(single, must(os.ReadFile(filepath.Join(c.UserDir(config.Admin), "ca.pem"))), 0o600))
	note(2, true)
	nameAsEarlierReleasesDid(c, 2)
	sharing := note(2, true)
	must(0, c.Save())
	must(0, c.AddUser(api.Caller{Name: "ann"}, func(api.Account) error { return nil }))

	authorities := []string{filepath.Join(c.UserDir(config.Admin), "ca.pem"), filepath.Join(c.UserDir("ann"), "ca.pem"), single}
	t.Run("Go", func(t *testing.T) {
		for _, ca := range authorities {
			for path, want := range good {
				if err := byGo(ca, readCert(path)); (err == nil) != want && (ca != single || path != sharing) {
					t.Errorf("of %v, which is good (%t), Go says %v", readCert(path).Subject, want, err)
				}
			}
		}
	})
	t.Run("OpenSSL", func(t *testing.T) {
		if _, err := exec.LookPath("openssl"); err != nil {
			t.Skip("needs openssl")
		}
		for _, ca := range authorities {
			for path, want := range good {
				said, err := exec.CommandContext(t.Context(), "openssl", "verify", "-x509_strict", "-CAfile", ca, path).CombinedOutput()
				if (err == nil) != want && (ca != single || path != sharing) {
					t.Errorf("of %v, which is good (%t), OpenSSL says %s", readCert(path).Subject, want, said)
				}
			}
		}
	})
}

// The copy has the certificate of the machine that was replaced, and the catalog's word that it was.
func TestAnOldCopyOfTheDirectoryExcludesAReplacedNodeThatIsDown(t *testing.T) {
	c := must(config.Init(t.TempDir(), []string{"a", "b", "z"}, 1, nil))
	old := filepath.Join(t.TempDir(), "old")
	must(0, os.CopyFS(old, os.DirFS(c.Dir)))
	must(0, c.ReplaceNode(0, "", func(config.Node) error { return nil }))

	copied, catalog := must(config.Open(old)), []api.Node{{Address: string(c.Nodes[0].Address), Segments: c.Nodes[0].Segments, Generation: 1}}
	must(0, copied.NoteCertificates(t.Context(), catalog))
	copied.Adopt(catalog)
	must(0, copied.Save())
	ca := filepath.Join(copied.UserDir(config.Admin), "ca.pem")
	if err := byGo(ca, readCert(filepath.Join(c.NodeDir(0), "node.pem"))); err != nil {
		t.Errorf("the sound node is refused: %v", err)
	}
	if byGo(ca, readCert(filepath.Join(copied.NodeDir(0), "node.pem"))) == nil {
		t.Error("the machine that was replaced is believed")
	}
}
