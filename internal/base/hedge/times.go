// Package hedge says when a call is late enough to be made of a second node, and how many may be.
// It makes no call itself: see WhenLate in package rpc. The Python client's hedge.py has the same budget.
package hedge

import (
	"slices"
	"sync"
	"time"
)

const (
	// A call is late once it has taken lateFactor times as long as nine in ten of the latest.
	lateFactor = 3
	latest     = 64
	// fewest is how many must have been timed for that.
	fewest = 8
	// overhead is the fixed cost of a call, as bytes.
	overhead = 256 << 10
)

// Times remembers how long one kind of call has lately taken. The zero value is ready, and safe for concurrent use.
type Times struct {
	mu    sync.Mutex
	costs [latest]float64 // in nanoseconds a byte
	noted int
	usual float64 // the cost that nine in ten stay within
}

// Note takes in a call that moved some bytes.
func (t *Times) Note(bytes int64, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.costs[t.noted%latest] = float64(took) / float64(bytes+overhead)
	if t.noted++; t.noted%fewest == 0 {
		sorted, n := t.costs, min(t.noted, latest)
		slices.Sort(sorted[:n])
		t.usual = sorted[n*9/10]
	}
}

// Late returns the time, no less than least, after which a call for some bytes is late. It is unknown while too few have been timed.
func (t *Times) Late(bytes int64, least, unknown time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.noted < fewest {
		return unknown
	}
	return max(least, time.Duration(lateFactor*t.usual*float64(bytes+overhead)))
}
