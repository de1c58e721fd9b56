package schedule

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// Drop removes a worker and declares all its tiles lost at once. It returns the
// attempts that should be stopped: its own, and those that were sent to it for
// tiles. Each of those might otherwise wait out its silence afresh.
func (s *Schedule) Drop(node int) (stopped []*Attempt) {
	w := s.workers[node]
	if w == nil {
		return nil
	}
	known := map[flow.Need]bool{}
	for _, other := range s.order {
		for _, a := range other.running {
			if other == w || s.needsTilesOf(a.Task, node, known) {
				stopped = append(stopped, a)
			}
		}
	}
	for _, a := range stopped {
		s.end(a)
	}
	delete(s.workers, node)
	s.order = slices.DeleteFunc(s.order, func(other *worker) bool { return other == w })
	for _, other := range s.workers {
		if other.accuses == node {
			other.accuses = Nobody
		}
	}
	for i := range s.stages {
		for index := range s.stages[i].tasks {
			t := &s.stages[i].tasks[index]
			if int(t.former) == node {
				t.former = Nobody
			}
			if int(t.holder) == node {
				t.holder, t.former = t.former, Nobody
			}
		}
	}
	s.stale = true
	return stopped
}

func (s *Schedule) needsTilesOf(t flow.Task, node int, known map[flow.Need]bool) bool {
	return slices.ContainsFunc(s.graph.Needs(t), func(need flow.Need) bool {
		need.Tile = 0
		if _, seen := known[need]; !seen {
			known[need] = slices.ContainsFunc(s.stages[need.Stage].tasks[need.From:need.To], func(t task) bool { return int(t.holder) == node || int(t.former) == node })
		}
		return known[need]
	})
}

// Redo has a finished task run again, because the rows that it stored are lost.
func (s *Schedule) Redo(t flow.Task) {
	s.task(t).finished, s.stale = false, true
}

// Accuse records that one worker could not reach another's tiles, and reports
// whether the holder should be dropped.
//
// One word against another doesn't say which of the two is at fault, or whether
// it is only the link between them. So the accuser stands down but keeps
// serving its tiles, which loses nothing. The holder is dropped once a second
// node says the same, or nobody is left to try.
func (s *Schedule) Accuse(accuser, holder int) bool {
	if !s.Has(accuser) || !s.Has(holder) {
		return false
	}
	s.StandDown(accuser)
	s.workers[accuser].accuses = holder
	accusers, others := 0, 0
	for node, w := range s.workers {
		if w.accuses == holder && node != holder {
			accusers++
		} else if w.takesTasks() && node != holder {
			others++
		}
	}
	return accusers >= 2 || others == 0
}

// StandDown gives a worker no more tasks until it is recalled, or the next Choose. It still serves
// its tiles.
func (s *Schedule) StandDown(node int) {
	if w := s.workers[node]; w != nil {
		w.accuses = node
	}
	s.stale = true
}

// Recall gives tasks again to a worker that StandDown stopped.
func (s *Schedule) Recall(node int) {
	if w := s.workers[node]; w != nil && w.accuses == node {
		w.accuses, s.stale = Nobody, true
	}
}

// Stuck reports whether no worker will take a task.
func (s *Schedule) Stuck() bool {
	return !slices.ContainsFunc(s.order, (*worker).takesTasks)
}
