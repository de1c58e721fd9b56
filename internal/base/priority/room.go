package priority

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Room is a weighted semaphore that users get in rotation.
type Room struct {
	free *semaphore.Weighted
	// turnstiles has a *semaphore.Weighted for each user, which admits one request at a time to the line.
	turnstiles sync.Map
}

// NewRoom returns one of some size.
func NewRoom(size int64) *Room { return &Room{free: semaphore.NewWeighted(size)} }

// Acquire waits for n of it, behind at most one request of each other user.
func (r *Room) Acquire(ctx context.Context, user string, n int64) error {
	stored, _ := r.turnstiles.LoadOrStore(user, semaphore.NewWeighted(1))
	turnstile := stored.(*semaphore.Weighted)
	if err := turnstile.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turnstile.Release(1)
	return r.free.Acquire(ctx, n)
}

// Release gives back n.
func (r *Room) Release(n int64) { r.free.Release(n) }
