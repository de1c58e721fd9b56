package segment

import (
	"math/bits"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// A segment learns what kind of disk it has by timing it. The kernel's word is no guide: it calls most virtual disks rotational.
const (
	// slowRead is more than a solid-state disk takes to find and read up to a mebibyte, and less than a spinning one does.
	slowRead = 4 * time.Millisecond
	// slowSync is the same for a sync. Under that, a task gains little by not waiting.
	slowSync = 8 * time.Millisecond
)

// slowness is a verdict on one kind of operation, by the last sixteen.
type slowness struct {
	mu      sync.Mutex
	latest  uint16 // a bit for each that was slow
	count   int
	verdict bool
}

// note takes in one operation. Noise lengthens more of them than it shortens, so three in four must be slow, and one in two keeps that verdict.
func (s *slowness) note(slow bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest, s.count = s.latest<<1, min(s.count+1, 16); slow {
		s.latest |= 1
	}
	n := bits.OnesCount16(s.latest)
	s.verdict = 4*n >= 3*s.count || s.verdict && 2*n >= s.count
}

// slow returns the verdict, and how many operations it goes by.
func (s *slowness) slow() (verdict bool, evidence int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.verdict, s.count
}

// Seeks reports whether the disk is slow to begin a read, as a spinning one is. Until it has been read from a few times, that is guessed from its syncs.
func (s *Segment) Seeks() bool {
	if verdict, evidence := s.readPace.slow(); evidence >= 4 {
		return verdict
	}
	return s.SyncsSlowly()
}

// SyncsSlowly reports whether the disk's syncs take long enough to be worth sharing.
func (s *Segment) SyncsSlowly() bool {
	verdict, _ := s.syncPace.slow()
	return verdict
}

// timeSync runs an operation that ends in one sync, and learns from its time.
func (s *Segment) timeSync(op func() error) error {
	began := monotonic.Now()
	err := op()
	if err == nil {
		s.syncPace.note(time.Since(began) > slowSync)
	}
	return err
}

// timeRead learns from a read of some bytes that has just reached the device, and had to find its place there.
// A disk works on one at a time, so the time before the last operation ended was only a wait.
func (s *Segment) timeRead(began time.Time, bytes int64) {
	took := min(time.Since(began), s.queue.sinceLastEnd())
	s.readPace.note(took > slowRead*time.Duration(max(1, bytes/chunkSize)))
}
