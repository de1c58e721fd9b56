package schedule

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
