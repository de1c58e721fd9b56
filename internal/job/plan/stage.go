package plan

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// traffic is what a whole stage does, once its tasks are divided among the nodes.
type traffic struct {
	*flow.Stage
	input             *layout
	tasks, arithmetic float64
	fetch, read       float64
	// whole is layout.whole, and farRead the rows that tasks read from other nodes.
	whole, farRead float64
	// mirrored is the second copies that are sent, and computed the copies that
	// tasks write for themselves.
	mirrored, computed     float64
	tiles, requests, files float64
	from                   []float64 // by node: its fraction of the tiles that are fetched
	sources, workers       int
	// streamed says that its tiles come from neighbours along the signal.
	streamed bool
}

// ownRead is the rows that a node reads from its own disks, for its share of the tasks.
func (t *traffic) ownRead(i int, share float64) float64 {
	if t.Relay { // tasks are handed out with no regard to their rows
		return t.read * share * t.input.held[i]
	}
	return t.read * (t.whole*lesser(share, t.input.held[i]) + (1-t.whole)*share*t.input.held[i])
}

// peers is how many nodes one asks for rows or tiles, or is asked by.
func (t *traffic) peers(i int, share float64) (peers float64) {
	pieces, workers := float64(t.input.pieces)*t.farRead/t.input.bytes, float64(t.workers)
	peers = lesser(share*pieces, float64(len(t.input.holders))) + lesser(t.input.supply[i]*pieces, workers)
	if t.fetch > t.read && share > nothing {
		peers += float64(t.sources)
	}
	if t.fetch > t.read && t.from[i] > nothing && !t.streamed {
		peers += workers
	}
	return peers
}

func (p *pricer) traffic(plan *layoutPlan, s, workers int) traffic {
	st, in := &plan.stages[s], plan.input
	store := float64(st.StoreBytes)
	t := traffic{
		Stage: st, input: in, tasks: float64(max(1, st.Tasks)), arithmetic: p.arithmetic(st),
		fetch: float64(st.FetchBytes), read: float64(st.ReadBytes), whole: in.whole(st, workers),
		mirrored: float64(st.SentCopies()), computed: 2*store - float64(st.SentCopies()), from: p.share, workers: workers,
	}
	if workers < 2 {
		t.mirrored = store // twins on one node are copied all the same
	}
	if e := source(plan.stages, s); e >= 0 {
		t.from, t.tiles = p.keepers[e], t.tasks*float64(plan.stages[e].Tasks)
	}
	t.farRead = t.read
	for _, i := range p.active {
		t.farRead -= t.ownRead(i, p.share[i])
		if t.fetch > t.read && t.from[i] > nothing || t.fetch <= t.read && in.supply[i] > nothing {
			t.sources++
		}
	}
	t.requests, t.files = lesser(t.tiles, t.tasks*float64(t.sources)), min(t.tasks, store)
	if t.streamed = streams(plan.stages, s-1); t.streamed {
		// Only the tasks within reach of a stretch's ends ask others, and only those in reach.
		asked := lesser(float64(workers-1), st.Reach/stretchOf(st, 1/float64(workers)))
		t.sources, t.requests, t.tiles = min(t.sources, 1+2*int(math.Ceil(asked/2))), t.tasks*asked, t.tasks*asked
		return t
	}
	t.requests /= merged(t.tasks/float64(workers), t.fetch/(t.requests+1))
	return t
}

// merged is how many of a node's tasks share a request, when each needs so many
// bytes from one holder.
func merged(tasks, bytes float64) float64 {
	const most, fullRequest = 4, 1 << 20
	return max(1, min(most, tasks, fullRequest/(bytes+1)))
}

// burden is one node's part in a stage.
type burden struct {
	own, core   float64 // core-seconds: of its own tasks, and with what it does for others'
	disk, net   float64 // seconds
	served      float64 // the fraction of the tasks that it runs or sends to
	sent, spill float64 // bytes
}

