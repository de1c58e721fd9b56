package schedule

import "slices"

// Drop removes a worker and declares all its tiles lost at once. It returns
// the worker's attempts, which should be stopped.
func (s *Schedule) Drop(node int) (stopped []*Attempt) {
	w := s.workers[node]
	if w == nil {
		return nil
	}
	stopped = slices.Clone(w.running)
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
	for _, tasks := range s.tasks {
		for i := range tasks {
			if tasks[i].holder == node {
				tasks[i].holder = Nobody
			}
		}
	}
	s.review()
	return stopped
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

// StandDown gives a worker no more tasks until the next Choose. It still serves
// its tiles.
func (s *Schedule) StandDown(node int) {
	if w := s.workers[node]; w != nil {
		w.accuses = node
	}
	s.requeue()
}

func (w *worker) takesTasks() bool { return w.chosen && w.accuses == Nobody }

// Stuck reports whether no worker will take a task.
func (s *Schedule) Stuck() bool {
	return !slices.ContainsFunc(s.order, (*worker).takesTasks)
}

// Complain records that a worker is waiting on one holder far longer than on
// the rest, and reports whether to drop the holder and remake its tiles.
//
// That costs about one more task for each node, so it pays only while much of
// the stage is left, and it takes half the workers to show that the holder,
// not a link or a reader, is slow. It must also have four times the others' mean
// of complaints. At most a fifth of the nodes go this way.
func (s *Schedule) Complain(node, holder int) bool {
	r := s.round
	if s.graph.Deal || r == nil || !s.Has(node) || !s.Has(holder) {
		return false
	}
	if r.complaints[holder] == nil {
		r.complaints[holder] = map[int]bool{}
	}
	r.complaints[holder][node] = true
	working := 0
	for _, w := range s.workers {
		if w.takesTasks() {
			working++
		}
	}
	if len(r.complaints[holder]) < max(2, working/2) || s.wanted[r.stage] < working || 5*s.evicted >= len(s.workers) {
		return false
	}
	// On a congested network every holder is complained of sooner or later.
	others := 0
	for other, by := range r.complaints {
		if other != holder && s.Has(other) {
			others += len(by)
		}
	}
	if len(r.complaints[holder])*(len(s.workers)-1) < 4*others {
		return false
	}
	s.evicted++
	return true
}
