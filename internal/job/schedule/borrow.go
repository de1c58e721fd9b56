package schedule

import "github.com/kestrel-ridge/chirpdb/internal/dsp/flow"

// packed reports whether a few of the job's nodes hold all its input.
func (s *Schedule) packed() bool { return s.graph.Sources > 0 && 2*s.graph.Sources < len(s.order) }

// lends reports whether a lane's tasks stay with the holders of their rows, for others to borrow one
// at a time. A packed signal's thieves would queue at the holders' links, and leave their cores idle.
func (s *Schedule) lends(l *lane) bool {
	st := &s.stages[l.stages[0]]
	return s.packed() && !st.Along && !st.AtData && st.ReadBytes > 0
}

// borrow returns the last task of the holder with the fewest on loan. Each lends only enough
// to keep its link busy, so the link's real pace decides how many leave it.
func (s *Schedule) borrow(w *worker, l *lane) (best flow.Task, found bool) {
	fewest := w.Slots + w.Cores
	for _, v := range s.victimsIn(l) {
		if v.loans >= fewest {
			continue
		}
		for t := range s.farEnd(v.worker, l) {
			seconds := s.next(w)*s.stages[t.Stage].usual + s.move(t, v.worker, w)
			if s.task(t).ready && !s.hasTwin(w, t) && seconds <= s.endOf(v.worker, l) {
				best, found, fewest = t, true, v.loans
			}
			break
		}
	}
	return best, found
}
