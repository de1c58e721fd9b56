package segment

import (
	"slices"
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
	// usualRead is what a spinning disk takes for each mebibyte of a piece.
	usualRead = 6500 * time.Microsecond
	// fairEvidence is how many times say more than a guess does.
	fairEvidence = 4
)

// pace has the last times of one kind of operation, and a verdict on them.
type pace struct {
	mu    sync.Mutex
	times []time.Duration
	slow  bool
}

// note takes in one time. Noise lengthens more of them than it shortens, so three in four must be over the limit, and one in two keeps that verdict.
func (p *pace) note(took, limit time.Duration) {
	const kept = 16
	p.mu.Lock()
	defer p.mu.Unlock()
	p.times = append(p.times[max(0, len(p.times)+1-kept):], took)
	over := 0
	for _, t := range p.times {
		if t > limit {
			over++
		}
	}
	p.slow = 4*over >= 3*len(p.times) || p.slow && 2*over >= len(p.times)
}

// verdict also returns how many times it goes by.
func (p *pace) verdict() (slow bool, evidence int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.slow, len(p.times)
}

// usual returns the lower quartile of the times, or a guess if they are too few.
func (p *pace) usual(guess time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.times) < fairEvidence {
		return guess
	}
	return slices.Sorted(slices.Values(p.times))[len(p.times)/4]
}

// Head returns what a spinning disk gets done: its bytes a second in whole pieces, each with its seek, and the time of a sync.
// Both are 0 unless the disk has shown that it is one.
func (s *Segment) Head() (bytesPerSecond float64, sync time.Duration) {
	if sync = s.syncPace.usual(0); sync == 0 || !s.SyncsSlowly() || !s.Seeks() {
		return 0, 0
	}
	return chunkSize / s.readPace.usual(usualRead).Seconds(), sync
}

// Seeks reports whether the disk is slow to begin a read, as a spinning one is. Until it has been read from a few times, that is guessed from its syncs.
func (s *Segment) Seeks() bool {
	if verdict, evidence := s.readPace.verdict(); evidence >= fairEvidence {
		return verdict
	}
	return s.SyncsSlowly()
}

// SyncsSlowly reports whether the disk's syncs take long enough to be worth sharing.
func (s *Segment) SyncsSlowly() bool {
	verdict, _ := s.syncPace.verdict()
	return verdict
}

// timeSync runs an operation that ends in one sync, and learns from its time.
func (s *Segment) timeSync(op func() error) error {
	began := monotonic.Now()
	err := op()
	if err == nil {
		s.syncPace.note(time.Since(began), slowSync)
	}
	return err
}

// timeRead learns from a read of some bytes that has just reached the device, and had to find its place there.
// A disk works on one at a time, so the time before the last operation ended was only a wait.
func (s *Segment) timeRead(began time.Time, bytes int64) {
	took := min(time.Since(began), s.queue.sinceLastEnd())
	s.readPace.note(time.Duration(float64(took)/max(1, float64(bytes)/chunkSize)), slowRead)
}
