package node_test

import (
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// stuckDisk never answers its segment's probe.
type stuckDisk struct {
	segment.Disk
	until <-chan struct{}
}

func (d stuckDisk) Size(name string) (int64, error) { <-d.until; return d.Disk.Size(name) }

// crampedDisk has only the room that is kept for ingest.
type crampedDisk struct{ segment.Disk }

func (d crampedDisk) Space() (free, total int64, err error) { return 1<<30 + 16<<20, 1 << 40, nil }

func TestNoScratchFileIsMadeOnAHungDisk(t *testing.T) {
	t.Parallel()
	expectNoScratchFileOn(t, func(d segment.Disk) segment.Disk { return stuckDisk{d, t.Context().Done()} })
}

func TestSpillsAndSlowReadersLeaveTheRoomThatIsKeptForIngest(t *testing.T) {
	t.Parallel()
	expectNoScratchFileOn(t, func(d segment.Disk) segment.Disk { return crampedDisk{d} })
}

// Node 0 has a sound disk and a bad one. Each kind of work goes on until it has made so many files that it must have picked both.
func expectNoScratchFileOn(t *testing.T, spoil func(segment.Disk) segment.Disk) {
	cluster := must(config.InitLocal(t.TempDir(), 3, 2, clustertest.ReservePorts(t, 3*config.PortsPerNode), config.Local{}))
	isBad := func(dir string) bool {
		return filepath.Base(dir) == fmt.Sprint("segment-", cluster.Nodes[0].Segments[1])
	}
	var onSound, onBad atomic.Int64
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for id := range cluster.Nodes {
		dir := must(config.OpenNode(cluster.NodeDir(id)))
		c := node.Config{NodeDir: dir, Listen: dir.Self().Address, Memory: 4 << 20, Cores: 1, RepairAfter: time.Minute}
		if id == 0 {
			c.Env.Disk = func(dir string) segment.Disk {
				if isBad(dir) {
					return spoil(segment.Dir(dir))
				}
				return segment.Dir(dir)
			}
			c.Env.Scratch = func(dir string) (disk.ScratchFile, error) {
				if isBad(dir) {
					onBad.Add(1)
				} else {
					onSound.Add(1)
				}
				return disk.Scratch(nil).Create(dir)
			}
		}
		running.Go(func() {
			if err := node.Run(t.Context(), c); err != nil {
				t.Error(err)
			}
		})
	}
	admin, _ := awaitUsers(t, cluster)
	const samples = 8 << 20
	meta := client.Meta{Kind: client.Voltage, Coding: client.ComplexInt8, Samples: samples, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 16, Rate: 16e6}
	must(admin.Ingest(t.Context(), "x", client.FromBytes(meta, make([]byte, 2*samples)), client.IngestOptions{}))
	slow := newCaller(t, tlsOf(cluster.Dir), cluster.Nodes[0])

	for name, work := range map[string]func(*testing.T){
		"slow readers": func(t *testing.T) {
			reply := must(slow.Get("https://" + string(slow.address) + "/v1/samples?name=x")) //nolint:bodyclose // The cleanup does.
			t.Cleanup(func() { reply.Body.Close() })
		},
		"spills": func(t *testing.T) {
			must(admin.Run(t.Context(), client.JobRequest{Args: client.Args{Op: client.Dedisperse, DMs: []float64{10}}, Input: "x", Method: "transpose", Width: 3}, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSound.Store(0)
			onBad.Store(0)
			for began := time.Now(); onSound.Load()+onBad.Load() < 12; time.Sleep(100 * time.Millisecond) {
				if work(t); time.Since(began) > 2*time.Minute {
					t.Fatalf("it has made only %d files", onSound.Load())
				}
			}
			if onBad.Load() > 0 {
				t.Errorf("%d files were made on the bad disk", onBad.Load())
			}
		})
	}
}
