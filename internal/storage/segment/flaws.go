package segment

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// A drive may try a bad sector for many seconds before it gives up, and the page cache then fails a whole run of pages for it.
// So after a file's first error it is read past the cache, by one reader at a time, and what was slow to fail is not soon asked for again.

const (
	// flawsLast is how long a file is read so.
	flawsLast = 10 * time.Minute
	// A failure may have been a cable's, so other readers believe it for only so many times as long as it took. Reread believes none.
	beliefs = 16
	// flawedFiles is how many files' failures a segment remembers.
	flawedFiles = 1024
)

var errUnreadable = errors.New("the disk has just failed to read this part of the file")

// isDeviceError reports whether the error of a read says that the disk could not give the bytes.
func isDeviceError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENODATA)
}

// flaws has a flaw for each file that has lately given such an error, under its first name.
type flaws struct {
	mu    sync.Mutex
	files *lru.Cache[Name, *flaw]
	// answers counts those errors. Each shows that the disk is not hung.
	answers atomic.Int64
}

// flaw is what could not be read of one file.
type flaw struct {
	found time.Time
	turn  ioLock // held for each read, and guards bad
	bad   []failure
}

// failure is a short read that failed.
type failure struct {
	Span
	by    *waryFile
	until time.Time
}

func newFlaws() *flaws {
	files, _ := lru.New[Name, *flaw](flawedFiles) // only a size below 1 is refused
	return &flaws{files: files}
}

// of returns a file's flaw, or nil.
func (f *flaws) of(name Name) *flaw {
	if known, ok := f.files.Get(name.First()); ok && time.Since(known.found) < flawsLast {
		return known
	}
	return nil
}

// note records an error, if it is the device's.
func (f *flaws) note(name Name, err error) {
	if !isDeviceError(err) {
		return
	}
	f.answers.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.of(name) == nil {
		f.files.Add(name.First(), &flaw{found: monotonic.Now(), turn: make(ioLock, 1)})
	}
}

// forget is for a file that has been rewritten.
func (f *flaws) forget(name Name) { f.files.Remove(name.First()) }

// turnWary has a reader use a waryFile from now on if its file has a flaw, and reports whether it does.
func (s *Segment) turnWary(r *reader) bool {
	if flaw := s.flaws.of(r.name); flaw != nil && r.wary == nil {
		r.file.Bypass()
		r.wary = &waryFile{File: r.file, flaw: flaw, answers: &s.flaws.answers, sceptical: r.sceptical, sectors: map[int64][]byte{}}
		r.file = r.wary
	}
	return r.wary != nil
}

// waryFile is an open file that has a flaw.
type waryFile struct {
	File
	*flaw
	answers   *atomic.Int64
	sceptical bool
	// sectors has those from which it has read checksums. Each would otherwise cost a seek for every page.
	sectors map[int64][]byte
}

// isLocated reports whether some read has shown where the flaw is. Until then a long read would only fail again.
func (f *waryFile) isLocated() bool {
	f.turn.Lock()
	defer f.turn.Unlock()
	return slices.ContainsFunc(f.bad, f.believes)
}

func (f *waryFile) believes(bad failure) bool {
	return bad.by == f || !f.sceptical && monotonic.Now().Before(bad.until)
}

func (f *waryFile) ReadAt(p []byte, at int64) (int, error) {
	start := at - at%sectorSize
	if len(p) != sumSize || at+sumSize > start+sectorSize {
		return f.read(p, at)
	}
	if f.sectors[start] == nil {
		sector := make([]byte, sectorSize)
		n, err := f.read(sector, start)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		f.sectors[start] = sector[:n]
	}
	return bytes.NewReader(f.sectors[start]).ReadAt(p, at-start)
}

func (f *waryFile) read(p []byte, at int64) (int, error) {
	f.turn.Lock()
	defer f.turn.Unlock()
	wanted := Span{at, at + int64(len(p))}
	overlaps := func(bad failure) bool { return bad.From < wanted.To && wanted.From < bad.To }
	if slices.ContainsFunc(f.bad, func(bad failure) bool { return overlaps(bad) && f.believes(bad) }) {
		return 0, errUnreadable
	}
	began := monotonic.Now()
	n, err := f.File.ReadAt(p, at)
	if err == nil {
		f.bad = slices.DeleteFunc(f.bad, overlaps)
	} else if isDeviceError(err) {
		f.answers.Add(1)
		if len(p) <= PageSize {
			f.bad = append(f.bad, failure{wanted, f, monotonic.Now().Add(beliefs * time.Since(began))})
		}
	}
	return n, err
}
