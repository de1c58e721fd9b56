package segment

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Probe notices a disk that has vanished, filled, emptied, hung or come back. On a
// healthy disk it does no I/O. It reports whether a failed disk has returned,
// perhaps without its files. It waits for a hung disk only once. Calls must not overlap.
func (s *Segment) Probe() (returned bool) {
	if s.probing == nil {
		done := make(chan bool, 1)
		s.probing, s.probeDue = done, time.Now().Add(disk.HangLimit)
		go func() { done <- s.examine() }()
	}
	select {
	case returned = <-s.probing:
	case <-time.After(max(time.Millisecond, time.Until(s.probeDue))):
		s.setHung(true)
		return false
	}
	s.probing = nil
	s.setHung(false)
	return returned
}

// setHung records whether a probe is overdue. A disk that wakes stays failed until it is mounted again.
func (s *Segment) setHung(hung bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if hung {
		s.failure = errs.Unavailable.Errorf("the disk of segment %d does not answer", s.ID)
		s.hang(s.failure)
	} else if s.awake.Err() != nil {
		s.awake, s.hang = context.WithCancelCause(context.Background())
	}
}

// whileAwake returns a context that ends, with the reason as its cause, once the disk is found hung.
func (s *Segment) whileAwake() context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.awake
}

// unlessHung returns what op does, or an error once the disk is found hung.
// A system call cannot be interrupted, so op may then outlive the call.
func (s *Segment) unlessHung(op func() error) error {
	awake := s.whileAwake()
	if err := context.Cause(awake); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- op() }()
	select {
	case err := <-done:
		return err
	case <-awake.Done():
		return context.Cause(awake)
	}
}
