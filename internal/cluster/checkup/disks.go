package checkup

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

const (
	// A disk with nothing under way is given something to do every idleRounds, or in every round while it takes longer than doubtfulOp.
	idleRounds = 3
	doubtfulOp = 10 * time.Millisecond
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
		c.mu.disks = disks
		c.mu.Unlock()
	}
}

// timeDisks ends a round. A segment is charged only for its share of a disk that other segments or programs use too.
func (c *Checkup) timeDisks(ctx context.Context, timers map[int]*diskTimer, share float64) map[int][]time.Duration {
	type work struct {
		busy  time.Duration
		ended int64
	}
	done, ofDisk := map[int]work{}, map[string]time.Duration{}
	for segment, t := range timers {
		busy, ended, working := c.Disks[segment].Work()
		t.idle++
		if w := (work{busy - t.busy, ended - t.ended}); w.ended > 0 || w.busy > c.round()/2 {
			done[segment], t.busy, t.ended = w, busy, ended
			ofDisk[c.DiskOf(segment)] += w.busy
		}
		if doubtful := done[segment].busy > doubtfulOp*time.Duration(done[segment].ended); !working && (doubtful || t.idle >= idleRounds) {
			t.idle = 0
			go c.Disks[segment].Exercise(ctx) // which may hang
		}
	}
	all := map[int][]time.Duration{}
	for segment, t := range timers {
		if w, ok := done[segment]; ok {
			own := share * float64(w.busy) / float64(max(1, ofDisk[c.DiskOf(segment)]))
			t.rounds = withLatest(t.rounds, time.Duration(own*float64(w.busy)/float64(max(1, w.ended))), health.KeptDiskRounds)
		}
		all[segment] = t.rounds
	}
	return all
}
