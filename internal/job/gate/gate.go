// Package gate decides which of the tasks on a node run next, and how long each job has wanted the node.
//
// It does not block or read a clock, so real workers and simulated ones (bench/model) share
// it. Its types are not safe for concurrent use.
package gate

import (
	"slices"
	"time"
)

// Gate admits the tasks of all jobs to one node, earliest due first, while
// there are slots and memory for them. A task that is alone always gets in.
//
// A task can't be interrupted, so one that is due sooner starts beside those
// inside, up to twice the slots in all. They are then not replaced as they leave.
// It must have under half as long left as they do, or one user's many jobs would
// pass each other and take that room too. A wrong clock changes only who starts beside whom.
//
// After Enter, Leave or SetAside, the caller must call Admit until it returns nil.
type Gate[T any] struct {
	Slots  int
	Memory int64

	waiting []*Ticket[T] // by due time, then arrival
	inside  []*Ticket[T]
	used    int64 // by those inside, and what is borrowed or set aside
}

// Ticket is one task's place at a gate. Its Holder is the caller's own.
type Ticket[T any] struct {
	Due    time.Time
	Memory int64
	Holder T
}

// Refuses reports whether a spare attempt should be turned away, since it could not start at once in a slot of its own.
func (g *Gate[T]) Refuses(now time.Time, t *Ticket[T]) bool {
	return len(g.waiting) > 0 || len(g.inside) >= g.Slots || !g.fits(now, t)
}

// Enter puts a ticket in the queue.
func (g *Gate[T]) Enter(t *Ticket[T]) {
	at := len(g.waiting)
	for at > 0 && g.waiting[at-1].Due.After(t.Due) {
		at--
	}
	g.waiting = slices.Insert(g.waiting, at, t)
}

// Leave removes a ticket, if it is waiting or inside.
func (g *Gate[T]) Leave(t *Ticket[T]) {
	if i := slices.Index(g.inside, t); i >= 0 {
		g.inside, g.used = slices.Delete(g.inside, i, i+1), g.used-t.Memory
	} else if i := slices.Index(g.waiting, t); i >= 0 {
		g.waiting = slices.Delete(g.waiting, i, i+1)
	}
}

// Admit lets in the next ticket and returns it, or returns nil if that must wait.
func (g *Gate[T]) Admit(now time.Time) *Ticket[T] {
	if len(g.waiting) == 0 || !g.fits(now, g.waiting[0]) {
		return nil
	}
	t := g.waiting[0]
	g.waiting, g.inside, g.used = g.waiting[1:], append(g.inside, t), g.used+t.Memory
	return t
}

func (g *Gate[T]) fits(now time.Time, t *Ticket[T]) bool {
	ahead := 0
	for _, other := range g.inside {
		if other.Due.Sub(t.Due) <= max(0, other.Due.Sub(now)/2) {
			ahead++
		}
	}
	inside := len(g.inside)
	return inside == 0 || ahead < g.Slots && inside < 2*g.Slots && g.used+t.Memory <= g.Memory
}

// Borrow takes more memory for a task that is inside, if there is some that nobody is waiting for.
func (g *Gate[T]) Borrow(memory int64) bool {
	if g.used+memory > g.Memory || len(g.waiting) > 0 && len(g.inside) < g.Slots {
		return false
	}
	g.used += memory
	return true
}

// SetAside takes memory whether or not it is free. If negative, it gives back what was set aside or borrowed.
func (g *Gate[T]) SetAside(memory int64) { g.used += memory }

// WaitsBefore reports whether a task that is due before some time is waiting.
func (g *Gate[T]) WaitsBefore(due time.Time) bool {
	return len(g.waiting) > 0 && g.waiting[0].Due.Before(due)
}

// Usage returns the tasks inside or waiting, and the memory of those inside.
func (g *Gate[T]) Usage() (tasks int, memory int64) { return len(g.inside) + len(g.waiting), g.used }
