package admit

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// Each of sixty users has a tiny job, and as many have lately had some. The large job starts narrow, and must be lent nodes.
func TestAJobIsNotMadeSlowerThanIfItWaitedForAllTheOthers(t *testing.T) {
	var all []*arrival
	for user := range 60 {
		all = append(all, &arrival{user: fmt.Sprint(user), log2: 24})
	}
	large := &arrival{user: "large", log2: 30}
	newWorld(t, 75).run(append(all, large))
	othersEnd := slices.MaxFunc(all, func(a, b *arrival) int { return cmp.Compare(a.took, b.took) }).took
	if large.took > othersEnd+large.job.Length {
		t.Errorf("it takes %.1f s on %d nodes, but the others end in %.1f s, and it would then take %.1f s", large.took, len(large.job.Grant.Nodes), othersEnd, large.job.Length)
	}
}

func TestAJobThatWaitsForMemoryDoesNotHoldUpOneOnOtherNodes(t *testing.T) {
	c := Cluster{Memory: map[int]int64{0: 1000, 1: 1000}}
	on := func(node int, user string, submitted time.Duration) *Job {
		only := plan.Alternative{Holders: 1, Speed: 1, Seconds: 1, Work: 0.1, Memory: 400}
		job := &Job{ID: user, User: user, Length: 1, Alternatives: &plan.Alternatives{Holders: []int{node}, Plans: []plan.Alternative{only}}}
		job.Due = Deadline(job, epoch.Add(submitted), nil)
		return job
	}
	running, waiting, later := on(0, "running", 0), on(0, "waiting", time.Second), on(1, "later", 2*time.Second)
	if Start([]*Job{running, waiting, later}, c); running.Grant == nil || waiting.Grant != nil {
		t.Fatalf("a node with memory for one job gave %v and %v", running.Grant, waiting.Grant)
	}
	if later.Grant == nil {
		t.Error("the job waits while its node is idle")
	}
	if Start([]*Job{running, later}, c); later.Grant == nil {
		t.Fatal("the job waits even at the head of the queue")
	}
}

func TestNoJobTakesTheDiskThatAnEarlierOneWaitsFor(t *testing.T) {
	c := Cluster{Memory: map[int]int64{0: 100, 1: 100, 2: 100}, Disk: 1000, rooms: []int64{1000}}
	var jobs []*Job
	for node, disk := range []int64{600, 600, 300} {
		a := &plan.Alternatives{Holders: []int{node}, Plans: []plan.Alternative{{Holders: 1, Work: 0.01, Speed: 1, Seconds: 0.01, Memory: 1, Disk: disk, Spill: disk}}}
		jobs = append(jobs, &Job{ID: fmt.Sprint(node), User: fmt.Sprint(node), Length: a.Length(), Alternatives: a, Due: epoch.Add(time.Duration(node) * time.Second)})
	}
	if started := Start(jobs, c); len(started) != 1 {
		t.Errorf("%d jobs started, but the second must wait for disk, and the third behind it", len(started))
	}
}

func TestNoSmallJobTakesTheMemoryThatAnEarlierOneWaitsFor(t *testing.T) {
	c := Cluster{Memory: map[int]int64{0: 100}, Disk: 1000}
	var jobs []*Job
	for i, needs := range []struct{ memory, disk int64 }{{60, 100}, {60, 100}, {1, 1}} {
		a := &plan.Alternatives{Holders: []int{0}, Plans: []plan.Alternative{{Holders: 1, Work: 0.01, Speed: 1, Seconds: 0.01, Memory: needs.memory, Disk: needs.disk}}}
		jobs = append(jobs, &Job{ID: fmt.Sprint(i), User: fmt.Sprint(i), Length: a.Length(), Alternatives: a, Due: epoch.Add(time.Duration(i) * time.Second)})
	}
	if started := Start(jobs, c); len(started) != 1 {
		t.Errorf("%d jobs started, but the second must wait for memory, and the third behind it", len(started))
	}
}
