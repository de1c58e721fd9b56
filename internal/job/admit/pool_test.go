package admit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// running returns a job that is due at some second, with so much work on each of some nodes. It would gain by up to eight.
func running(user string, due int, seconds float64, nodes ...int) *Job {
	job := &Job{ID: user, User: user, Length: 100, Due: epoch.Add(time.Duration(due) * time.Second), Grant: &Grant{Nodes: nodes}}
	job.Grant.Scales = []plan.Scale{{Nodes: len(nodes), Seconds: 8 / float64(len(nodes)), Work: 8}, {Nodes: 8, Seconds: 1.5, Work: 12}}
	report(job, seconds, nodes...)
	return job
}

func report(job *Job, seconds float64, nodes ...int) {
	work := map[int]float64{}
	for _, node := range nodes {
		work[node] = seconds
	}
	job.Report(Progress{Nodes: nodes, Work: work, Widest: 100})
}

func TestFreeNodesGoToTheJobThatWouldEndLast(t *testing.T) {
	long, short := running("long", 2, 4, 0, 1), running("short", 1, 1.5, 2, 3)
	Lend([]*Job{long, short}, idle(8, 0), epoch)
	if a, b := long.TakeLoan().Lent, short.TakeLoan().Lent; len(a) != 4 || len(b) != 0 || len(long.Grant.Nodes) != 6 {
		t.Errorf("the long job is lent %v, and the short one %v", a, b)
	}
	if again := long.TakeLoan().Lent; again != nil {
		t.Errorf("%v are lent twice", again)
	}
}

func TestWhenNoNodeIsLent(t *testing.T) {
	for name, spoil := range map[string]func(*Job, *Cluster) *Job{
		"it is nearly done":    func(j *Job, _ *Cluster) *Job { report(j, 0.2, 0, 1); return nil },
		"it has too few tasks": func(j *Job, _ *Cluster) *Job { j.widest = 2; return nil },
		"its width is forced":  func(j *Job, _ *Cluster) *Job { j.Grant.Scales = nil; return nil },
		"it has lost the node": func(j *Job, _ *Cluster) *Job { j.barred = []int{2}; return nil },
		"the node is slow":     func(_ *Job, c *Cluster) *Job { c.Unfit = map[int]bool{2: true}; return nil },
		"a crowd is expected":  func(_ *Job, c *Cluster) *Job { c.Usual = 20; return nil },
		"the node has work":    func(*Job, *Cluster) *Job { return running("ann", 9, 1, 2) },
		"an earlier job waits": func(*Job, *Cluster) *Job { return &Job{User: "ann", Due: epoch} },
		"the node has no room": func(j *Job, _ *Cluster) *Job {
			j.Grant.Memory = 1 << 30
			return &Job{User: "ann", Due: epoch, Grant: &Grant{Nodes: []int{2}, Memory: 1 << 30}}
		},
		"nothing is amiss": func(*Job, *Cluster) *Job { return nil },
	} {
		job, c := running("ann", 1, 4, 0, 1), idle(3, 0)
		jobs := []*Job{job}
		if other := spoil(job, &c); other != nil {
			other.ID, jobs = "other", append(jobs, other)
		}
		if Lend(jobs, c, epoch); (job.TakeLoan().Lent == nil) == (name == "nothing is amiss") {
			t.Errorf("when %s, the job has %v", name, job.Grant.Nodes)
		}
	}
}

func TestALostNodeIsReplacedByAFreeOne(t *testing.T) {
	job := running("ann", 1, 4, 0, 1, 2, 3, 4, 5, 6, 7)
	job.Report(Progress{Nodes: []int{0, 1, 2, 3, 4, 5, 6}, Barred: []int{7}, Work: map[int]float64{0: 30}, Widest: 100})
	Lend([]*Job{job, running("bob", 2, 0.15, 8, 10)}, idle(11, 0), epoch)
	if loan := job.TakeLoan(); !slices.Equal(loan.Lent, []int{9}) || loan.Standby[0] != 9 {
		t.Errorf("it is lent %v, and %v stand by", loan.Lent, loan.Standby)
	}
}

func TestADriverHearsOnlyOfTheWorkThatGoesFirst(t *testing.T) {
	first, second := running("ann", 1, 2, 0, 1), running("bob", 2, 3, 1, 2)
	Lend([]*Job{second, first}, idle(3, 0), epoch)
	if a, b := first.TakeLoan().Waits, second.TakeLoan().Waits; len(a) != 0 || len(b) != 1 || b[1] != 2 {
		t.Errorf("the first waits %v, and the second %v", a, b)
	}
}

