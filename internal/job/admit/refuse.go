package admit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

const (
	// MaxQueuedPerUser is the most jobs of one user that may wait.
	MaxQueuedPerUser = 100
	// FullQueue is the number of waiting jobs from which each user gets only an equal share of it.
	FullQueue = 1000
)

// CheckDisk refuses, as errs.Overloaded, a job that no wait would make room for.
func CheckDisk(t *plan.Alternatives, c Cluster) error {
	if t == nil || len(t.Plans) == 0 { // its driver will price it
		return nil
	}
	switch b, free := c.nearestToFitting(t), c.Disk+c.Spilled; {
	case c.lacks(b) == 0:
		return nil
	case b.Spill > min(free, c.roomOn(b.Width())):
		return errs.Overloaded.Errorf("the job needs %s of disk for its spill, and the nodes that would run it have %s free; split the job, as by its DMs, or drop signals",
			bytesOf(b.Spill), bytesOf(min(free, c.roomOn(b.Width()))))
	default:
		return errs.Overloaded.Errorf("the job needs %s of disk for two copies of its result and its spill, and the cluster has %s free; drop signals or add nodes", bytesOf(b.Disk), bytesOf(free))
	}
}

// roomOn returns the most that so many nodes could spill.
func (c Cluster) roomOn(nodes int) (bytes int64) {
	for _, room := range c.rooms[:min(nodes, len(c.rooms))] {
		bytes += room
	}
	return bytes
}

// lacks returns the bytes of disk that a plan would be short of, even if no other job ran.
func (c Cluster) lacks(b plan.Alternative) int64 {
	return max(0, b.Disk-c.Disk-c.Spilled, b.Spill-c.roomOn(b.Width()))
}

func (c Cluster) nearestToFitting(t *plan.Alternatives) plan.Alternative {
	return slices.MinFunc(t.Plans, func(a, b plan.Alternative) int { return cmp.Compare(c.lacks(a), c.lacks(b)) })
}

// CheckQueue says whether a user may add a job to the others. One who has none waiting
// always may. A refusal is errs.Overloaded, with a time to retry after.
func CheckQueue(jobs []*Job, user string) error {
	all, seconds, queued := 0, 0.0, map[string]int{}
	for _, j := range jobs {
		if j.Grant == nil {
			all, seconds = all+1, seconds+j.Length
			queued[j.User]++
		}
	}
	// Come back when about a tenth of the queue has run.
	own, after := queued[user], time.Duration(min(600, max(1, math.Ceil(seconds/10))))*time.Second
	switch {
	case own >= MaxQueuedPerUser:
		return errs.Retry(after, "%s already has %d jobs queued, which is the limit; cancel some, or retry in %v", user, own, after)
	case all >= FullQueue && own*len(queued) >= FullQueue:
		return errs.Retry(after, "the queue is full, and %s has %d of its %d jobs; cancel some, or retry in %v", user, own, all, after)
	}
	return nil
}
