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
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

func TestJobsAreSlowedLittleAtHalfLoad(t *testing.T) {
	w := newWorld(t, 30)
	for burst, limit := range map[int]float64{1: 2, 8: 5} {
		all := traffic(1, 120, 0.25, burst)
		w.run(all)
		if got := p95(all, slowdown); got > limit {
			t.Errorf("with bursts of %d, the p95 is %.2f times a job alone", burst, got)
		}
	}
}

func TestAFloodLeavesOthersAlone(t *testing.T) {
	w := newWorld(t, 30)
	others := traffic(2, 60, 0.25, 8)
	w.run(others)
	quiet := p95(others, took)
	for _, log2 := range []int{27, 30} {
		w.run(append(flood(70, log2, others[10].at), others...))
		if got := p95(others, took); got > 1.25*quiet {
			t.Errorf("a flood of 2^%d takes the others' p95 from %.2f s to %.2f s", log2, quiet, got)
		}
	}
}

// A node that none of them would use is always free, and must not let them all in.
func TestOnlyAFewOfAFloodRunAtOnce(t *testing.T) {
	alternatives := &plan.Alternatives{Holders: []int{0, 1, 2}, Plans: []plan.Alternative{{Holders: 3, Speed: 3, Seconds: 0.5, Work: 0.6}}}
	var jobs []*Job
	for i, user := range append(slices.Repeat([]string{"flood"}, 70), "other") {
		jobs = append(jobs, &Job{ID: fmt.Sprint(i), User: user, Length: 0.5, Alternatives: alternatives, Due: epoch.Add(time.Duration(i))})
	}
	if started := Start(jobs, idle(4, 0)); len(started) != 3 || started[2].User != "other" {
		t.Errorf("%d jobs start, where two of the flood's and the other user's should", len(started))
	}
}

func TestSmallJobsThatOverloadTheClusterDoNotStarveALargeOne(t *testing.T) {
	w := newWorld(t, 8)
	large := &arrival{user: "large", log2: 30, at: 2}
	all := []*arrival{large}
	small, length := w.alternatives(28).Length(), w.alternatives(30).Length()
	for at := 0.0; at < 4*DeadlineFactor*length; at += 0.7 * small {
		all = append(all, &arrival{user: fmt.Sprint(at), log2: 28, at: at})
	}
	if w.run(all); large.took > 2*DeadlineFactor*length {
		t.Errorf("a job of %.1f s took %.1f s", length, large.took)
	}
}

func TestAFullClusterIsUsedAsWellAsASmallOne(t *testing.T) {
	perNode := func(nodes int) float64 {
		all := make([]*arrival, 2*nodes)
		for i := range all {
			all[i] = &arrival{user: fmt.Sprint(i), log2: 28}
		}
		return float64(len(all)) / newWorld(t, nodes).run(all) / float64(nodes)
	}
	if small, large := perNode(16), perNode(128); large < 0.8*small {
		t.Errorf("a node ends %.3f jobs a second, against %.3f in a small cluster", large, small)
	}
}

func TestTwentyJobsOnAPackedSignalCostLittleMoreThanOneMove(t *testing.T) {
	w := newWorld(t, 75)
	r := w.request(32)
	for k := range r.Pieces {
		r.Pieces[k].Nodes = [2]int{k % 3, 3 + k%3}
	}
	r.Caching.Widest, r.Caching.Reuses, r.Fixed = len(r.Pieces)/2, 1, true
	c := ClusterOf(w.reports)
	move, seconds := float64(len(r.Pieces))*(8<<20)/6/w.reports[0].Rates.Wire, 0.0
	for r.Uses = range 20 {
		job := &Job{Alternatives: w.price(r)}
		Start([]*Job{job}, c)
		alt := job.Alternatives.Plans[job.Grant.Plan]
		if seconds += alt.Seconds; r.Uses == 0 && seconds < move {
			t.Errorf("the first takes %.1f s, in which its rows can't leave their holders", seconds)
		}
		r.Caching.Ring = job.Alternatives.Cache
	}
	if ideal := move + 20*w.alternatives(32).Length(); seconds > 1.3*ideal {
		t.Errorf("they take %.1f s, against %.1f s", seconds, ideal)
	}
}

