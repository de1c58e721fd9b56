package sql

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// These bound the memory of a node's SELECTs. Half of each may be one user's.
const (
	// maxQueries run at once, and others wait.
	maxQueries = 8
	// maxFurther more may begin in sessions that have a result open. Others are
	// refused, since they might wait for a result that only their own client can close.
	maxFurther = 8
)

// quota is a number of turns, of which one user may have half.
type quota struct {
	size   int64
	all    *semaphore.Weighted
	byUser sync.Map // name to *semaphore.Weighted
}

func newQuota(size int64) *quota { return &quota{size: size, all: semaphore.NewWeighted(size)} }

// take gets a turn with acquire, and returns the function that gives it back.
func (q *quota) take(user string, acquire func(*semaphore.Weighted) error) (release func(), err error) {
	stored, _ := q.byUser.LoadOrStore(user, semaphore.NewWeighted(q.size/2))
	own := stored.(*semaphore.Weighted)
	if err := acquire(own); err != nil {
		return nil, err
	}
	if err := acquire(q.all); err != nil {
		own.Release(1)
		return nil, err
	}
	return func() {
		q.all.Release(1)
		own.Release(1)
	}, nil
}

// takeTurn lets a SELECT begin. Call done when it has ended.
func (s *Session) takeTurn(ctx context.Context) (done func(), err error) {
	var release func()
	if s.open.Load() == 0 {
		release, err = s.queries.take(s.caller.Name, func(turns *semaphore.Weighted) error { return turns.Acquire(ctx, 1) })
	} else if release, err = s.further.take(s.caller.Name, withoutWaiting); err != nil {
		release, err = s.queries.take(s.caller.Name, withoutWaiting)
	}
	if err != nil {
		return nil, err
	}
	s.open.Add(1)
	return func() {
		release()
		s.open.Add(-1)
	}, nil
}

func withoutWaiting(turns *semaphore.Weighted) error {
	if !turns.TryAcquire(1) {
		return pg.LimitExceeded.Errorf("too many results are open on this node: finish or close one of this session's first")
	}
	return nil
}
