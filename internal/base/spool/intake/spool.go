// Package intake keeps a pipe's bytes on its own machine's disk until they are saved elsewhere.
//
// Each pipe has a spool: a directory that only its user may enter, and that one process at a time holds locked. It has a
// record, which is the caller's, and the bytes in parts, each named for the offset at which it begins, with their checksums beside them.
//
// Three goroutines share the work, so that none waits long for a disk that is another's business. The taker (take.go) copies the pipe
// to memory. The writer (write.go) copies memory to the disk. The filer (release.go) saves the record, and deletes parts.
//
// Invariants:
//  1. While the disk is sound, a byte leaves the pipe only after it and its checksum have been written.
//  2. No byte reaches a reader unless it is from memory or has passed its checksum. Any other is reported as lost.
//  3. Only release deletes a part. The caller has then accounted for its bytes, a record that knows so is on disk,
//     and any that were left out or damaged have been set aside.
//  4. No part is on disk without a record, except after a power cut.
//  5. A full spool still feeds a reader that has nothing on its way, since only that reader can make room.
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
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

const (
	dirPrefix, asidePrefix = "pipe-", "left-out-"
	lockName               = "lock"
	partSuffix, sumsSuffix = ".raw", ".sum"

	// pageBytes is the unit in which bytes lie in memory, and the most that is taken from the pipe at once.
	pageBytes = 1 << 20
	// The latest cacheBytes and the first headBytes stay in memory though they are written, so that a disk's failure seldom takes any.
	cacheBytes, headBytes = 128 << 20, 16 << 20
	// diskRetry is how often a disk that fails is tried.
	diskRetry = time.Second
)

// patience is how long the disk may take before it counts as failed. A test replaces it.
var patience = 2 * time.Second

// part is some of the pipe's bytes, which share a file.
type part struct {
	Stretch
	// full is the offset at which it stops growing, and written that up to which it is on disk.
	full, written int64
	// sumsBytes is the length of the checksums of what is written.
	sumsBytes int64
	// pages has all of its bytes, or is nil.
	pages []*memory.Buffer
	// users counts those who are at its pages or its files, and don't hold the spool's lock.
	users int
	// spent says that Trim has accounted for it, and damaged that some of it could not be read back.
	spent, damaged bool
}

// inMemory returns its bytes from an offset to the end of that page, or to some end.
func (p *part) inMemory(at, end int64) []byte {
	rest := p.pages[(at-p.From)/pageBytes].Bytes[(at-p.From)%pageBytes:]
	return rest[:min(int64(len(rest)), end-at)]
}

// Spool is one pipe's bytes. It is safe for concurrent use, by one reader at a time.
type Spool struct {
	note func(string)
	// adopted says that the pipe was another process's, and unsummed that it wrote no checksums.
	adopted, unsummed bool

	stopTaking, stopFiling context.CancelFunc
	taking, filing         sync.WaitGroup

	mu      sync.Mutex
	changed chan struct{} // closed and replaced at each change below
	dir     string        // its name is settled once placed is set
	placed  bool
	lock    *os.File // nil until the directory is made
	parts   []*part  // in order
	cached  []*part  // those that have pages
	end     int64
	ended   error // why no more will come: io.EOF at the pipe's end
	lost    Stretches
	// trouble is why the disk is not waited for. It lasts until the writer has caught up.
	trouble error
	room
	files
}

// room decides whether the pipe is read.
type room struct {
	limit int64
	// held counts the bytes of the parts that are not spent, and unwritten those of them that are only in memory.
	held, unwritten int64
	sending         int
	full            bool
	starved         bool // the reader waits for more
	unread          bool // the reader has given up
	resting         bool // the reader has long to wait
}

func newSpool(dir string, note func(string)) *Spool {
	return &Spool{dir: dir, note: note, changed: make(chan struct{}), stopTaking: func() {}, stopFiling: func() {}}
}

// Dir returns the spool's directory. Its name gives its place among the others, and may change until Begins has returned.
func (s *Spool) Dir() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.dir
}

func partPath(dir string, p *part, suffix string) string {
	return filepath.Join(dir, fmt.Sprintf("%016d%s", p.From, suffix))
}

func (s *Spool) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.freeMemory()
	close(s.changed)
	s.changed = make(chan struct{})
}

