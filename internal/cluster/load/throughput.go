package load

import (
	"slices"
	"time"
)

const (
	// A span shows the disks' throughput if its requests have bulkRequest bytes on average. Smaller ones show their seeks and syncs.
	bulkRequest = 64 << 10
	// Such spans are added up into runs of runBytes, and the best of the last keptRuns counts, since noise only lengthens one.
	runBytes = 128 << 20
	keptRuns = 3
	// runLasts is how long a run counts, so that disks which have been mended are cleared even if they are idle.
	runLasts = 10 * time.Minute
)

// throughput times a node's disks at large transfers. It goes by the kernel's count of their
// busy time, which has no read from a cache in it and no wait for a processor.
type throughput struct {
	busy, bytes float64 // of the run under way
	runs        []run
}

type run struct {
	ended  time.Time
	perMiB time.Duration
}

func (t *throughput) note(from, to *counters) {
	bytes, busy := to.diskBytes-from.diskBytes, (to.diskBusy-from.diskBusy)*float64(to.devices)
	if to.devices != from.devices || bytes <= bulkRequest*max(0, to.diskRequests-from.diskRequests) {
		return
	}
	t.busy, t.bytes = t.busy+busy, t.bytes+bytes
	if t.bytes >= runBytes {
		latest := run{to.at, time.Duration(t.busy / t.bytes * (1 << 20) * float64(time.Second))}
		*t = throughput{runs: append(t.runs[max(0, len(t.runs)+1-keptRuns):], latest)}
	}
}

// perMiB returns a disk's time for a mebibyte, or 0 if too few runs are recent.
func (t *throughput) perMiB(now time.Time) time.Duration {
	if len(t.runs) < keptRuns || now.Sub(t.runs[0].ended) > runLasts {
		return 0
	}
	return slices.MinFunc(t.runs, func(a, b run) int { return int(a.perMiB - b.perMiB) }).perMiB
}