func TestAnyQueueDrainsInOrderAndWithinMemory(t *testing.T) {
	const nodes, budget = 6, 1000
	rapid.Check(t, func(t *rapid.T) {
		c := Cluster{Memory: map[int]int64{}, Disk: 1000}
		for id := range nodes {
			c.Memory[id] = budget
		}
		var jobs []*Job
		for i := range rapid.IntRange(1, 30).Draw(t, "jobs") {
			alternatives := &plan.Alternatives{Holders: []int{0, 1}}
			for range rapid.IntRange(1, 3).Draw(t, "plans") {
				b := plan.Alternative{
					Holders: rapid.IntRange(1, 2).Draw(t, "holders"), Others: rapid.IntRange(0, 4).Draw(t, "others"), Work: rapid.Float64Range(0.01, 9).Draw(t, "work"),
					Memory: rapid.Int64Range(0, 2*budget).Draw(t, "memory"), Disk: rapid.Int64Range(0, 1200).Draw(t, "disk"),
				}
				b.Speed = float64(b.Holders + b.Others)
				b.Seconds = b.Work / b.Speed
				alternatives.Plans = append(alternatives.Plans, b)
			}
			job := &Job{ID: fmt.Sprint(i), User: fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "user")), Length: alternatives.Length(), Alternatives: alternatives}
			job.Due = Deadline(job, epoch.Add(time.Duration(i)*time.Second), jobs)
			jobs = append(jobs, job)
		}
		for len(jobs) > 0 {
			round := Start(jobs, c)
			// found returns the cluster as a queued job found it when its turn came.
			found := func(j *Job) *view {
				then := slices.Clone(jobs)
				for i, other := range then {
					if slices.Contains(round, other) && other.Due.After(j.Due) {
						then[i] = &Job{User: other.User, Length: other.Length, Due: other.Due}
					}
				}
				return newView(j, then, c)
			}
			for _, started := range round {
				mayBePassed := func(j *Job) bool {
					v := found(j)
					wants, _ := v.cheapest()
					if !v.hasMemory(wants) {
						v.squeeze(j, wants)
					}
					neverFits := !slices.ContainsFunc(j.Alternatives.Plans, func(b plan.Alternative) bool { return b.Disk <= c.Disk-v.unwritten })
					behindOwn := slices.ContainsFunc(jobs, func(own *Job) bool { return own != j && own.User == j.User && !own.Due.After(j.Due) })
					meets := slices.ContainsFunc(wants.Nodes, func(id int) bool { return slices.Contains(started.Grant.Nodes, id) })
					lacksDisk, lacksMemory := wants.Disk > v.freeDisk(), !v.hasMemory(wants)
					// One that has room may be held back for an earlier one. Whether that may be passed is judged when it is j.
					behindAnother := !lacksDisk && !lacksMemory && slices.ContainsFunc(jobs, func(earlier *Job) bool {
						return earlier.Grant == nil && earlier != j && !earlier.Due.After(j.Due)
					})
					wait := v.lasts
					if lacksMemory && !lacksDisk && !behindOwn {
						wait = v.memoryWait(wants)
					}
					brief, small := longWait*started.Length <= wait, started.Grant.Disk < c.Disk/100
					switch {
					case neverFits || brief && (lacksDisk || lacksMemory || behindOwn || behindAnother):
						return true
					case j.User == started.User:
						return false
					}
					large := slices.ContainsFunc(jobs, func(other *Job) bool { return other.Grant != nil && other.Grant.Disk > c.Disk/100 })
					return behindOwn || behindAnother || lacksDisk && small && large || !lacksDisk && !meets
				}
				if slices.ContainsFunc(jobs, func(j *Job) bool { return j.Grant == nil && j.Due.Before(started.Due) && !mayBePassed(j) }) {
					t.Fatalf("job %s passed one that is due earlier", started.ID)
				}
			}
			for _, n := range newView(new(Job), jobs, c).nodes {
				if n.free < 0 {
					t.Fatalf("node %d is overbooked by %d", n.id, -n.free)
				}
			}
			running := slices.DeleteFunc(slices.Clone(jobs), func(j *Job) bool { return j.Grant == nil })
			if len(running) == 0 {
				if slices.ContainsFunc(jobs, func(j *Job) bool { return CheckDisk(j.Alternatives, c) == nil }) {
					t.Fatal("jobs that fit the disks wait while none runs")
				}
				return
			}
			if slices.ContainsFunc(round, func(j *Job) bool { return j.Grant.Disk > c.Disk }) {
				t.Fatal("a job that can't fit the disks has started")
			}
			ends := running[rapid.IntRange(0, len(running)-1).Draw(t, "ends")]
			jobs = slices.DeleteFunc(jobs, func(j *Job) bool { return j == ends })
		}
	})
}

