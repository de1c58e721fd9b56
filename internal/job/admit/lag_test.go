package admit

import (
	"fmt"
	"testing"
)

func TestASmallJobPassesTheBatchesOfAnyNumberOfUsers(t *testing.T) {
	const jobs = 120
	for name, c := range map[string]struct {
		users int
		apart float64 // seconds between one user's batch and the next's
	}{"24 at once": {24, 0}, "60 in turn": {60, 1}, "a job each": {jobs, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4)
			large := w.alternatives(30).Length()
			var all []*arrival
			for i := range jobs {
				user := i % c.users
				all = append(all, &arrival{user: fmt.Sprint("user", user), log2: 30, at: float64(user) * c.apart})
			}
			for tenth := range 10 {
				all = append(all, &arrival{user: "small", log2: 26, at: jobs * large * (float64(tenth) + 0.5) / 10})
			}
			w.run(all)
			for _, a := range all[jobs:] {
				if a.took > large {
					t.Errorf("at %.0f s, a job of %.1f s took %.1f, and a large one takes %.1f", a.at, a.job.Length, a.took, large)
				}
			}
		})
	}
}
