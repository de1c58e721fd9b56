package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/flow"
)

// complaint says since when an attempt has waited on one holder far longer than on the rest.
type complaint struct {
	holder int
	at     time.Duration
}

// Complain records that a node's attempt at a task is held up by one holder of tiles.
func (s *Schedule) Complain(t flow.Task, node, holder int, now time.Duration) {
	if a := s.task(t).on(node); a != nil {
		a.complaints = append(a.complaints, complaint{holder, now})
	}
}

// Laggard returns a holder that should be dropped and its tiles remade, or Nobody.
//
// Complaints alone show only which holder is the bottleneck, and on busy links one
// always is, since the queue gathers at it however little slower it may be. So two
// thirds of all attempts must at once have spent half their time waiting for it,
// which leaves the other links idle. The waits still to come must outweigh the
// remaking, and a fifth of the nodes at most go this way.
func (s *Schedule) Laggard(now time.Duration) int {
	if s.graph.Deal || s.round == nil || 5*s.evicted >= len(s.workers) {
		return Nobody
	}
	type charge struct {
		attempts, nodes, last int
		waited                time.Duration
	}
	charges, all := map[int]charge{}, 0
	for _, w := range s.order {
		for _, a := range w.running {
			for _, c := range a.complaints {
				if now-c.at < c.at-a.Start {
					continue
				}
				charge := charges[c.holder]
				if charge.nodes == 0 || charge.last != w.node {
					charge.nodes, charge.last = charge.nodes+1, w.node
				}
				charge.attempts, charge.waited, all = charge.attempts+1, charge.waited+now-c.at, all+1
				charges[c.holder] = charge
			}
		}
	}
	for _, w := range s.order {
		c := charges[w.node]
		// One node's word may be about its own link, and on a stalled network all are accused alike.
		if c.nodes < 2 || 3*c.attempts < 2*(s.running-len(w.running)) || c.attempts*(len(s.order)-1) < 4*(all-c.attempts) {
			continue
		}
		waves := max(1, float64(s.wanted[s.round.stage])/float64(s.running))
		if waves*c.waited.Seconds()/float64(c.attempts) > s.remaking(w) {
			s.evicted++
			return w.node
		}
	}
	return Nobody
}

// remaking returns how long the others would take to make a node's tiles again.
func (s *Schedule) remaking(w *worker) (seconds float64) {
	for stage, tasks := range s.tasks[:s.round.stage] {
		if held := len(slices.DeleteFunc(slices.Clone(tasks), func(t task) bool { return t.holder != w.node })); held > 0 {
			seconds += s.usuals[stage] * max(float64(w.work.width), float64(held)/float64(len(s.order)))
		}
	}
	return seconds
}
