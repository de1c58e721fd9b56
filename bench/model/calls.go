package main

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/gate"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	callSeconds = 0.2e-3 // of a core of the driver's node, at least
	roundTrip   = 2e-3
)

// call is a dispatch.Call on its way to a worker, there, or on its way back.
type call struct {
	*dispatch.Call
	driver *driver
	activity
	tasks   []*task
	running int
}

func (d *driver) newCall(order *dispatch.Call) *call {
	c := &call{Call: order, driver: d, running: len(order.Attempts)}
	for _, o := range slices.Concat([]worker.Order{order.Order}, order.Order.With) {
		c.tasks = append(c.tasks, d.newTask(c, o))
	}
	return c
}

// reach has an activity wait for the time that it takes to call a node.
func (d *driver) reach(node int, a *activity, then func()) {
	d.ask(a, &d.machines[node].cpu, d.machines[node].request)
	d.ask(a, &d.machines[d.node].cpu, max(callSeconds, d.machines[d.node].request))
	d.ask(a, &d.delay, roundTrip)
	a.await(then)
}

func (c *call) send() {
	c.driver.reach(c.Node, &c.activity, func() {
		if c.driver.machines[c.Node].down {
			c.breakOff()
			return
		}
		for _, t := range c.tasks {
			t.begin()
		}
	})
}

// taskEnded answers the call once all its tasks have.
func (c *call) taskEnded() {
	if c.running--; c.running > 0 {
		return
	}
	answer := &dispatch.Answered{Call: c.Call, Outcome: c.tasks[0].outcome}
	for _, t := range c.tasks[1:] {
		answer.Outcome.With = append(answer.Outcome.With, t.outcome)
	}
	c.driver.post(answer)
}

// breakOff fails the call, since its worker is down.
func (c *call) breakOff() {
	c.hangUp()
	c.driver.post(&dispatch.Answered{Call: c.Call, Err: errs.Unavailable})
}

func (c *call) hangUp() {
	c.driver.cancel(&c.activity)
	for _, t := range c.tasks {
		t.stop()
	}
}

func (d *driver) join(node int) {
	d.demands[node] = &gate.Demand{Units: cores}
	d.reach(node, new(activity), func() {
		event := dispatch.Joined{Node: node, Reply: worker.Joined{Slots: schedule.Slots(cores), Memory: memoryBudget / 4, Load: d.machines[node].report, Held: d.recall(node), Kept: d.kept(node)}}
		if d.machines[node].down {
			event.Err = errs.Unavailable
		}
		d.post(event)
	})
}

// copyPieces gives each piece a second copy. A store knows the slow disks without being told.
func (d *driver) copyPieces(pieces []replica.Piece) {
	d.transfer(new(activity), func() { d.post(dispatch.Copied{Pieces: pieces}) }, func(c charge) {
		for i, piece := range pieces {
			from, bytes := piece.Copies[0].Node, float64(piece.Size)
			c.disk(d.machines[from], bytes, usual.Read)
			pieces[i].Copies = copiesOn(from, d.sendCopy(c, from, bytes, d.choice.SlowDisks))
		}
	})
}

func copiesOn(nodes ...int) (copies []replica.Copy) {
	for _, node := range nodes {
		copies = append(copies, replica.Copy{Site: replica.Site{Node: node}})
	}
	return copies
}

func (d *driver) backUp(b dispatch.BackUp) {
	holder := b.Order.Holder
	d.transfer(new(activity), func() { d.post(dispatch.BackedUp{Holder: holder}) }, func(c charge) {
		for _, report := range b.Order.Reports {
			st := &d.stages[report.Task.Stage]
			d.send(c, holder, b.Node, float64(st.KeepBytes)/float64(st.Tasks), 1)
		}
	})
}
