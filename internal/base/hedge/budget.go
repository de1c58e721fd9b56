package hedge

import (
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// CallsPerHedge is how many calls earn one hedge.
	CallsPerHedge = 32
	// Burst is the hedges that are kept for the calls which are open when a node falls silent. One that is
	// spent comes back each second. As many again can be saved up for calls that are only slow.
	Burst = 64
)

// Budget keeps hedges to a few in a hundred calls, so that they can't feed an overload. It is safe for concurrent use.
//
// The zero value has the burst for a silent node, and must earn any other hedge: a crowd of short-lived clients would otherwise have no bound.
type Budget struct {
	mu sync.Mutex
	// balance is in calls, and lies within Burst hedges of zero. Only a silent node takes it below.
	balance  int64
	refilled time.Time
	spent    Spent
}

// Spent counts the calls that might have been hedged, and those that were, by cause.
type Spent struct{ Calls, Slow, Silent int64 }

// Fill grants all that could be saved up.
func (b *Budget) Fill() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.balance = Burst * CallsPerHedge
}

// Earn counts a call.
func (b *Budget) Earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.balance = min(b.balance+1, Burst*CallsPerHedge)
	b.spent.Calls++
}

// Take reports whether a call may be hedged, and if so charges for it. silent says that its node sends nothing at all.
func (b *Budget) Take(silent bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.balance >= 0 {
		b.refilled = monotonic.Now()
	} else if seconds := time.Since(b.refilled) / time.Second; seconds > 0 {
		b.balance, b.refilled = min(0, b.balance+int64(seconds)*CallsPerHedge), monotonic.Now()
	}
	floor, count := int64(0), &b.spent.Slow
	if silent {
		floor, count = -Burst*CallsPerHedge, &b.spent.Silent
	}
	if b.balance-CallsPerHedge < floor {
		return false
	}
	b.balance -= CallsPerHedge
	*count++
	return true
}

// Spent returns the counts so far.
func (b *Budget) Spent() Spent {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.spent
}
