package admit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// queue is some jobs on two nodes, each of which is due after those before it. A running one is due last, as a long one is.
type queue struct {
	jobs    []*Job
	cluster Cluster
	added   int
}

func newQueue() *queue {
	return &queue{cluster: Cluster{Memory: map[int]int64{0: 1000, 1: 1000}, Disk: 100_000, rooms: []int64{50_000, 50_000}}}
}

func (q *queue) add(user string, seconds float64, memory, disk int64) *Job {
	only := plan.Alternative{Others: 2, Speed: 2, Seconds: seconds, Work: 2 * seconds, Memory: memory, Disk: disk}
	q.added++
	job := &Job{
		ID: fmt.Sprint(q.added), User: user, Length: seconds, Due: epoch.Add(time.Duration(len(q.jobs))),
		Alternatives: &plan.Alternatives{Plans: []plan.Alternative{only}},
	}
	q.jobs = append(q.jobs, job)
	return job
}

func (q *queue) run(job *Job) *Job {
	Start(q.jobs, q.cluster)
	job.Due = epoch.Add(time.Hour)
	return job
}

func TestAShortJobStartsWithLessMemoryBesideALongOne(t *testing.T) {
	q := newQueue()
	q.run(q.add("fold", 1200, 300, 1))
	fft := q.add("fft", 1, 450, 1)
	Start(q.jobs, q.cluster)
	if g := fft.Grant; g == nil || g.Memory != 350 || g.Spill != 200 || g.Wait > 0 {
		t.Errorf("beside 300 bytes of 1000, a job that wants 450 gets %+v", g)
	}
}

func TestBriefJobsPassThoseThatWaitLongForMemory(t *testing.T) {
	for _, waiting := range []int{1, 2 * mostPassed} {
		for _, heldUp := range []bool{false, true} {
			q := newQueue()
			fold := q.run(q.add("fold", 1200, 300, 1))
			if heldUp {
				fold.Work, fold.Age = nil, 600
			}
			first := q.add("0", 1000, 450, 1)
			for user := 1; user < waiting; user++ {
				q.add(fmt.Sprint(user), 1000, 450, 1)
			}
			long, tiny := q.add("long", 1000, 200, 1), q.add("tiny", 0.1, 1, 1)
			Start(q.jobs, q.cluster)
			if first.Grant != nil || long.Grant != nil || tiny.Grant == nil {
				t.Fatalf("behind %d that wait, a long job has %v and a tiny one %v", waiting, long.Grant, tiny.Grant)
			}
			if first.Lack == nil || !strings.Contains(first.Lack.Error(), "450 B of memory") || long.Lack == nil {
				t.Errorf("they say %v and %v", first.Lack, long.Lack)
			}
		}
	}
}

func TestAJobWithAForcedWidthKeepsNoMemoryFromOthersAndStartsInTheEnd(t *testing.T) {
	q := newQueue()
	q.run(q.add("a", 10, 300, 1))
	forced, other := q.add("forced", 10, 450, 1), q.add("other", 10, 10, 1)
	forced.Alternatives.Fixed = true
	if Start(q.jobs, q.cluster); forced.Grant != nil || other.Grant == nil {
		t.Fatalf("the forced job has %v, and the other %v", forced.Grant, other.Grant)
	}
	forced.Age = longWait * forced.Length
	if Start(q.jobs, q.cluster); forced.Grant == nil {
		t.Errorf("after a long wait: %v", forced.Lack)
	}
}

func TestAJobThatCanNeverFitNeitherStartsNorHoldsAnyBack(t *testing.T) {
	for _, beside := range []bool{false, true} {
		q := newQueue()
		if beside {
			q.run(q.add("fold", 1200, 1, 1))
		}
		large, own, other := q.add("b", 1, 1, 100_001), q.add("b", 0.1, 1, 30_000), q.add("c", 0.1, 1, 30_000)
		if Start(q.jobs, q.cluster); large.Grant != nil || large.Lack == nil || own.Grant == nil || other.Grant == nil {
			t.Errorf("the large job has %v, and those behind it %v and %v", large.Grant, own.Grant, other.Grant)
		}
	}
}

func TestSmallJobsPassOneThatWaitsLongForALittleDisk(t *testing.T) {
	q := newQueue()
	fold := q.add("fold", 1200, 1, 500)
	fold.Alternatives.Plans[0].Spill = 500
	q.run(fold)
	large, medium, small := q.add("large", 1, 1, 99_900), q.add("medium", 0.1, 1, 5000), q.add("small", 0.1, 1, 50)
	if Start(q.jobs, q.cluster); large.Grant != nil || medium.Grant != nil || small.Grant == nil {
		t.Errorf("they have %v, %v and %v", large.Grant, medium.Grant, small.Grant)
	}
}

func TestNoJobStartsInRoomThatTheReportsDoNotYetShowAsTaken(t *testing.T) {
	q := newQueue()
	q.cluster.Unreported = 60_000
	if second := q.add("b", 1, 1, 60_000); len(Start(q.jobs, q.cluster)) > 0 {
		t.Errorf("it has %+v", second.Grant)
	}
}

func TestAJobThatIsNotHeardIsLentNothing(t *testing.T) {
	q := newQueue()
	q.cluster.Memory[2], q.cluster.Memory[3] = 1000, 1000
	busy, silent := q.add("busy", 100, 1, 1), q.add("silent", 100, 1, 1)
	scales := []plan.Scale{{Nodes: 2, Seconds: 100, Work: 200}, {Nodes: 4, Seconds: 50, Work: 200}}
	busy.Take(&Grant{Nodes: []int{0, 1}})
	silent.Take(&Grant{Nodes: []int{0, 1}, Scales: scales})
	silent.Work, silent.widest = nil, 4
	if Lend(q.jobs, q.cluster, epoch); len(silent.TakeLoan().Lent) > 0 {
		t.Error("it is lent nodes")
	}
}

// Whenever a brief job could take the memory that has come free, one is there to take it.
func TestAnEndlessStreamOfBriefJobsDoesNotStarveOneThatWaitsForMemory(t *testing.T) {
	const step, foldSeconds = 0.5, 100
	q := newQueue()
	q.run(q.add("fold", foldSeconds, 300, 1))
	waiter, passed := q.add("waiter", 1000, 450, 1), 0
	for now := 0.0; waiter.Grant == nil; now += step {
		if now > 2*foldSeconds {
			t.Fatalf("after %d have passed it: %v", passed, waiter.Lack)
		}
		for i, seconds := range []float64{0.5, 2, 8, 20} {
			if user := fmt.Sprint(i); !slices.ContainsFunc(q.jobs, func(j *Job) bool { return j.User == user && j.Grant == nil }) {
				q.add(user, seconds, 110, 1).Due = epoch.Add(time.Minute + duration(now))
			}
		}
		passed += len(Start(q.jobs, q.cluster))
		q.jobs = slices.DeleteFunc(q.jobs, func(j *Job) bool {
			if j.Grant == nil {
				return false
			}
			j.Age += step
			for node := range j.Work {
				j.Work[node] -= step
			}
			return j.Age >= j.Length
		})
	}
	if passed < 10 {
		t.Errorf("only %d passed it", passed)
	}
}
