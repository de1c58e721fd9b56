package config_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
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
func TestOpenSSLRefusesWithdrawnNodes(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("needs openssl")
	}
	c := must(config.Init(t.TempDir(), []string{"a", "b", "c", "z"}, 1, nil))
	good := map[string]bool{}
	note := func(node int, ok bool) {
		path := filepath.Join(t.TempDir(), "node.pem")
		must(0, os.WriteFile(path, must(os.ReadFile(filepath.Join(c.NodeDir(node), "node.pem"))), 0o600))
		good[path] = ok
	}
	for range 2 {
		note(1, false)
		must(0, c.ReplaceNode(1, "", func(config.Node) error { return nil }))
	}
	note(0, true)
	note(1, true)
	note(3, false)
	c.Nodes[3].Removed = true
	must(0, c.Save())
	must(0, c.AddUser(api.Caller{Name: "ann"}, func(api.Account) error { return nil }))
	for _, user := range []string{config.Admin, "ann"} {
		for path, want := range good {
			said, err := exec.CommandContext(t.Context(), "openssl", "verify", "-x509_strict", "-CAfile", filepath.Join(c.UserDir(user), "ca.pem"), path).CombinedOutput()
			if (err == nil) != want {
				t.Errorf("for %s, of a certificate that is good (%t), OpenSSL says %s", user, want, said)
			}
		}
	}
}
