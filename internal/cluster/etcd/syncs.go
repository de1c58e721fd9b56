package etcd

import (
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// Syncs are averaged over rounds of syncRound. A disk must be slow in keptRounds of them, so that a burst of writes does not count.
	syncRound  = time.Second
	keptRounds = 5
	// syncsLast is how long a round counts, in a catalog that is too idle to replace it.
	syncsLast = 30 * time.Second
)

// timedLog is a member's log, whose appends are timed with their syncs.
type timedLog struct {
	storage.Storage
	times *syncTimes
}

func (l timedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	began := monotonic.Now()
	err := l.Storage.Save(state, entries)
	if len(entries) > 0 {
		l.times.note(began, time.Since(began))
	}
	return err
}

// syncTimes has the last rounds in which the log was synced.
type syncTimes struct {
	mu     sync.Mutex
	rounds [keptRounds]struct {
		began time.Time
		total time.Duration
		syncs int
	} // the latest first
}

func (s *syncTimes) note(began time.Time, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	latest := &s.rounds[0]
	if began.Sub(latest.began) >= syncRound {
		copy(s.rounds[1:], s.rounds[:])
		latest.began, latest.total, latest.syncs = began, 0, 0
	}
	latest.total += took
	latest.syncs++
}

// best returns the mean time of a sync in the quickest round, or 0 if too few are recent.
func (s *syncTimes) best(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	best := syncsLast
	for _, r := range s.rounds {
		if now.Sub(r.began) > syncsLast {
			return 0
		}
		best = min(best, r.total/time.Duration(r.syncs))
	}
	return best
}
