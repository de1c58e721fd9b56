package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/gate"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

// leastTurn is the least seconds of a turn of the loop, so that it takes events in batches.
const leastTurn = 0.5e-3

// driver connects a dispatch.Run to simulated workers, as package service does to real ones.
// Its loop takes in the events that are waiting, spends the time that this took, and then sends the orders.
type driver struct {
	*job
	node      int
	core      *dispatch.Run
	calls     map[*dispatch.Call]*call
	unsent    []*call
	timeline  []client.Span
	finished  map[flow.Task]bool
	ranOn     map[int][]flow.Task  // by node, without duplicates, whose loss nobody makes up for
	fetchedOn map[flow.Task]int    // the node of each task whose fetches overlap its neighbours'
	demands   map[int]*gate.Demand // by node, for its cores

	events         []dispatch.Event
	asleep         *activity // nil while the loop is busy
	turned, ticked float64
}

func newDriver(j *job) *driver {
	d := &driver{
		job: j, node: j.desk, ticked: j.now, fetchedOn: map[flow.Task]int{},
		calls: map[*dispatch.Call]*call{}, finished: map[flow.Task]bool{}, ranOn: map[int][]flow.Task{}, demands: map[int]*gate.Demand{},
	}
	if j.Traffic == nil {
		d.node = j.choice.Nodes[j.random.IntN(len(j.choice.Nodes))]
	}
	counted := &j.result.Counted
	config := dispatch.Config{
		Self: d.node, Plan: j.choice, Cluster: j.world, History: new(dispatch.History), Seed: j.Seed,
		Due: j.admitted.Due, Size: j.admitted.Size,
		Apart: func(a, b int) bool { return a != b && (j.Racks == 0 || j.racks[a] != j.racks[b]) },
		Graph: schedule.Graph{
			Stages: j.stages, Racks: j.racks, Rows: j.rows,
			Needs: func(t flow.Task) []flow.Need { counted.Lookups++; return j.program.Needs(t) },
			Near:  func(t flow.Task) []int { counted.Lookups++; return j.near(t) },
		},
	}
	for _, pair := range j.sources {
		config.Holders = append(config.Holders, pair[:]...)
	}
	slices.Sort(config.Holders)
	config.Holders = slices.Compact(config.Holders)
	for _, node := range config.Holders {
		config.Graph.Holders = append(config.Graph.Holders, j.choice.Worker(node, cores, false))
	}
	d.core, d.asleep = dispatch.New(config), d.after(0, d.turn)
	return d
}

func (d *driver) time() time.Duration { return duration(d.now - d.submitted) }

// post hands an event to the loop.
func (d *driver) post(event dispatch.Event) {
	if d.events = append(d.events, event); len(d.events) == 1 && d.asleep != nil {
		d.cancel(d.asleep)
		d.sleep()
	}
}

func (d *driver) sleep() {
	until := d.ticked + dispatch.TickEvery.Seconds()
	if len(d.events) > 0 {
		until = d.turned + leastTurn
	}
	d.asleep = d.after(until-d.now, d.turn)
}

func (d *driver) turn() {
	events := d.events
	d.events, d.asleep, d.turned = nil, nil, d.now
	if len(events) == 0 || d.now >= d.ticked+dispatch.TickEvery.Seconds() {
		d.ticked, events = d.now, append(events, dispatch.Tick{})
	}
	for _, event := range append(events, dispatch.Turn{}) {
		d.feed(event)
	}
	switch d.core.State() {
	case dispatch.Done:
		d.commit()
	case dispatch.Failed:
		d.err = fmt.Errorf("a job's run failed: %w", d.core.Err())
	default:
		d.result.Counted.Looks += len(d.choice.Nodes)
		owed := d.result.Counted.loopSeconds() - d.result.Thinking
		d.result.Thinking += owed
		d.think(owed, func() {
			for _, c := range d.unsent {
				c.send()
			}
			d.unsent = nil
			d.sleep()
		})
	}
}

// feed gives the core an event, and then any answer that takes no time.
func (d *driver) feed(event dispatch.Event) {
	for event != nil {
		stop := stopwatch(&d.result.Real.Loop)
		commands := d.core.Step(d.time(), event)
		stop()
		event = nil
		for _, command := range commands {
			if answer := d.do(command); answer != nil {
				event = answer
			}
		}
	}
}

func (d *driver) do(command dispatch.Command) (answer dispatch.Event) {
	switch c := command.(type) {
	case dispatch.Join:
		d.join(c.Node)
	case dispatch.Adopt:
		return dispatch.Adopted{}
	case *dispatch.Call:
		d.calls[c] = d.newCall(c)
		d.unsent = append(d.unsent, d.calls[c])
	case dispatch.HangUp:
		d.calls[c.Call].hangUp()
		delete(d.calls, c.Call)
	case dispatch.Retire:
		d.retire(c)
	case dispatch.Solve:
		d.solve(c.Snapshot)
	case dispatch.Copy:
		d.copyPieces(c.Pieces)
	case dispatch.BackUp:
		d.backUp(c)
	case dispatch.Report:
		d.admitted.Report(c.Progress)
		if d.now-d.lent >= admit.LendEvery.Seconds() || !d.admitted.HasLoan() {
			d.lend()
		}
		advice := dispatch.Advised{Loan: d.admitted.TakeLoan(), SlowDisks: d.choice.SlowDisks}
		d.after(roundTrip, func() { d.post(advice) })
	}
	return nil
}

// solve balances a snapshot beside the loop.
func (d *driver) solve(snapshot *schedule.Snapshot) {
	stop := stopwatch(&d.result.Real.Solving)
	snapshot.Solve()
	stop()
	d.think(stepSeconds*float64(snapshot.Steps())/usual.Compute, func() { d.post(dispatch.Solved{Snapshot: snapshot}) })
}

// think spends some seconds of one core of the driver's node.
func (d *driver) think(seconds float64, then func()) {
	a := new(activity)
	d.ask(a, &d.machines[d.node].cpu, seconds)
	a.await(then)
}

// retire enters an attempt in the timeline.
func (d *driver) retire(c dispatch.Retire) {
	a := c.Attempt
	span := client.Span{Node: a.Node, Stage: a.Stage, Task: a.Index, Start: a.Start.Seconds(), End: d.time().Seconds(), Wasted: c.Outcome == nil}
	if !span.Wasted {
		span.Spent = c.Outcome.Spent
	}
	if d.timeline = append(d.timeline, span); span.Wasted || a.Duplicate {
		return
	}
	if d.finished[a.Task] && !a.Remake {
		d.result.Redone += d.share(a.Stage)
	}
	d.finished[a.Task], d.ranOn[a.Node] = true, append(d.ranOn[a.Node], a.Task)
}

func (d *driver) commit() {
	d.result.Seconds, d.result.Timeline = d.now-d.submitted+overhead, d.timeline
	d.result.Tail = bench.Tail(client.Job{Nodes: len(d.choice.Nodes), Seconds: d.result.Seconds}, d.timeline)
	d.admitted.Report(admit.Progress{Nodes: d.core.Nodes(), Work: map[int]float64{}})
	d.after(overhead, func() { d.end(d.job) })
}
