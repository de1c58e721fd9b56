package sql

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// What a node does at once. Half of each may be one user's.
const (
	// maxQueries run at once, and others wait.
	maxQueries = 8
	// maxFurther more may begin in sessions that have a result open. Others are
	// refused, since they might wait for a result that only their own client can close.
	maxFurther = 8
	// maxPaced more may be open and wait for their clients. Others keep the turns that they began with.
	maxPaced = 32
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

// turn is a SELECT's place among those that a node has at once. After idleAfter, one that is found waiting for its
// client moves among the paced ones for good, so that clients who are idle or slow keep nobody else waiting.
type turn struct {
	session  *Session
	emitting atomic.Bool

	mu struct {
		sync.Mutex
		from  *quota      // nil once the SELECT has ended
		check *time.Timer // calls standAside
	}
}

// takeTurn lets a SELECT begin. Call end when it has ended.
func (s *Session) takeTurn(ctx context.Context) (_ *turn, err error) {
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
	t := &turn{session: s}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.mu.from, t.mu.check = from, time.AfterFunc(idleAfter, t.standAside)
	return t, nil
}

// watch returns an emitter that tells the turn when the SELECT waits for its client.
func (t *turn) watch(emit emitter) emitter {
	return func(row ...any) bool {
		t.emitting.Store(true)
		defer t.emitting.Store(false)
		return emit(row...)
	}
}

func (t *turn) standAside() {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch s := t.session; {
	case t.mu.from == nil:
	case t.emitting.Load() && s.paced.try(s.caller.Name, 1):
		s.SetAside(query.MemoryStep) // which a SELECT has without asking
		t.mu.from.give(s.caller.Name, 1)
		t.mu.from = s.paced
	default:
		t.mu.check.Reset(time.Second)
	}
}

func (t *turn) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.session
	if t.mu.from == s.paced {
		s.SetAside(-query.MemoryStep)
	}
	t.mu.check.Stop()
	t.mu.from.give(s.caller.Name, 1)
	t.mu.from = nil
	s.open.Add(-1)
}
