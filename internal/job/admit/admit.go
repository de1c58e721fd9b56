// Package admit decides which queued jobs start.
//
// It keeps no state and reads no clock. Every decision is a function of the
// job list, so a node that takes over admission has nothing to rebuild.
package admit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

// The most jobs that may wait, in all and of one user.
const (
	MaxQueued        = 1000
	MaxQueuedPerUser = 100
)

// History is how long an ended job is worth listing. Its work counts against its
// user with a half-life of a fifth of this.
const History = 5 * time.Minute

const (
	// overlap is how many times over running jobs may occupy the nodes. More
	// than once fills the gaps at barriers; much more only slows them all.
	overlap = 2
	// A job is small beside another that has this many times its work.
	smallRatio = 3
	// headroom is the part of memory that is kept for jobs that fit in it.
	headroom = 0.15
	// patience is the wait that makes a job count as half its size.
	patience = 60 * time.Second
)

// Job is a job as admission sees it. The amounts are those of its plan.
type Job struct {
	ID, User     string
	Work         float64 // node-seconds
	Nodes        int     // that it occupies
	Memory, Disk int64   // over the whole cluster
	// Started is zero while the job is queued, and Ended until it is over.
	Submitted, Started, Ended time.Time
}

func (j *Job) queued() bool  { return j.Started.IsZero() && j.Ended.IsZero() }
func (j *Job) running() bool { return !j.Started.IsZero() && j.Ended.IsZero() }

// Capacity is the sum over the nodes that are up.
type Capacity struct {
	Nodes  int
	Memory int64 // budgets, whether used or not
	Disk   int64 // free
}

// CapacityOf adds up the nodes' reports. Nodes on one machine are taken to
// share its free disk.
func CapacityOf(reports []load.Report) Capacity {
	c := Capacity{Nodes: len(reports)}
	counted := map[uint64]bool{}
	for i := range reports {
		r := &reports[i]
		if c.Memory += r.MemoryBudget; r.Machine == 0 || !counted[r.Machine] {
			c.Disk, counted[r.Machine] = c.Disk+r.DiskFree, true
		}
	}
	return c
}

// CheckDisk refuses, as errs.Overloaded, a job that no wait would make room for.
func CheckDisk(job Job, c Capacity) error {
	if job.Disk > c.Disk {
		return errs.Overloaded.Errorf("the job needs %s of disk for two copies of its result and its spill, and the cluster has %s free; drop signals or add nodes",
			humanize.IBytes(uint64(job.Disk)), humanize.IBytes(uint64(max(0, c.Disk))))
	}
	return nil
}

// CheckQueue says whether a user may add a job to the others. It needs no plan,
// so that a refusal is cheap. That is errs.Overloaded, with a time to retry after.
func CheckQueue(jobs []Job, user string, nodes int) error {
	var all, own int
	var work, ownWork float64
	users := map[string]bool{}
	for i := range jobs {
		if j := &jobs[i]; j.queued() {
			all, work, users[j.User] = all+1, work+j.Work, true
			if j.User == user {
				own, ownWork = own+1, ownWork+j.Work
			}
		}
	}
	// Come back when about a tenth of what is in the way has run.
	drain := func(work float64) time.Duration {
		return time.Duration(min(600, max(1, math.Ceil(work/10/float64(max(1, nodes)))))) * time.Second
	}
	switch {
	case own >= MaxQueuedPerUser:
		after := drain(min(work, ownWork*float64(len(users))))
		return errs.Retry(after, "%s already has %d jobs queued, which is the limit; cancel some, or retry in %v", user, own, after)
	case all >= MaxQueued:
		after := drain(work)
		return errs.Retry(after, "the queue is full with %d jobs; retry in %v", all, after)
	}
	return nil
}

