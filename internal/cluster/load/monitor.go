package load

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// tick is how often an idle node reads the kernel's counters, and so the
	// longest span that a report averages over.
	tick = time.Second
	// window is the shortest such span. The kernel counts in 10 ms steps.
	window = 200 * time.Millisecond
	// glance is how long confirm watches the link.
	glance = 3 * time.Millisecond
	// workSpan is the age at which work has lost 63% of its weight in Report.Worked.
	workSpan = 5 * time.Minute
)

// Config describes the node to watch.
type Config struct {
	Node int
	Dirs []string // the segments' directories
	// Cores is how many tasks the node computes at once, or 0 for GOMAXPROCS.
	Cores   int
	Kernels string // see Report
	// Machine is where readings come from. Nil means this one.
	Machine Machine
	// DisksBusy, if set, gives how long each segment has had reads or writes under way.
	DisksBusy func() map[int]time.Duration
	// Heads, if set, gives Report.Heads.
	Heads func() Heads
	// DisksKept, if set, gives how much of the disks' free space results may not take, and how much of the rest would be freed for them.
	DisksKept func() (kept, reclaimable int64)
}

// Transfer is a kind of work that moves bytes.
type Transfer int

// The transfers from which rates are learnt.
const (
	Fetch Transfer = iota // tiles or rows from another node
	Send                  // tiles to another node
	Read                  // rows from this node's own disks
	Store                 // result rows, counted once, to both their copies
	Write                 // one copy of them, to this node's own disks; it may be part of a Store
	transfers
)

// Monitor watches one node. Its methods are safe for concurrent use.
type Monitor struct {
	config  Config
	machine uint64
	warn    sync.Once
	disks   *disks

	reading sync.Mutex // held while the kernel is read, which tasks must not wait for
	last    counters

	mu        sync.Mutex
	report    Report
	made      time.Time
	usage     func() Usage
	meters    [transfers]meter
	speeds    speeds
	link      peak // bytes a second
	distances distances
	carrier   carrier
	totals    totals   // of work and starved only
	history   []totals // at each tick

	efforts    []effort // of the recent spans
	throughput throughput

	cpu, disk, network lasting
}

// NewMonitor returns a monitor, which should then be Run.
func NewMonitor(c Config) *Monitor {
	c.Machine = cmp.Or[Machine](c.Machine, kernel{})
	m := &Monitor{
		config: c, machine: c.Machine.id(), usage: func() Usage { return Usage{} },
		speeds: newSpeeds(), disks: newDisks(c.Dirs, c.Machine),
		report: Report{Node: c.Node, Kernels: c.Kernels, CPU: 1, Disk: 1, Network: 1},
	}
	m.refresh()
	return m
}

// SetUsage names the source of each report's Usage.
func (m *Monitor) SetUsage(usage func() Usage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.usage = usage
}

// Cores returns how many tasks the node computes at once.
func (m *Monitor) Cores() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.report.Cores
}

// Usage returns that part of a report, for which the kernel need not be read.
func (m *Monitor) Usage() Usage {
	m.mu.Lock()
	usage := m.usage
	m.mu.Unlock()
	return usage()
}

// Run keeps the monitor's readings recent until ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		m.keepTotals()
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			m.refresh()
		}
	}
}

// Report returns the node's state.
func (m *Monitor) Report() Report {
	m.refresh()
	m.mu.Lock()
	r, usage := m.report, m.usage
	r.Age, r.Rates, r.Reached = time.Since(m.made).Seconds(), m.rates(), m.link.value()
	r.Far, r.FarRate = m.distances.report()
	r.Stages = make(map[string]float64, len(m.speeds.stages))
	for name, stage := range m.speeds.stages {
		r.Stages[name] = stage.value()
	}
	m.mu.Unlock()
	if r.Usage = usage(); r.Heads.Count > 0 {
		r.Rates.Read, r.Rates.Write = r.Heads.Rate, r.Heads.Rate
	}
	return r
}

// confirm looks whether a busy link still is. A job often follows its own
// ingest, and unlike the other counters a link's are exact over a moment.
func (m *Monitor) confirm() {
	if m.Report().Network > 0.9 {
		return
	}
	from := counters{at: monotonic.Now()}
	err := m.config.Machine.readLink(&from)
	time.Sleep(glance)
	if to := (counters{at: monotonic.Now()}); err == nil && m.config.Machine.readLink(&to) == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.report.Network = m.network.share(to.at, m.linkShare(linkRate(&from, &to)), false)
	}
}

