package service

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// This file says how long a job waits for what is unavailable, and how many drivers it may go through.

const (
	// stallLimit is how long a job waits, without progress, for something that is
	// unavailable. It spans a restart of the nodes that hold both copies of a row.
	stallLimit = 45 * time.Second
	// savedStallLimit is that of a job with a checkpoint, which has more to lose.
	savedStallLimit = 30 * time.Minute
	// lateStart is how long after its own node's start a driver waits for others. After a power cut they come back minutes apart.
	lateStart = 30 * time.Minute
	// resignAfter is how long a driver waits for nodes that it alone may be unable
	// to reach. After maxResignations the next waits on, in case every node has that trouble.
	resignAfter     = 2 * time.Second
	maxResignations = 8
	// longestRoomWait bounds the time between tries on full disks. Each try asks again for the room of the caches.
	longestRoomWait = 30 * time.Second
	// maxTakeovers ends a job that stops one driver after another, as by taking all of a node's memory.
	maxTakeovers = 6
)

// drivers counts those that a job has had since it last got further.
type drivers struct {
	// Reached is the most finished tasks that have outlasted a driver or a section.
	Reached int `json:"reached,omitempty"`
	// Takeovers counts the drivers that took the job over and did not resign, and Resignations the others.
	Takeovers    int `json:"takeovers,omitempty"`
	Resignations int `json:"resignations,omitempty"`
}

func (d *driver) saveDrivers(ctx context.Context, counts drivers) error {
	r := *d.record
	r.Drivers = counts
	err := d.save(ctx, &r)
	if err == nil {
		d.record.Drivers, d.record.rev = counts, r.rev
	}
	return err
}

// countTakeover comes before a new driver does anything that could stop its node, since it could then record nothing.
func (d *driver) countTakeover(ctx context.Context) error {
	counts := d.record.Drivers
	if !d.takingOver {
		return nil
	} else if counts.Takeovers >= maxTakeovers {
		return errs.Internal.Errorf("%d drivers in a row have stopped while running the job, which has got no further: look in their nodes' logs, and split the job if they ran out of memory", counts.Takeovers+1)
	}
	counts.Takeovers++
	err := d.saveDrivers(ctx, counts)
	d.takingOver = errors.Is(err, errs.Conflict) // after any other error it may have been counted
	return err
}

// noteProgress forgets the earlier drivers if the workers have kept more than any before left.
func (d *driver) noteProgress(ctx context.Context) error {
	counts, done := d.record.Drivers, d.tracker.status().TasksDone
	if counts.Takeovers+counts.Resignations == 0 || done <= counts.Reached {
		return nil
	}
	return d.saveDrivers(ctx, drivers{Reached: done})
}

// mayResign reports whether this node can't reach some node that the catalog can, and another driver might.
func (d *driver) mayResign() bool {
	return d.record.Drivers.Resignations < maxResignations &&
		slices.ContainsFunc(d.Members.Nodes(), func(n member.Node) bool { return d.Store.Files.Roster().IsLive(n.ID) && !d.reachable(n.ID) })
}

func (d *driver) resign(ctx context.Context, cause error) {
	counts := d.record.Drivers
	counts.Takeovers, counts.Resignations = max(0, counts.Takeovers-1), counts.Resignations+1
	_ = d.saveDrivers(ctx, counts) // or it counts as one that stopped
	d.resigned = cause
}

// stall is how long a job has been held up since a task last finished.
type stall struct {
	tasksDone int
	since     time.Time
	excused   time.Time // when some node was last seen to be late
}

func (s *stall) note(tasksDone int) {
	if tasksDone > s.tasksDone || s.since.IsZero() {
		*s = stall{tasksDone: tasksDone, since: monotonic.Now()}
	}
}

// noteWork is note for a job that would finish a task now and then however long it were held up.
// A try that got further earns back only the time that it ran.
func (s *stall) noteWork(tasksDone int, ran time.Duration) {
	before := s.since
	s.note(tasksDone)
	if earned := before.Add(ran); !before.IsZero() && earned.Before(s.since) {
		s.since = earned
	}
}

// mayWait reports whether a job that is held up by an error should be tried again.
func (d *driver) mayWait(s *stall, err error) bool {
	if d.blockedBySpill(err) {
		return time.Since(s.since) < spillLimit
	}
	limit := stallLimit
	if d.record.Checkpoint != nil || d.record.GaveUpCheckpoint && errors.Is(err, errs.Overloaded) {
		limit = savedStallLimit
	}
	if d.crowdedByItself(err) && d.record.mayStartAfresh() { // it waits no longer than a fresh start would cost
		limit = min(limit, max(stallLimit, s.since.Sub(d.Clock.Local(d.record.Started))))
	}
	if d.someNodeIsLate() {
		s.excused = monotonic.Now()
	}
	return time.Since(s.since) < limit || time.Since(s.excused) < stallLimit
}

// awaitRoom puts off the next try of a job that lacked room, while the disks are known to be full.
// That try would compute rows on every node, only to have them refused.
func (d *driver) awaitRoom(ctx context.Context, s *stall, err error) {
	ctx, cancel := context.WithTimeout(ctx, longestRoomWait)
	defer cancel()
	for ctx.Err() == nil && errors.Is(err, errs.Overloaded) && !d.Store.Files.Roster().TakesResults() && d.mayWait(s, err) {
		sleep.For(ctx, retryPause)
	}
}

// someNodeIsLate reports whether this node has lately started, and another is down that may have stopped with it. It
// may have if it has been down ever since, or if the job is from before: the catalog can still show it as up for a moment.
func (d *driver) someNodeIsLate() bool {
	return time.Since(d.started) < lateStart && slices.ContainsFunc(d.Members.Nodes(), func(n member.Node) bool {
		down := d.Members.DownSince(n.ID)
		return n.State != member.Removed && !down.IsZero() && (down.Before(d.started) || d.submitted.Before(d.started))
	})
}
