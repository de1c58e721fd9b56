package node_test

import (
	"context"
	"encoding/json"
	"errors"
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
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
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
	addUserAfter(t, cluster, 2)
}

func TestAnOldCopyOfADataDirectoryDoesNotRollTheCatalogBack(t *testing.T) {
	t.Parallel()
	cluster, original, copied := copyCluster(t)
	stop := runNodes(t, cluster, filepath.Join(original, "data"))
	addUserAfter(t, cluster, 2)
	stop()
	runNodes(t, cluster, filepath.Join(copied, "data"))
	addUserAfter(t, cluster, 3)
}

func TestAFormerDataDirectoryIsLeftAloneOnceTheCatalogHasMoved(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	const nodes = recovery.MaxSeats + 1 // so one has no member
	cluster, err := config.InitLocal(filepath.Join(top, "cluster"), nodes, 1, clustertest.ReservePorts(t, nodes*config.PortsPerNode), config.Local{})
	if err != nil {
		t.Fatal(err)
	}
	former, present := filepath.Join(top, "a"), filepath.Join(top, "b")
	stop := runNodes(t, cluster, former)
	addUserAfter(t, cluster, 1)
	stop()
	runNodes(t, cluster, present)
	addUserAfter(t, cluster, 2)
	for id := range nodes {
		dir, err := config.OpenNode(cluster.NodeDir(id))
		if err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			disks, err := dir.FindDisks(present, nil)
			if err != nil {
				t.Fatal(err)
			}
			if own, doubtful := disks.LeftOut(); own == nil && doubtful == nil {
				break
			} else if time.Since(began) > time.Minute {
				t.Fatalf("the next start of node %d would read %v and %v", id, own, doubtful)
			}
		}
	}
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
	if err := cluster.CreateCatalog(t.Context()); err != nil && !errors.Is(err, errs.Exists) {
		t.Fatal(err)
	}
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

// An earlier release's record does not show whether the node's directory is a copy, so neither history may be chosen.
func TestACopyOfAnEarlierReleasesClusterWaitsIfTheOriginalHasGoneOn(t *testing.T) {
	t.Parallel()
	cluster, original, copied := copyCluster(t)
	stop := runNodes(t, cluster, filepath.Join(original, "data"))
	addUserAfter(t, cluster, 2)
	stop()

	cluster.Dir = filepath.Join(copied, "cluster")
	editRecords(t, cluster, func(record map[string]any) { delete(record, "data_dirs") })
	stop = runNodes(t, cluster, filepath.Join(copied, "data"))
	admin, err := client.Open(cluster.Dir)
	if err != nil {
		t.Fatal(err)
	}
	defer admin.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second) // a recovery takes about two
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if users, err := admin.Users(ctx); err == nil {
			t.Fatalf("it serves, with %d users", len(users))
		}
	}
	stop()

	editRecords(t, cluster, func(record map[string]any) {
		delete(record["data_dirs"].(map[string]any), filepath.Join(original, "data"))
	})
	runNodes(t, cluster, filepath.Join(copied, "data"))
	addUserAfter(t, cluster, 2)
}

// editRecords changes each node's disks.json.
func editRecords(t *testing.T, cluster *config.Cluster, edit func(record map[string]any)) {
	for id := range cluster.Nodes {
		path, record := filepath.Join(cluster.NodeDir(id), "disks.json"), map[string]any{}
		text, err := os.ReadFile(path)
		if err := errors.Join(err, json.Unmarshal(text, &record)); err != nil {
			t.Fatal(err)
		}
		edit(record)
		text, err = json.Marshal(record)
		if err := errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
}
