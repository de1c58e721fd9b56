package admit

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

var (
	epoch = time.Unix(1000, 0)
	four  = Capacity{Nodes: 4, Memory: 1000, Disk: 1000}
)

func waiting(id, user string, work float64, memory int64) Job {
	return Job{ID: id, User: user, Work: work, Nodes: 4, Memory: memory, Disk: 1, Submitted: epoch}
}

func started(j Job) Job {
	j.Started = epoch
	return j
}

func TestNext(t *testing.T) {
	big, huge := waiting("big", "a", 100, 500), waiting("huge", "a", 100, 5000)
	old := huge
	old.User, old.Submitted = "c", epoch.Add(-time.Hour)
	past := started(waiting("past", "a", 100, 1))
	past.Ended = epoch
	greedy := waiting("greedy", "b", 1, 1)
	greedy.Disk = 1000
	for name, c := range map[string]struct {
		jobs []Job
		want []string
	}{
		"a small job passes big ones":         {[]Job{started(big), big, waiting("small", "a", 1, 10)}, []string{"small"}},
		"a job larger than memory runs alone": {[]Job{huge, waiting("z", "b", 100, 500)}, []string{"huge"}},
		"and waits until it is alone":         {[]Job{started(big), huge}, nil},
		"but leaves room for small jobs":      {[]Job{started(huge), waiting("small", "b", 1, 100)}, []string{"small"}},
		"an old job keeps its room":           {[]Job{started(big), old, waiting("mid", "b", 10, 300), waiting("small", "b", 1, 10)}, []string{"small"}},
		"the lighter user goes first":         {[]Job{past, waiting("a", "a", 10, 600), waiting("b", "b", 20, 600)}, []string{"b"}},
		"disk is reserved":                    {[]Job{started(big), greedy}, nil},
	} {
		if got := Next(c.jobs, four, epoch); !slices.Equal(got, c.want) {
			t.Errorf("%s: started %v, want %v", name, got, c.want)
		}
	}
}

func TestBigJobIsNotStarvedByAStreamOfSmallerOnes(t *testing.T) {
	for _, memory := range []int64{10, 100, 140, 400} {
		jobs := []Job{waiting("big", "a", 100, 5000)}
		for second := 0; jobs[0].queued(); second++ {
			if second > 1200 {
				t.Fatalf("still waiting behind jobs of %d bytes", memory)
			}
			now := epoch.Add(time.Duration(second) * time.Second)
			jobs = slices.DeleteFunc(jobs, func(j Job) bool { return j.running() && now.Sub(j.Started) >= 3*time.Second })
			j := waiting(fmt.Sprint(second), fmt.Sprint(second), 4, memory)
			j.Submitted = now
			jobs = append(jobs, j)
			for _, id := range Next(jobs, four, now) {
				jobs[slices.IndexFunc(jobs, func(j Job) bool { return j.ID == id })].Started = now
			}
		}
	}
}

func TestCheck(t *testing.T) {
	vast := waiting("vast", "a", 1, 1)
	vast.Disk = 1001
	if err := CheckDisk(vast, four); !errors.Is(err, errs.Overloaded) || errs.From(err).RetryAfter != 0 {
		t.Errorf("a job that can never fit: %v", err)
	}
	var jobs []Job
	for user := range MaxQueued/MaxQueuedPerUser + 1 {
		j, before := waiting("", fmt.Sprint(user), 10, 1), len(jobs)
		for CheckQueue(jobs, j.User, four.Nodes) == nil {
			jobs = append(jobs, j)
		}
		err := CheckQueue(jobs, j.User, four.Nodes)
		if want := min(MaxQueuedPerUser, MaxQueued-before); len(jobs)-before != want || errs.From(err).RetryAfter < 1 {
			t.Errorf("user %d queued %d, want %d, then: %v", user, len(jobs)-before, want, err)
		}
	}
}

func TestCapacityCountsAMachinesDiskOnce(t *testing.T) {
	node := func(machine uint64) load.Report {
		return load.Report{Machine: machine, DiskFree: 100, Usage: load.Usage{MemoryBudget: 10}}
	}
	if got := CapacityOf([]load.Report{node(1), node(1), node(2), node(0), node(0)}); got != (Capacity{5, 50, 400}) {
		t.Errorf("%+v", got)
	}
}

// Every job runs in the end, the order of the list does not matter, and jobs
// that share the cluster stay within its memory and disk.
func TestAnyQueueDrainsWithinBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var jobs []Job
		for k := range rapid.IntRange(1, 20).Draw(t, "jobs") {
			j := waiting(fmt.Sprint(k), fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "user")), float64(rapid.IntRange(0, 100).Draw(t, "work")), rapid.Int64Range(0, 2000).Draw(t, "memory"))
			j.Disk = rapid.Int64Range(0, four.Disk).Draw(t, "disk")
			jobs = append(jobs, j)
		}
		for len(jobs) > 0 {
			start := Next(jobs, four, epoch)
			slices.Reverse(jobs)
			if again := Next(jobs, four, epoch); !slices.Equal(start, again) {
				t.Fatalf("%v, then %v", start, again)
			}
			var memory, disk int64
			for i := range jobs {
				if j := &jobs[i]; j.running() || slices.Contains(start, j.ID) {
					j.Started, memory, disk = epoch, memory+min(j.Memory, 850), disk+j.Disk
				}
			}
			k := slices.IndexFunc(jobs, func(j Job) bool { return j.running() })
			if k < 0 || memory > four.Memory || disk > four.Disk {
				t.Fatalf("running %d with %d of memory and %d of disk", k, memory, disk)
			}
			jobs = slices.Delete(jobs, k, k+1)
		}
	})
}

func BenchmarkNextWithAFullQueue(b *testing.B) {
	var jobs []Job
	for k := range MaxQueued {
		jobs = append(jobs, waiting(fmt.Sprint(k), fmt.Sprint(k%60), workOf(k%4), 1))
	}
	for b.Loop() {
		Next(jobs, four, epoch)
	}
}
