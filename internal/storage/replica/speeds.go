package replica

import (
	"math"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// overhead is the fixed cost of a transfer, as bytes.
	overhead = 256 << 10
	// assumedRate, in bytes a second, is expected until something has been timed.
	assumedRate = 10e6
	// A segment is slow if it takes slowFactor times as long as is typical, and
	// at least noticeable. It gets a new chance after slowFor.
	slowFactor = 2
	noticeable = 50 * time.Millisecond
	slowFor    = 5 * time.Second
	// stallFactor times the typical time, a transfer is taken to have stalled.
	stallFactor = 5
)

// speeds remembers how this node's reads, or its writes, have gone lately.
// Costs are logarithms of seconds a byte, so that outliers count for little.
type speeds struct {
	self int

	mu       sync.Mutex
	typical  float64 // over other nodes' segments
	timed    int
	segments map[int]*speed
}

type speed struct {
	cost      float64
	busy      int
	slowUntil time.Time
	// shunnedUntil follows a stall or a failure, which is firmer evidence.
	shunnedUntil time.Time
}

func newSpeeds(self int) *speeds {
	return &speeds{self: self, typical: -math.Log(assumedRate), segments: map[int]*speed{}}
}

func (s *speeds) of(segment int) *speed {
	if s.segments[segment] == nil {
		s.segments[segment] = &speed{cost: s.typical}
	}
	return s.segments[segment]
}

// begin notes a transfer, and returns the function to call with its outcome, and with how long it had nothing to send.
func (s *speeds) begin(site Site, bytes int64) (end func(ok bool, idle time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.of(site.Segment).busy++
	start := monotonic.Now()
	return func(ok bool, idle time.Duration) {
		s.mu.Lock()
		defer s.mu.Unlock()
		seg, took := s.of(site.Segment), time.Since(start)-idle
		seg.busy--
		cost := math.Log(max(took, time.Microsecond).Seconds() / float64(bytes+overhead))
		if !ok && cost < s.typical { // a transfer cut short gives only a lower bound
			return
		}
		// One that was given up on took as long as its timeout allowed, and must not add to it.
		if ok && site.Node != s.self {
			s.timed++
			s.typical += (cost - s.typical) / float64(min(s.timed, 16))
		}
		seg.cost = (seg.cost + cost) / 2
		if took > noticeable && min(cost, seg.cost) > s.typical+math.Log(slowFactor) {
			seg.slowUntil = monotonic.Now().Add(slowFor)
		}
	}
}

// shun treats a segment as slow for a while.
func (s *speeds) shun(segment int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg := s.of(segment)
	seg.shunnedUntil = monotonic.Now().Add(slowFor)
	seg.slowUntil = seg.shunnedUntil
}

func (s *speeds) shunned(segment int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return monotonic.Now().Before(s.of(segment).shunnedUntil)
}

// state tells whether a segment is slow, and how many transfers it has in hand.
func (s *speeds) state(segment int) (slow bool, busy int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg := s.segments[segment]; seg != nil {
		return monotonic.Now().Before(seg.slowUntil), seg.busy
	}
	return false, 0
}

// timeout returns how long to give a transfer before trying elsewhere.
func (s *speeds) timeout(bytes int64, least time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(least, time.Duration(stallFactor*math.Exp(s.typical)*float64(bytes+overhead)*float64(time.Second)))
}
