package config_test

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/xdg-go/scram"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestInitPlacesNodesAndSegments(t *testing.T) {
	c := must(config.Init(t.TempDir(), []string{"localhost", " localhost ", "b:9000", "::1", "[::1]", "a"}, 2, nil))
	want := []config.Address{"localhost:7400", "localhost:7403", "b:9000", "[::1]:7400", "[::1]:7403", "a:7400"}
	for i, n := range must(config.Open(c.Dir)).Nodes {
		if n.Address != want[i] || !slices.Equal(n.Segments, []int{2 * i, 2*i + 1}) {
			t.Errorf("node %d is %+v", i, n)
		}
	}
	if _, err := config.Init(c.Dir, []string{"a", "b", "z"}, 2, nil); !errors.Is(err, errs.Exists) {
		t.Errorf("a second Init: %v", err)
	}
}

func TestAHostHasOneSpellingInItsAddressAndItsCertificate(t *testing.T) {
	const refused = ""
	for given, want := range map[string]string{
		"psr1.lab.test.": "psr1.lab.test", "PSR1.Lab.Test.:9000": "psr1.lab.test", "mühle.test": "xn--mhle-0ra.test", "db_1": "db_1", "r1--n2": "r1--n2",
		"::ffff:192.0.2.1": "192.0.2.1", "[2001:DB8:0::1]:9000": "2001:db8::1", "3c273": "3c273",
		".": refused, "psr1..": refused, "a..test": refused, ".test": refused, "*.test": refused, "a,b": refused, "a\nb": refused, `"c"`: refused, "-c": refused,
		"10.1": refused, "192.000.002.001": refused, "0x7f000001": refused, "0.0.0.0": refused, "::": refused, "fe80::1%eth0": refused, strings.Repeat("a", 64): refused,
	} {
		c, err := config.Init(t.TempDir(), []string{given, "y", "z"}, 1, nil)
		if want == refused || err != nil {
			if want != refused || !errors.Is(err, errs.Invalid) {
				t.Errorf("%q gives %v", given, err)
			}
			continue
		}
		host, _, _ := net.SplitHostPort(string(c.Nodes[0].Address))
		if err := readCert(filepath.Join(c.NodeDir(0), "node.pem")).VerifyHostname(want); host != want || err != nil {
			t.Errorf("%q becomes %q, and not %q: %v", given, host, want, err)
		}
	}
}

func TestNoCertificateIsMadeForAMachineThatARestoreWouldRefuse(t *testing.T) {
	c := must(config.Init(t.TempDir(), []string{"a", "b", "z"}, 1, nil))
	c.Dial = func(context.Context, string) (net.Conn, error) { return nil, errs.Unavailable }
	must(0, c.NoteGivenUp(t.Context(), []int{0}))
	if err := c.RemakeNode(t.Context(), 0, ""); !errors.Is(err, errs.Unavailable) || !strings.Contains(err.Error(), "start the other nodes") {
		t.Errorf("before the restore has run: %v", err)
	}
	must(0, c.RemakeNode(t.Context(), 1, ""))
	c.Adopt([]api.Node{{Address: string(c.Nodes[0].Address), Segments: c.Nodes[0].Segments}})
	must(0, c.RemakeNode(t.Context(), 0, ""))
}

func TestBadHostsMakeNothing(t *testing.T) {
	for _, hosts := range [][]string{{"a"}, {"a", "b"}, {"z", "a", ""}, {"z", "[::1]:1", "[::1]:3"}, {"z", "a", "b:http"}, {"z", "a", "b:65535"}, {"z", "a", "b/c"}, {"z", "a", ":9000"}} {
		dir := filepath.Join(t.TempDir(), "c")
		if _, err := config.Init(dir, hosts, 1, nil); !errors.Is(err, errs.Invalid) {
			t.Errorf("%q: %v", hosts, err)
		}
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("%q left a directory", hosts)
		}
	}
}

func TestAMachineHasOneNode(t *testing.T) {
	hosts, accept := []string{"a", "2001:db8::1", "192.0.2.1"}, func(config.Node) error { return nil }
	c := must(config.Init(t.TempDir(), append(hosts, "z"), 1, nil))
	for _, again := range []string{"a", "a:9000", "A.", "[2001:DB8:0::1]:9000", "::ffff:192.0.2.1"} {
		_, initErr := config.Init(t.TempDir(), append(hosts, again), 1, nil)
		_, addErr := c.AddNode(again, 1, accept)
		for _, err := range []error{initErr, addErr, c.ReplaceNode(3, again, accept)} {
			if !errors.Is(err, errs.Invalid) {
				t.Errorf("%s a second time: %v", again, err)
			}
		}
	}
	// A node may return to its own machine, and a removed node's is free.
	must(0, c.ReplaceNode(3, "z:9000", accept))
	c.Nodes[0].Removed = true
	must(c.AddNode("a", 1, accept))
}

func TestDirectoriesArePrivateAndStandAlone(t *testing.T) {
	c := must(config.Init(t.TempDir(), []string{"a", "b", "z"}, 1, nil))
	err := filepath.WalkDir(c.Dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && path != c.Dir && must(d.Info()).Mode().Perm()&0o077 != 0 {
			t.Errorf("others can open %s", path)
		}
		return err
	})
	elsewhere := t.TempDir()
	if err := errors.Join(err, os.CopyFS(elsewhere+"/node", os.DirFS(c.NodeDir(1))), os.CopyFS(elsewhere+"/user", os.DirFS(c.UserDir(config.Admin))), os.RemoveAll(c.Dir)); err != nil {
		t.Fatal(err)
	}
	if n := must(config.OpenNode(elsewhere + "/node")); n.ID != 1 || !n.Identity.Self().IsNode {
		t.Errorf("the node is %+v", n)
	}
	if u := must(config.OpenCredential(elsewhere + "/user")).Identity.Self(); u.IsNode || u.Name != config.Admin || u.Serial != c.FirstUser.Serial {
		t.Errorf("the user is %+v", u)
	}
}

