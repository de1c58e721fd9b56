package priority

import (
	"context"
	"sync/atomic"
)

// Allowance bounds the memory of requests whose size shows only as they are served. Each may
// spend a little at will, and beyond that needs one place in a Room. So small ones never wait.
type Allowance struct {
	room *Room
	left atomic.Int64
	// asking is full while a caller waits for the place, and guards placed.
	asking chan struct{}
	placed bool
}

// Allow returns the allowance of one request, which must be Ended.
func (r *Room) Allow(little int64) *Allowance {
	a := &Allowance{room: r, asking: make(chan struct{}, 1)}
	a.left.Store(little)
	return a
}

// Spend waits until the request may take n more. It is safe for concurrent use.
func (a *Allowance) Spend(ctx context.Context, n int) error {
	if a.left.Add(-int64(n)) >= 0 {
		return nil
	}
	a.asking <- struct{}{}
	defer func() { <-a.asking }()
	if a.placed {
		return nil
	}
	err := a.room.Acquire(ctx, User(ctx), 1)
	a.placed = err == nil
	return err
}

// End gives up any place, once every Spend has returned.
func (a *Allowance) End() {
	if a.placed {
		a.room.Release(1)
	}
}
