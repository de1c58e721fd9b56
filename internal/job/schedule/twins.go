package schedule

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// Twins keep to different domains, or else the rows that they store have to be copied.
// A worker's domain is its rack if the job's nodes allow that, and otherwise itself.

// mostInARack is the largest share of a job's nodes that one rack may have, if twins are to part by rack.
// It can do only half of the work, so beyond a half some of its nodes stand idle.
const mostInARack = 0.6

// Racks has the rack of each node that is in one. It is empty if any two nodes will do for a result's copies.
type Racks map[int]string

// Part reports whether some nodes can keep twins in different racks.
func (r Racks) Part(nodes []int) bool {
	counts, most := map[string]int{}, 0
	for _, node := range nodes {
		if rack := r[node]; rack != "" {
			counts[rack]++
			most = max(most, counts[rack])
		}
	}
	return float64(most) <= mostInARack*float64(len(nodes))
}

// findDomains names each worker's domain after its first node.
func (s *Schedule) findDomains() {
	var takers []int
	for _, w := range s.order {
		if w.takesTasks() {
			takers = append(takers, w.Node)
		}
	}
	byRack, firsts := s.graph.Racks.Part(takers), map[string]int{}
	for _, w := range slices.Backward(s.order) {
		firsts[s.graph.Racks[w.Node]] = w.Node
	}
	for _, w := range s.order {
		w.domain = w.Node
		if rack := s.graph.Racks[w.Node]; byRack && rack != "" {
			w.domain = firsts[rack]
		}
	}
}

// barred reports whether a node has a task's twin, and some other node could take the task.
func (s *Schedule) barred(w *worker, t flow.Task) bool {
	return s.hasTwin(w, t) && slices.ContainsFunc(s.order, func(other *worker) bool { return other.takesTasks() && !s.hasTwin(other, t) })
}

// hasTwin reports whether a node's domain has done, is doing or owns the twin of a task.
func (s *Schedule) hasTwin(w *worker, t flow.Task) bool {
	st := &s.stages[t.Stage]
	if !st.Twins {
		return false
	}
	beside := func(node int32) bool {
		other := s.workers[int(node)]
		return other != nil && other.domain == w.domain
	}
	twin := flow.Task{Stage: t.Stage, Index: st.Twin(t.Index)}
	task := s.task(twin)
	return beside(task.holder) || beside(task.owner) ||
		task.running && slices.ContainsFunc(s.attempts[twin], func(a *Attempt) bool { return a.worker.domain == w.domain })
}
