package segment

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
)

// Class says whose turn comes first at a disk.
type Class int

// The classes, most urgent first.
const (
	Interactive Class = iota // ingest and users' reads
	Job
	Background // repair, redistribution and scrubbing
	classes
)

// Essential is Interactive for a small file without which stored rows can't be read. It may use the reserve of a full disk.
const Essential Class = -1

// depth is how many operations may be at the disk, of any class, when one of a
// class starts. What is already in the kernel can't be overtaken, so the lower
// classes are kept shallow.
var depth = [classes]int{Interactive: 32, Job: 6, Background: 2}

// maxOvertakes is how many times the head of a class's line may be overtaken.
const maxOvertakes = 8

// wholeOp is how long an operation must take to count in full as Work. One that the page cache serves says little of the disk.
const wholeOp = time.Millisecond

// queue admits disk operations by class, and within a class by deadline and then in order.
type queue struct {
	mu      sync.Mutex
	running int
	long    bool      // one of those is
	lastEnd time.Time // of any operation
	// busy is how long running was above 0, until changed.
	busy      time.Duration
	changed   time.Time
	ended     time.Duration // of the operations that have run, up to wholeOp for each, or for each chunk of a long one
	waiting   [classes][]waiter
	overtaken [classes]int
}

type waiter struct {
	turn chan struct{}
	due  time.Time
	long bool
}

// do runs op in its turn.
func (q *queue) do(ctx context.Context, c Class, op func() error) error {
	return q.doLong(ctx, c, 0, op)
}

// doLong is do for an op that moves some bytes in one pass. If those are more than a chunk, it waits for any other such op.
// Two would make the head go back and forth, and a small read would wait for both.
func (q *queue) doLong(ctx context.Context, c Class, bytes int64, op func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if c != Interactive {
		priority.Yield(ctx) // which soon stills the transfer that feeds op, too
	}
	turn, due := make(chan struct{}), priority.Due(ctx)
	q.mu.Lock()
	at := len(q.waiting[c])
	for at > 0 && q.waiting[c][at-1].due.After(due) {
		at--
	}
	q.waiting[c] = slices.Insert(q.waiting[c], at, waiter{turn, due, bytes > chunkSize})
	q.admit()
	q.mu.Unlock()
	select {
	case <-turn:
		defer q.leave(c, turn, monotonic.Now(), bytes)
		return op()
	case <-ctx.Done():
		q.leave(c, turn, monotonic.Now(), bytes)
		return ctx.Err()
	}
}

func (q *queue) leave(c Class, turn chan struct{}, began time.Time, bytes int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.IndexFunc(q.waiting[c], func(w waiter) bool { return w.turn == turn }); i >= 0 {
		q.waiting[c] = slices.Delete(q.waiting[c], i, i+1)
		return
	}
	q.addRunning(-1)
	q.ended += min(q.changed.Sub(began), wholeOp*time.Duration(max(1, bytes/chunkSize)))
	q.long, q.lastEnd = q.long && bytes <= chunkSize, q.changed
	q.admit()
}

func (q *queue) admit() {
	for c := range classes {
		for i := q.next(c); i >= 0; i = q.next(c) {
			close(q.waiting[c][i].turn)
			q.long = q.long || q.waiting[c][i].long
			q.waiting[c] = slices.Delete(q.waiting[c], i, i+1)
			q.addRunning(1)
			if i == 0 {
				q.overtaken[c] = 0
			}
			for lower := c + 1; lower < classes; lower++ {
				if len(q.waiting[lower]) > 0 {
					q.overtaken[lower]++
				}
			}
		}
	}
}

// next returns the place of the waiter that may start in a class's line, or -1.
func (q *queue) next(c Class) int {
	isOverdue := func(c Class) bool { return q.overtaken[c] >= maxOvertakes && len(q.waiting[c]) > 0 }
	longMayStart := !q.long
	for lower := c + 1; lower < classes; lower++ {
		longMayStart = longMayStart && (!isOverdue(lower) || !q.waiting[lower][0].long)
	}
	line := q.waiting[c]
	if full := q.running >= depth[c]; full && !isOverdue(c) {
		return -1
	} else if full {
		line = line[:1]
	}
	return slices.IndexFunc(line, func(w waiter) bool { return !w.long || longMayStart })
}

func (q *queue) sinceLastEnd() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Since(q.lastEnd)
}

func (q *queue) addRunning(n int) {
	now := monotonic.Now()
	if q.running > 0 {
		q.busy += now.Sub(q.changed)
	}
	q.running, q.changed = q.running+n, now
}

// Work returns how long the segment has had reads or writes under way, how many have ended, and whether any is under way now.
func (s *Segment) Work() (busy time.Duration, ended int64, working bool) {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	s.queue.addRunning(0)
	return s.queue.busy, int64(s.queue.ended / wholeOp), s.queue.running > 0
}

// Exercise makes a small synced write that counts as Work, so that an idle disk can be timed.
func (s *Segment) Exercise(ctx context.Context) {
	if s.Status().Failure == nil {
		began := monotonic.Now()
		_ = s.unlessHung(func() error { // Probe finds failures
			return s.queue.do(ctx, Interactive, s.rewriteProbe)
		})
		s.queue.mu.Lock()
		defer s.queue.mu.Unlock()
		s.queue.ended += max(0, wholeOp-time.Since(began)) // however quick, it has reached the device
	}
}

func (s *Segment) rewriteProbe() error {
	return s.timeSync(func() error { return rewrite(directories(s.disk)[0], s.probeName()) })
}

func (q *queue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := q.running
	for _, line := range q.waiting {
		n += len(line)
	}
	return n
}
