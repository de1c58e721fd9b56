// Package node makes one process of a cluster out of the other packages, and
// gives it its HTTP API.
//
// A node starts in three steps. It first answers only the calls on which the
// catalog depends. Once it has joined, and so has an up-to-date view of the
// cluster, it serves administration. Once its gate is open, it serves everything.
package node

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/clock"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/job/service"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/store"
)

// Config says how to run a node on this machine.
type Config struct {
	*config.NodeDir
	// Listen may differ from the address at which others reach the node.
	Listen config.Address
	// DataDir is where the catalog goes, and the segments unless there are
	// SegmentDirs, one on each disk. Empty means the node's directory.
	DataDir     string
	SegmentDirs []string
	// Rack names what the node may fail together with, if anything.
	Rack string
	// Memory is the budget, in bytes.
	Memory int64
	// Cores is how many tasks compute at once.
	Cores int
	// RepairAfter is how long a node may be down before its copies are rebuilt.
	RepairAfter time.Duration
	// Tick is the pace of all work in the background, or 0 for the usual one. Tests shorten it.
	Tick time.Duration
	Env  Env

	disks *config.Disks // set by Run
}

// services is a node that has joined its cluster.
type services struct {
	Config
	host     *host.Host
	members  *member.View
	peers    *rpc.Peers
	clock    *clock.Clock
	users    *user.Registry
	store    *store.Store
	monitor  *load.Monitor
	jobs     *service.Service
	metrics  *metrics
	routes   *http.ServeMux
	readRoom *spool.Budget
	shares   priority.Shares
	gate     chan struct{} // closed once the gate is open
}

// node is what exists from the start of the process.
type node struct {
	Config
	listener net.Listener
	host     *host.Host
	joined   atomic.Pointer[services]
}

