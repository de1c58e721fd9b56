package service

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

const (
	// mostHolders bounds the bytes that an order spends on the holders of one Need.
	mostHolders = 256
	// A driver makes a few thousand calls a second at best. So where its nodes could end more than
	// callsASecond tasks, several go in one call. Of a node's slots, half fill while the other half run.
	callsASecond = 1000
	// leastTask is the least of a node's time that a task takes, with its call.
	leastTask = 5 * time.Millisecond
)

// launch sends the orders for some attempts.
func (r *run) launch(attempts []*schedule.Attempt) {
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
func (r *run) together(a *schedule.Attempt) int {
	if a.Spare || r.stages[a.Stage].FetchBytes > 0 {
		return 1
	}
	calls := time.Duration(len(r.choice.Nodes)) * time.Second / callsASecond
	return min(r.slots[a.Node]/2, int(calls/max(leastTask, r.choice.Stages[a.Stage].Advice.Work)))
}

// call sends one node's orders. It is hung up once none of them is wanted.
func (r *run) call(attempts []*schedule.Attempt) {
	ctx, cancel := context.WithCancel(r.ctx)
	wanted, orders := len(attempts), make([]worker.Order, len(attempts))
	giveUp := func() {
		if wanted--; wanted == 0 {
			cancel()
		}
	}
	for i, a := range attempts {
		orders[i], r.attempts[a] = r.order(a), giveUp
	}
	orders[0].With = orders[1:]
	go func() {
		var first worker.Outcome
		err := r.Peers.Call(ctx, attempts[0].Node, worker.RunPath, orders[0], &first)
		outcomes := slices.Concat([]worker.Outcome{first}, first.With, make([]worker.Outcome, len(attempts)))
		r.post(func() error {
			for i, a := range attempts {
				if err := r.ended(a, outcomes[i], err); err != nil {
					return err
				}
			}
			return nil
		})
	}()
}

func (r *run) order(a *schedule.Attempt) worker.Order {
	r.serial++
	order := worker.Order{
		Run: r.record.run(), Epoch: r.epoch, Task: a.Task, Due: r.due(a.Stage), Spare: a.Spare, Avoid: append(r.avoided(), a.Avoid...),
		Serial: r.serial, Version: r.versions + int64(r.schedule.Version()), Free: a.Free,
	}
	holder := func(t flow.Task) int { return r.schedule.HolderFor(t, a.Node) }
	for _, need := range r.program.Needs(a.Task) {
		order.Holders = append(order.Holders, worker.ListHolders(need, holder, mostHolders))
	}
	return order
}
