// Package priority lets reads and ingest go before jobs and repairs, for the
// processors, links and disks that one process has.
//
// The kernel can put a task's arithmetic last, if the process may raise its other threads. But any
// thread may carry a job's transfers, so those stand still for a moment, between their steps.
package priority

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// longest is how long one request holds the rest up. After that it is
	// probably waiting for something that they don't use.
	longest = 30 * time.Millisecond
	// burst is the most time that can be saved up for holding them.
	burst = 250 * time.Millisecond
)

// machine is what work takes turns at.
type machine struct {
	lastJob atomic.Pointer[time.Time] // see HadJob
	hold
	outward link
}

var process machine

type machineKey struct{}

// Apart returns a context whose work neither waits for the rest of the process nor holds it up, as if on a machine of its own.
func Apart(ctx context.Context) context.Context {
	return context.WithValue(ctx, machineKey{}, new(machine))
}

func machineOf(ctx context.Context) *machine {
	if m, ok := ctx.Value(machineKey{}).(*machine); ok {
		return m
	}
	return &process
}

// Begin marks a request that a user is waiting for, until end is called.
func Begin(ctx context.Context) (end func()) {
	m := machineOf(ctx)
	m.begin(monotonic.Now())
	return func() { m.end(monotonic.Now()) }
}

// Yield waits while such requests are in hand, for 30 ms at most.
// However many there are, it lets work through for half of the time.
func Yield(ctx context.Context) { machineOf(ctx).yield() }

func (h *hold) yield() {
	if wait, idle := h.left(monotonic.Now()); wait > 0 {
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