func TestOnlyTheFirstRunIsFresh(t *testing.T) {
	c := must(config.Init(t.TempDir(), []string{"a", "b", "z"}, 1, nil))
	accept := func(config.Node) error { return nil }
	must(c.AddNode("c", 1, accept))
	must(0, c.ReplaceNode(1, "d", accept))
	var fresh []int
	for _, node := range []int{0, 0, 1, 3} {
		must(0, must(config.OpenNode(c.NodeDir(node))).IfFresh(func() error {
			fresh = append(fresh, node)
			return nil
		}))
	}
	if !slices.Equal(fresh, []int{0}) {
		t.Errorf("fresh runs: %v", fresh)
	}
	if got := must(config.OpenCredential(c.Dir)).Nodes; !slices.Equal(got, []string{"a:7400", "d:7400", "z:7400", "c:7400"}) {
		t.Errorf("users were told %v", got)
	}
}

func TestARefusedUserKeepsTheirCredential(t *testing.T) {
	c := must(config.Init(t.TempDir(), []string{"a", "b", "z"}, 1, nil))
	for _, name := range []string{config.Admin, "../x", "a b", "", "Ann"} {
		if c.AddUser(api.Caller{Name: name}, func(api.Account) error { return errs.Exists }) == nil {
			t.Errorf("added %q", name)
		}
	}
	if must(config.OpenCredential(c.Dir)).Identity.Self().Serial != c.FirstUser.Serial || len(must(os.ReadDir(filepath.Join(c.Dir, "users")))) != 1 {
		t.Error("the users' directories changed")
	}
}

func TestTheURLPassesTheStoredVerifier(t *testing.T) {
	c := must(config.Init(filepath.Join(t.TempDir(), "a b&c+é"), []string{"a", "b", "z"}, 1, nil))
	cfg := must(pgconn.ParseConfig(must(config.OpenCredential(c.Dir)).URL(c.Nodes[1].Address, "[::1]:9000")))
	if len(cfg.Fallbacks) != 1 || cfg.Fallbacks[0].Host != "::1" || cfg.Fallbacks[0].Port != 9002 || cfg.ConnectTimeout == 0 {
		t.Errorf("the URL falls back on %+v, after %v", cfg.Fallbacks, cfg.ConnectTimeout)
	}
	if cfg.Host != "b" || cfg.Port != config.DefaultPort+2 || cfg.TLSConfig.RootCAs == nil || cfg.TLSConfig.InsecureSkipVerify {
		t.Errorf("the URL gives %+v", cfg)
	}
	v := c.FirstUser.Verifier
	server := must(scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) {
		return scram.StoredCredentials{KeyFactors: scram.KeyFactors{Salt: string(v.Salt), Iters: v.Iterations}, StoredKey: v.StoredKey, ServerKey: v.ServerKey}, nil
	})).NewConversation()
	client := must(scram.SHA256.NewClient(cfg.User, cfg.Password, "")).NewConversation()
	for message := must(client.Step("")); !client.Done(); {
		message = must(client.Step(must(server.Step(message))))
	}
	if !client.Valid() || !server.Valid() {
		t.Error("the password was refused")
	}
}

func TestALaterFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "cluster.json"), []byte(`{"format": 2, "nodes": "new"}`), 0o600))
	if _, err := config.Open(dir); !errors.Is(err, errs.Invalid) {
		t.Error(err)
	}
}

func TestUsersRefuseAReplacedNodesOldCertificate(t *testing.T) {
	c := must(config.Init(t.TempDir(), []string{"a", "b", "z"}, 1, nil))
	old := must(config.OpenNode(c.NodeDir(1))).Identity.Self()
	if err := c.ReplaceNode(1, "", func(config.Node) error { return nil }); err != nil {
		t.Fatal(err)
	}
	user := must(config.OpenCredential(c.Dir)).Identity
	if user.Admit(old) == nil || user.Admit(must(config.OpenNode(c.NodeDir(1))).Identity.Self()) != nil {
		t.Error("a user must refuse the old certificate, and only that")
	}
}

func TestANodeWhoseClusterIDHasRottedIsRefused(t *testing.T) {
	c := must(config.Init(t.TempDir(), []string{"a", "b", "z"}, 1, nil))
	path, rotten := filepath.Join(c.NodeDir(0), "node.json"), string(c.ID[0]^1)+c.ID[1:]
	must(0, os.WriteFile(path, []byte(strings.Replace(string(must(os.ReadFile(path))), c.ID, rotten, 1)), 0o600))
	if _, err := config.OpenNode(c.NodeDir(0)); !errors.Is(err, errs.Corrupt) || !strings.Contains(err.Error(), c.ID) {
		t.Errorf("got %v, and want a refusal that gives the true ID", err)
	}
}

func TestOnlyNodesThatAreReplacedBeforeTheFirstStartStayNew(t *testing.T) {
	c := must(config.Init(t.TempDir(), []string{"a", "b", "z"}, 1, nil))
	c.Dial = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	for node, want := range []bool{true, true, false} {
		if !want {
			must(0, c.NoteFounded())
		}
		must(0, c.RemakeNode(t.Context(), node, ""))
		fresh := false
		must(0, must(config.OpenNode(c.NodeDir(node))).IfFresh(func() error { fresh = true; return nil }))
		if fresh != want {
			t.Errorf("node %d is new: %t", node, fresh)
		}
	}
}
