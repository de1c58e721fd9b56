package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

const (
	// mostHolders bounds the bytes that an order spends on the holders of one Need.
	mostHolders = 256
	// A driver makes a few thousand calls a second at best. So where its nodes could end more than
	// callsASecond tasks, several go in one call. Of a node's slots, half fill while the other half run.
	callsASecond = 1000
	// headStart is how much earlier than their job some tasks are due. See Run.due.
	headStart = 3 * time.Second
	// briefShare is the most of a job's time that a brief stage takes.
	briefShare = 0.2
	// leastTask is the least of a node's time that a task takes, with its call.
	leastTask = 5 * time.Millisecond
)

// launch sends the orders for some attempts.
func (r *Run) launch(attempts []*schedule.Attempt) {
	type place struct{ node, stage int }
	var calls [][]*schedule.Attempt
	open := map[place]int{} // the call that has room for more
	for _, a := range attempts {
		if i, ok := open[place{a.Node, a.Stage}]; ok && len(calls[i]) < r.together(a) {
			calls[i] = append(calls[i], a)
			continue
		}
		if r.together(a) > 1 {
			open[place{a.Node, a.Stage}] = len(calls)
		}
		calls = append(calls, []*schedule.Attempt{a})
	}
	for _, call := range calls {
		r.call(call)
	}
}

// together returns how many attempts like one may share a call. They are answered together, so those
// that could wait for another node's tiles go alone.
func (r *Run) together(a *schedule.Attempt) int {
	if a.Spare || r.stages[a.Stage].FetchBytes > 0 {
		return 1
	}
	calls := time.Duration(len(r.choice.Nodes)) * time.Second / callsASecond
	return min(r.slots[a.Node]/2, int(calls/max(leastTask, r.choice.Stages[a.Stage].Advice.Work)))
}

// call sends one node's orders.
func (r *Run) call(attempts []*schedule.Attempt) {
	call := &Call{Node: attempts[0].Node, Order: r.order(attempts[0]), Attempts: attempts, wanted: len(attempts)}
	for i, a := range attempts {
		if r.attempts[a] = call; i > 0 {
			call.Order.With = append(call.Order.With, r.order(a))
		}
	}
	r.emit(call)
}

func (r *Run) order(a *schedule.Attempt) worker.Order {
	order := worker.Order{
		Run: r.config.Run, Epoch: r.config.Epoch, Task: a.Task, Due: r.due(a.Stage), Spare: a.Spare, Avoid: append(r.avoided(), a.Avoid...),
		Serial: r.history.nextSerial(), Version: r.versions + int64(r.schedule.Version()), Free: a.Free,
	}
	holder := func(t flow.Task) int { return r.schedule.HolderFor(t, a.Node) }
	for _, need := range r.config.Graph.Needs(a.Task) {
		order.Holders = append(order.Holders, worker.ListHolders(need, holder, mostHolders))
	}
	return order
}

// due places a stage's tasks among those of other jobs: by the job's deadline, with two exceptions.
// Tasks that must run where their rows are get only their own stage's share of the job's time. If
// that is the lesser part, they also pass the jobs that came just before, which have all their holders. And the
// job's stretches wait for its other stages, so they let those pass. A brief stage for which they wait passes those jobs too.
func (r *Run) due(stage int) time.Time {
	due, seconds := r.config.Due, r.choice.Stages[stage].Predicted.Seconds
	switch {
	case r.stages[stage].AtData:
		due = due.Add(-time.Duration(admit.DeadlineFactor * max(0, r.config.Size-seconds) * float64(time.Second)))
		if 2*seconds < r.choice.Seconds {
			due = due.Add(-headStart)
		}
	case !r.stages[stage].Along && seconds < briefShare*r.choice.Seconds && slices.ContainsFunc(r.stages[stage:], func(st flow.Stage) bool { return st.Along }):
		due = due.Add(-headStart)
	}
	if r.stages[stage].Along {
		due = due.Add(time.Microsecond)
	}
	return due
}
