package schedule

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// queue holds the indexes of one owner's tasks in one stage. Entries go out of date
// as tasks start or are stolen, so they are checked as they are taken.
type queue struct {
	all, ready []int32 // ascending
	idle       int     // the entries of all that are not out of date
	// helps has other nodes' tasks whose rows this one stores too.
	helps []int32
}

func (q *queue) addReady(index int32) { q.ready = insert(q.ready, index) }

func insert(sorted []int32, index int32) []int32 {
	if len(sorted) == 0 || sorted[len(sorted)-1] < index {
		return append(sorted, index)
	}
	at, _ := slices.BinarySearch(sorted, index)
	return slices.Insert(sorted, at, index)
}

// queueOf returns the queue of a task's owner, or the pool's.
func (s *Schedule) queueOf(t flow.Task) *queue {
	if owner := s.task(t).owner; owner != Nobody {
		return &s.workers[int(owner)].queues[t.Stage]
	}
	return &s.pool[t.Stage]
}

// enqueue enters an idle task with its owner, and with any node that could help.
func (s *Schedule) enqueue(t flow.Task) {
	q := s.queueOf(t)
	q.all, q.idle = insert(q.all, int32(t.Index)), q.idle+1
	if st := &s.stages[t.Stage]; (st.AtData || !st.Along) && !s.graph.Deal {
		for _, w := range s.near(t) {
			if int32(w.Node) != s.task(t).owner {
				w.queues[t.Stage].helps = append(w.queues[t.Stage].helps, int32(t.Index))
			}
		}
	}
}

// waitsFor reports whether a task is idle and belongs to a node, or to the pool if that is Nobody.
func (s *Schedule) waitsFor(node, stage int, index int32) bool {
	t := &s.stages[stage].tasks[index]
	return t.idle() && int(t.owner) == node
}

// firstReady returns the first ready task of a node's queue for a stage.
func (s *Schedule) firstReady(q *queue, node, stage int) (flow.Task, bool) {
	for ; len(q.ready) > 0; q.ready = q.ready[1:] {
		if s.waitsFor(node, stage, q.ready[0]) {
			return flow.Task{Stage: stage, Index: int(q.ready[0])}, true
		}
	}
	return flow.Task{}, false
}

// hasReady reports whether a node owns a ready task in a lane.
func (s *Schedule) hasReady(w *worker, l *lane) bool {
	return slices.ContainsFunc(l.stages, func(stage int) bool {
		_, ok := s.firstReady(&w.queues[stage], w.Node, stage)
		return ok
	})
}

// farEnd returns the last idle task that a node owns in a lane, ready or not.
func (s *Schedule) farEnd(w *worker, l *lane) (last flow.Task, ok bool) {
	for _, stage := range l.stages {
		q := &w.queues[stage]
		for len(q.all) > 0 && !s.waitsFor(w.Node, stage, q.all[len(q.all)-1]) {
			q.all = q.all[:len(q.all)-1]
		}
		if len(q.all) == 0 {
			continue
		}
		if t := (flow.Task{Stage: stage, Index: int(q.all[len(q.all)-1])}); !ok || s.position(t) >= s.position(last) {
			last, ok = t, true
		}
	}
	return last, ok
}
