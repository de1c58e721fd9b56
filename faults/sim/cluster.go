package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// repairAfter is such that about half the outages outlast it.
const repairAfter = 6 * time.Second

// tick is the pace of the nodes' background work, as much faster than usual as repairAfter is shorter.
const tick = repairAfter / 30

// outside is the machine of the clients, which nothing cuts off. The others are numbered as their nodes are.
const outside = -1

// catalogPort is where each machine's member of the catalog listens.
var _, catalogPort, _ = net.SplitHostPort(config.Address(fmt.Sprint("host:", config.DefaultPort)).Catalog())

// cluster is the machines of one case. Their settings are real files, and all else is in memory.
type cluster struct {
	Case
	dir     *config.Cluster
	log     *history.Log
	network *memnet.Network
	raft    raft
	faults  *injector
	life    context.Context
	end     context.CancelFunc
	tasks   sync.WaitGroup
	// overhear, if set, is given each call to the catalog.
	overhear atomic.Pointer[func(s step, request any)]
	// count, if set, is given each dial, and each call of any kind.
	count atomic.Pointer[func(s step)]

	mu       sync.Mutex
	machines []*machine
	memory   int64 // the budget of a node that starts
	// syncTime is how long a disk takes to sync a file.
	syncTime time.Duration
	// twoOut has the times of the record at which two nodes were down or cut off together.
	twoOut  []time.Duration
	crashed bool // whether any process has been ended
}

// machine is what outlives a node's processes. The lock is the cluster's.
type machine struct {
	disk     *segmenttest.Disk // that of its one segment
	capacity atomic.Int64      // of that disk, or 0 for ample
	diskTime atomic.Int64      // added to each of its writes and syncs, if it is slow
	process  *process          // the latest
	// downs counts the reasons for which no process may run.
	downs int
	// leaving is set if the node is being removed, and so may end by itself.
	leaving bool
}

// process is one run of a node. Once its life has ended, nothing that it does has any effect.
type process struct {
	*cluster
	node     int
	identity *trust.Identity
	sockets  *memnet.Sockets
	handler  atomic.Pointer[http.Handler] // once it serves
	life     context.Context
	kill     context.CancelFunc
	// asked ends when the node is asked to stop.
	asked context.Context
	stop  context.CancelFunc
	ended chan struct{}
}

func newCluster(c Case, dir string, log *history.Log) (_ *cluster, err error) {
	k := &cluster{Case: c, memory: 64 << 20, log: log, network: memnet.New(c.Seed), raft: raft{groups: map[uint64]*group{}, logs: map[string]raftLog{}}}
	k.faults = &injector{cluster: k, random: rand.New(rand.NewPCG(c.Seed, c.hash())), first: make(chan struct{}), over: make(chan struct{}), counts: map[string]int{}, failing: map[string]time.Time{}}
	var hosts []string
	for n := range c.nodes() {
		hosts = append(hosts, memnet.HostOf(n))
	}
	if k.dir, err = config.Init(dir, hosts, 1, nil); err != nil {
		return nil, err
	}
	k.dir.Dial = k.network.Process(outside).Dial
	k.life, k.end = context.WithCancel(context.Background())
	k.tasks.Go(func() {
		for sleep.For(k.life, heartbeat) {
			k.raft.tick()
			k.countOut()
		}
	})
	for range c.nodes() {
		k.addMachine()
	}
	return k, nil
}

func (c *cluster) close() {
	c.down(false, c.running()...)
	c.end()
	c.faults.pending.Wait()
	c.tasks.Wait()
	time.Sleep(time.Minute) // for whatever waits on a timer
}

// addMachine starts the next node, which must have its directory.
func (c *cluster) addMachine() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machines = append(c.machines, &machine{disk: segmenttest.NewDisk()})
	c.boot(len(c.machines) - 1)
}

// all returns every node that there has been.
func (c *cluster) all() (nodes []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := range c.machines {
		nodes = append(nodes, n)
	}
	return nodes
}