func (m *Monitor) linkShare(traffic float64) float64 {
	return 1 / (1 + traffic/max(m.link.value(), cmp.Or(m.rates().Wire, Prior().Wire)))
}

// Observe learns from a finished task. model is its part of its stage's
// Seconds, and took is the processor time of its arithmetic.
func (m *Monitor) Observe(stage string, model float64, took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.speeds.task(stage, model, took.Seconds())
	m.report.Worked += took.Seconds()
}

// Begin marks the start of a transfer. Call end exactly once, with the bytes
// that were moved.
func (m *Monitor) Begin(t Transfer) (end func(bytes int64)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	began := monotonic.Now()
	m.meters[t].begin(began)
	return func(bytes int64) {
		m.mu.Lock()
		defer m.mu.Unlock()
		share := 1.0
		if t == Read || t == Store || t == Write {
			share = m.report.Disk
		}
		m.meters[t].end(began, monotonic.Now(), bytes, share)
		m.speeds.transfer(t, float64(bytes))
	}
}

func (m *Monitor) rates() Rates {
	// A storing node writes about as many of the others' second copies as first
	// copies of its own. That rate includes the wire, which a Write does not.
	stored, fetched, written := 2*m.meters[Store].rate(), m.meters[Fetch].rate(), m.meters[Write].rate()
	if written == 0 && fetched > 0 && 2*stored >= fetched { // the writes were too small to time, and the link explains the rest
		written = Prior().Write
	}
	handle, carried := m.speeds.handling()
	return Rates{
		Compute: m.speeds.compute.value(),
		Handle:  handle,
		Carried: carried,
		Wire:    fetched,
		Read:    m.meters[Read].rate(),
		Write:   max(stored, written),
	}
}

// refresh reads the kernel's counters, unless that was done within the window.
func (m *Monitor) refresh() {
	m.reading.Lock()
	defer m.reading.Unlock()
	from := m.last
	if time.Since(from.at) < window {
		return
	}
	m.disks.refresh(diskTimeout)
	devices, pools := m.disks.total()
	var free, kept, reclaimable int64
	for _, bytes := range pools {
		free += bytes
	}
	if m.config.DisksKept != nil {
		kept, reclaimable = m.config.DisksKept()
	}
	var heads Heads
	if m.config.Heads != nil {
		heads = m.config.Heads()
	}
	now, err := m.config.Machine.readCounters(devices)
	if err != nil {
		m.warn.Do(func() { slog.Warn("some of this machine's load is hidden from the planner", "error", err) })
	}
	m.last = now

	working := m.Usage().Enlisted > 0.75*now.at.Sub(from.at).Seconds()

	m.mu.Lock()
	defer m.mu.Unlock()
	r := &m.report
	m.made, r.DiskFree, r.DiskReclaimable, r.Disks = now.at, max(0, free-kept)+reclaimable, reclaimable, pools
	r.Heads = heads
	r.PoolCores = cmp.Or(len(now.allowed), runtime.NumCPU())
	r.Cores = min(cmp.Or(m.config.Cores, runtime.GOMAXPROCS(0)), r.PoolCores)
	r.Machine, r.Pool = m.machine, xxh3.HashString(fmt.Sprint(m.machine, now.allowed))
	if !from.at.IsZero() {
		m.learn(&from, &now, working)
	}
}

// learn takes in a span. working says that the node was in a job for most of it.
func (m *Monitor) learn(from, to *counters, working bool) {
	link := linkRate(from, to)
	moving := m.meters[Fetch].active+m.meters[Send].active+m.meters[Store].active > 0
	if link > quietLink {
		m.link.add(link)
	}
	m.noteEffort(from, to)
	r := &m.report
	carrying := m.carrier.cost(to.at.Sub(from.at).Seconds(), to.received-from.received+to.sent-from.sent, foreignCPU(from, to))
	cpu, threads := cpuShare(from, to, r.Cores, carrying)
	believed := m.cpu.share(to.at, cpu, working)
	if believed == cpu || believed != r.CPU { // the two must be of one span
		r.CPU, r.Threads = believed, threads
	}
	r.Disk, r.Network = diskShare(from, to), m.linkShare(link)
	if m.speeds.handled > 0 || moving {
		r.Network = 1 // the traffic is that of jobs, which the planner counts as queue
	}
	r.Disk, r.Network = m.disk.share(to.at, r.Disk, working), m.network.share(to.at, r.Network, working)
	r.Worked *= math.Exp(-to.at.Sub(from.at).Seconds() / workSpan.Seconds())
	m.distances.closeSpan(to.at.Sub(from.at).Seconds())
	m.speeds.closeSpan(from, to, carrying)
}
