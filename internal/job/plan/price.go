package plan

import (
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// Overheads that do not grow with bytes. They are what limits a job's width
// and its number of tasks.
const (
	jobSeconds     = 23e-3    // to plan, queue, sync and commit
	stageSeconds   = 2e-3     // a barrier, and the first round trips after it
	enlistSeconds  = 100e-6   // of the driver, for each node in each stage
	handOutSeconds = 120e-6   // of the driver's core, for each task
	requestBytes   = 16 << 10 // what a request costs the wire, as if it were bytes
	tilePass       = 2 << 10  // what a tile costs a core at each end, as if it were bytes through a socket
	meetingBytes   = 1 << 20  // what a new connection costs a core at each end, in the same terms
	fileSeconds    = 0.5e-3   // of a disk, for each copy of a task's rows
	fileSeeks      = 16e-3    // more, if it spins: to the file, and back to what the head was doing
	commitSyncs    = 4        // that a job then waits for in turn: two for its rows, and two for its manifest

	// Each task, and each node that joins, costs the cluster so many more ends of requests than its stage counts: for its
	// driver, its tables, and the threads that it wakes. A lone job hides most of that in its waits, but others pay (journal/price-of-work.md).
	taskCalls, enlistCalls = 6, 64

	// familiar is how many others a node has recently worked with, and so has connections to.
	familiar = 64

	// secondAttempt bounds the wait for a slow node's last task, in typical
	// tasks: by then another node has done it again.
	secondAttempt = 2

	// speedScatter is the standard deviation of the logarithms of like cores' speeds, over a few tasks.
	speedScatter = 0.25
)

// layoutPlan is one way to run some stages.
type layoutPlan struct {
	stages []flow.Stage
	nodes  []int // best first
	input  *layout
	dealt  bool // equal shares, whatever the nodes' speeds
}

// width returns how many of the plan's nodes get tasks of a stage that is not AtData.
func (plan *layoutPlan) width(s int) int { return max(1, min(len(plan.nodes), plan.stages[s].Tasks)) }

// priced is a layoutPlan with its outcome.
type priced struct {
	layoutPlan
	Cost
	predicted []Stage
	// work is its node-seconds, by usage.joint, and serving the part of
	// that which falls on holders of the input that are not among the plan's nodes.
	work, serving float64
	overflow      bool // some node would run out of disk
}

// pricer holds working memory, by node, that is reused from plan to plan.
type pricer struct {
	*cluster
	active                         []int // the plan's nodes, and then the other holders of its input
	seen                           []bool
	burdens                        []burden
	work                           []usage
	cores, met, peers, near, spill []float64
	share, held, diskUsed          []float64
	keepers                        [][]float64 // by stage: the fraction of its tiles on each node
	poolCores                      []float64   // by pool: the cores of the stage's nodes in it
}

func newPricer(c *cluster) *pricer {
	floats := func() []float64 { return make([]float64, len(c.nodes)) }
	return &pricer{
		cluster: c, seen: make([]bool, len(c.nodes)), poolCores: make([]float64, len(c.pools)),
		burdens: make([]burden, len(c.nodes)), work: make([]usage, len(c.nodes)),
		cores: floats(), met: floats(), peers: floats(), near: floats(), spill: floats(), share: floats(), held: floats(), diskUsed: floats(),
	}
}

func (p *pricer) price(plan layoutPlan) priced {
	p.prepare(&plan)
	out := priced{layoutPlan: plan, predicted: make([]Stage, len(plan.stages))}
	for s := range plan.stages {
		stage := &out.predicted[s]
		if *stage = p.stage(&plan, s); streams(plan.stages, s-1) {
			stage.Predicted.Seconds -= overlap(&out.predicted[s-1], stage)
		}
		out.Add(stage.Predicted)
	}
	var work, serving usage
	for k, i := range p.active {
		if work = work.plus(1, p.work[i]); k >= len(plan.nodes) {
			serving = serving.plus(1, p.work[i])
		} else if p.diskUsed[i] > p.nodes[i].disk {
			out.overflow = true
		}
	}
	// Each byte of the wire is counted where it is sent.
	out.work = work.joint()
	out.serving = out.work * serving.joint() / (serving.joint() + work.plus(-1, serving).joint() + nothing)
	calls, first := enlistCalls*len(plan.nodes), &p.nodes[plan.nodes[0]]
	for s := range plan.stages {
		calls += taskCalls * plan.stages[s].Tasks
	}
	out.work += float64(calls) * load.RequestPass * first.handle / first.cores
	// All nodes share a trunk, so a second of it is a second of each.
	out.work = max(out.work, p.crossing(float64(out.WireBytes))*float64(len(p.nodes)))
	return out
}

func (p *pricer) prepare(plan *layoutPlan) {
	for len(p.keepers) < len(plan.stages) {
		p.keepers = append(p.keepers, make([]float64, len(p.nodes)))
	}
	clear(p.seen)
	p.active = p.active[:0]
	for _, nodes := range [][]int{plan.nodes, plan.input.holders} {
		for _, i := range nodes {
			if !p.seen[i] {
				p.seen[i], p.active = true, append(p.active, i)
				p.held[i], p.diskUsed[i], p.work[i], p.met[i] = 0, 0, usage{}, 0
			}
		}
	}
}
