package schedule

import (
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// queue holds the indexes of one owner's tasks in one stage. Entries go out of date
// as tasks start or are stolen, so they are checked as they are taken.
type queue struct {
	all, ready []int32 // ascending
	// away has the ready tasks outside the owner's main stretch. They go first, since other
	// nodes wait for them and their bytes must cross the wire.
	away []int32
	idle int // the entries of all that are not out of date
	// helps has other nodes' tasks whose rows this one stores too.
	helps []int32
}

// addReady enters a ready task in its owner's queue.
func (s *Schedule) addReady(t flow.Task) {
	q := s.queueOf(t)
	if q.ready = insert(q.ready, int32(t.Index)); s.task(t).away {
		q.away = insert(q.away, int32(t.Index))
	}
}

func insert(sorted []int32, index int32) []int32 {
	if len(sorted) == 0 || sorted[len(sorted)-1] < index {
		return append(sorted, index)
	}
	at, found := slices.BinarySearch(sorted, index)
	if found { // it was stolen, and has come back
		return sorted
	}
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
	for _, list := range [...]*[]int32{&q.away, &q.ready} {
		for ; len(*list) > 0; *list = (*list)[1:] {
			if s.waitsFor(node, stage, (*list)[0]) {
				return flow.Task{Stage: stage, Index: int((*list)[0])}, true
			}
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

// farEnd yields the idle tasks that a node owns in a lane, ready or not, from the last back.
func (s *Schedule) farEnd(w *worker, l *lane) iter.Seq[flow.Task] {
	return func(yield func(flow.Task) bool) {
		left := make([][]int32, len(l.stages))
		for i, stage := range l.stages {
			q := &w.queues[stage]
			q.all = s.trim(q.all, w.Node, stage)
			left[i] = q.all
		}
		for {
			var last flow.Task
			from := -1
			for i, stage := range l.stages {
				if left[i] = s.trim(left[i], w.Node, stage); len(left[i]) == 0 {
					continue
				}
				if t := (flow.Task{Stage: stage, Index: int(left[i][len(left[i])-1])}); from < 0 || s.position(t) >= s.position(last) {
					last, from = t, i
				}
			}
			if from < 0 || !yield(last) {
				return
			}
			left[from] = left[from][:len(left[from])-1]
		}
	}
}

// trim drops the entries at the end of a node's list that are out of date.
func (s *Schedule) trim(indexes []int32, node, stage int) []int32 {
	for len(indexes) > 0 && !s.waitsFor(node, stage, indexes[len(indexes)-1]) {
		indexes = indexes[:len(indexes)-1]
	}
	return indexes
}
