package schedule

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// queue holds the indexes of one owner's tasks in one stage. Entries go out of date
// as tasks start or move, so they are checked as they are taken.
type queue struct {
	ready []int32 // ascending
	// urgent has the ready tasks whose tiles other nodes wait for. They go first.
	urgent []int32
	idle   int // how many it owns that are wanted and not running
	// helps has other nodes' tasks whose rows this one stores too.
	helps []int32
}

// addReady enters a ready task in its owner's queue.
func (s *Schedule) addReady(t flow.Task) {
	q := s.queueOf(t)
	if q.ready = insert(q.ready, int32(t.Index)); s.task(t).urgent {
		q.urgent = insert(q.urgent, int32(t.Index))
	}
}

func insert(sorted []int32, index int32) []int32 {
	if len(sorted) == 0 || sorted[len(sorted)-1] < index {
		return append(sorted, index)
	}
	at, found := slices.BinarySearch(sorted, index)
	if found { // it moved away, and has come back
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
	s.queueOf(t).idle++
	if st := &s.stages[t.Stage]; (st.AtData || !st.Along) && !s.graph.Deal {
		for _, w := range s.near(t) {
			if int32(w.Node) != s.task(t).owner || st.lane.balanced { // the ledger may give it to another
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
	for _, list := range [...]*[]int32{&q.urgent, &q.ready} {
		for ; len(*list) > 0; *list = (*list)[1:] {
			if s.waitsFor(node, stage, (*list)[0]) {
				return flow.Task{Stage: stage, Index: int((*list)[0])}, true
			}
		}
	}
	return flow.Task{}, false
}
