package schedule

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// These are how many times as long as an attempt should have lasted it must wait for a holder. If
// most of the job waits too, the other links are idle. If not, dropping the holder would cost more
// than it saves, unless it has all but stopped: its neighbours often wait long for a busy node.
const idleFactor, stallFactor = 3, 12

// standOut times the others' mean number of complaints singles a holder out.
const standOut = 4

// complaint says since when an attempt has waited for one holder, having heard from the rest.
type complaint struct {
	holder int
	at     time.Duration
}

// Complain records that a node's attempt at a task is held up by one holder of tiles.
func (s *Schedule) Complain(t flow.Task, node, holder int, now time.Duration) {
	if a := s.runsOn(t, node); a != nil {
		a.complaints = append(a.complaints, complaint{holder, now})
	}
}

// Laggard returns a holder that answers pings but hardly sends, so that it should be
// dropped and its tiles remade; or else Nobody.
//
// Complaints alone show only which holder is the bottleneck, and on busy links one always
// is. But then attempts keep ending, and none waits for much longer than the rest took. So
// the evidence is the wait of single attempts, on two nodes, since one's own link may be at
// fault. On a congested network all are accused alike, so the holder must stand out from
// the rest. A fifth of the nodes at most go this way.
func (s *Schedule) Laggard(now time.Duration) int {
	if s.graph.Deal || 5*s.evicted >= len(s.order) {
		return Nobody
	}
	accusers := map[int]int{} // the first of each holder
	against, nodes, all := s.complaints()
	for _, w := range s.order {
		for _, a := range w.running {
			st := &s.stages[a.Stage]
			for _, c := range a.complaints {
				expected := max((c.at - a.Start).Seconds(), float64(w.Slots)*max(st.usual, st.advice.Work.Seconds()))
				standsOut := against[c.holder]*(len(s.order)-1) >= standOut*(all-against[c.holder])
				if 2*against[c.holder] >= len(s.attempts) && 3*nodes[c.holder] >= len(s.order) {
					expected *= idleFactor
				} else {
					expected *= stallFactor
				}
				if (now-a.Start).Seconds() < expected || !s.Has(c.holder) {
					continue
				}
				if first, accused := accusers[c.holder]; accused && first != w.Node && standsOut {
					s.evicted++
					return c.holder
				}
				accusers[c.holder] = w.Node
			}
		}
	}
	return Nobody
}

// complaints counts those of running attempts against each holder, the nodes that make them, and all of them.
func (s *Schedule) complaints() (against, nodes map[int]int, all int) {
	against, nodes = map[int]int{}, map[int]int{}
	last := map[int]*worker{}
	for _, w := range s.order {
		for _, a := range w.running {
			for _, c := range a.complaints {
				if against[c.holder], all = against[c.holder]+1, all+1; last[c.holder] != w {
					nodes[c.holder], last[c.holder] = nodes[c.holder]+1, w
				}
			}
		}
	}
	return against, nodes, all
}
