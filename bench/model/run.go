package main

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

const (
	orderSeconds = 0.2e-3 // of a core of the driver's node
	roundTrip    = 2e-3
	// mostSources bounds the simulation's own time. A task that needs more tiles fetches their bytes from a sample of them.
	mostSources = 48
	// jitter is the standard deviation of the logarithm of a task's arithmetic.
	jitter = 0.15
)

// run is an attempt on its worker. Its steps are the methods below, in order.
type run struct {
	*driver
	*schedule.Attempt
	activity
	tiles    []holding
	admitted func() // what to do once it is through a gate
	storedOn []int
	stopped  bool
	// wanting says that it has a core or waits for one, and since is its want's share when that began.
	wanting bool
	since   float64
}

// holding is the bytes of tiles that a run fetches from one node.
type holding struct {
	node  int
	bytes float64
}

func (r *run) machine() *machine { return r.machines[r.Node] }

func (r *run) order() {
	r.findTiles()
	r.ask(&r.activity, &r.machines[r.driver.node].cpu, orderSeconds)
	r.ask(&r.activity, &r.delay, roundTrip)
	r.await(func() {
		if slots := &r.machine().slots; r.Spare && slots.busy() {
			r.answer(r, false)
		} else {
			r.wantCore(true)
			slots.enter(r, func() {
				r.wantCore(false)
				r.fillCaches(piecesOf(r.program.Reads(r.Task)...), r.takeIn)
			})
		}
	})
}

func (r *run) findTiles() {
	st, needs, count := &r.stages[r.Stage], r.tileNeeds(r.Task), 0
	for _, need := range needs {
		count += need.To - need.From
	}
	for _, need := range needs {
		n := need.To - need.From
		picks, offset := min(n, mostSources), r.random.Float64()
		for k := range picks {
			node := r.schedule.HolderFor(flow.Task{Stage: need.Stage, Index: need.From + int((float64(k)+offset)*float64(n)/float64(picks))}, r.Node)
			at := slices.IndexFunc(r.tiles, func(h holding) bool { return h.node == node })
			if at < 0 {
				at, r.tiles = len(r.tiles), append(r.tiles, holding{node: node})
			}
			r.tiles[at].bytes += float64(st.FetchBytes) / float64(st.Tasks) * float64(n) / float64(count*picks)
		}
	}
}

func (r *run) takeIn(reads []pieceRead) {
	r.transfer(&r.activity, r.compute, func(c charge) {
		for _, read := range reads {
			from, cached := r.home(read.piece)
			if !cached {
				from = r.holder(read.piece, r.Node, r.Avoid)
			}
			if r.read(c, from, r.Node, read.bytes); from == r.Node {
				r.OnDisk += duration(read.bytes / usual.Read / r.machine().disk.speed)
			}
		}
		for _, tiles := range r.tiles {
			r.send(c, tiles.node, r.Node, tiles.bytes)
		}
	})
}

// taskSeconds returns a usual core's time for a task, with the writing of its own copy.
func taskSeconds(st *flow.Stage) float64 {
	return (arithmetic(st) + load.FileShare(usual)*stored(st)/usual.Handle) / float64(st.Tasks)
}

func (r *run) compute() {
	m := r.machine()
	r.wantCore(true)
	m.cores.enter(r, func() {
		r.computing = true
		r.ask(&r.activity, &m.cpu, taskSeconds(&r.stages[r.Stage])*math.Exp(jitter*r.random.NormFloat64()-jitter*jitter/2))
		r.computing = false
		r.await(func() {
			r.wantCore(false)
			m.cores.leave(r)
			r.store()
		})
	})
}

func (r *run) store() {
	st := &r.stages[r.Stage]
	bytes := stored(st) / float64(st.Tasks)
	r.transfer(&r.activity, r.reply, func(c charge) {
		if bytes == 0 {
			return
		}
		c(&r.machine().disk, bytes/usual.Write)
		r.OnDisk += duration(bytes / usual.Write / r.machine().disk.speed)
		if r.storedOn = []int{r.Node}; !st.Twins {
			r.storedOn = append(r.storedOn, r.sendCopy(c, r.Node, bytes))
		}
	})
}

func (r *run) reply() {
	r.machine().slots.leave(r)
	r.answer(r, true)
}

// stop ends the run at whichever step it is.
func (r *run) stop() {
	r.stopped = true
	r.wantCore(false)
	r.cancel(&r.activity)
	r.machine().cores.leave(r)
	r.machine().slots.leave(r)
}