// burden also enters what the node keeps, in memory and on disk, and how many others it has met.
func (p *pricer) burden(stages []flow.Stage, s int, t *traffic, i int) (b burden) {
	n, share := &p.nodes[i], p.share[i]
	near := share * t.from[i]
	if t.streamed {
		near = greater(near, lesser(share, t.from[i])*(1-farFraction(t.Reach, stretchOf(t.Stage, share))))
	}
	nearRead, sentRead := t.ownRead(i, share), t.farRead*t.input.supply[i]
	asked, answered := share-near, t.from[i]-near
	received := share*t.read - nearRead + asked*t.fetch + n.mirror*t.mirrored
	written := share*t.computed + n.mirror*t.mirrored
	b.sent = sentRead + answered*t.fetch + share*t.mirrored
	b.served = greater(share, greater(answered, sentRead/(t.read+1)))

	// Running tasks push out the oldest tiles, of whichever stage. Once a stream's
	// window is too large for the room, all of it passes through the disk.
	kept := heldFraction(stages, s, share, n.slots()) * float64(t.KeepBytes)
	room := greater(0, n.budget-lesser(lesser(share*t.tasks, n.slots())*float64(t.Memory), n.budget/2))
	b.spill = greater(0, p.held[i]+kept-room)
	p.held[i] += kept - b.spill
	if p.diskUsed[i] += written + b.spill; b.spill > 0 {
		b.spill += share*float64(t.KeepBytes) - kept
	}

	handled := received + load.DiskPass*(nearRead+written) + (asked+answered)*t.requests*load.RequestPass + (share+t.from[i])*t.tiles*tilePass
	if peers := t.peers(i, share); peers > p.met[i] {
		handled += (peers - p.met[i]) * greater(0, 1-familiar/float64(len(p.nodes))) * meetingBytes
		p.met[i] = peers
	}
	b.own = (share*t.arithmetic*n.compute + handled*n.handle + share*t.tasks*taskSeconds*n.chore)
	b.core = b.own + (b.sent+load.DiskPass*(sentRead+2*b.spill))*n.handle
	b.disk = ((nearRead+sentRead+b.spill)*n.read + (written+b.spill)*n.write + (share+n.mirror)*t.files*fileSeconds)
	b.net = (greater(received, b.sent) + greater(asked, answered)*t.requests*requestBytes) * n.wire
	return b
}

// stage prices one stage as its slowest node's scarcest resource, plus what
// cannot be overlapped with that.
func (p *pricer) stage(plan *layoutPlan, s int) (out Stage) {
	out = Stage{PlanStage: api.PlanStage{Stage: plan.stages[s]}}
	out.Nodes, out.Advice = p.divide(plan, s)
	t, workers := p.traffic(plan, s, out.Nodes), float64(out.Nodes)
	out.Sources = t.sources

	clear(p.poolLoad)
	var worst, wire, spilled, slowestTask, meanTask float64
	c := &out.Predicted
	for _, i := range p.active {
		b := p.burden(plan.stages, s, &t, i)
		if pool := p.nodes[i].pool; pool >= 0 {
			p.poolLoad[pool] += b.core
		}
		// A task's steps follow one another, so the lesser resources hide behind
		// the scarcest only as far as there are other tasks to overlap with.
		cpu := b.core / p.cores[i]
		most := greater(cpu, greater(b.disk, b.net))
		worst = greater(worst, most+(cpu+b.disk+b.net-most)/greater(1, b.served*t.tasks/p.cores[i]))
		if p.share[i] > nothing {
			task := (b.own + b.disk + b.net) / greater(1, p.share[i]*t.tasks)
			slowestTask, meanTask = greater(slowestTask, task), meanTask+task/workers
		}
		c.CPU, c.Disk, c.Network = greater(c.CPU, cpu), greater(c.Disk, b.disk), greater(c.Network, b.net)
		wire, spilled = wire+b.sent, spilled+b.spill
		p.work[i].add(usage{cpu, b.disk, b.sent * p.nodes[i].wire})
		p.keepers[s][i] = p.share[i]
	}
	for pool, core := range p.poolLoad {
		c.CPU = max(c.CPU, core/p.pools[pool])
	}

	// Whole tasks do not divide evenly: the stage ends about half a task after
	// the fluid finish, and lasts at least one.
	if !plan.dealt {
		slowestTask = min(slowestTask, secondAttempt*meanTask)
	}
	busy := max(worst, c.CPU)
	busy = max(busy+slowestTask/2*(1-1/t.tasks), slowestTask)
	c.Seconds = stageSeconds + workers*enlistSeconds + math.Hypot(busy, t.tasks*handOutSeconds)
	if out.StoreBytes > 0 {
		c.Seconds += syncSeconds
	}
	c.WireBytes, c.SpillBytes = int64(wire), int64(spilled)
	return out
}
