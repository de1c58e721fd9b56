package main

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/gate"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	// mostSources bounds the simulation's own time. A task that needs more tiles fetches their bytes from a sample of them.
	mostSources = 48
	// jitter is the standard deviation of the logarithm of a task's arithmetic.
	jitter = 0.15
	// These are package tile's. A holder is slow after slowAfter seconds. Up to mostMerged tasks share a request to one, of up to fullRequest bytes.
	slowAfter, mostMerged, fullRequest = 1, 4, 1 << 20
	// These are package replica's. A task on many channels reads a sliver of every piece, and those on one node share requests.
	maxSliver, sliversTogether = 64 << 10, 32
)

// task is an order on its worker. Its steps are the methods below, in order.
type task struct {
	*driver
	activity
	call       *call
	node       int
	order      worker.Order
	outcome    worker.Outcome
	tiles      []holding
	slot, seat gate.Ticket[func()] // at the gates of the slots and of the cores
	stopped    bool
	// doing is the part of the outcome's Spent that has been growing since some time.
	doing *float64
	since float64
	// wanting says that it has a core or waits for one.
	wanting bool
}

// holding is what a task takes from one node, in some parts.
type holding struct {
	node, parts int
	bytes       float64
}

func addHolding(all []holding, node int, bytes float64) []holding {
	at := slices.IndexFunc(all, func(h holding) bool { return h.node == node })
	if at < 0 {
		at, all = len(all), append(all, holding{node: node})
	}
	all[at].parts, all[at].bytes = all[at].parts+1, all[at].bytes+bytes
	return all
}

func (d *driver) newTask(c *call, order worker.Order) *task {
	t := &task{driver: d, activity: activity{due: secondsOf(order.Due)}, call: c, node: c.Node, order: order, doing: new(float64)}
	t.outcome.Report.Task, t.slot.Memory, t.slot.Due, t.seat.Due = order.Task, t.stage().Memory, order.Due, order.Due
	t.findTiles()
	return t
}

func (t *task) machine() *machine  { return t.machines[t.node] }
func (t *task) stage() *flow.Stage { return &t.stages[t.order.Task.Stage] }

func (t *task) findTiles() {
	st, needs, count := t.stage(), t.tileNeeds(t.order.Task), 0
	for _, need := range needs {
		count += need.To - need.From
	}
	bytes := float64(st.FetchBytes) / float64(st.Tasks)
	for _, step := range []int{-1, 1} { // a neighbour on this node has fetched their overlap
		if node, ok := t.fetchedOn[flow.Task{Stage: t.order.Task.Stage, Index: t.order.Task.Index + step}]; ok && node == t.node {
			bytes -= st.Overlap * float64(st.FetchBytes) / float64(st.Tasks)
		}
	}
	if st.Overlap > 0 {
		t.fetchedOn[t.order.Task] = t.node
	}
	for _, need := range needs {
		n := need.To - need.From
		picks, offset := min(n, mostSources), t.random.Float64()
		for k := range picks {
			node := t.core.HolderFor(flow.Task{Stage: need.Stage, Index: need.From + int((float64(k)+offset)*float64(n)/float64(picks))}, t.node)
			t.tiles = addHolding(t.tiles, node, bytes*float64(n)/float64(count*picks))
		}
	}
}

func (t *task) begin() {
	if t.order.Spare && t.machine().slots.Refuses(dateOf(t.now), &t.slot) {
		t.outcome.Error = errs.From(errs.Overloaded.Errorf("too busy for a spare attempt"))
		t.end()
		return
	}
	t.enter(&t.machine().slots, &t.slot, func() {
		t.wantCore(false)
		reads := t.input.piecesOf(t.program.Reads(t.order.Task)...)
		if t.turnTo(&t.outcome.Spent.Fetching); len(reads) > 0 {
			t.turnTo(&t.outcome.Spent.Reading)
		}
		t.fillCaches(reads, t.takeIn)
	})
}

