package service

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/clock"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/store"
)

var alice = api.Caller{Name: "alice"}

// testCluster is some nodes in one process, with one signal called "raw".
type testCluster struct {
	t       *testing.T
	members *membertest.Cluster
	links   []*rpctest.Node
	nodes   []*Service
	stops   []context.CancelFunc
	dirs    []string
	input   flowtest.Signal
	// diskDelays slow each node's disk.
	diskDelays []atomic.Int64
	// disksFailed has each node's disk count as failed.
	disksFailed []atomic.Bool
	// disksFull has every disk refuse new files.
	disksFull atomic.Bool
	// intercept, if set, stands between the wire and a node's job and storage handlers.
	intercept atomic.Pointer[interceptor]
}

type interceptor func(node int, w http.ResponseWriter, r *http.Request, next http.Handler)

// newCluster takes how far the first nodes' clocks are out, if any are.
func newCluster(t *testing.T, nodes int, memory int64, skews ...time.Duration) *testCluster {
	return newClusterOn(t, make([]load.Config, nodes), memory, skews...)
}

// newClusterOn has a node for each machine, of which the zero value is this one or, on virtual time, an idle one.
func newClusterOn(t *testing.T, machines []load.Config, memory int64, skews ...time.Duration) *testCluster {
	return newClusterUnder(t.Context(), t, machines, memory, skews...)
}

// newClusterUnder runs the nodes and their drivers under a context.
func newClusterUnder(ctx context.Context, t *testing.T, machines []load.Config, memory int64, skews ...time.Duration) *testCluster {
	nodes := len(machines)
	skews = append(skews, make([]time.Duration, nodes)...)
	c := &testCluster{t: t, members: membertest.New(t, nodes, 1), links: rpctest.New(t, nodes), diskDelays: make([]atomic.Int64, nodes), disksFailed: make([]atomic.Bool, nodes)}
	var running sync.WaitGroup
	for id, link := range c.links {
		dir := t.TempDir()
		wall := func() time.Time { return time.Now().Add(skews[id]) }
		agreed := clock.New(wall, link.Peers, c.members.Views[id])
		clock.Routes(link.Mux, wall)
		store := store.New(store.Config{Clock: agreed, Config: replica.Config{
			Node: id, Dirs: map[int]string{id: dir}, Catalog: c.members.Catalogs[id], Members: c.members.Views[id], Peers: link.Peers,
			Disk: func(dir string) segment.Disk {
				return fillingDisk{slowDisk{failingDisk{segment.Dir(dir), &c.disksFailed[id]}, &c.diskDelays[id]}, &c.disksFull}
			},
		}})
		machine := machines[id]
		if machine.Machine == nil && memnet.Of(t) != nil { // the kernel's counters follow the wall clock
			machine.Cores = cmp.Or(machine.Cores, 4)
			machine.Machine = load.Idle{Cores: machine.Cores, Free: 1 << 40}
		}
		monitor := load.NewMonitor(load.Config{Node: id, Dirs: []string{dir}, Cores: machine.Cores, Machine: machine.Machine, DisksBusy: store.Files.Busy})
		picture := load.NewPicture(monitor, link.Peers)
		s := New(Config{
			Catalog: c.members.Catalogs[id], Members: c.members.Views[id], Peers: link.Peers, Store: store, Monitor: monitor, Picture: picture,
			Clock: agreed, Seats: func() []int { return nil }, Memory: memory, SpillDirs: []string{t.TempDir()},
		})
		s.life, s.end = context.WithCancel(context.WithoutCancel(ctx))
		jobs := http.NewServeMux()
		picture.Routes(jobs)
		store.Routes(jobs)
		s.Routes(jobs)
		link.Mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			if intercept := c.intercept.Load(); intercept != nil {
				(*intercept)(id, w, r, jobs)
			} else {
				jobs.ServeHTTP(w, r)
			}
		})
		ctx, stop := context.WithCancel(ctx)
		for _, run := range []func(context.Context) error{store.Run, monitor.Run, s.Run} {
			running.Go(func() { _ = run(ctx) })
		}
		c.nodes, c.stops, c.dirs = append(c.nodes, s), append(c.stops, stop), append(c.dirs, dir)
	}
	t.Cleanup(running.Wait)
	c.ingest()
	return c
}

