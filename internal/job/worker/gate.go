package worker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// gate admits the tasks of all jobs to one node, earliest due first, while
// there are slots and memory for them. A task that is alone always gets in.
//
// A task can't be interrupted, so one that is due sooner starts beside those
// inside, up to twice the slots in all. They are then not replaced as they leave.
// It must have under half as long left as they do, or one user's many jobs would
// pass each other and take that room too. A wrong clock changes only who starts beside whom.
type gate struct {
	slots  int
	memory int64

	mu struct {
		sync.Mutex
		waiting []*ticket // by due time, then arrival
		running []*ticket
		memory  int64
	}
}

type ticket struct {
	due    time.Time
	memory int64
	in     chan struct{}
}

// enter waits for a turn, unless spare. Call leave when the task ends.
func (g *gate) enter(ctx context.Context, due time.Time, memory int64, spare bool) (leave func(), err error) {
	t := &ticket{due, memory, make(chan struct{})}
	g.mu.Lock()
	if spare && (len(g.mu.waiting) > 0 || len(g.mu.running) >= g.slots || !g.fits(t)) {
		g.mu.Unlock()
		return nil, errs.Overloaded.Errorf("too busy for a spare attempt")
	}
	at := len(g.mu.waiting)
	for at > 0 && g.mu.waiting[at-1].due.After(due) {
		at--
	}
	g.mu.waiting = slices.Insert(g.mu.waiting, at, t)
	g.admit()
	g.mu.Unlock()

	select {
	case <-t.in:
		return func() { g.leave(t) }, nil
	case <-ctx.Done():
		g.leave(t)
		return nil, ctx.Err()
	}
}

// borrow takes more memory for a task that is inside, if there is some that nobody is waiting for.
func (g *gate) borrow(memory int64) (repay func(), ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.mu.memory+memory > g.memory || len(g.mu.waiting) > 0 && len(g.mu.running) < g.slots {
		return nil, false
	}
	g.mu.memory += memory
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.mu.memory -= memory
		g.admit()
	}, true
}

func (g *gate) leave(t *ticket) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.Index(g.mu.waiting, t); i >= 0 {
		g.mu.waiting = slices.Delete(g.mu.waiting, i, i+1)
	} else {
		g.mu.running = slices.DeleteFunc(g.mu.running, func(other *ticket) bool { return other == t })
		g.mu.memory -= t.memory
	}
	g.admit()
}

func (g *gate) fits(t *ticket) bool {
	ahead := 0
	for _, other := range g.mu.running {
		if other.due.Sub(t.due) <= max(0, time.Until(other.due)/2) {
			ahead++
		}
	}
	inside := len(g.mu.running)
	return inside == 0 || ahead < g.slots && inside < 2*g.slots && g.mu.memory+t.memory <= g.memory
}

func (g *gate) admit() {
	for len(g.mu.waiting) > 0 && g.fits(g.mu.waiting[0]) {
		t := g.mu.waiting[0]
		g.mu.waiting = g.mu.waiting[1:]
		g.mu.running = append(g.mu.running, t)
		g.mu.memory += t.memory
		close(t.in)
	}
}

// waitsBefore reports whether a task that is due before some time is waiting.
func (g *gate) waitsBefore(due time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.mu.waiting) > 0 && g.mu.waiting[0].due.Before(due)
}

// usage returns the tasks inside or waiting, and the memory of those inside.
func (g *gate) usage() (tasks int, memory int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.mu.running) + len(g.mu.waiting), g.mu.memory
}