// Run runs a node until ctx ends, or it cannot go on.
func Run(ctx context.Context, c Config) error {
	lock, err := config.Lock(c.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	bySettings := rpc.NewPeers(c.ID, c.Identity, func(node int) string { return string(c.Nodes[node].Address) }).Over(c.Env.Dial)
	defer bySettings.Close()
	witnesses, err := c.refuseClone(ctx, bySettings, c.drawWitnesses(firstWitnesses))
	if err != nil {
		return err
	}
	if c.disks, err = c.findDisks(); err != nil {
		return err
	}
	if c.DataDir != "" {
		lock, err := config.Lock(c.Under(c.DataDir))
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	listener, err := c.Env.listen(string(c.Listen))
	if err != nil {
		return errs.Unavailable.Errorf("%w: free the port, or give the node another with `chirpdb cluster replace`", err)
	}
	defer listener.Close()
	n := &node{Config: c, listener: listener}
	if n.host, err = openHost(c); err != nil {
		return err
	}
	slog.Info("starting", "listen", c.Listen, "kernels", fft.Kernels(), "cores", c.Cores, "memory", c.Memory)

	early := http.NewServeMux()
	n.host.Routes(early)
	clock.Routes(early, time.Now)
	early.Handle("POST "+config.StatusPath, rpc.JSON(n.serveStatus))
	early.Handle("POST "+config.CreatePath, rpc.JSON(n.serveCreate))
	early.Handle("POST "+processPath, rpc.JSON(serveProcess))
	early.Handle("/", rpc.SameOrigin(c.Identity, http.HandlerFunc(n.serveJoined)))

	// The port outlives the rest, since a recovery of the catalog may need this node until it has left.
	open, closePort := context.WithCancel(context.WithoutCancel(ctx))
	group, working := errgroup.WithContext(ctx)
	group.Go(func() error { return rpc.Serve(open, listener, c.Identity, c.Env.intercept(early)) })
	group.Go(func() error {
		defer closePort()
		defer n.host.Close()
		return n.work(working)
	})
	group.Go(func() error { return n.host.AwaitRefusal(working) })
	group.Go(func() error { return c.leaveIfClone(working, bySettings, witnesses) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	slog.Info("stopped")
	return nil
}

func openHost(c Config) (*host.Host, error) {
	config := c.hostConfig()
	err := c.IfFresh(func() error {
		// The settings may have been copied again, over a node that has run. If its catalog
		// is only out of sight, a new one would take every stored file for rubbish.
		if _, err := os.Stat(config.Dir); c.disks.Used() || !errors.Is(err, os.ErrNotExist) {
			return nil
		}
		return host.Init(config.Dir)
	})
	if err == nil {
		err = c.disks.Place(c.Self().Segments)
	}
	if err != nil {
		return nil, err
	}
	return host.Open(c.hostConfig()) // which now has the new segments
}

func addrsOf(a config.Address) member.Addrs {
	return member.Addrs{Addr: string(a), CatalogAddr: a.Catalog(), SQLAddr: a.SQL()}
}

// work joins the cluster, and runs the node's services until ctx ends.
func (n *node) work(ctx context.Context) (err error) {
	group, ctx := errgroup.WithContext(ctx)
	s := &services{Config: n.Config, host: n.host, routes: http.NewServeMux(), gate: make(chan struct{})}
	cat := n.host.Catalog()
	if s.members, err = n.host.Join(ctx); err != nil {
		return err
	}
	if err := n.ShutOutEarlierReleases(); err != nil { // a full disk must not keep the node down, and its segments are marked too
		slog.Warn("the node's settings could not be marked as this release's", "error", err)
	}
	s.peers = rpc.NewPeers(n.ID, n.Identity, s.members.Addr)
	n.host.Advise(s.peers)
	defer s.peers.Close()
	if err := s.peers.LendToHousemates(n.listener); err != nil {
		slog.Warn("transfers to other nodes on this machine will be slower", "error", err)
	}
	s.clock = clock.New(time.Now, s.peers, s.members)
	n.host.UseClock(s.clock.Now)
	_, _, _ = s.clock.Bounds(ctx) // sets the clock before it stamps anything; if no node answers, Run tries again
	err = member.Persist(ctx, "reading the users", func() (err error) {
		s.users, err = user.New(ctx, cat, n.FirstUser)
		return err
	})
	if err != nil {
		return err
	}
	if err := s.registerDisks(ctx); err != nil {
		return err
	}
	n.host.AddHomes(n.hostConfig())
	jobs := func(ctx context.Context) iter.Seq2[api.Job, error] { return s.jobs.All(ctx) }
	s.store = store.New(store.Config{Cluster: s.Cluster, Clock: s.clock, Jobs: jobs, Config: replica.Config{
		Node: n.ID, Dirs: n.disks.Dirs, Duplicates: n.disks.Duplicates, Missing: n.disks.Missing, CatalogHome: n.host.Home, Disk: n.Env.Disk, Scratch: n.Env.Scratch,
		Catalog: cat, Members: s.members, Peers: s.peers, Buffers: n.buffers(), Pace: n.Tick, RepairAfter: n.RepairAfter,
		Spared: func() []int { return s.jobs.Spared() },
	}})
	s.users.Signals = s.store
	s.clock.Heed(s.reachable)
	disks := n.disks.Paths()
	s.readRoom = spool.NewBudget(n.buffers(), disks, s.store.Files.Spill)
	s.monitor = load.NewMonitor(load.Config{Node: n.ID, Dirs: disks, Cores: n.Cores, Kernels: fft.Kernels(), Machine: n.Env.Machine, DisksBusy: s.store.Files.Busy, DisksKept: s.store.Files.KeptRoom, Heads: s.store.Files.Heads})
	picture := load.NewPicture(s.monitor, s.peers)
	picture.Heed(s.members.Health)
	picture.Through(n.host.Relay)
	s.jobs = service.New(service.Config{
		Catalog: cat, Members: s.members, Peers: s.peers, Clock: s.clock, Store: s.store, Monitor: s.monitor, Picture: picture,
		Seats: func() []int { return n.host.Roster().Nodes() }, Memory: n.jobMemory(), SpillDirs: disks, Scratch: s.store.Files.Spill,
	})
	// With nothing to migrate, the node does not say that it serves until it serves everything.
	if n.host.JoinedMigrated() {
		if err := s.openGate(ctx); err != nil {
			return err
		}
	}
	s.metrics = newMetrics(s)

	s.store.Routes(s.routes)
	picture.Routes(s.routes)
	s.jobs.Routes(s.routes)
	s.routes.Handle("POST "+config.RenewPath, rpc.JSON(s.renewUser))
	s.routes.Handle("POST "+witnessPath, rpc.JSON(s.witness))
	s.routes.Handle("POST "+surveyPath, rpc.JSON((&surveyor{take: s.takeSurvey}).latest))
	s.publicRoutes()

	// Each of these runs until ctx ends, and ends the node if it fails.
	for _, run := range []func(context.Context) error{s.clock.Run, s.monitor.Run, s.openSQL(), s.openCheckup(), s.keepConnected, s.keepPagesWarm, s.leaveIfRemoved, s.leaveIfRestored} {
		group.Go(func() error { return run(ctx) })
	}
	group.Go(func() error {
		if err := s.openGate(ctx); err != nil {
			return err
		}
		group.Go(func() error { return s.store.Run(ctx) })
		return s.jobs.Run(ctx)
	})
	n.joined.Store(s)
	slog.Info("serving", "address", n.Self().Address, "segments", n.disks.Dirs)
	<-ctx.Done()
	n.joined.Store(nil)
	return group.Wait()
}

func (s *services) leaveIfRemoved(ctx context.Context) error {
	for ctx.Err() == nil {
		changed := s.members.Changed()
		if s.members.Node(s.ID).State == member.Removed {
			return errs.Conflict.Errorf("node %d has been removed from the cluster: its directories may be deleted", s.ID)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (n *node) serveJoined(w http.ResponseWriter, r *http.Request) {
	if s := n.joined.Load(); s != nil {
		s.routes.ServeHTTP(w, r)
		return
	}
	why := cmp.Or(n.host.Trouble(), errors.New("a majority of its members must be up"))
	httperr.Write(w, errs.Unavailable.Errorf("node %d is stopping, or is waiting for the catalog: %v", n.ID, why)) //nolint:errorlint // its kind is not this error's
}

func (c Config) status() api.NodeStatus {
	return api.NodeStatus{Release: api.Release, Kernels: fft.Kernels(), Cores: c.Cores, Memory: c.Memory}
}

func (s *services) reachable(node int) bool {
	return s.store.Files.Reachable(s.store.Files.Roster(), node)
}

func (s *services) status() api.NodeStatus {
	status := s.Config.status()
	status.Serving, status.Upgrading, status.Segments = true, s.gateIsShut(), s.store.Files.Segments()
	status.Catalog = s.host.Member()
	busy := s.monitor.Report()
	status.NodeLoad = api.NodeLoad{Tasks: busy.Tasks, MemoryUsed: busy.MemoryUsed, CPUShare: busy.CPU, DiskShare: busy.Disk, NetworkShare: busy.Network}
	for _, other := range s.members.Nodes() {
		if s.members.Live(other.ID) && s.reachable(other.ID) {
			status.Sees++
		}
	}
	return status
}

func (n *node) serveStatus(context.Context, struct{}) (api.NodeStatus, error) {
	if s := n.joined.Load(); s != nil {
		return s.status(), nil
	}
	status := n.status()
	status.LoadingCatalog = n.host.Loading()
	if why := n.host.Trouble(); why != nil {
		status.Waiting = why.Error()
	}
	return status, nil
}
