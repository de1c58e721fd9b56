package main

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

// These are seconds.
const (
	lookEvery   = 10e-3  // at the schedule, when nothing happens
	leastTurn   = 0.5e-3 // of the loop, so that it takes events in batches
	reportEvery = 0.4    // to the admitter
)

// driver stands for a run in package service, and makes all of the simulation's calls to the scheduler.
// Its loop takes in the events that are waiting, asks for tasks, spends the time that this took, and sends their orders.
type driver struct {
	*job
	node     int
	schedule *schedule.Schedule
	runs     map[*schedule.Attempt]*run
	copies   copies
	timeline []client.Span
	finished map[flow.Task]bool
	ranOn    map[int][]flow.Task // by node, without duplicates, whose loss nobody makes up for
	wants    map[int]*want       // by node

	events                   []func()
	asleep                   *activity // nil while the loop is busy
	began, offered, reported float64
}

func newDriver(j *job) *driver {
	d := &driver{
		job: j, node: j.choice.Nodes[j.random.IntN(len(j.choice.Nodes))], began: j.now, reported: j.now,
		runs: map[*schedule.Attempt]*run{}, finished: map[flow.Task]bool{}, ranOn: map[int][]flow.Task{}, wants: map[int]*want{},
	}
	d.copies = copies{driver: d, nodes: map[flow.Task][]int{}}
	holders := map[int]bool{}
	for _, pair := range j.sources {
		holders[pair[0]], holders[pair[1]] = true, true
	}
	var expected []schedule.Worker
	for node := range holders {
		expected = append(expected, j.choice.Worker(node, cores, false))
	}
	counted := &j.result.Counted
	d.schedule = schedule.New(schedule.Graph{
		Stages: j.stages, Holders: expected, Racks: j.racks, Advice: j.choice.Advice, Rows: j.rows, Crowding: j.choice.Crowding,
		Needs: func(t flow.Task) []flow.Need { counted.Lookups++; return j.program.Needs(t) },
		Near:  func(t flow.Task) []int { counted.Lookups++; return j.near(t) },
	})
	atData := slices.ContainsFunc(j.stages, func(st flow.Stage) bool { return st.AtData })
	for node := range j.Nodes {
		if w := j.choice.Worker(node, cores, node == d.node); w.Chosen || atData && holders[node] {
			w.Memory = memoryBudget / 4
			d.schedule.Join(w, nil)
		}
	}
	d.asleep = d.after(0, d.turn)
	return d
}

func (d *driver) time() time.Duration { return duration(d.now - d.submitted) }

// post hands an event to the loop.
func (d *driver) post(event func()) {
	if d.events = append(d.events, event); len(d.events) == 1 && d.asleep != nil {
		d.cancel(d.asleep)
		d.sleep()
	}
}

func (d *driver) sleep() {
	length := lookEvery
	if len(d.events) > 0 {
		length = leastTurn
	}
	d.asleep = d.after(d.offered+length-d.now, d.turn)
}

func (d *driver) turn() {
	events := d.events
	d.events, d.asleep, d.offered = nil, nil, d.now
	for _, event := range events {
		event()
	}
	if d.schedule.Done() && d.copies.underWay == 0 {
		d.commit()
		return
	}
	if d.now >= d.reported+reportEvery {
		d.reported = d.now
		d.admitted.Report(d.schedule.Left())
		d.startJobs()
	}
	stop := stopwatch(&d.result.Real.Loop)
	snapshot := d.schedule.Snapshot(d.time())
	started := d.schedule.Offer(d.time())
	if stop(); snapshot != nil {
		d.solve(snapshot)
	}
	d.result.Counted.Looks += len(d.choice.Nodes)
	owed := d.result.Counted.loopSeconds() - d.result.Thinking
	d.result.Thinking += owed
	d.think(owed, func() {
		for _, a := range started {
			d.runs[a] = &run{driver: d, Attempt: a, activity: activity{due: d.dueOf(a.Stage)}}
			d.runs[a].order()
		}
		d.sleep()
	})
}

// solve balances a snapshot beside the loop.
func (d *driver) solve(snapshot *schedule.Snapshot) {
	stop := stopwatch(&d.result.Real.Solving)
	snapshot.Solve()
	stop()
	d.think(stepSeconds*float64(snapshot.Steps())/usual.Compute, func() {
		d.post(func() {
			defer stopwatch(&d.result.Real.Loop)()
			d.schedule.Apply(snapshot, d.time())
		})
	})
}

