package checkup

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

const (
	// A disk with nothing under way is probed every idleRounds, or so much less often that its usual probe takes one part in probeShare of its time.
	idleRounds, probeShare = 3, 200
	// It is probed in every round while an operation takes longer than doubtfulOp, and twice as long as that probe.
	doubtfulOp = 10 * time.Millisecond
	// longestUsual is more than a sound spinning disk takes for a probe.
	longestUsual = 50 * time.Millisecond
)

// Disk is a segment's disk. It is timed by the time that it was busy, over the operations that it ended.
// Unlike the time that an operation waits, that does not grow with the queue, so a busy disk is as quick as an idle one.
type Disk interface {
	// Work returns how long the disk has had operations under way, how many have ended, and whether any is under way now.
	// Each is a sync, or moves up to a mebibyte.
	Work() (busy time.Duration, ended int64, working bool)
	// Exercise does one small operation that reaches the device.
	Exercise(ctx context.Context)
}

// diskTimer follows one Disk.
type diskTimer struct {
	busy   time.Duration // as of its last time
	ended  int64
	idle   int // rounds since it was last exercised
	rounds []time.Duration
	// probing says that it has been exercised since its last time.
	probing bool
	probe   health.Probe
	usual   time.Duration // its quickest probe, up to longestUsual
}

// due reports whether to probe the disk, if it is idle, given the time of each operation in this round.
func (t *diskTimer) due(each, round time.Duration) bool {
	doubtful := each > doubtfulOp && (each > 2*t.usual || len(t.rounds) < health.KeptDiskRounds)
	return doubtful || t.idle >= max(idleRounds, int(probeShare*t.usual/round))
}

// measure times the node's own disks in each round.
func (c *Checkup) measure(ctx context.Context) {
	timers := map[int]*diskTimer{}
	for segment := range c.Disks {
		timers[segment] = &diskTimer{idle: idleRounds}
	}
	for sleep.For(ctx, c.round()) {
		_, share := c.Load()
		disks := c.timeDisks(ctx, timers, share)
		c.mu.Lock()
		c.mu.disks, c.mu.probes = disks, probesOf(timers)
		c.mu.Unlock()
	}
}

// probesOf returns those that are long enough to bear on a verdict.
func probesOf(timers map[int]*diskTimer) map[int]health.Probe {
	probes := map[int]health.Probe{}
	for segment, t := range timers {
		if t.probe.Matters() {
			probes[segment] = t.probe
		}
	}
	return probes
}

// timeDisks ends a round. A segment is charged only for its share of a disk that other segments or programs use too.
func (c *Checkup) timeDisks(ctx context.Context, timers map[int]*diskTimer, share float64) map[int][]time.Duration {
	type work struct {
		busy  time.Duration
		ended int64
		probe bool // was all that it did
	}
	done, ofDisk := map[int]work{}, map[string]time.Duration{}
	for segment, t := range timers {
		busy, ended, working := c.Disks[segment].Work()
		t.idle++
		if w := (work{busy - t.busy, ended - t.ended, t.probing && ended-t.ended <= 1}); w.ended > 0 || w.busy > c.round()/2 {
			done[segment], t.busy, t.ended, t.probing = w, busy, ended, t.probing && working
			if ofDisk[c.DiskOf(segment)] += w.busy; w.probe {
				t.usual = min(w.busy, cmp.Or(t.usual, longestUsual))
			}
		}
		if w := done[segment]; !working && t.due(w.busy/time.Duration(max(1, w.ended)), c.round()) {
			t.idle, t.probing = 0, true
			go c.Disks[segment].Exercise(ctx) // which may hang
		}
	}
	all := map[int][]time.Duration{}
	for segment, t := range timers {
		if w, ok := done[segment]; ok {
			own := share * float64(w.busy) / float64(max(1, ofDisk[c.DiskOf(segment)]))
			took := time.Duration(own * float64(w.busy) / float64(max(1, w.ended)))
			if t.rounds, t.probe.Latest = withLatest(t.rounds, took, health.KeptDiskRounds), w.probe; w.probe {
				t.probe.Took = took
			}
		}
		all[segment] = t.rounds
	}
	return all
}