// freeMemory frees the pages that are not needed, oldest first, and counts the bytes that have no other place.
func (s *Spool) freeMemory() {
	var cached int64
	for _, p := range s.cached {
		cached += p.Len()
	}
	s.unwritten = 0
	s.cached = slices.DeleteFunc(s.cached, func(p *part) bool {
		needless := false
		switch {
		case p.spent:
			needless = !s.leftOut.Touches(p.Stretch)
		case p.written < p.To:
			s.unwritten += p.To - p.written
		case s.resting && s.ended != nil:
			needless = true
		default:
			needless = cached > cacheBytes && p.From >= headBytes && p.To < s.end
		}
		if !needless || p.users > 0 {
			return false
		}
		cached -= p.Len()
		p.freePages()
		return true
	})
}

func (p *part) freePages() {
	for _, page := range p.pages {
		page.Release()
	}
	p.pages = nil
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

// awaitFor is await with a limit.
func (s *Spool) awaitFor(ctx context.Context, limit time.Duration, ready func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return s.await(ctx, ready)
}

// Begins waits for the pipe's first byte, and reports whether there is one. The spool then has its place among the others.
func (s *Spool) Begins(ctx context.Context) bool {
	s.await(ctx, func() bool { return s.placed || s.trouble != nil || s.end == 0 && s.ended != nil })
	return s.Status().End > 0
}

// Status is how a spool stands.
type Status struct {
	// End is the offset after the last byte that has been taken.
	End int64
	// Ended says that nothing more will be taken from the pipe, and Full that the pipe is blocked.
	Ended, Full bool
	// OnDisk says that it has a directory, where other processes can see it.
	OnDisk bool
	// Unwritten counts the bytes that would be lost if the process ended now.
	Unwritten int64
}

// Status returns how the spool stands now.
func (s *Spool) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Status{End: s.end, Ended: s.ended != nil, Full: s.full && s.ended == nil, OnDisk: s.lock != nil, Unwritten: s.unwritten}
}

// Has returns the bytes that have been taken, and are neither trimmed nor missing. Some may yet prove damaged.
func (s *Spool) Has() (set Stretches) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.parts {
		if !p.spent {
			set.Add(p.Stretch)
		}
	}
	return set
}

// Sending says that some bytes are on their way to being saved until done is called.
func (s *Spool) Sending() (done func()) {
	s.update(func() { s.sending++ })
	return func() { s.update(func() { s.sending-- }) }
}

// Rest says that the spool won't be read for a while. Once its pipe has ended and is on disk, it then takes no memory.
func (s *Spool) Rest() { s.update(func() { s.resting = true }) }

// Drain says that the spool won't be read again, and goes on taking from the pipe until that ends, the spool is full or ctx ends.
// It returns nil in the first case.
func (s *Spool) Drain(ctx context.Context) error {
	s.update(func() { s.unread = true })
	s.await(ctx, func() bool { return s.ended != nil })
	s.stopTaking()
	s.taking.Wait()
	if errors.Is(s.ended, io.EOF) {
		return nil
	}
	return s.ended
}

// halt ends the goroutines. What they have left undone is then the caller's.
func (s *Spool) halt() {
	s.stopTaking()
	s.taking.Wait()
	s.stopFiling()
	s.filing.Wait()
}

// Release unlocks the spool, and leaves its directory as it is.
func (s *Spool) Release() {
	s.halt()
	for _, p := range s.cached {
		p.freePages()
	}
	s.cached = nil
	if s.lock != nil {
		s.lock.Close()
	}
}

// Keep syncs the spool and unlocks it, for another process to adopt. It returns an error if some of it is not on disk.
// A spool that never had a byte is removed.
func (s *Spool) Keep() error {
	s.halt()
	if s.end == 0 {
		return s.Remove()
	}
	defer s.Release()
	err := s.writeAll()
	if s.lock == nil {
		return err
	}
	for _, p := range s.parts {
		if !p.spent && p.written > p.From {
			err = cmp.Or(err, s.sync(p))
		}
	}
	return cmp.Or(err, s.release(), disk.SyncDir(filepath.Dir(s.dir)))
}

// sync makes a part durable.
func (s *Spool) sync(p *part) error {
	err := syncFile(partPath(s.Dir(), p, partSuffix))
	if !s.unsummed {
		err = cmp.Or(err, syncFile(partPath(s.Dir(), p, sumsSuffix)))
	}
	return err
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(disk.Sync(file), file.Close())
}
