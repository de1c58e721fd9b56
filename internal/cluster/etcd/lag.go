package etcd

import (
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// Times are averaged over rounds of lagRound. A member must be slow in keptRounds of them, so that a burst of work does not count.
	lagRound   = time.Second
	keptRounds = 5
	// roundLasts is how long a round counts, in a catalog that is too idle to replace it.
	roundLasts = 30 * time.Second
)

// timedLog is a member's log, whose appends are timed with their syncs.
type timedLog struct {
	storage.Storage
	times *lagTimes
}

func (l timedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	began := monotonic.Now()
	err := l.Storage.Save(state, entries)
	if len(entries) > 0 {
		l.times.note(began, time.Since(began))
	}
	return err
}

// timeWakes notes how late the process wakes from each of its sleeps. One that stutters, as when its machine swaps, is never silent for long enough to lose an election.
func timeWakes(times *lagTimes) {
	for {
		began := monotonic.Now()
		time.Sleep(tick)
		times.note(began, time.Since(began)-tick)
	}
}

// lagTimes has the last rounds in which something was timed.
type lagTimes struct {
	mu     sync.Mutex
	rounds [keptRounds]struct {
		began time.Time
		total time.Duration
		count int
	} // the latest first
}

func (s *lagTimes) note(began time.Time, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	latest := &s.rounds[0]
	if began.Sub(latest.began) >= lagRound {
		copy(s.rounds[1:], s.rounds[:])
		latest.began, latest.total, latest.count = began, 0, 0
	}
	latest.total += took
	latest.count++
}

// best returns the mean time in the quickest round, or 0 if too few are recent.
func (s *lagTimes) best(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	best := roundLasts
	for _, r := range s.rounds {
		if now.Sub(r.began) > roundLasts {
			return 0
		}
		best = min(best, r.total/time.Duration(r.count))
	}
	return best
}
