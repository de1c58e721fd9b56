package node_test

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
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
		addUserAfter(t, cluster, 1+run)
		stop()
	}
}

// copyCluster makes a stopped cluster with two users, and a copy. Each top directory has "cluster" and "data".
func copyCluster(t *testing.T) (cluster *config.Cluster, original, copied string) {
	original, copied = t.TempDir(), t.TempDir()
	cluster, err := config.InitLocal(filepath.Join(original, "cluster"), 3, 1, clustertest.ReservePorts(t, 3*config.PortsPerNode), config.Local{})
	if err != nil {
		t.Fatal(err)
	}
	stop := runNodes(t, cluster, filepath.Join(original, "data"))
	addUserAfter(t, cluster, 1)
	stop()
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	return cluster, original, copied
}

func TestACopyOfAClusterLeavesTheOriginalsDataDirectoryAlone(t *testing.T) {
	t.Parallel()
	cluster, original, copied := copyCluster(t)
	before := modified(t, original)
	cluster.Dir = filepath.Join(copied, "cluster")
	stop := runNodes(t, cluster, filepath.Join(copied, "data"))
	addUserAfter(t, cluster, 2)
	stop()
	if after := modified(t, original); !maps.Equal(before, after) {
		t.Errorf("the original has changed: it had %d files, and has %d", len(before), len(after))
	}
}

func TestACopyOfAClusterKeepsItsOwnHistory(t *testing.T) {
	t.Parallel()
	cluster, original, copied := copyCluster(t)
	stop := runNodes(t, cluster, filepath.Join(original, "data"))
	addUserAfter(t, cluster, 2)
	stop()

	cluster.Dir = filepath.Join(copied, "cluster")
	runNodes(t, cluster, filepath.Join(copied, "data"))
	var broken error
	if _, users := awaitUsers(t, cluster); users != 2 {
		broken = fmt.Errorf("the copy was made with 2 users, and has %d", users)
	}
	knownbug.Expect(t, "A former --data-dir is still read", broken)
}

// modified returns when each file and directory under dir last changed.
func modified(t *testing.T, dir string) map[string]int64 {
	times := map[string]int64{}
	err := filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			times[path] = info.ModTime().UnixNano()
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return times
}

// awaitUsers waits for a cluster to serve, and counts its users.
func awaitUsers(t *testing.T, cluster *config.Cluster) (*client.Client, int) {
	admin, err := client.Open(cluster.Dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { admin.Close() })
	users, err := admin.Users(t.Context())
	for began := time.Now(); err != nil && time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		users, err = admin.Users(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return admin, len(users)
}

// addUserAfter checks how many users a cluster has, and adds another.
func addUserAfter(t *testing.T, cluster *config.Cluster, want int) {
	admin, users := awaitUsers(t, cluster)
	if users != want {
		t.Fatalf("there are %d users, and should be %d", users, want)
	}
	if err := cluster.AddUser(api.Caller{Name: fmt.Sprint("user", want)}, func(a api.Account) error { return admin.AddUser(t.Context(), a) }); err != nil {
		t.Fatal(err)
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
