package plan

import (
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// Overheads that do not grow with bytes. They are what limits a job's width
// and its number of tasks.
const (
	jobSeconds     = 20e-3    // to plan, queue and commit
	stageSeconds   = 2e-3     // a barrier, and the first round trips after it
	enlistSeconds  = 100e-6   // of the driver, for each node in each stage
	handOutSeconds = 60e-6    // of the driver, for each task
	taskSeconds    = 200e-6   // of a worker's core, for each task
	requestBytes   = 16 << 10 // what a request costs the wire, as if it were bytes
	tilePass       = 2 << 10  // what a tile costs a core at each end, as if it were bytes through a socket
	fileSeconds    = 0.5e-3   // of a disk, for each copy of a task's rows
	syncSeconds    = 3e-3     // until the last file of a stage is durable

	// overtaken is what a much longer job still takes of a node, in transfers
	// and in tasks that have begun.
	overtaken = 0.3

	// secondAttempt bounds the wait for a slow node's last task, in typical
	// tasks: by then another node has done it again.
	secondAttempt = 2
)

// layoutPlan is one way to run some stages.
type layoutPlan struct {
	stages []flow.Stage
	nodes  []int // best first
	input  *layout
	dealt  bool // equal shares, whatever the nodes' speeds
	// kept holds the bytes that each node keeps of each stage that is over.
	// Pricing starts at stage len(kept).
	kept [][]float64
}

// outlook is a way in which the picture may be wrong. The zero value is that
// it is right, and that no other job runs.
type outlook struct {
	lasts    float64 // if set, share nodes with other jobs as a job this long would
	hogs     bool    // a tenth of the plan's nodes get up to triple load
	slowWire bool    // the wire is a fifth slower than was learnt
	oneWay   bool    // a link that hardly receives sends twice as fast, as where bytes cost processor time
}

// priced is the outcome of a layoutPlan under one outlook.
type priced struct {
	Cost
	stages   []Stage
	work     float64 // node-seconds of each node's scarcest resource
	overflow bool    // some node would run out of disk
}

// pricer holds working memory, by node, that is reused from plan to plan.
type pricer struct {
	*cluster
	active                []int // the plan's nodes, and all that hold its data
	seen                  []bool
	slowCore, slowWire    []float64
	cores, alone          []float64
	busyCore, busyDisk    []float64
	share, held, diskUsed []float64
	keepers               [][]float64 // by stage: the fraction of its tiles on each node
	poolLoad              []float64
	oneWay                bool
}

func newPricer(c *cluster) *pricer {
	floats := func() []float64 { return make([]float64, len(c.nodes)) }
	return &pricer{
		cluster: c, seen: make([]bool, len(c.nodes)), poolLoad: make([]float64, len(c.pools)),
		slowCore: floats(), slowWire: floats(), cores: floats(), alone: floats(),
		busyCore: floats(), busyDisk: floats(), share: floats(), held: floats(), diskUsed: floats(),
	}
}

func (p *pricer) price(plan *layoutPlan, o outlook) priced {
	p.prepare(plan, o)
	out := priced{stages: make([]Stage, 0, len(plan.stages))}
	for s := len(plan.kept); s < len(plan.stages); s++ {
		stage, work := p.stage(plan, s)
		if last := len(out.stages) - 1; last >= 0 && streams(plan.stages, s-1) {
			stage.Predicted.Seconds -= overlap(&out.stages[last], &stage)
		}
		out.stages = append(out.stages, stage)
		out.Add(stage.Predicted)
		out.work += work
	}
	for _, i := range plan.nodes {
		out.overflow = out.overflow || p.diskUsed[i] > p.nodes[i].disk
	}
	return out
}

func (p *pricer) prepare(plan *layoutPlan, o outlook) {
	for len(p.keepers) < len(plan.stages) {
		p.keepers = append(p.keepers, make([]float64, len(p.nodes)))
	}
	clear(p.seen)
	p.oneWay = o.oneWay
	p.active = p.active[:0]
	enlist := func(i int) {
		if p.seen[i] {
			return
		}
		p.seen[i], p.active = true, append(p.active, i)
		p.held[i], p.diskUsed[i], p.slowCore[i] = 0, 0, 1
		if o.lasts > 0 {
			p.slowCore[i] = p.nodes[i].crowd(o.lasts, overtaken)
		}
		if p.slowWire[i] = p.slowCore[i]; o.slowWire {
			p.slowWire[i] *= 1.25
		}
	}
	for k, i := range plan.nodes {
		if enlist(i); o.hogs && k%10 == 0 {
			p.slowCore[i] *= 1 + 2*p.nodes[i].doubt
		}
	}
	for _, i := range plan.input.holders {
		enlist(i)
	}
	for s, kept := range plan.kept {
		total := 0.0
		for i, bytes := range kept {
			if bytes > 0 {
				enlist(i) // its report already counts these tiles as memory used
				total += bytes
			}
		}
		for i, bytes := range kept {
			p.keepers[s][i] = bytes / greater(total, 1)
		}
	}
}

// judged is a plan with its expected and worst plausible outcomes.
type judged struct {
	layoutPlan
	priced
	worst float64
	// luck is the time saved if the few holders of the input send faster than was
	// learnt. A plan with just enough nodes to keep up with them has none.
	luck float64
}

// stake is the time by which plans are compared.
func (j *judged) stake() float64 { return j.worst - j.luck/2 }

// judge prices a plan as the picture stands, and then as it may well be.
func (p *pricer) judge(plan layoutPlan) judged {
	j := judged{layoutPlan: plan, priced: p.price(&plan, outlook{})}
	var o outlook
	if p.busy > 0 {
		o.lasts = j.Seconds
		alone := j.priced
		j.priced = p.price(&plan, o)
		j.work = alone.work
		for s := range j.priced.stages {
			c := &j.priced.stages[s].Predicted
			c.Queue = max(0, c.Seconds-alone.stages[s].Predicted.Seconds)
			j.Queue += c.Queue
		}
	}
	if 2*len(plan.input.holders) <= len(p.nodes) {
		j.luck = max(0, j.Seconds-p.price(&plan, outlook{lasts: o.lasts, oneWay: true}).Seconds)
	}
	o.hogs, o.slowWire = true, true
	j.worst = max(j.Seconds, p.price(&plan, o).Seconds)
	return j
}
