package node_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// smallDisk always has smallRoom free.
type smallDisk struct{ segment.Disk }

const smallRoom = 100 << 20

func (smallDisk) Space() (free, total int64, err error) { return smallRoom, smallRoom, nil }

// The three disks have 300 MiB, of which results may take 249.
func TestAJobThatNeedsTheRoomKeptForTheCatalogIsRefused(t *testing.T) {
	t.Parallel()
	cluster := must(config.InitLocal(t.TempDir(), 3, 1, clustertest.ReservePorts(t, 3*config.PortsPerNode), config.Local{}))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for id := range cluster.Nodes {
		dir := must(config.OpenNode(cluster.NodeDir(id)))
		c := node.Config{NodeDir: dir, Listen: dir.Self().Address, Memory: 1 << 30, Cores: 1, RepairAfter: time.Minute}
		c.Env.Disk = func(dir string) segment.Disk { return smallDisk{segment.Dir(dir)} }
		c.Env.Machine = load.Idle{ID: uint64(id + 1), Cores: 1, Free: smallRoom}
		running.Go(func() {
			if err := node.Run(t.Context(), c); err != nil {
				t.Error(err)
			}
		})
	}
	admin, _ := awaitUsers(t, cluster)
	const samples = 1 << 20
	meta := client.Meta{Kind: client.Voltage, Coding: client.ComplexInt8, Samples: samples, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 16, Rate: 16e6}
	must(admin.Ingest(t.Context(), "x", client.FromBytes(meta, make([]byte, 2*samples)), client.IngestOptions{}))
	request := client.JobRequest{Args: client.Args{Op: client.Dedisperse}, Input: "x"}
	for dm := range 30 { // two copies of each take 12 MiB
		request.DMs = append(request.DMs, float64(dm+1)/100)
	}
	// The nodes' first reports are from before they have looked at their disks.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		_, err := admin.Submit(t.Context(), request)
		if errors.Is(err, errs.Overloaded) && strings.Contains(err.Error(), "has 249 MiB free") {
			break
		} else if err == nil || time.Now().After(deadline) {
			t.Fatalf("a job that needs 360 MiB got %v", err)
		}
	}
	request.DMs = request.DMs[:23]
	if _, err := admin.Submit(t.Context(), request); !errors.Is(err, errs.Overloaded) {
		t.Errorf("one that needs 280 MiB got %v", err)
	}
	request.DMs = request.DMs[:19]
	must(admin.Run(t.Context(), request, nil))
}
