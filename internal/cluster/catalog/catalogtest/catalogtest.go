// Package catalogtest gives tests a real catalog of one member inside the test's process, or one in memory.
package catalogtest

import (
	"net"
	"net/url"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
)

// New starts an empty catalog that lasts until the test ends, and returns node 0's client.
func New(t testing.TB) *catalog.Catalog { return Client(t, 0, Start(t)) }

// Start starts an empty catalog that lasts until the test ends.
func Start(t testing.TB) catalog.Member { return StartSmall(t, 1<<40) }

// StartSmall starts one that is full past quota bytes.
func StartSmall(t testing.TB, quota int64) catalog.Member {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := listener.Addr().String()
	cfg := etcd.Settings(t.TempDir(), "test", types.URLsMap{"test": {url.URL{Scheme: "http", Host: addr}}}, zap.NewNop())
	cfg.NewCluster, cfg.UnsafeNoFsync, cfg.TickMs = true, true, 10
	cfg.BackendBatchInterval = 50 * time.Millisecond // so that it soon knows its size
	server, err := etcd.NewServer(cfg)
	if err != nil {
		t.Fatal(err)
	}
	server.Start()
	<-server.ReadyNotify()
	// A call that outlived the database would panic.
	clients := etcd.Clients(server, quota, grpc.WaitForHandlers(true))
	go clients.Serve(listener) //nolint:errcheck // it ends with the test
	t.Cleanup(func() {
		clients.Stop()
		server.HardStop()
	})
	return catalog.Member{Addr: addr}
}

// Client returns a node's own client, with its own session, which is closed when the test ends.
func Client(t testing.TB, node int, members ...catalog.Member) *catalog.Catalog {
	t.Helper()
	c, err := catalog.New(catalog.Config{Node: node, Members: members})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}
