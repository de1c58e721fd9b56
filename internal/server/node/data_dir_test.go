package node_test

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
)

func TestTheCatalogFollowsAChangeOfDataDirectoryAndBack(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	cluster, err := config.InitLocal(filepath.Join(top, "cluster"), 3, 1, clustertest.ReservePorts(t, 3*config.PortsPerNode), config.Local{})
	if err != nil {
		t.Fatal(err)
	}
	// Each run must find the users that the earlier ones added, and adds another.
	for run, dataDir := range []string{"", filepath.Join(top, "a"), filepath.Join(top, "b"), filepath.Join(top, "a"), ""} {
		stop := runNodes(t, cluster, dataDir)
		admin, err := client.Open(cluster.Dir)
		if err != nil {
			t.Fatal(err)
		}
		users, err := admin.Users(t.Context())
		for began := time.Now(); err != nil && time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
			users, err = admin.Users(t.Context())
		}
		if err != nil || len(users) != 1+run {
			t.Fatalf("with data directory %q in run %d, the users are %v: %v", dataDir, run, users, err)
		}
		if err := cluster.AddUser(api.Caller{Name: fmt.Sprint("user", run)}, func(a api.Account) error { return admin.AddUser(t.Context(), a) }); err != nil {
			t.Fatal(err)
		}
		admin.Close()
		stop()
	}
}

// runNodes runs a cluster's nodes in this process, until stop or the test's end.
func runNodes(t *testing.T, cluster *config.Cluster, dataDir string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for id := range cluster.Nodes {
		dir, err := config.OpenNode(cluster.NodeDir(id))
		if err != nil {
			t.Fatal(err)
		}
		c := node.Config{NodeDir: dir, Listen: dir.Self().Address, DataDir: dataDir, Memory: clustertest.Memory, Cores: 1, RepairAfter: time.Minute}
		running.Go(func() {
			if err := node.Run(ctx, c); err != nil {
				t.Error(err)
			}
		})
	}
	t.Cleanup(running.Wait)
	return func() { cancel(); running.Wait() }
}
