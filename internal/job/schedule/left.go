package schedule

import (
	"time"
)

// leastTasks is how many for each core make a node worth having.
const leastTasks = 3

// Left returns the seconds that each node still needs for the job, as the planner priced
// its tasks. Timings would also count the time for which other jobs have gone first.
func (s *Schedule) Left() map[int]float64 {
	s.review()
	left, pooled, takers := map[int]float64{}, 0.0, 0.0
	for i := range s.stages {
		pooled += float64(s.pool[i].idle) * s.stages[i].advice.Work.Seconds()
	}
	for _, w := range s.order {
		if w.takesTasks() {
			takers++
		}
	}
	for _, w := range s.order {
		seconds := 0.0
		if w.takesTasks() {
			seconds = pooled / takers
		}
		for i := range s.stages {
			seconds += float64(w.queues[i].idle) * s.stages[i].advice.Work.Seconds()
		}
		for _, a := range w.running {
			seconds += s.stages[a.Stage].advice.Work.Seconds() / 2
		}
		if seconds > 0 {
			left[w.Node] = seconds
		}
	}
	return left
}

// Widest returns how many nodes the remaining tasks could keep busy.
func (s *Schedule) Widest() int {
	s.review()
	tasks, cores := -len(s.attempts)/2, 1
	for i := range s.stages {
		if !s.stages[i].AtData {
			tasks += s.stages[i].wanted
		}
	}
	for _, w := range s.order {
		cores = max(cores, w.Cores)
	}
	return max(0, tasks) / (cores * leastTasks)
}

// Add has a worker take tasks from now on.
func (s *Schedule) Add(node int) { s.workers[node].Chosen, s.stale = true, true }

// Foresee takes the seconds of other jobs' work that go first on each node, and ledger.State's Crowding.
func (s *Schedule) Foresee(waits map[int]float64, crowding float64, now time.Duration) {
	s.waits, s.graph.Crowding, s.foreseen = waits, crowding, now
}

// wait returns the seconds for which a node is still taken by other jobs.
func (s *Schedule) wait(w *worker) float64 {
	if len(s.waits) == 0 {
		return 0
	}
	return max(0, s.waits[w.Node]-(s.now-s.foreseen).Seconds())
}
