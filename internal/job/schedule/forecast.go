package schedule

// Forecast deals a job to some workers and balances it, as its driver would at the start. It returns,
// by the last stage of each lane that the ledger balances, the seconds until that lane's last node ends.
func Forecast(graph Graph, workers []Worker) map[int]float64 {
	s, ends := New(graph), map[int]float64{}
	for _, w := range workers {
		s.Join(w, nil)
	}
	for b := s.Snapshot(0); b != nil; b = s.Snapshot(0) {
		b.Solve()
		ends[b.lane.stages[len(b.lane.stages)-1]] = b.solution.End
	}
	return ends
}