func TestANewAdmitterLearnsOfLoansFromDrivers(t *testing.T) {
	job := running("ann", 1, 4, 0, 1)
	if report(job, 2, 0, 1, 5); !slices.Equal(job.Grant.Nodes, []int{0, 1, 5}) {
		t.Errorf("its memory is reserved on %v", job.Grant.Nodes)
	}
}

func TestTheEndOfALargeJobIsNotPassedUnlessItIsOneOfAFlood(t *testing.T) {
	for _, flood := range []int{0, 70} {
		jobs := []*Job{running("ann", 800, 0.3, 0, 1)}
		for i := range flood {
			jobs = append(jobs, &Job{ID: fmt.Sprint(i), User: "ann", Length: 100, Due: epoch.Add(time.Hour)})
		}
		Lend(jobs, idle(2, 0), epoch)
		if small := Deadline(&Job{User: "bob", Length: 1}, epoch, jobs); small.Before(jobs[0].Due) != (flood > 0) {
			t.Errorf("among %d of its user's, it is due at %v, and a new job at %v", flood, jobs[0].Due, small)
		}
	}
}

func TestAJobStartsOnTheNodesThatHaveRoom(t *testing.T) {
	full := &Job{Due: epoch.Add(time.Hour), Grant: &Grant{Nodes: []int{0, 1}, Memory: 1 << 30}, Work: map[int]float64{0: 20}}
	job := &Job{Due: epoch, Length: 2, Alternatives: &plan.Alternatives{Plans: []plan.Alternative{{Others: 8, Speed: 8, Seconds: 2, Work: 16, Memory: 1 << 29}}}}
	if Start([]*Job{full, job}, idle(8, 0)); job.Grant == nil || !slices.Equal(job.Grant.Nodes, []int{2, 3, 4, 5, 6, 7}) {
		t.Errorf("it is granted %+v", job.Grant)
	}
}

func TestACrowdMakesNoJobNarrowerThanItsTilesFit(t *testing.T) {
	job := &Job{Length: 1, Alternatives: &plan.Alternatives{Plans: []plan.Alternative{
		{Others: 8, Speed: 8, Seconds: 1, Work: 8, Memory: 1 << 27},
		{Others: 4, Speed: 4, Seconds: 1.5, Work: 6, Memory: 1 << 28},
		{Others: 1, Speed: 1, Seconds: 4, Work: 4, Memory: 1 << 30},
	}}}
	var crowd []*Job
	for user := range 60 {
		crowd = append(crowd, &Job{User: fmt.Sprint(user), Length: 2})
	}
	if g, _ := Place(job, crowd, idle(8, 0)); len(g.Nodes) != 4 {
		t.Errorf("it takes %v", g.Nodes)
	}
}

func BenchmarkLend(b *testing.B) {
	c := ClusterOf(newWorld(b, 1000).reports)
	var jobs []*Job
	for i := range 200 {
		jobs = append(jobs, running(fmt.Sprint(i), i, 1, 4*i, 4*i+1, 4*i+2, 4*i+3))
	}
	for b.Loop() {
		Lend(jobs, c, epoch)
	}
}

// Narrow jobs of a flood would run side by side, and leave others' reads and jobs less room.
func TestAFloodRunsWideAndTwoAtATime(t *testing.T) {
	alternatives := &plan.Alternatives{Plans: []plan.Alternative{{Others: 4, Speed: 4, Seconds: 1, Work: 4}, {Others: 2, Speed: 2, Seconds: 1.2, Work: 2.4}}}
	var jobs []*Job
	for i := range 10 {
		jobs = append(jobs, &Job{ID: fmt.Sprint(i), User: "flood", Length: 1, Alternatives: alternatives, Due: epoch.Add(time.Duration(i))})
	}
	var started []*Job
	for range jobs {
		for _, job := range Start(jobs, idle(4, 0)) {
			started = append(started, job)
			report(job, 0.01, job.Grant.Nodes...)
		}
	}
	if len(started) != 2 || len(started[0].Grant.Nodes) != 4 {
		t.Errorf("%d start, the first on %v", len(started), started[0].Grant.Nodes)
	}
}
