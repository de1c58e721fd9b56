// Package segment keeps immutable, checksummed files on one disk. It knows
// nothing of signals or of other nodes.
//
// A segment whose disk refuses a write is failed until Probe finds it working
// again. It takes no writes meanwhile, but still tries every read.
package segment

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

const (
	// markerPrefix and the segment's number name a small file. Another's
	// presence shows that disks have been mixed up.
	markerPrefix = "segment-"
	// probePrefix starts the name of one that each mount makes anew. Its absence shows that
	// the directory has been emptied, unmounted or mounted over under a running node.
	probePrefix = "probe"
	// draftPrefix starts the name of a file that is to replace another.
	draftPrefix = "draft-"
	// A disk is full when less than 1/reserveShare of it, or maxReserve if that
	// is smaller, is free: the catalog and the logs may share it.
	reserveShare = 50
	maxReserve   = 1 << 30
)

// Segment is the files of one disk. Its methods are safe for concurrent use.
type Segment struct {
	ID    int
	disk  Disk
	queue queue
	// damaged is told of each file that a read found missing or rotten.
	damaged func(Name)
	probe   string // the file that Probe looks for
	// probing has the outcome of the probe under way, if there is one.
	probing  chan bool
	probeDue time.Time

	mending sync.Map // the names that mendSoon has in hand

	names struct {
		sync.Mutex              // held during a sync of the directory
		begun      atomic.Int64 // syncs
		done       int64        // the last that succeeded
		failures   atomic.Int64
	}

	mu         sync.Mutex
	files      map[uint64]map[Name]Entry // by owner
	total      Digest
	groups     map[string]Digest
	unlabelled map[uint64]int // files, by owner
	rotten     map[Name]bool
	free       int64
	full       bool
	failure    error
	awake      context.Context // see whileAwake
	hang       context.CancelCauseFunc
	sorting    *sorting // nil until Unsorted has looked at this mount
}

// Open lists a disk's files. A disk that can't be used gives a failed segment,
// so that the node's other segments work on. damaged must not block.
func Open(id int, disk Disk, damaged func(Name)) *Segment {
	s := &Segment{ID: id, disk: disk, damaged: damaged, files: map[uint64]map[Name]Entry{}, groups: map[string]Digest{}, unlabelled: map[uint64]int{}, rotten: map[Name]bool{}}
	s.awake, s.hang = context.WithCancelCause(context.Background())
	s.failure = s.mount()
	s.Probe()
	return s
}

// mount proves that the disk takes writes, and indexes what it holds. A file
// torn by a crash is indexed too: nothing refers to it, so it gets collected.
func (s *Segment) mount() error {
	names, err := s.disk.List()
	if err != nil {
		return err
	}
	marker := markerPrefix + strconv.Itoa(s.ID)
	for _, text := range names {
		if other, ok := strings.CutPrefix(text, markerPrefix); ok && text != marker {
			// Its files would look unneeded here, so they must not be indexed.
			return fmt.Errorf("its directory holds segment %s: put each disk back in its own place", other)
		}
	}
	for _, text := range names {
		if strings.HasPrefix(text, probePrefix) || strings.HasPrefix(text, draftPrefix) {
			_ = s.disk.Remove(text) // the next mount tries again
		}
		var name Name
		if name.UnmarshalText([]byte(text)) != nil {
			continue
		}
		if size, err := s.dataSize(text); err == nil {
			s.index(name, size)
		}
	}
	for _, owner := range s.Owners() {
		for name := range s.Files(owner) {
			if _, err := s.disk.Size(name.String()); errors.Is(err, fs.ErrNotExist) {
				s.forget(name)
			}
		}
	}
	if !slices.Contains(names, marker) {
		if err := s.touch(marker); err != nil {
			return err
		}
	}
	s.probe = probePrefix + "-" + rand.Text()
	if err = s.touch(s.probe); noSpace(err) {
		s.probe, err = marker, nil
	}
	return err
}

