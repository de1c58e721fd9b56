package schedule

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// A holder lends rows to only enough attempts at once to keep its link busy. More would all get
// their rows late, together. Its link's real pace then decides how many tasks leave it, even if the
// planner has misjudged that, since it runs those that are held back once it has none of its own.

// orderSeconds allows for sending an order and its answer, through a busy driver.
const orderSeconds = 0.02

// lender returns the holder that would send a node most of a task's rows, and how many such attempts it should
// serve at once. The holder is nil if there is none.
func (s *Schedule) lender(t flow.Task, w *worker) (holder *worker, limit float64) {
	st, entry, bytes := &s.stages[t.Stage], int(s.task(t).entry), 0.0
	l, p := st.lane, &st.advice.Prices
	if l.solution == nil {
		return nil, 0
	}
	for k, rows := range l.graph.Task(entry).Rows {
		if from := s.sender(int(l.solution.Sources.Of(l.graph, entry)[k])); from != nil && rows.Bytes > bytes && !slices.Contains(rows.Nodes[:], w.Node) {
			holder, bytes = from, rows.Bytes
		}
	}
	if holder == nil {
		return nil, 0
	}
	// A loan lasts until its attempt ends, so the limit allows for those that have their rows already.
	return holder, float64(w.Slots) + (orderSeconds+2*(p.Own.CPU+p.Own.Disk+p.Own.Out))/max(leastUsual, holder.loanSeconds, bytes*holder.byteSeconds(p))
}

// heldBack reports whether a node must wait to start a task, since its lender has enough loans, or more urgent reads.
func (s *Schedule) heldBack(t flow.Task, w *worker) bool {
	holder, limit := s.lender(t, w)
	return holder != nil && (float64(holder.loans) >= limit || s.isAwaited(holder, t.Stage))
}

// isAwaited reports whether a node with slow disks has yet to finish a short stage at its rows, for which
// a later stage waits on every node. Other reads of those disks would delay them all.
func (s *Schedule) isAwaited(holder *worker, later int) bool {
	if holder.queues == nil || holder.believed.Disk < slowFactor {
		return false
	}
	for i := range later {
		if s.shrinksRows(i) && s.stages[i].wanted > 0 && holder.queues[i].idle+holder.runningIn(s.stages[i].lane) > 0 {
			return true
		}
	}
	return false
}

// timeLoan enters a finished attempt in its lender's pace.
func (s *Schedule) timeLoan(a *Attempt) {
	if holder := a.lender; holder != nil {
		loans := float64(holder.loans + 1)
		holder.loanSeconds += ((s.now-a.Start).Seconds()/loans - holder.loanSeconds) / loans
	}
}
