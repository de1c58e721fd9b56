package main

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestCatalogBackupOutlivesEveryMember(t *testing.T) {
	t.Parallel()
	c, dir := clustertest.Start(t, 3, 1), t.TempDir()
	run := func(succeeds bool, args ...string) string {
		t.Helper()
		cmd := exec.Command(clustertest.Binary(t), append(args, "--cluster", c.Dir)...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if (err == nil) != succeeds {
			t.Fatalf("chirpdb %s: %v\n%s", strings.Join(args, " "), err, out)
		}
		return string(out)
	}
	run(true, "generate", "-o", "a.dada", "--samples", "65536", "--dm", "0.1")
	run(true, "ingest", "kept", "a.dada")
	before := run(true, "check", "kept", "--json")
	eve := c.User("eve")
	if out := run(true, "catalog", "status"); strings.Count(out, "member  ") != 3 {
		t.Errorf("three members should vote:\n%s", out)
	}
	run(true, "catalog", "backup", "backup.gz")
	run(true, "user", "remove", "eve")
	run(true, "ingest", "later", "a.dada")
	if err := c.User("ada").BackUpCatalog(t.Context(), func(io.Reader) error { return nil }); !errors.Is(err, errs.Denied) {
		t.Errorf("a backup by an ordinary user: %v", err)
	}
	if out := run(false, "catalog", "restore", "backup.gz"); !strings.Contains(out, "must be stopped") {
		t.Errorf("a restore into a running cluster: %s", out)
	}

	for node := range c.Nodes {
		c.Kill(node)
		if err := os.RemoveAll(filepath.Join(c.NodeDir(node), "catalog")); err != nil {
			t.Fatal(err)
		}
	}
	if out := run(false, "catalog", "restore", "a.dada"); !strings.Contains(out, "not a catalog backup") {
		t.Errorf("a restore from a recording: %s", out)
	}
	for _, users := range [][]string{nil, {"--users", "eve"}, {"--users", "admin,adam"}} {
		if out := run(false, append([]string{"catalog", "restore", "backup.gz"}, users...)...); !strings.Contains(out, "users are admin,eve") {
			t.Errorf("a restore with %q: %s", users, out)
		}
	}
	run(true, "catalog", "restore", "backup.gz", "--users", "admin", "--accept-loss")
	c.Restart()
	if _, err := eve.Info(t.Context(), "kept"); !errors.Is(err, errs.Denied) {
		t.Errorf("a user removed since the backup: %v", err)
	}
	if after := run(true, "check", "kept", "--json"); after != before {
		t.Errorf("the signal was %s, and is %s", before, after)
	}
	if users := run(true, "user", "list"); strings.Contains(users, "ada") {
		t.Errorf("a user added after the backup is listed:\n%s", users)
	}
	run(true, "ingest", "new", "a.dada")
}

func TestALaterReleasesBackupIsNotTakenForABrokenOne(t *testing.T) {
	packed := func(lines string) []byte {
		var b bytes.Buffer
		w := gzip.NewWriter(&b)
		_, err := io.WriteString(w, lines)
		succeed(t, errors.Join(err, w.Close()))
		return b.Bytes()
	}
	expect := func(backup []byte, kind errs.Kind, words string) {
		t.Helper()
		if _, _, err := checkBackup(bytes.NewReader(backup)); !errors.Is(err, kind) || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
	const head = `{"chirpdb_catalog_backup":2}`
	migration := `{"key":"` + base64.StdEncoding.EncodeToString([]byte("migration/unheard-of")) + `"}`
	expect(packed(`{"chirpdb_catalog_backup":99}{}`), errs.Invalid, "older than the cluster")
	whole := packed(head + migration + "{}")
	if _, records, err := checkBackup(bytes.NewReader(whole)); err != nil || records != 1 {
		t.Errorf("with an unknown migration, the check finds %d records, and %v", records, err)
	}
	for n := range whole {
		expect(whole[:n], errs.Unavailable, "broke off")
	}
}