// touch makes a small file durably. Only its name matters if the disk is full.
func (s *Segment) touch(name string) error {
	f, err := s.disk.Create(name, int64(len(magic1)))
	if err != nil {
		return err
	}
	_, err = f.Write([]byte(magic1))
	if err = errors.Join(err, f.Sync(), f.Close(), s.disk.Sync()); noSpace(err) {
		return nil
	}
	return err
}

// examine is Probe without its time limit.
func (s *Segment) examine() (returned bool) {
	failed := s.Status().Failure != nil
	var err error
	if failed {
		err = s.mount()
	} else {
		_, err = s.disk.Size(s.probe)
	}
	s.mu.Lock()
	if failed || err != nil {
		s.failure, s.sorting = err, nil
	}
	s.mu.Unlock()
	_ = s.roomFor(Interactive, 0) // updates free and full
	return failed && err == nil
}

// roomFor returns an error unless the segment can take a file.
func (s *Segment) roomFor(c Class, size int64) error {
	free, total, err := s.disk.Space()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.failure = err
	}
	if s.failure != nil {
		return errs.Unavailable.Errorf("the disk of segment %d has failed: %w", s.ID, s.failure)
	}
	reserve := min(total/reserveShare, maxReserve)
	s.free, s.full = free, free <= reserve
	if s.full || free-size < reserve/2 {
		return s.errFull()
	}
	return nil
}

func (s *Segment) errFull() error {
	return errs.Overloaded.Errorf("the disk of segment %d is full", s.ID)
}

func noSpace(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// shortage reports whether an error is about the process and not the disk.
func shortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// writeFailed records what an error of the disk, if any, says about it.
func (s *Segment) writeFailed(err error) error {
	if err == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if noSpace(err) {
		s.full = true
		return s.errFull()
	}
	if !shortage(err) {
		s.failure = err
	}
	return errs.Unavailable.Errorf("writing to segment %d: %w", s.ID, err)
}

// readFailed records what an error of the disk, if any, says about a file.
func (s *Segment) readFailed(name Name, err error) error {
	switch {
	case err == nil:
		return nil
	case shortage(err):
		return errs.Unavailable.Errorf("reading from segment %d: %w", s.ID, err)
	case errors.Is(err, fs.ErrNotExist):
		s.forget(name)
		s.damaged(name)
		return errs.NotFound.Errorf("segment %d lacks file %s", s.ID, name)
	}
	s.mu.Lock()
	s.rotten[name] = true
	s.mu.Unlock()
	s.damaged(name)
	return errs.Corrupt.Errorf("file %s on segment %d is damaged: %w", name, s.ID, err)
}

// Has reports whether a file is present, whole and not known to be rotten, on a
// disk that has not failed. It reads no data.
func (s *Segment) Has(name Name, size int64) bool {
	err := s.unlessHung(func() error {
		stored, err := s.disk.Size(name.String())
		if err == nil && stored != layout(size).storedSize() && stored != layout(size).version1Size() {
			return io.ErrUnexpectedEOF
		}
		return err
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	return err == nil && !s.rotten[name] && s.failure == nil
}

// dataSize finds how many bytes of data a file has.
func (s *Segment) dataSize(path string) (int64, error) {
	stored, err := s.disk.Size(path)
	if err != nil {
		return 0, err
	}
	f, err := s.disk.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return int64(layoutOf(f, stored)), nil
}

// Remove deletes a file. It is not synced: if a crash brings the file back, it
// is collected again. It queues with jobs, so that it keeps up with them.
func (s *Segment) Remove(ctx context.Context, name Name) error {
	err := s.unlessHung(func() error {
		return s.queue.do(ctx, Job, func() error { return s.disk.Remove(name.String()) })
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.forget(name)
	return nil
}

// Status is the state of a segment's disk.
type Status struct {
	Files   int
	Bytes   int64
	Free    int64
	Queue   int // operations under way or waiting
	Full    bool
	Failure error
}

// Status returns what is known without asking the disk.
func (s *Segment) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Status{s.total.Files, s.total.Bytes, s.free, s.queue.length(), s.full, s.failure}
}
