package schedule

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// barred reports whether a node has done or is doing a task's twin, while some
// other node could take the task and is not already late with it.
// Twins that do share a node cost only time: their rows are copied at the commit.
func (s *Schedule) barred(t flow.Task, node int) bool {
	if !s.graph.Stages[t.Stage].Twins {
		return false
	}
	twin := &s.tasks[t.Stage][s.graph.Stages[t.Stage].Twin(t.Index)]
	return twin.isOn(node) && slices.ContainsFunc(s.order, func(other *worker) bool {
		return other.takesTasks() && !twin.isOn(other.node) && !s.task(t).isOn(other.node)
	})
}

func (t *task) isOn(node int) bool {
	return t.holder == node || t.on(node) != nil
}

// ownCopy gives each twin one of the two nodes nearest to their rows.
func ownCopy(twin int, near []int) []int {
	if twin < len(near) {
		return near[twin : twin+1]
	}
	return nil
}
