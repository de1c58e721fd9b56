// Package intake keeps a pipe's bytes on its own machine's disk until they are saved elsewhere.
//
// Each pipe has a spool: a directory that only its user may enter, and that one process at a time holds locked. It has a
// record, which is the caller's, and the bytes in parts, each named for the offset at which it begins.
//
// Invariants:
//  1. A byte leaves the spool only through Trim or Remove.
//  2. No part is on disk without a record, except after a power cut.
//  3. A full spool never starves a reader that has nothing on its way, since only that reader can make room.
package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

const dirPrefix, lockName, recordName, partSuffix = "pipe-", "lock", "record.json", ".raw"

// part is bytes [from, to) of the pipe.
type part struct {
	from, to int64
	data     []byte // nil if they are on disk
}

// Spool is one pipe's bytes. It is safe for concurrent use, by one reader at a time.
type Spool struct {
	Dir string

	stop    context.CancelFunc
	stopped chan struct{} // closed once nothing more is taken from the pipe

	filing sync.Mutex // held while the record or the directory changes, and taken before mu
	lock   *os.File   // nil until the directory is made
	record []byte
	synced bool // the parts before the trimmed ones are

	doubtful bool // it was adopted, and its machine has restarted without syncing it
	padded   []Stretch

	mu      sync.Mutex
	changed chan struct{} // closed and replaced at each change below
	parts   []part        // in order
	end     int64
	ended   error // why no more will come: io.EOF at the pipe's end
	limit   int64 // of end-trimmed
	trimmed int64
	sending int
	starved bool // the reader waits for more
	unread  bool // the reader has given up
}

func (s *Spool) path(p part) string {
	return filepath.Join(s.Dir, fmt.Sprintf("%016d%s", p.from, partSuffix))
}

func (s *Spool) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	close(s.changed)
	s.changed = make(chan struct{})
}

// await calls ready, with mu held, after each change until it is true. It reports false if ctx ends first.
func (s *Spool) await(ctx context.Context, ready func() bool) bool {
	for {
		s.mu.Lock()
		ok, changed := ready(), s.changed
		s.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// ReadAt reads some bytes, waiting until there are any. After the pipe's last it returns io.EOF.
func (s *Spool) ReadAt(ctx context.Context, dst []byte, at int64) (int, error) {
	if n := s.readPadding(dst, at); n > 0 {
		return n, nil
	}
	var p part
	var err error
	s.update(func() { s.starved = at >= s.end })
	if !s.await(ctx, func() bool {
		i, _ := slices.BinarySearchFunc(s.parts, at+1, func(p part, end int64) int { return cmp.Compare(p.to, end) })
		if i == len(s.parts) {
			err = s.ended
			return err != nil
		}
		p = s.parts[i]
		return true
	}) {
		s.update(func() { s.starved = false })
		return 0, ctx.Err()
	}
	switch {
	case err != nil:
		return 0, err
	case at < p.from:
		return 0, errs.Corrupt.Errorf("the spool lacks bytes %d to %d of its pipe", at, p.from)
	case p.data != nil:
		return copy(dst, p.data[at-p.from:]), nil
	}
	return s.readPart(p, dst, at)
}

func (s *Spool) readPart(p part, dst []byte, at int64) (int, error) {
	file, err := os.Open(s.path(p))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	n, err := file.ReadAt(dst[:min(int64(len(dst)), p.to-at)], at-p.from)
	if errors.Is(err, io.EOF) { // which is not the pipe's
		err = errs.Corrupt.Errorf("%s has been cut short", file.Name())
	}
	return n, err
}

// Empty waits for the pipe's first byte, and reports whether it ended with none.
func (s *Spool) Empty(ctx context.Context) bool {
	_, err := s.ReadAt(ctx, make([]byte, 1), 0)
	return errors.Is(err, io.EOF)
}

// End returns the offset after the last byte that has been taken.
func (s *Spool) End() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.end
}

// Whole reports whether nothing has been trimmed or lost. Call it once the pipe is no longer read.
func (s *Spool) Whole() bool { return s.Missing(0, s.end) == nil }

// Ended reports whether nothing more will be taken from the pipe.
func (s *Spool) Ended() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ended != nil
}

