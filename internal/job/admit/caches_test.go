package admit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// popular returns the plans of a job on a signal that lies on the first 32 of some nodes, and has had many jobs.
func (w *world) popular() *plan.Alternatives {
	r, holders := w.request(28), make([]int, 32)
	for i := range holders {
		holders[i] = i
	}
	for k, pair := range inRuns(holders, len(r.Pieces)) {
		r.Pieces[k].Nodes = pair
	}
	r.LeastHomes, r.Uses, r.Hot, r.Fixed = 1, 100, true, true
	return w.price(r)
}

func TestAPopularSignalGainsCachesAllOverTheCluster(t *testing.T) {
	w := newWorld(t, 300)
	c, alternatives := ClusterOf(w.reports), w.popular()
	c.Caches = NewCaches(time.Hour)
	// wave starts many jobs together, and returns the work on the busiest node over the mean, and how many filled caches.
	wave := func(at time.Time) (skew float64, fills int) {
		var jobs []*Job
		for i := range 30 {
			jobs = append(jobs, &Job{ID: fmt.Sprint(i), User: fmt.Sprint(i), Length: alternatives.Length(), Alternatives: alternatives, Due: at})
		}
		work, all := make([]float64, len(w.reports)), 0.0
		for _, job := range Start(jobs, c) {
			for node, seconds := range job.Work {
				work[node], all = work[node]+seconds, all+seconds
			}
			if alternatives.Plans[job.Grant.Plan].Placement == plan.Cache && job.Grant.Cached == nil {
				fills++
			}
		}
		return slices.Max(work) * float64(len(work)) / all, fills
	}
	for range 10 {
		wave(epoch)
	}
	if skew, fills := wave(epoch); skew > 1.5 || fills > 0 {
		t.Errorf("the busiest node has %.1f times the mean, and %d jobs still fill caches", skew, fills)
	}
	if _, fills := wave(epoch.Add(2 * time.Hour)); fills == 0 {
		t.Error("jobs count on caches that have lapsed")
	}
}

func TestALoneJobAfterAnotherFillsNoMoreCaches(t *testing.T) {
	w := newWorld(t, 300)
	c, alternatives := ClusterOf(w.reports), w.popular()
	c.Caches = NewCaches(time.Hour)
	job := new(Job)
	for range 20 {
		job = &Job{Length: alternatives.Length(), Alternatives: alternatives}
		Start([]*Job{job}, c)
	}
	if sets := c.Caches.of(job); len(sets) > 1 {
		t.Errorf("%d sets of nodes cache the signal", len(sets))
	}
}

func TestOtherUsersMakeTheftsDearer(t *testing.T) {
	w := newWorld(t, 32)
	c, alternatives := ClusterOf(w.reports), w.alternatives(28)
	crowding := func(others []*Job) float64 {
		grant, _ := Place(&Job{Length: alternatives.Length(), Alternatives: alternatives}, others, c)
		return grant.Crowding
	}
	if idle, busy := crowding(nil), crowding([]*Job{{User: "a"}, {User: "b"}}); idle != 0 || busy < 1 {
		t.Errorf("a second's move costs others %v s when idle, and %v beside two users", idle, busy)
	}
}
