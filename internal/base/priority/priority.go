// Package priority lets reads and ingest go before jobs and repairs, for the
// processors, links and disks that one process has.
//
// The kernel can put a task's arithmetic last, if the process may raise its other threads. But any
// thread may carry a job's transfers, so those stand still for a moment, between their steps.
package priority

import (
	"sync"
	"time"
)

const (
	// longest is how long one request holds the rest up. After that it is
	// probably waiting for something that they don't use.
	longest = 30 * time.Millisecond
	// burst is the most time that can be saved up for holding them.
	burst = 250 * time.Millisecond
)

var process hold

// Begin marks a request that a user is waiting for, until end is called.
func Begin() (end func()) {
	process.begin(time.Now())
	return func() { process.end(time.Now()) }
}

// Yield waits while such requests are in hand, for 30 ms at most.
// However many there are, it lets work through for half of the time.
func Yield() {
	if wait, idle := process.left(time.Now()); wait > 0 {
		select {
		case <-idle:
		case <-time.After(wait):
		}
	}
}

// hold is when other work must wait. Time in which it need not earns as much
// time in which it must.
type hold struct {
	mu      sync.Mutex
	inHand  int
	idle    chan struct{} // closed when inHand falls to 0
	until   time.Time
	credit  time.Duration
	settled time.Time // when credit was last brought up to date
}

func (h *hold) settle(now time.Time) {
	passed := min(max(0, now.Sub(h.settled)), 2*burst)
	held := min(max(0, h.until.Sub(h.settled)), passed)
	h.credit, h.settled = min(burst, h.credit-held+(passed-held)), now
}

func (h *hold) begin(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.settle(now)
	if h.inHand++; h.inHand == 1 {
		h.idle = make(chan struct{})
	}
	h.until = now.Add(min(h.credit, longest))
}

func (h *hold) end(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.inHand--; h.inHand == 0 {
		h.settle(now)
		h.until = now
		close(h.idle)
	}
}

func (h *hold) left(now time.Time) (time.Duration, <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.inHand == 0 {
		return 0, nil
	}
	return h.until.Sub(now), h.idle
}