// slowCopies has each file take several ticks to store, until undo is called, so that a little data is copied for as long as much would be.
func (c *cluster) slowCopies() (undo func()) {
	set := func(d time.Duration) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.syncTime = d
	}
	set(3 * tick)
	return func() { set(0) }
}

// running returns the nodes that are meant to be running.
func (c *cluster) running() (nodes []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for n, m := range c.machines {
		if m.downs == 0 {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (c *cluster) countOut() {
	in := slices.DeleteFunc(c.running(), c.network.IsCut)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.machines)-len(in) >= 2 {
		c.twoOut = append(c.twoOut, c.log.Now())
	}
}

// outages returns a Fault for each moment at which two nodes were out together.
func (c *cluster) outages() (faults []history.Op) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, at := range c.twoOut {
		faults = append(faults, history.Op{Kind: history.Fault, Call: at, Return: at, TwoOut: true})
	}
	return faults
}

// boot starts some nodes at one instant. It needs the lock.
// Each must wait for its last process, which holds locks on the node's real files, and may take a second to end.
func (c *cluster) boot(nodes ...int) {
	var last []*process
	for _, n := range nodes {
		if p := c.machines[n].process; p != nil {
			last = append(last, p)
		}
	}
	for _, n := range nodes {
		c.bootAfter(n, last)
	}
}

func (c *cluster) bootAfter(n int, last []*process) {
	p := &process{cluster: c, node: n, sockets: c.network.Process(n), ended: make(chan struct{})}
	p.life, p.kill = context.WithCancel(c.life)
	p.asked, p.stop = context.WithCancel(p.life)
	c.machines[n].process = p
	c.tasks.Go(func() {
		defer close(p.ended)
		for _, old := range last {
			<-old.ended
		}
		err := p.run()
		c.mu.Lock() // down closes a process's sockets a moment before it kills it
		asked := p.asked.Err() != nil
		c.mu.Unlock()
		switch {
		case asked:
		case strings.Contains(err.Error(), "start the node again"):
			c.interrupt(time.Second, false, n)
		case c.isLeaving(n):
			c.down(false, n)
		default:
			c.log.Miss(history.Finishes, "node %d ended by itself: %v", n, err)
			c.interrupt(time.Second, false, n)
		}
	})
}

func (p *process) config() (c node.Config, err error) {
	if c.NodeDir, err = config.OpenNode(p.dir.NodeDir(p.node)); err != nil {
		return c, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	c.Listen, c.Memory, c.Cores, c.RepairAfter, c.Tick = c.Self().Address, p.memory, 2, repairAfter, tick
	c.Rack = p.rackOf(p.node)
	if p.large > 0 {
		c.Listen, c.Tick = config.Address(fmt.Sprint(":", config.DefaultPort)), 0
	}
	return c, nil
}

func (p *process) run() error {
	c, err := p.config()
	if err != nil || p.asked.Err() != nil {
		return err
	}
	p.identity = c.Identity
	c.Env = p.Defect.In(node.Env{
		Dial: p.dial, Listen: p.listen, Intercept: p.intercept, Disk: p.openDisk, Scratch: p.scratch, Members: p,
		Machine: load.Idle{ID: uint64(p.node + 1), Cores: c.Cores, Free: 1 << 40},
	}, p.faults.isArmed)
	return node.Run(priority.Apart(p.asked), c)
}

// note counts a step.
func (c *cluster) note(s step) {
	if count := c.count.Load(); count != nil {
		(*count)(s)
	}
}

func (p *process) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := p.sockets.Dial(ctx, addr)
	if err == nil && p.count.Load() != nil {
		p.mu.Lock()
		callee := p.machines[memnet.MachineAt(addr)].process
		p.mu.Unlock()
		_, port, _ := net.SplitHostPort(addr) // it has been dialled
		p.note(step{name: "dial:" + port, caller: p.node, callee: callee})
	}
	return conn, err
}

// listen takes an address with no host for one on the node's own machine.
func (p *process) listen(addr string) (net.Listener, error) {
	if strings.HasPrefix(addr, ":") {
		addr = memnet.HostOf(p.node) + addr
	}
	return p.sockets.Listen(addr)
}

func (p *process) openDisk(string) segment.Disk {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() != nil {
		return segmenttest.NewDisk()
	}
	disk := p.machines[p.node].disk
	disk.Intercept(p.beforeDisk)
	return limited{disk, &p.machines[p.node].capacity}
}

// limited is a disk whose capacity can be set.
type limited struct {
	*segmenttest.Disk
	capacity *atomic.Int64
}

func (d limited) Space() (free, total int64, err error) {
	if capacity := d.capacity.Load(); capacity > 0 {
		return max(0, capacity-bytesOn(d.Disk)), 1, nil // so that no room is reserved
	}
	return d.Disk.Space()
}

func bytesOn(d *segmenttest.Disk) (bytes int64) {
	d = d.Clone()        // whose calls are no steps
	names, _ := d.List() // it never fails
	for _, name := range names {
		size, _ := d.Size(name) // it has just been listed
		bytes += size
	}
	return bytes
}

// leaveRoom lets a node's disk take only so many more bytes, or with 0 any number.
func (c *cluster) leaveRoom(n int, bytes int64) {
	if bytes > 0 {
		bytes += bytesOn(c.disk(n))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machines[n].capacity.Store(bytes)
}

// down ends some nodes' processes at once, and keeps them down until up is called. A machine that loses
// power falls silent, and loses what it had not synced. Otherwise its connections close, and its files stay.
func (c *cluster) down(power bool, nodes ...int) (up func()) {
	defer c.countOut() // they may be up again before the next heartbeat
	c.mu.Lock()
	defer c.mu.Unlock()
	var heals []func()
	for _, n := range nodes {
		m, keep := c.machines[n], (*segmenttest.Disk).Clone
		if power {
			heals, keep = append(heals, c.network.Cut(memnet.Cut{Machine: n})), (*segmenttest.Disk).Crashed
		}
		m.downs++
		c.crashed = true
		m.process.sockets.End()
		m.disk = keep(m.disk)
		m.process.kill()
	}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, heal := range heals {
			heal()
		}
		var ready []int
		for _, n := range nodes {
			if c.machines[n].downs--; c.machines[n].downs == 0 && c.life.Err() == nil {
				ready = append(ready, n)
			}
		}
		c.boot(ready...)
	}
}

// interrupt has some nodes down for a while.
func (c *cluster) interrupt(d time.Duration, power bool, nodes ...int) {
	up := c.down(power, nodes...)
	c.faults.pending.Go(func() {
		sleep.For(c.life, d)
		up()
	})
}

// restart has a node stop in good order, and be down for a while.
func (c *cluster) restart(d time.Duration, p *process) {
	p.stop()
	c.faults.pending.Go(func() {
		<-p.ended
		c.interrupt(d, false, p.node)
	})
}

// stopped returns the last process of a node that is down, once that has let go of its files.
func (c *cluster) stopped(n int) *process {
	c.mu.Lock()
	p := c.machines[n].process
	c.mu.Unlock()
	<-p.ended
	return p
}

func (c *cluster) disk(n int) *segmenttest.Disk {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machines[n].disk
}

// setDisk gives another disk to a node that is down.
func (c *cluster) setDisk(n int, disk *segmenttest.Disk) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machines[n].disk = disk
}

// files returns the names of the pieces and pages on a node's disk.
func (c *cluster) files(n int) []string {
	names, _ := c.disk(n).List() // it never fails
	return slices.DeleteFunc(names, func(name string) bool { return new(segment.Name).UnmarshalText([]byte(name)) != nil })
}

// wipeCatalog takes from a node that is down all that it has of the catalog.
func (c *cluster) wipeCatalog(n int) error {
	config, err := c.stopped(n).config()
	if err != nil {
		return err
	}
	return os.RemoveAll(config.CatalogDir(""))
}

func (c *cluster) isLeaving(n int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machines[n].leaving
}

func (c *cluster) setLeaving(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machines[n].leaving = true
}
