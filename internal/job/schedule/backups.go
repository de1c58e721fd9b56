package schedule

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// A second node keeps a copy of the tiles of each task of a Backed stage. It counts as their former holder, and so takes over if the first is lost.

// BeginBackup returns the node that should copy some of a holder's tiles, or Nobody. That is the next in another domain.
func (s *Schedule) BeginBackup(holder int, tasks []flow.Task) int {
	s.review()
	at := slices.Index(s.order, s.workers[holder])
	for k := 1; at >= 0 && k < len(s.order); k++ {
		if w := s.order[(at+k)%len(s.order)]; w.takesTasks() && w.domain != s.order[at].domain {
			w.free = slices.DeleteFunc(w.free, func(t flow.Task) bool { return slices.Contains(tasks, t) }) // or its next order would free the copies
			return w.Node
		}
	}
	return Nobody
}

// EndBackup records that a node has copied the tiles of a task that has not run again since BeginBackup.
func (s *Schedule) EndBackup(t flow.Task, node int) {
	task, w := s.task(t), s.workers[node]
	if w == nil || task.former != Nobody || int(task.holder) == node || task.running {
		return
	}
	if task.holder == Nobody { // they have been lost or freed meanwhile
		task.holder, s.stale = int32(node), true
		return
	}
	task.former, w.streamed = int32(node), w.streamed+s.stages[t.Stage].streamedBytes()
}