func TestJobsStartedAtOneMomentPart(t *testing.T) {
	w := newWorld(t, 32)
	r := w.request(28)
	r.Width = 8
	var jobs []*Job
	for i := range 4 {
		alternatives := w.price(r)
		jobs = append(jobs, &Job{ID: fmt.Sprint(i), Length: alternatives.Length(), Alternatives: alternatives, Due: epoch.Add(-time.Duration(i))})
	}
	used := map[int]bool{}
	for _, job := range Start(jobs, ClusterOf(w.reports)) {
		for _, node := range job.Grant.Nodes {
			used[node] = true
		}
	}
	if len(used) != 32 {
		t.Errorf("four jobs of 8 nodes share %d", len(used))
	}
}

func TestAFullQueueRefusesOnlyItsHeaviestUsers(t *testing.T) {
	var jobs []*Job
	add := func(user string, n int) {
		for range n {
			jobs = append(jobs, &Job{User: user, Length: 1})
		}
	}
	refused := func(user string) bool {
		err := CheckQueue(jobs, user)
		return errors.Is(err, errs.Overloaded) && errs.From(err).RetryAfter >= 1
	}
	add("most", MaxQueuedPerUser)
	add("light", 2)
	if add("heavy", 90); !refused("most") || refused("heavy") {
		t.Error("with room in the queue, only a user's own limit should count")
	}
	for i := 0; len(jobs) < FullQueue; i++ {
		add(fmt.Sprint(i), 50)
	}
	if !refused("heavy") || refused("light") || refused("new") {
		t.Errorf("heavy, light and new users are refused: %v, %v, %v", refused("heavy"), refused("light"), refused("new"))
	}
}

func TestAMachinesDiskCountsOnce(t *testing.T) {
	c := ClusterOf([]load.Report{{Node: 0, Machine: 7, DiskFree: 100}, {Node: 1, Machine: 7, DiskFree: 100}, {Node: 2, DiskFree: 10}, {Node: 3, DiskFree: 10}})
	writing := func(bytes int64) *plan.Alternatives {
		return &plan.Alternatives{Plans: []plan.Alternative{{Disk: bytes}}}
	}
	if CheckDisk(writing(120), c) != nil || !errors.Is(CheckDisk(writing(121), c), errs.Overloaded) {
		t.Errorf("%d bytes are free", c.Disk)
	}
}

// BenchmarkTraffic prints the figures by which the constants were chosen.
func BenchmarkTraffic(b *testing.B) {
	w := newWorld(b, 75)
	for b.Loop() {
		for _, burst := range []int{1, 16} {
			all := traffic(1, 600, 0.55, burst)
			w.run(all)
			b.ReportMetric(p95(all, took), fmt.Sprintf("p95-s/bursts%d", burst))
			b.ReportMetric(p95(all, slowdown), fmt.Sprintf("slowdown/bursts%d", burst))
			w.run(append(flood(70, 30, all[20].at), all[:100]...))
			b.ReportMetric(p95(all[:100], slowdown), fmt.Sprintf("flooded/bursts%d", burst))
		}
		all := traffic(1, 300, 100, 1)
		b.ReportMetric(3600*float64(len(all))/w.run(all), "jobs/h")
		for _, log2 := range []int{26, 30, 33} {
			b.ReportMetric(3600*40/w.run(flood(40, log2, 0)), fmt.Sprintf("jobs/h/flood%d", log2))
		}
	}
}

func BenchmarkPlace(b *testing.B) {
	w := newWorld(b, 1000)
	c := ClusterOf(w.reports)
	var jobs []*Job
	for i := range 100 {
		jobs = append(jobs, &Job{ID: fmt.Sprint(i), User: fmt.Sprint(i), Length: 1, Alternatives: w.alternatives(28)})
	}
	Start(jobs, c)
	for b.Loop() {
		Place(&Job{Length: 1, Alternatives: w.alternatives(33)}, jobs, c)
	}
}