func (t *task) takeIn(reads []pieceRead) {
	var patience *activity
	arrived := func() {
		if patience != nil {
			t.cancel(patience)
		}
		t.compute()
	}
	if slices.ContainsFunc(t.tiles, func(h holding) bool { return h.node != t.node }) {
		patience = t.after(slowAfter, t.complain)
	}
	t.transfer(&t.activity, arrived, func(c charge) {
		for _, tiles := range t.tiles {
			if t.machines[tiles.node].down {
				t.outcome.Error, t.outcome.Holder = errs.From(errs.Unavailable.Errorf("node %d is down", tiles.node)), &tiles.node
				return
			}
		}
		var slivers []holding // which share requests
		for _, read := range reads {
			from := read.home
			if from < 0 || t.machines[from].down {
				from = t.holder(t.input.pieces[read.piece].Nodes, t.node, t.order.Avoid)
			}
			if read.bytes > maxSliver {
				t.read(c, from, t.node, read.bytes, 1)
			} else {
				slivers = addHolding(slivers, from, read.bytes)
			}
			if from == t.node {
				t.outcome.OnDisk += duration(read.bytes / usual.Read / t.machine().disk.speed)
			}
		}
		for _, h := range slivers {
			t.read(c, h.node, t.node, h.bytes, math.Ceil(float64(h.parts)/sliversTogether))
		}
		for _, tiles := range t.tiles {
			requests := 1.0
			if len(t.tiles) > mostMerged { // they then wait their turns, and merge
				requests = min(1, max(1.0/mostMerged, tiles.bytes/fullRequest))
			}
			t.send(c, tiles.node, t.node, tiles.bytes, requests)
		}
	})
}

// complain tells the driver of the holders that the task still awaits, if most have answered.
func (t *task) complain() {
	late := slices.DeleteFunc(slices.Clone(t.tiles), func(h holding) bool { return h.node == t.node || !t.machines[h.node].owes(&t.activity) })
	for _, h := range late {
		if len(late) <= max(1, len(t.tiles)/5) {
			t.post(dispatch.Complained{Task: t.order.Task, Node: t.node, Holder: h.node})
		}
	}
}

// taskSeconds returns a usual core's time for a task, with the writing of its own copy.
func taskSeconds(st *flow.Stage) float64 {
	return (arithmetic(st) + load.FileShare(usual)*stored(st)/usual.Handle) / float64(st.Tasks)
}

func (t *task) compute() {
	if t.outcome.Error != nil {
		t.end()
		return
	}
	m, spent := t.machine(), &t.outcome.Spent
	t.enter(&m.cores, &t.seat, func() {
		seconds := taskSeconds(t.stage()) * math.Exp(jitter*t.random.NormFloat64()-jitter*jitter/2)
		t.turnTo(&spent.Preempted)
		t.computing = true
		t.ask(&t.activity, &m.cpu, seconds)
		t.computing = false
		t.await(func() {
			t.turnTo(&spent.Storing)
			spent.Computing = min(seconds, spent.Preempted)
			spent.Preempted -= spent.Computing
			t.wantCore(false)
			t.leave(&m.cores, &t.seat)
			if t.stage().Digests {
				t.keepDigest()
			}
			t.store()
		})
	})
}

func (t *task) store() {
	st := t.stage()
	bytes := stored(st) / float64(st.Tasks)
	t.transfer(&t.activity, t.end, func(c charge) {
		if bytes == 0 {
			return
		}
		c(&t.machine().disk, bytes/usual.Write)
		t.outcome.OnDisk += duration(bytes / usual.Write / t.machine().disk.speed)
		nodes := []int{t.node}
		if !st.Twins {
			nodes = append(nodes, t.sendCopy(c, t.node, bytes, t.order.Avoid))
		}
		t.outcome.Report.Stored = []worker.Stored{{Piece: replica.Piece{Size: int64(bytes), Copies: copiesOn(nodes...)}}}
	})
}

func (t *task) end() {
	t.turnTo(new(float64))
	t.stop()
	t.call.taskEnded()
}

// stop ends the task at whichever step it is.
func (t *task) stop() {
	t.stopped = true
	t.wantCore(false)
	t.cancel(&t.activity)
	t.leave(&t.machine().cores, &t.seat)
	t.leave(&t.machine().slots, &t.slot)
}

// enter calls then once the task is through a door. It wants a core meanwhile.
func (t *task) enter(d *door, ticket *gate.Ticket[func()], then func()) {
	t.turnTo(&t.outcome.Spent.Queued)
	t.wantCore(true)
	ticket.Holder = then
	d.Enter(ticket)
	t.admit(d)
}

func (t *task) leave(d *door, ticket *gate.Ticket[func()]) {
	d.Leave(ticket)
	t.admit(d)
}

func (t *task) admit(d *door) {
	now := dateOf(t.now)
	for ticket := d.Admit(now); ticket != nil; ticket = d.Admit(now) {
		ticket.Holder()
	}
}

// turnTo notes what the task spends its time on from now on.
func (t *task) turnTo(next *float64) {
	*t.doing += t.now - t.since
	t.doing, t.since = next, t.now
}

// wantCore notes that the task begins or ceases to want a core.
func (t *task) wantCore(wanting bool) {
	if wanting {
		t.outcome.OnCore -= t.demands[t.node].Change(dateOf(t.now), 1)
	} else if t.wanting {
		t.outcome.OnCore += t.demands[t.node].Change(dateOf(t.now), -1)
	}
	t.wanting = wanting
}
