package plan

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

const (
	// trustSeconds is the age at which a report has lost 63% of its weight to
	// the cluster's typical load.
	trustSeconds = 30
	// leastShare keeps one bad reading from making a node look dead.
	leastShare = 0.02
)

// node is a report made ready for pricing. Costs are seconds a unit, under the
// load that is believed.
type node struct {
	id       int
	cores    float64
	slots    float64 // how many tasks it runs at once
	pool     int     // index into cluster.pools, or -1
	compute  float64 // core-seconds for one second of a stage's model
	handle   float64 // core-seconds a byte
	diskPass float64 // a byte through a file, over one through a socket
	wire     float64
	read     float64
	write    float64
	seeks    float64 // for each file that it writes
	spared   bool    // see Spared
	mirror   float64 // its fraction of a result's second copies

	budget, disk float64 // bytes of memory, and of free disk
}

// cluster is the nodes that are up. Everywhere in this package a node is an
// index into nodes; only requests and choices hold ids.
type cluster struct {
	nodes []node
	index map[int]int
	pools []float64 // processors in each set that several nodes share

	oneMachine bool
	// trunk is the bytes a second between two rooms, or 0 if there is only one. across
	// is the part of all traffic that takes it, in each direction.
	trunk, across float64

	// seeks is that of a usual node, and overhead is the seconds that any job takes beside its stages.
	seeks, overhead float64

	slowDisks []int // ids
	typical   load.Rates
	effort    map[string]float64 // see medianRates
}

// withoutSiblings returns the reports with the load that the nodes of a pool put
// on each other taken out. It is the load of jobs, which counts as queue, and is
// gone the moment that they end.
func withoutSiblings(reports []load.Report) []load.Report {
	threads := map[uint64]float64{}
	for i := range reports {
		threads[reports[i].Pool] += reports[i].Threads
	}
	reports = slices.Clone(reports)
	best := map[uint64]float64{}
	for i := range reports {
		p := &reports[i]
		if siblings := threads[p.Pool] - p.Threads; p.Pool != 0 && siblings > 0 && p.CPU > 0 {
			all := float64(max(1, p.PoolCores))
			p.CPU = all / max(all, all/p.CPU-siblings)
		}
		best[p.Pool] = max(best[p.Pool], p.CPU)
	}
	// Reports cover different spans, so some siblings' load is left in most of them.
	for i := range reports {
		if p := &reports[i]; p.Pool != 0 {
			p.CPU = best[p.Pool]
		}
	}
	return reports
}

func newCluster(r Request) *cluster {
	r.Nodes = withoutSiblings(r.Nodes)
	c := &cluster{nodes: make([]node, len(r.Nodes)), index: make(map[int]int, len(r.Nodes))}
	share := func(of func(*load.Report) float64) func(*load.Report, float64) float64 {
		typical := median(r.Nodes, of)
		return func(p *load.Report, trust float64) float64 {
			return min(1, max(leastShare, trust*of(p)+(1-trust)*typical))
		}
	}
	medians, effort := medianRates(r.Nodes)
	c.typical, c.effort = medians, effort
	c.typical.Wire = usualLink(r.Nodes, medians.Wire)
	cpuShare := share(func(p *load.Report) float64 { return p.CPU })
	diskShare := share(func(p *load.Report) float64 { return p.Disk })
	wireShare := share(func(p *load.Report) float64 { return p.Network })

	c.oneMachine = onOneMachine(r.Nodes)
	for i := range r.Nodes {
		p, n := &r.Nodes[i], &c.nodes[i]
		trust := math.Exp(-p.Age / trustSeconds)
		cpu, disk := cpuShare(p, trust), diskShare(p, trust)
		n.id, n.cores, c.index[p.Node] = p.Node, float64(max(1, p.Cores)), i
		n.slots = float64(schedule.Slots(int(n.cores)))
		rates := believedRates(p, medians, c.typical.Wire)
		n.compute, n.handle = 1/(rates.Compute*cpu), 1/(rates.Handle*cpu)
		n.diskPass = load.FileShare(c.typical)
		n.read, n.write = 1/(rates.Read*disk), 1/(rates.Write*disk)
		n.seeks = seeksOf(p)
		n.budget, n.disk = float64(p.MemoryBudget), float64(p.DiskFree)
		if !c.oneMachine {
			n.wire = 1 / (rates.Wire * wireShare(p, trust))
		}
	}
	c.seeks = median(r.Nodes, seeksOf)
	c.overhead = jobSeconds + commitSyncs*median(r.Nodes, func(p *load.Report) float64 { return p.Heads.Sync })
	c.findPools(r.Nodes)
	c.findRooms(r.Nodes)
	c.spare(r)
	c.findSlowDisks()
	return c
}

func seeksOf(p *load.Report) float64 {
	if p.Heads.Count == 0 {
		return 0
	}
	return fileSeeks / float64(p.Heads.Count)
}

// onOneMachine reports whether several nodes share one machine, and there is no other.
func onOneMachine(reports []load.Report) (one bool) {
	machines := map[uint64]int{}
	for i := range reports {
		machines[reports[i].Machine]++
	}
	// Nodes that have yet to report are taken to be where the others are.
	delete(machines, 0)
	for _, nodes := range machines {
		one = len(machines) == 1 && nodes > 1
	}
	return one
}

// SlowDisks returns Choice.SlowDisks as it is for any job that is planned now.
func SlowDisks(nodes []load.Report, spared []int) []int {
	return newCluster(Request{Nodes: nodes, Spared: spared}).slowDisks
}

// findSlowDisks keeps second copies from the nodes that would take them far
// more slowly than most, or spend half of their processors on them. Those
// are always under half of the cluster. Nor do spared nodes get any.
func (c *cluster) findSlowDisks() {
	cost := func(n *node) float64 { return max(n.write, n.wire/2, 2*(1+n.diskPass)*n.handle/n.cores) }
	limit := 1.8 * median(c.nodes, cost)
	for i := range c.nodes {
		if n := &c.nodes[i]; cost(n) > limit || n.spared {
			c.slowDisks = append(c.slowDisks, n.id)
		}
	}
	for i := range c.nodes {
		if n := &c.nodes[i]; cost(n) <= limit && !n.spared {
			n.mirror = 1 / float64(len(c.nodes)-len(c.slowDisks))
		}
	}
}

func (c *cluster) findPools(reports []load.Report) {
	first := map[uint64]int{}
	for i := range reports {
		p := &reports[i]
		c.nodes[i].pool = -1
		j, seen := first[p.Pool]
		if !seen || p.Pool == 0 {
			first[p.Pool] = i
			continue
		}
		if c.nodes[j].pool < 0 {
			c.nodes[j].pool = len(c.pools)
			c.pools = append(c.pools, float64(max(1, p.PoolCores)))
		}
		c.nodes[i].pool = c.nodes[j].pool
	}
}

func median[T any](items []T, of func(*T) float64) float64 {
	values := make([]float64, len(items))
	for i := range items {
		values[i] = of(&items[i])
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func (c *cluster) ids(nodes []int) []int {
	ids := make([]int, len(nodes))
	for k, i := range nodes {
		ids[k] = c.nodes[i].id
	}
	slices.Sort(ids)
	return ids
}