// think spends some seconds of one core of the driver's node.
func (d *driver) think(seconds float64, then func()) {
	a := new(activity)
	d.ask(a, &d.machines[d.node].cpu, seconds)
	a.await(then)
}

// dueOf returns the job's deadline, but sooner for tasks at the rows, and a little later for stretches.
func (d *driver) dueOf(stage int) float64 {
	due := d.admitted.Due.Sub(epoch).Seconds()
	if d.stages[stage].AtData {
		factor := max(admit.DeadlineFactor, (due-d.submitted)/d.admitted.Length)
		due = min(due, d.began+factor*d.choice.Stages[stage].Predicted.Seconds)
	}
	if d.stages[stage].Along {
		due += 1e-6
	}
	return due
}

// answer takes a worker's reply to an order, which it has either carried out or refused.
func (d *driver) answer(r *run, done bool) {
	d.post(func() {
		if r.stopped || d.machines[r.Node].down {
			return
		}
		if d.retire(r.Attempt, done); !done {
			d.schedule.Fail(r.Attempt)
			return
		}
		stop := stopwatch(&d.result.Real.Loop)
		_, beaten := d.schedule.Finish(r.Attempt, d.time())
		stop()
		for _, a := range beaten {
			d.retire(a, false)
		}
		d.copies.add(r.Task, r.storedOn)
	})
}

// retire stops an attempt, and enters it in the timeline.
func (d *driver) retire(a *schedule.Attempt, counts bool) {
	d.runs[a].stop()
	delete(d.runs, a)
	d.timeline = append(d.timeline, client.Span{Node: a.Node, Stage: a.Stage, Task: a.Index, Start: a.Start.Seconds(), End: d.time().Seconds(), Wasted: !counts})
	if !counts || a.Duplicate {
		return
	}
	if d.finished[a.Task] && !a.Remake {
		d.result.Redone += d.share(a.Stage)
	}
	d.finished[a.Task], d.ranOn[a.Node] = true, append(d.ranOn[a.Node], a.Task)
}

// share returns the part of the job's arithmetic that one task of a stage has.
func (d *driver) share(stage int) float64 {
	var all float64
	for k := range d.stages {
		all += arithmetic(&d.stages[k])
	}
	return arithmetic(&d.stages[stage]) / float64(d.stages[stage].Tasks) / all
}

// lose acts on a node's crash.
func (d *driver) lose(node int) {
	d.post(func() {
		d.weighLoss(node)
		for _, a := range d.schedule.Drop(node) {
			d.retire(a, false)
		}
		for _, t := range d.copies.lose(node) {
			d.schedule.Redo(t)
		}
	})
}

// weighLoss sets the result's Lost, Feeding and Resending.
func (d *driver) weighLoss(node int) {
	lost, feeding := map[flow.Task]bool{}, map[flow.Task]bool{}
	for _, t := range d.ranOn[node] {
		lost[t] = true
		d.result.Lost += d.share(t.Stage)
	}
	feeders := make([]float64, len(d.stages))
	for t := range lost {
		for _, need := range d.tileNeeds(t) {
			for i := need.From; i < need.To && d.stages[need.Stage].Along; i++ {
				if feeder := (flow.Task{Stage: need.Stage, Index: i}); !lost[feeder] && !feeding[feeder] {
					feeding[feeder] = true
					feeders[need.Stage]++
				}
			}
		}
	}
	for stage, tasks := range feeders {
		d.result.Feeding += tasks * d.share(stage)
	}
	seconds := make([]float64, d.Nodes)
	for stage := range d.stages {
		demands := demandsOf(d.job, stage)
		for _, pair := range demands.pairs {
			if at := slices.Index(pair[:], node); at >= 0 && !d.stages[stage].AtData {
				seconds[pair[1-at]] += demands.rows[pair] / usual.Wire / d.machines[pair[1-at]].out.speed
			}
		}
	}
	d.result.Resending = slices.Max(seconds)
}

// avoids reports whether a node should not be asked for rows, or given copies of them.
func (d *driver) avoids(node int) bool {
	return slices.Contains(d.choice.SlowDisks, node) || slices.Contains(d.schedule.Slow(), node)
}

func (d *driver) commit() {
	d.result.Seconds, d.result.Timeline = d.now-d.submitted+overhead, d.timeline
	d.result.Tail = bench.Tail(client.Job{Nodes: len(d.choice.Nodes), Seconds: d.result.Seconds}, d.timeline)
	d.admitted.Report(map[int]float64{})
	d.after(overhead, func() { d.end(d.job) })
}
