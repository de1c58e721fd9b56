package admit

import (
	"math"
	"time"

	"github.com/dustin/go-humanize"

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
	bytes := t.LeastDisk()
	if bytes > c.Disk {
		return errs.Overloaded.Errorf("the job needs %s of disk for two copies of its result and its spill, and the cluster has %s free; drop signals or add nodes",
			humanize.IBytes(uint64(bytes)), humanize.IBytes(uint64(max(0, c.Disk))))
	}
	return nil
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
