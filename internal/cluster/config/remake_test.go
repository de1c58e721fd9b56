package config_test

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func TestEachDirectoryMadeWithoutTheCatalogHasANewGeneration(t *testing.T) {
	dir := must(config.Init(t.TempDir(), []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}, 1, nil)).Dir
	open := func() *config.Cluster {
		c := must(config.Open(dir))
		c.Dial = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
		return c
	}
	expect := func(generation int) {
		t.Helper()
		c := open()
		node, user := must(config.OpenNode(c.NodeDir(2))), must(config.OpenCredential(c.UserDir(config.Admin)))
		if got := node.Identity.Self().Generation(); got != generation || node.Self().Generation != generation || user.Withdrawn[2] != generation {
			t.Errorf("the certificate is of generation %d, the settings of %d, and users accept %d: want %d", got, node.Self().Generation, user.Withdrawn[2], generation)
		}
	}
	for generation := 1; generation <= 2; generation++ {
		must(0, open().RemakeNode(t.Context(), 2, ""))
		expect(generation)
	}

	// The old machine may return instead, and the nodes must agree on whether to work with it.
	registered := func(config.Node) error { return nil }
	must(0, open().ReplaceNode(1, "", registered))
	if got := must(config.OpenNode(open().NodeDir(1))).Nodes[2].Generation; got != 0 {
		t.Errorf("another node's directory withdraws up to generation %d, which the catalog does not", got)
	}
	must(0, open().ReplaceNode(2, "", registered))
	expect(3)
}