// Next returns the IDs of the queued jobs to start now, in order. jobs holds
// all that are queued or running, and those that ended within History.
//
// Whenever nothing runs it starts something. So a job whose disk was taken
// while it waited gets its turn, and fails, rather than waiting for ever.
func Next(jobs []Job, c Capacity, now time.Time) []string {
	var running []*Job
	for i := range jobs {
		if jobs[i].running() {
			running = append(running, &jobs[i])
		}
	}
	var start []string
	var blocked *Job // the most deserving job that must wait
	for _, j := range order(jobs, now) {
		// Only a much smaller job may pass one that waits, and only while the
		// room that it takes is not what the other is waiting for.
		passes := blocked == nil || j.Work*smallRatio <= blocked.Work
		if len(running) == 0 || passes && fits(j, running, c, blocked) {
			start, running = append(start, j.ID), append(running, j)
		} else if blocked == nil {
			blocked = j
		}
	}
	return start
}

// fits reports whether a job has room beside those that run.
func fits(j *Job, running []*Job, c Capacity, blocked *Job) bool {
	// Nobody reserves the headroom, so a job larger than memory runs, spilling,
	// when it has all the rest.
	spare := int64(headroom * float64(c.Memory))
	most := c.Memory - spare
	var nodes int
	var large, small, disk int64
	for _, r := range running {
		// Only jobs of about its size count against a job: it does not wait for
		// much larger ones, and a stream of much smaller ones cannot shut it out.
		if r.Work < j.Work*smallRatio && j.Work < r.Work*smallRatio {
			nodes += r.Nodes
		}
		if disk += r.Disk; r.Memory <= spare {
			small += r.Memory
		} else {
			large += min(r.Memory, most)
		}
	}
	switch {
	case float64(nodes) >= overlap*float64(c.Nodes), disk+j.Disk > c.Disk, small+large+min(j.Memory, most) > c.Memory:
		return false
	case blocked != nil && disk+j.Disk+blocked.Disk > c.Disk:
		return false
	case blocked != nil && small+large+j.Memory+min(blocked.Memory, most) > c.Memory:
		return small+j.Memory <= spare
	default:
		return true
	}
}

// order sorts the queued jobs by the work that their user will have had once
// they are done, which favours light users and small jobs.
//
// That amount halves with each patience of waiting. So how two jobs compare
// depends on when they came and not on the time now, and only those that come
// within a bounded time of a job can pass it.
func order(jobs []Job, now time.Time) []*Job {
	type entry struct {
		*Job
		rank float64 // a logarithm
	}
	rank := func(work float64, since time.Time) float64 {
		return math.Log2(work+1e-3) - now.Sub(since).Seconds()/patience.Seconds()
	}
	var queue []entry
	served, begun := map[string]float64{}, map[string][]*Job{}
	for i := range jobs {
		switch j := &jobs[i]; {
		case j.queued():
			queue = append(queue, entry{j, rank(j.Work, j.Submitted)})
		case j.running():
			served[j.User], begun[j.User] = served[j.User]+j.Work, append(begun[j.User], j)
		case !j.Started.IsZero():
			left := math.Exp2(-5 * max(0, now.Sub(j.Ended).Seconds()) / History.Seconds())
			served[j.User], begun[j.User] = served[j.User]+left*j.Work, append(begun[j.User], j)
		}
	}
	byRank := func(a, b entry) int {
		if a.rank != b.rank {
			return cmp.Compare(a.rank, b.rank)
		}
		return cmp.Compare(a.ID, b.ID)
	}
	slices.SortFunc(queue, byRank)
	for k := range queue {
		// Against other users, waiting behind one's own jobs earns nothing, or
		// else an old burst would shut everyone out.
		e, since := &queue[k], queue[k].Submitted
		for _, own := range begun[e.User] {
			if own.Work*smallRatio > e.Work && own.Started.After(since) {
				since = own.Started
			}
		}
		served[e.User] += e.Work
		e.rank = rank(served[e.User], since)
	}
	slices.SortFunc(queue, byRank)
	sorted := make([]*Job, len(queue))
	for k, e := range queue {
		sorted[k] = e.Job
	}
	return sorted
}