func (c *testCluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) ingest() {
	meta := signal.Meta{
		Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 20, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 16, Rate: 16e6,
	}
	c.input = flowtest.Signal{Meta: meta, Data: make([]byte, 2*meta.Samples)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(c.input.Data)
	c.record("raw")
}

// record stores the input under a name.
func (c *testCluster) record(name string) {
	ctx, store, meta := c.t.Context(), c.nodes[0].Store, c.input.Meta
	in, err := store.BeginIngest(ctx, alice, api.IngestRequest{Name: name, Meta: meta, Source: "test"})
	c.must(err)
	for i, box := range c.input.Boxes(in.BatchSamples) {
		batch := api.Batch{Ref: in.Ref, Index: int64(i), Samples: box.Len()}
		c.must(store.PutBatch(ctx, alice, batch, bytes.NewReader(c.input.Data[2*box.From:2*box.To])))
	}
	_, err = store.CloseIngest(ctx, alice, api.CloseIngest{Ref: in.Ref, Samples: meta.Samples})
	c.must(err)
}

// request is a job with several tasks on every node.
func (c *testCluster) request() api.JobRequest {
	return api.JobRequest{
		Args:  recipe.Args{Op: recipe.Dedisperse, DMs: []float64{10}},
		Input: "raw", Into: "out", Method: "transpose", Width: len(c.nodes),
	}
}

// on has f see each call to a path that ends so, before the node does.
func (c *testCluster) on(suffix string, f interceptor) {
	var intercept interceptor = func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		if strings.HasSuffix(r.URL.Path, suffix) {
			f(node, w, r, next)
		} else {
			next.ServeHTTP(w, r)
		}
	}
	c.intercept.Store(&intercept)
}

// driving waits for a job to have a driver.
func (c *testCluster) driving(id string) (d *driver) {
	c.await("the job has a driver", func() bool {
		return slices.ContainsFunc(c.nodes, func(s *Service) bool { d = s.driverOf(id); return d != nil })
	})
	return d
}

func (c *testCluster) pathOf(file replica.Copy) string {
	return filepath.Join(c.dirs[file.Node], file.File.String())
}

func (c *testCluster) kill(node int) {
	c.stops[node]()
	c.links[node].Stop()
	c.members.Stop(node)
}

func (c *testCluster) wait(via int, id string) api.Job {
	job, err := c.nodes[via].Wait(c.t.Context(), id, 2*time.Minute)
	c.must(err)
	return job
}

// verified has the outcomes known to be right. Most tests end in the same one,
// and the reference is slow under the race detector.
var verified sync.Map

// verify requires that a job made the only version of "out", and rightly.
func (c *testCluster) verify(via int, job api.Job) {
	c.t.Helper()
	ctx := c.t.Context()
	if job.State != api.Done {
		c.t.Fatalf("the job is %s: %v", job.State, job.Error)
	}
	out, err := c.nodes[via].Store.Open(ctx, "out")
	c.must(err)
	defer out.Close()
	if out.Version != 1 || job.Version != 1 {
		c.t.Errorf("the job made version %d, and the latest is %d", job.Version, out.Version)
	}
	all := out.Range(0, out.Samples)
	values := make([]byte, out.BoxBytes(all))
	c.must(out.Read(ctx, all, values))
	outcome := fmt.Sprint(job.Request.Args, c.input.Meta, sha256.Sum256(c.input.Data), sha256.Sum256(values))
	if _, ok := verified.Load(outcome); ok {
		return
	}
	recipe, err := recipe.Resolve(job.Request.Args, c.input.Meta, nil)
	c.must(err)
	report, err := reference.Verify(ctx, recipe, 0, c.input.Read, nil, out.Read)
	c.must(err)
	c.must(report.Err())
	verified.Store(outcome, true)
}
