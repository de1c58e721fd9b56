package scan

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
)

const (
	// A task is given to its other holder too once it has taken lateFactor times
	// as long as the typical one, and at least leastHedgeDelay.
	lateFactor      = 3
	leastHedgeDelay = 50 * time.Millisecond
	// maxInFlight bounds the tasks that one scan has on one node.
	maxInFlight = 8
)

// attempt is one node's try at a task.
type attempt struct {
	task, node int
	began      time.Time
	answer     []float64
	err        error
	silent     bool // its node has stopped answering
}

// progress is the state of one task.
type progress struct {
	tried   []int // nodes
	running int
	began   time.Time // of the last attempt
	done    bool
	answer  []float64 // until its turn comes
}

// dispatch deals out one scan's tasks. A node takes those of which it has the
// first copy, then others' second copies from the far end, then late ones.
type dispatch struct {
	states  []progress
	queues  map[int][]int // tasks that each node holds, and that may be untried
	flying  map[int]bool  // tasks begun and not done
	busy    map[int]int
	typical time.Duration
}

func newDispatch(tasks []task, usable func(node int) bool) *dispatch {
	d := &dispatch{states: make([]progress, len(tasks)), queues: map[int][]int{}, flying: map[int]bool{}, busy: map[int]int{}}
	for i, t := range tasks {
		d.queues[t.holders[0]] = append(d.queues[t.holders[0]], i)
	}
	for i, t := range slices.Backward(tasks) {
		d.queues[t.holders[1]] = append(d.queues[t.holders[1]], i)
	}
	for node := range d.queues {
		if !usable(node) {
			delete(d.queues, node)
		}
	}
	return d
}

// next returns a task for a node, or -1.
func (d *dispatch) next(node int, tasks []task) int {
	for len(d.queues[node]) > 0 {
		i := d.queues[node][0]
		if d.queues[node] = d.queues[node][1:]; d.states[i].tried == nil {
			return i
		}
	}
	for i := range d.flying {
		p := d.states[i]
		late := p.running == 0 || time.Since(p.began) > max(leastHedgeDelay, lateFactor*d.typical)
		if late && slices.Contains(tasks[i].holders, node) && !slices.Contains(p.tried, node) {
			return i
		}
	}
	return -1
}

// orphaned reports whether a task is not running, and no holder is left to try.
func (d *dispatch) orphaned(i int, t task) bool {
	p := d.states[i]
	return !p.done && p.running == 0 && !slices.ContainsFunc(t.holders, func(node int) bool {
		_, usable := d.queues[node]
		return usable && !slices.Contains(p.tried, node)
	})
}

// lastResort stands for this node when it reads rows that it may not hold. It
// follows rows that have moved, and its error names the copies that are missing.
const lastResort = -1

// run has the tasks done, and passes each answer to combine, in order.
// They are one step of their user's, so that a single scan always has the whole cluster's width.
func (s *Scanner) run(ctx context.Context, snap *read.Snapshot, tasks []task, combine func(task, []float64)) error {
	return priority.InTurn(ctx, priority.Scan, 0, func() error { return s.deal(ctx, snap, tasks, combine) })
}

func (s *Scanner) deal(ctx context.Context, snap *read.Snapshot, tasks []task, combine func(task, []float64)) error {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d := newDispatch(tasks, func(node int) bool { return s.store.Files.Prompt(node) })
	ended := make(chan attempt)
	start := func(i, node int) {
		a, p := attempt{task: i, node: node, began: monotonic.Now()}, &d.states[i]
		p.tried, p.running, p.began = append(p.tried, node), p.running+1, a.began
		d.flying[i], d.busy[node] = true, d.busy[node]+1
		if node == lastResort {
			node = s.peers.Self()
		}
		attempts.Go(func() {
			asking, cancel := s.peers.UntilLate(ctx, node, rpc.Patience{})
			defer cancel()
			a.answer, a.err = s.ask(asking, node, snap, tasks[i])
			a.silent = errors.Is(context.Cause(asking), rpc.ErrLate)
			select {
			case ended <- a:
			case <-ctx.Done():
			}
		})
	}
	fill := func(node int) {
		if _, usable := d.queues[node]; !usable {
			return
		}
		for d.busy[node] < min(width(), maxInFlight) {
			i := d.next(node, tasks)
			if i < 0 {
				return
			}
			start(i, node)
		}
	}
	fillAll := func() {
		for node := range d.queues {
			fill(node)
		}
	}
	adoptOrphans := func() {
		for i, t := range tasks {
			if d.orphaned(i, t) {
				start(i, lastResort)
			}
		}
	}
	adoptOrphans()
	fillAll()
	tick := time.NewTicker(leastHedgeDelay / 4)
	defer tick.Stop()
	for combined := 0; combined < len(tasks); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-tick.C:
			fillAll()
		case a := <-ended:
			if d.finish(a); a.err != nil && a.node == lastResort {
				return a.err
			} else if _, usable := d.queues[a.node]; a.silent && usable {
				delete(d.queues, a.node)
				adoptOrphans()
			} else if d.orphaned(a.task, tasks[a.task]) {
				start(a.task, lastResort)
			}
			fill(a.node)
		}
		for ; combined < len(tasks) && d.states[combined].done; combined++ {
			combine(tasks[combined], d.states[combined].answer)
			d.states[combined].answer = nil
		}
	}
	return nil
}

func (d *dispatch) finish(a attempt) {
	p := &d.states[a.task]
	p.running--
	d.busy[a.node]--
	if a.err == nil && !p.done {
		p.done, p.answer = true, a.answer
		delete(d.flying, a.task)
		if took := time.Since(a.began); d.typical == 0 {
			d.typical = took
		} else {
			d.typical += (took - d.typical) / 8
		}
	}
}
