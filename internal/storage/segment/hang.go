package segment

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	// trialGap is the time between trial writes.
	trialGap = 5 * time.Second
	// stallLimit is how long a disk may sync nothing at all with a trial under way, or end no read with one under way, before it counts as hung.
	stallLimit = 20 * time.Second
)

// stall measures how long some count of a disk's work has stood still.
type stall struct {
	looked time.Time
	count  int64
	waited time.Duration
}

func (s *stall) note(count int64) {
	s.waited += min(time.Since(s.looked), disk.HangLimit) // a longer step is a pause of this process
	if count != s.count {
		s.waited = 0
	}
	s.looked, s.count = monotonic.Now(), count
}

// reads finds a disk that takes writes, but gives nothing back.
type reads struct {
	begun, ended atomic.Int64
	stall        // used only by overdue
}

// overdue takes a count of other work, whose growth also shows that the disk answers.
func (r *reads) overdue(others int64) bool {
	ended := r.ended.Load()
	if r.note(ended + others); r.begun.Load() == ended {
		r.waited = 0
	}
	return r.waited > stallLimit
}

// trial is a small synced write. It finds a disk that takes no writes, while the kernel still answers for it from memory.
type trial struct {
	ended chan struct{} // nil if none is under way
	stall               // of the directory's syncs, since it began
}

// Probe notices a disk that has vanished, filled, emptied, hung or come back. It reports whether a
// failed disk has returned, perhaps without its files. It waits for a hung disk only once. Calls must not overlap.
func (s *Segment) Probe() (returned bool) {
	for _, d := range directories(s.disk) {
		if older, ok := d.(*olderDir); ok {
			older.watch(s.marker(), slices.Contains(s.olderDirs(), d))
		}
	}
	if s.trial.overdue(s.names.begun.Load()+s.flaws.answers.Load(), s.tryWrite) || s.readsHang() {
		s.setHung(true)
		return false
	}
	if s.probing == nil {
		done := make(chan bool, 1)
		s.probing, s.patience = done, disk.HangLimit
		go func() { done <- s.examine() }()
	}
	for {
		if returned, ended := sleep.Await(s.probing, &s.patience); ended {
			s.probing = nil
			s.setHung(false)
			return returned
		}
		if !s.giveUpBusyOlder() {
			s.setHung(true)
			return false
		}
		s.patience = disk.HangLimit
	}
}

// readsHang reports whether reads are overdue, and no older directory is left that could be to blame.
func (s *Segment) readsHang() bool {
	failed := s.flaws.answers.Load()
	reading, opening := s.reads.overdue(failed), s.opens.overdue(s.reads.ended.Load()+failed)
	if (reading || opening) && s.giveUpBusyOlder() {
		s.reads.waited, s.opens.waited = 0, 0
		return false
	}
	return reading || opening
}

// giveUpBusyOlder does without the older directories that an overdue probe may be waiting for. It reports whether there were any.
func (s *Segment) giveUpBusyOlder() (some bool) {
	for _, d := range directories(s.disk) {
		if older, ok := d.(*olderDir); ok && older.giveUpIfBusy() {
			some = true
		}
	}
	return some && s.whileAwake().Err() == nil
}

// overdue begins a trial if one is due, and reports whether the one under way is overdue. A disk that is only busy still ends others' syncs.
func (t *trial) overdue(syncs int64, write func()) bool {
	select {
	case <-t.ended:
		t.ended = nil
	default:
	}
	switch {
	case t.ended == nil && time.Since(t.looked) > trialGap:
		*t = trial{ended: make(chan struct{}), stall: stall{looked: monotonic.Now(), count: syncs}}
		go func(ended chan struct{}) {
			defer close(ended)
			write()
		}(t.ended)
	case t.ended != nil && t.waited <= stallLimit:
		t.note(syncs)
	}
	return t.ended != nil && t.waited > stallLimit
}

// rewrite writes a small file in place, so that it needs no room.
func rewrite(d Disk, name string) error { return d.Patch(name, int64(len(magic1)), []byte(magic1), 0) }

// tryWrite is the trial of the first directory.
func (s *Segment) tryWrite() {
	if s.Status().Failure != nil {
		return
	}
	probe := s.probeName()
	if err := s.timeSync(func() error { return rewrite(directories(s.disk)[0], probe) }); !noSpace(err) {
		_ = s.writeFailed(s.remountedOr(probe, err)) // it shows in Status
	}
}

// Awake returns a context that also ends once the disk is found hung.
func (s *Segment) Awake(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	awake := s.whileAwake()
	stop := context.AfterFunc(awake, func() { cancel(context.Cause(awake)) })
	return ctx, func() { stop(); cancel(nil) }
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
	_, err := until(s.whileAwake(), func() (struct{}, error) { return struct{}{}, op() })
	return err
}
