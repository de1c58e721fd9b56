package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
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

// charge is what the running attempts have against one holder.
type charge struct {
	attempts, nodes, last int
	fetched               time.Duration // by those attempts before they complained
}

// Laggard returns a holder that should be dropped and its tiles remade, or Nobody.
// Call it often.
//
// Complaints alone show only which holder is the bottleneck, and on busy links one
// always is, since the queue gathers at it however little slower it may be. So half
// of all attempts must be waiting for it at once, and that must last as long as the
// rest of a fetch takes, which shows that the other links are idle. The waits to come
// must outweigh the remaking, and a fifth of the nodes at most go this way.
func (s *Schedule) Laggard(now time.Duration) int {
	if s.graph.Deal || s.round == nil || 5*s.evicted >= len(s.workers) {
		return Nobody
	}
	charges, all := s.charges()
	for _, w := range s.order {
		c := charges[w.node]
		// A few nodes' word may be about their own links, and on a stalled network all are accused alike.
		if c.nodes < max(2, len(s.order)/3) || 2*c.attempts < s.running-len(w.running) || c.attempts*(len(s.order)-1) < 4*(all-c.attempts) {
			w.blameless = now
			continue
		}
		waited, waves := now-w.blameless, max(1, float64(s.wanted[s.round.stage])/float64(s.running))
		if waited > c.fetched/time.Duration(c.attempts) && waves*waited.Seconds() > s.remaking(w) {
			s.evicted++
			return w.node
		}
	}
	return Nobody
}

// charges returns the charge against each holder, and the number of complaints.
func (s *Schedule) charges() (byHolder map[int]charge, all int) {
	byHolder = map[int]charge{}
	for _, w := range s.order {
		for _, a := range w.running {
			for _, complaint := range a.complaints {
				c := byHolder[complaint.holder]
				if c.nodes == 0 || c.last != w.node {
					c.nodes, c.last = c.nodes+1, w.node
				}
				c.attempts, c.fetched, all = c.attempts+1, c.fetched+complaint.at-a.Start, all+1
				byHolder[complaint.holder] = c
			}
		}
	}
	return byHolder, all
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