// Sending says that some bytes are on their way to being saved until done is called.
func (s *Spool) Sending() (done func()) {
	s.update(func() { s.sending++ })
	return func() { s.update(func() { s.sending-- }) }
}

// Save replaces the record.
func (s *Spool) Save(record []byte) error {
	s.filing.Lock()
	defer s.filing.Unlock()
	return s.save(record)
}

func (s *Spool) save(record []byte) error {
	if s.record = record; s.lock == nil {
		return nil
	}
	return disk.WriteFile(filepath.Join(s.Dir, recordName), record)
}

// Trim says that bytes [from, to) are saved elsewhere. It may replace the record with one that knows so, and delete them.
// It does nothing while they are few, or another call is at work.
func (s *Spool) Trim(from, to int64, record func() []byte) {
	saved := func(p part) bool { return from <= p.from && p.to <= to && p.to < s.end } // the last may yet grow
	var head, gone []part
	s.mu.Lock()
	for _, p := range s.parts {
		if p.from >= to {
			break
		} else if saved(p) {
			gone = append(gone, p)
		} else if p.from < from && p.data == nil {
			head = append(head, p)
		}
	}
	s.mu.Unlock()
	if gone == nil || !s.filing.TryLock() {
		return
	}
	defer s.filing.Unlock()
	if !s.synced { // no later part can be read without them
		s.synced = !slices.ContainsFunc(head, func(p part) bool { return s.sync(p) != nil })
	}
	unsaved := s.save(record())
	for _, p := range gone {
		if p.data == nil {
			_ = os.Remove(s.path(p)) // Remove tries again
		}
	}
	if unsaved != nil { // a full disk has room now
		_ = s.save(s.record) // if not, the spool can't be resumed until the next call, and says so
	}
	s.update(func() {
		s.trimmed = max(s.trimmed, gone[len(gone)-1].to)
		s.parts = slices.DeleteFunc(s.parts, func(p part) bool { return p.from >= from && p.to <= s.trimmed })
	})
}

// Drain says that the spool won't be read again, and goes on taking from the pipe until that ends, the spool is full or ctx ends.
// It returns nil in the first case.
func (s *Spool) Drain(ctx context.Context) error {
	s.update(func() { s.unread = true })
	select {
	case <-s.stopped:
	case <-ctx.Done():
	}
	s.halt()
	if errors.Is(s.ended, io.EOF) {
		return nil
	}
	return s.ended
}

func (s *Spool) halt() {
	s.stop()
	<-s.stopped
}

// Keep syncs the spool and unlocks it, for another process to adopt. It returns how many bytes it has,
// or else why they are not on disk. A spool that never had any is removed.
func (s *Spool) Keep() (bytes int64, err error) {
	if s.halt(); s.end == 0 {
		return 0, s.Remove()
	}
	if err := s.create(); err != nil {
		return 0, err
	}
	defer s.lock.Close()
	for _, p := range s.parts {
		err, bytes = cmp.Or(err, s.sync(p)), bytes+p.to-p.from
	}
	if err == nil && !s.doubtful {
		err = cmp.Or(s.trust(syncedMark), disk.Sync(s.lock))
	}
	return bytes, cmp.Or(err, s.Save(s.record), disk.SyncDir(filepath.Dir(s.Dir)))
}

func (s *Spool) sync(p part) error {
	file, err := os.OpenFile(s.path(p), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(p.data)
	return cmp.Or(err, disk.Sync(file), file.Close())
}

// Remove deletes a spool that is all saved elsewhere. Its record outlasts its parts.
func (s *Spool) Remove() error {
	if s.halt(); s.lock == nil {
		return nil
	}
	parts, err := s.partsOnDisk()
	for _, p := range parts {
		err = cmp.Or(err, os.Remove(s.path(p)))
	}
	if err == nil {
		err = os.RemoveAll(filepath.Join(s.Dir, recordName))
	}
	if s.lock.Close(); err != nil {
		return err
	}
	return os.RemoveAll(s.Dir)
}
