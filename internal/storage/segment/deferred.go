package segment

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// A job's results count only once they are committed, so on a disk that syncs slowly they share their syncs. Each such file stays open
// until it has been synced, since the kernel tells only those who have a file open that it could not be written.
//
// Invariant: if Sync returns nil for a Receipt, every file that was given that receipt before the call is durable, or has been removed.

const (
	// mostDeferred bounds the files that await a sync, and so the open files and the wait of any commit. Others are synced at once.
	mostDeferred = 48
	// deferFor is how long a file waits, unless a commit needs it or half that many have gathered.
	deferFor = 5 * time.Second
)

// A Receipt stands for a file that is written but may not be durable. The zero value stands for a durable one.
// All a segment's receipts lapse whenever such a file may have been lost: at a restart, a mount, or a sync that fails.
type Receipt uint64

// deferred is the files that await a sync.
type deferred struct {
	lapses atomic.Uint64 // begins at random, and above 0

	syncing ioLock       // held during a round of syncs
	begun   atomic.Int64 // rounds
	done    int64        // the last that ended

	mu    sync.Mutex
	files []deferredFile // for the next round
	open  int            // those, and the files of the round under way
	timer *time.Timer
}

type deferredFile struct {
	File
	name  Name
	claim *claim
}

// receipt returns the one that is valid. A writer takes it before it makes its file.
func (s *Segment) receipt() Receipt {
	//guard:receipt-names-failed s.names.failures.Load() => 0
	return Receipt(s.deferred.lapses.Load() + uint64(s.names.failures.Load()))
}

// WriteResult is Write for a file that counts only once it is committed. r has its whole Image, if image says so.
// Unless the receipt is zero, the file must not be counted on until Sync has accepted that.
func (s *Segment) WriteResult(ctx context.Context, name Name, size int64, r io.Reader, image bool) (Receipt, error) {
	receipt := s.receipt()
	var deferred bool
	in := contents{from: r, layout: layout(size), image: image}
	if s.SyncsSlowly() {
		in.deferred = &deferred
	}
	if err := s.write(ctx, Job, name, in); err != nil || !deferred {
		return 0, err
	}
	return receipt, nil
}

// deferSync takes over a file that has been written, unless too many await a sync.
func (s *Segment) deferSync(f deferredFile) (taken bool) {
	d := &s.deferred
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open == mostDeferred {
		return false
	}
	f.claim.written.Store(true)
	switch d.files, d.open = append(d.files, f), d.open+1; len(d.files) {
	case 1:
		d.timer = time.AfterFunc(deferFor, s.syncDeferred)
	case mostDeferred / 2:
		d.timer.Reset(0)
	}
	return true
}

// Sync returns once the files that have a receipt are durable. The error is errs.NotFound if the receipt has lapsed.
func (s *Segment) Sync(r Receipt) error {
	err := s.unlessHung(func() error {
		//guard:receipt-synced s.syncDeferred()
		s.syncDeferred()
		return s.Status().Failure
	})
	//guard:receipt-lapsed r != s.receipt()
	if r != s.receipt() {
		return errs.NotFound.Errorf("segment %d has restarted or failed since it took some files, and may have lost them", s.ID)
	} else if err != nil {
		return errs.Unavailable.Errorf("syncing segment %d: %w", s.ID, err)
	}
	return nil
}

// syncDeferred returns once the files that were deferred before the call are durable, or their receipt has lapsed.
// It syncs them all at once, so that the disk commits its journal and empties its cache once for many. Callers that wait together share a round.
func (s *Segment) syncDeferred() {
	d := &s.deferred
	before := d.begun.Load()
	d.syncing.Lock()
	defer d.syncing.Unlock()
	if d.done > before {
		return
	}
	d.done = d.begun.Add(1)
	d.mu.Lock()
	files := d.files
	if d.files = nil; len(files) > 0 {
		d.timer.Stop()
	}
	d.mu.Unlock()
	if len(files) == 0 {
		return
	}

	failures := make([]error, len(files))
	var syncs sync.WaitGroup
	for i, f := range files {
		syncs.Go(func() {
			err := s.queue.do(context.Background(), Interactive, f.Sync)
			failures[i] = s.writeFailed(errors.Join(err, f.Close()))
		})
	}
	var named error
	syncNames := func() { named = s.syncNames(s.names.failures.Load()) } // an earlier failure has changed the receipt
	//guard:receipt-names syncNames()
	syncNames()
	syncs.Wait()
	named = errors.Join(named, s.inPlace())
	for i, f := range files {
		failed := errors.Join(named, failures[i]) != nil || s.vanished(f.claim)
		if failed {
			//guard:receipt-sync-failed d.lapses.Add(1) => d.lapses.Load()
			d.lapses.Add(1)
		}
		if s.endClaim(f.claim, failed); failed {
			s.doubt(f.name)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open -= len(files)
}

// vanished reports whether a file that nobody has removed is not in the directory, as when it lies beneath a disk that has come back.
func (s *Segment) vanished(c *claim) bool {
	_, err := directories(s.disk)[0].Size(c.path)
	holder, _ := s.unfinished.Load(c.path) // second, since a removal ends the claim first
	return errors.Is(err, fs.ErrNotExist) && holder == c
}
