package schedule

import (
	"cmp"
	"slices"
	"time"
)

const (
	// No task this young is run twice: the gain would be lost in the noise.
	leastAge = 100 * time.Millisecond
	// maxAttempts bounds the attempts at one task that run together.
	maxAttempts = 3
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
	usual, age := r.took[len(r.took)/2], now-a.Start
	if age < leastAge && r.pace[a.Node] < 2*leastAge {
		return 0
	}
	return max(r.pace[a.Node]-age, 2*(age-usual)) - usual
}

// offerSpares runs late tasks again on nodes with nothing else to do.
func (s *Schedule) offerSpares(r *round, now time.Duration) (started []*Attempt) {
	if s.graph.Deal || len(r.took) == 0 {
		return nil
	}
	var idle []int
	for _, node := range s.order {
		if w := s.workers[node]; len(w.running) == 0 && w.takesTasks() && !r.declined[node] {
			idle = append(idle, node)
		}
	}
	if len(idle) == 0 {
		return nil
	}
	// The quickest nodes get the latest tasks. One that has not been timed in
	// this stage is taken to be usual.
	pace := func(node int) time.Duration { return cmp.Or(r.pace[node], r.took[len(r.took)/2]) }
	slices.SortStableFunc(idle, func(a, b int) int { return cmp.Compare(pace(a), pace(b)) })
	var late []*Attempt
	for _, w := range s.workers {
		for a := range w.running {
			attempts := s.task(a.Task).attempts
			if a.Stage == r.stage && a == attempts[len(attempts)-1] && len(attempts) < maxAttempts && r.lateness(a, now) > 0 {
				late = append(late, a)
			}
		}
	}
	slices.SortFunc(late, func(a, b *Attempt) int {
		return cmp.Or(cmp.Compare(r.lateness(b, now), r.lateness(a, now)), a.Index-b.Index)
	})
	for _, a := range late {
		if len(idle) == 0 {
			break
		}
		near := s.near(a.Task)
		i := max(0, slices.IndexFunc(idle, func(node int) bool { return slices.Contains(near, node) }))
		if s.barred(a.Task, idle[i]) {
			if i = slices.IndexFunc(idle, func(node int) bool { return !s.barred(a.Task, node) }); i < 0 {
				continue
			}
		}
		started = append(started, s.start(a.Task, idle[i], now))
		idle = slices.Delete(idle, i, i+1)
	}
	return started
}
