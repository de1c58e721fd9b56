package sql

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// What a node does at once. Half of each may be one user's.
const (
	// maxQueries run at once, and others wait.
	maxQueries = 8
	// maxFurther more may begin in sessions that have a result open. Others are
	// refused, since they might wait for a result that only their own client can close.
	maxFurther = 8
	// maxPreparing texts are compiled at once, and others wait. One may take 100 MiB for a moment.
	maxPreparing = 4
)

// quota is a number of turns or of bytes, of which one user may have half.
type quota struct {
	size   int64
	all    *semaphore.Weighted
	byUser sync.Map // name to *semaphore.Weighted
}

func newQuota(size int64) *quota { return &quota{size: size, all: semaphore.NewWeighted(size)} }

func (q *quota) of(user string) *semaphore.Weighted {
	own, _ := q.byUser.LoadOrStore(user, semaphore.NewWeighted(q.size/2))
	return own.(*semaphore.Weighted)
}

// await takes one, when it can.
func (q *quota) await(ctx context.Context, user string) error {
	if q.of(user).Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	if q.all.Acquire(ctx, 1) != nil {
		q.of(user).Release(1)
		return context.Cause(ctx)
	}
	return nil
}

// try takes n, if it can at once.
func (q *quota) try(user string, n int64) bool {
	if !q.of(user).TryAcquire(n) {
		return false
	}
	taken := q.all.TryAcquire(n)
	if !taken {
		q.of(user).Release(n)
	}
	return taken
}

func (q *quota) give(user string, n int64) {
	q.all.Release(n)
	q.of(user).Release(n)
}

// takeTurn lets a SELECT begin. Call done when it has ended.
func (s *Session) takeTurn(ctx context.Context) (done func(), err error) {
	user, from := s.caller.Name, s.queries
	switch {
	case s.open.Load() == 0:
		err = s.queries.await(ctx, user)
	case s.further.try(user, 1):
		from = s.further
	case !s.queries.try(user, 1):
		err = pg.LimitExceeded.Errorf("too many results are open on this node: finish or close one of this session's first")
	}
	if err != nil {
		return nil, err
	}
	s.open.Add(1)
	return func() {
		from.give(user, 1)
		s.open.Add(-1)
	}, nil
}
