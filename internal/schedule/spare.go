package schedule

import (
	"cmp"
	"slices"
	"time"
)

const (
	// No task this young is run twice: the gain would be lost in the noise.
	leastAge = 50 * time.Millisecond
	// maxAttempts bounds the attempts at one task that run together.
	maxAttempts = 3
	// lagFactor is how many usual tasks long a node's tasks may always be.
	lagFactor = 1.25
)

// observe records how long a node took over a task.
func (r *round) observe(node int, took time.Duration) {
	i, _ := slices.BinarySearch(r.took, took)
	r.took = slices.Insert(r.took, i, took)
	if pace, ok := r.pace[node]; ok {
		took = (pace + took) / 2
	}
	r.pace[node] = took
}

// lateness returns how much longer than a usual task an attempt still looks
// like taking. A node that has been slow is expected to stay so, and an attempt
// that is overdue is expected to need twice its overrun again.
func (r *round) lateness(a *Attempt, now time.Duration) time.Duration {
	usual, age := r.usual(), now-a.Start
	if age < leastAge && r.pace[a.Node] < 2*leastAge {
		return 0
	}
	return max(r.pace[a.Node]-age, 2*(age-usual)) - usual
}

// usual returns the median time of the stage's tasks. Some must have finished.
func (r *round) usual() time.Duration { return r.took[len(r.took)/2] }

// lags reports whether a busy node would end another task well after the others
// had ended the stage. It then works on with fewer tasks at once, each of which
// is that much quicker.
func (s *Schedule) lags(r *round, node int, now time.Duration) bool {
	w := s.workers[node]
	if s.graph.Deal || len(r.took) == 0 || len(w.running) == 0 {
		return false
	}
	pace := r.pace[node]
	for a := range w.running {
		pace = max(pace, now-a.Start)
	}
	pace = pace * time.Duration(len(w.running)+1) / time.Duration(w.slots)
	waves := max(lagFactor, float64(s.wanted[r.stage])/float64(r.slots))
	return pace > leastAge && float64(pace) > waves*float64(r.usual())
}

// offerSpares runs late tasks again on nodes with nothing else to do. A task that
// is late by more than a usual one takes any free slot of a node that keeps pace.
func (s *Schedule) offerSpares(r *round, now time.Duration) (started []*Attempt) {
	if s.graph.Deal || len(r.took) == 0 {
		return nil
	}
	// A node that has not been timed in this stage is taken to be usual.
	pace := func(node int) time.Duration { return cmp.Or(r.pace[node], r.usual()) }
	var free []int
	for _, node := range s.order {
		if s.hasRoom(node) && s.workers[node].takesTasks() && !r.declined[node] {
			free = append(free, node)
		}
	}
	if len(free) == 0 {
		return nil
	}
	var late []*Attempt
	for _, w := range s.workers {
		for a := range w.running {
			attempts := s.task(a.Task).attempts
			if a.Stage == r.stage && a == attempts[len(attempts)-1] && len(attempts) < maxAttempts && r.lateness(a, now) > 0 {
				late = append(late, a)
				if r.lateness(a, now) > r.usual() {
					free = slices.DeleteFunc(free, func(node int) bool { return node == a.Node })
				}
			}
		}
	}
	if len(late) == 0 {
		return nil
	}
	// The quickest of the least busy nodes get the latest tasks.
	busy := func(node int) int { return len(s.workers[node].running) }
	slices.SortStableFunc(free, func(a, b int) int { return cmp.Or(busy(a)-busy(b), cmp.Compare(pace(a), pace(b))) })
	slices.SortFunc(late, func(a, b *Attempt) int {
		return cmp.Or(cmp.Compare(r.lateness(b, now), r.lateness(a, now)), a.Index-b.Index)
	})
	for _, a := range late {
		urgent, near := r.lateness(a, now) > r.usual(), s.near(a.Task)
		fit := func(node int) bool {
			return (busy(node) == 0 || urgent) && !s.task(a.Task).isOn(node) && !s.barred(a.Task, node)
		}
		i := slices.IndexFunc(free, func(node int) bool { return slices.Contains(near, node) && fit(node) })
		if i < 0 {
			i = slices.IndexFunc(free, fit)
		}
		if i >= 0 {
			started = append(started, s.start(a.Task, free[i], now))
			free = slices.Delete(free, i, i+1)
		}
	}
	return started
}
