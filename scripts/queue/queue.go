package main

import (
	"cmp"
	"slices"
	"sync"
)

// A task is something that takes some cores for some time.
type task struct {
	// seconds is how long it is expected to take, with whatever must follow it.
	seconds float64
	cores   int
	// timed says that it holds something to the wall clock, and so may fail if it is starved. Other tasks only take longer.
	timed bool
	run   func()
}

// queue runs tasks, the longest first.
//
// Timed tasks have their cores reserved: together they never ask for more than the machine has, unless one does so alone.
// They seldom use half of what they reserve, so other tasks may take that half. Those must run at the lowest priority.
type queue struct {
	cores int

	mu             sync.Mutex
	changed        sync.Cond
	waiting        []task // the longest first
	reserved, used int    // by the running tasks that are timed, and by the others
}

func newQueue(cores int) *queue {
	q := &queue{cores: cores}
	q.changed.L = &q.mu
	return q
}

// add may be called by a running task.
func (q *queue) add(tasks ...task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, tasks...)
	slices.SortStableFunc(q.waiting, func(a, b task) int { return cmp.Compare(b.seconds, a.seconds) })
	q.changed.Signal()
}

// run returns once every task has ended.
func (q *queue) run() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) > 0 || q.reserved+q.used > 0 {
		i := q.next()
		if i < 0 {
			q.changed.Wait()
			continue
		}
		t, taken := q.waiting[i], &q.used
		if t.timed {
			taken = &q.reserved
		}
		q.waiting, *taken = slices.Delete(q.waiting, i, i+1), *taken+t.cores
		go func() {
			t.run()
			q.mu.Lock()
			defer q.mu.Unlock()
			*taken -= t.cores
			q.changed.Signal()
		}()
	}
}

// next returns the place of a task that may start, or -1. None passes a longer one of its own kind.
func (q *queue) next() int {
	i := slices.IndexFunc(q.waiting, func(t task) bool { return t.timed })
	if i >= 0 && (q.reserved == 0 || q.reserved+q.waiting[i].cores <= q.cores) {
		return i
	}
	i = slices.IndexFunc(q.waiting, func(t task) bool { return !t.timed })
	if i >= 0 && q.reserved/2+q.used+min(q.waiting[i].cores, q.cores) <= q.cores {
		return i
	}
	return -1
}
