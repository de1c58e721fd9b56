package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

var (
	errOlderHung = errors.New("an older directory does not answer")
	errNotThere  = fmt.Errorf("%w: %w", errOlderHung, fs.ErrNotExist)
)

// olderDir is a directory of a union other than the first. While its disk hangs it is as if gone, and the segment works on without it.
// Every call on it or on its open files then ends, and no other work does.
type olderDir struct {
	Disk
	trial trial        // used only by watch
	calls atomic.Int64 // those under way, including any that were given up

	mu    sync.Mutex
	awake context.Context // its cause is errNotThere
	hang  context.CancelCauseFunc
}

func newOlderDir(d Disk) *olderDir {
	o := &olderDir{Disk: d, trial: trial{stall: stall{looked: monotonic.Now()}}}
	o.awake, o.hang = context.WithCancelCause(context.Background())
	return o
}

// watch tries a write to the marker when one is due. A disk that wakes is used again only once no late call can take a file
// from it, and the segment has been mounted without it. Its return then causes another mount, which indexes its files.
func (o *olderDir) watch(marker string, mounted bool) {
	hung := o.trial.overdue(0, func() { _ = rewrite(o.Disk, marker) }) // it takes no new files, and need only not hang
	o.mu.Lock()
	defer o.mu.Unlock()
	if hung {
		o.hang(errNotThere)
	} else if o.awake.Err() != nil && o.calls.Load() == 0 && !mounted {
		o.awake, o.hang = context.WithCancelCause(context.Background())
	}
}

// giveUpIfBusy takes the disk for hung if it has a call under way. It reports whether that is news.
func (o *olderDir) giveUpIfBusy() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.awake.Err() != nil || o.calls.Load() == 0 {
		return false
	}
	o.hang(errNotThere)
	return true
}

func (o *olderDir) whileAwake() context.Context {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.awake
}

// counted runs op as one of the directory's calls, unless awake has ended.
func counted[T any](awake context.Context, o *olderDir, op func() (T, error)) (none T, _ error) {
	o.calls.Add(1)
	defer o.calls.Add(-1)
	if err := context.Cause(awake); err != nil {
		return none, err
	}
	return op()
}

// ask returns what op does, or that there is no such file once awake has ended.
func ask[T any](awake context.Context, o *olderDir, op func() (T, error)) (T, error) {
	return until(awake, func() (T, error) { return counted(awake, o, op) })
}

// change is ask for an op with no result.
func (o *olderDir) change(op func() error) error {
	_, err := ask(o.whileAwake(), o, func() (any, error) { return nil, op() })
	return err
}

// Size does not say that a hung disk lacks a file, since a marker that is missing would be made.
func (o *olderDir) Size(name string) (int64, error) {
	size, err := ask(o.whileAwake(), o, func() (int64, error) { return o.Disk.Size(name) })
	if errors.Is(err, errNotThere) {
		return 0, errOlderHung
	}
	return size, err
}

func (o *olderDir) Create(name string, size int64) (File, error) {
	return o.file(func() (File, error) { return o.Disk.Create(name, size) })
}

func (o *olderDir) Open(name string) (File, error) {
	return o.file(func() (File, error) { return o.Disk.Open(name) })
}

func (o *olderDir) file(open func() (File, error)) (File, error) {
	awake := o.whileAwake()
	f, err := ask(awake, o, open)
	if err != nil {
		return nil, err // a file that is opened too late is closed by its finalizer
	}
	return olderFile{f, o, awake, make(ioLock, 1)}, nil
}

// Walk lists in another goroutine, which may be left behind, and visits in the caller's.
func (o *olderDir) Walk(dir string, visit func(name string)) error {
	awake, names := o.whileAwake(), make(chan string, 1024)
	var walkErr error
	go func() {
		defer close(names)
		_, walkErr = counted(awake, o, func() (any, error) {
			return nil, o.Disk.Walk(dir, func(name string) {
				select {
				case names <- name:
				case <-awake.Done():
				}
			})
		})
	}()
	for {
		select {
		case name, more := <-names:
			if !more {
				return cmp.Or(context.Cause(awake), walkErr)
			}
			visit(name)
		case <-awake.Done():
			return context.Cause(awake)
		}
	}
}

func (o *olderDir) Remove(name string) error {
	return o.change(func() error { return o.Disk.Remove(name) })
}

func (o *olderDir) Move(from, to string) error {
	return o.change(func() error { return o.Disk.Move(from, to) })
}

func (o *olderDir) Link(from, to string) error {
	return o.change(func() error { return o.Disk.Link(from, to) })
}

func (o *olderDir) Patch(name string, size int64, data []byte, at int64) error {
	data = slices.Clone(data) // the write may outlive the call
	return o.change(func() error { return o.Disk.Patch(name, size, data, at) })
}

func (o *olderDir) Sync() error { return o.change(o.Disk.Sync) }

// olderFile is an open file of an olderDir. Once its disk has been found hung it stays useless.
type olderFile struct {
	File
	dir   *olderDir
	awake context.Context
	inUse ioLock // so that Close comes after a call that was given up
}

// use runs op as one of the directory's calls, while the file is open.
func (f olderFile) use(op func() (int, error)) (int, error) {
	f.inUse.Lock()
	defer f.inUse.Unlock()
	return counted(f.awake, f.dir, op)
}

func (f olderFile) do(op func() (int, error)) (int, error) {
	return until(f.awake, func() (int, error) { return f.use(op) })
}

func (f olderFile) ReadAt(data []byte, at int64) (int, error) {
	return readUntil(f.awake, func(part []byte, from int64) (int, error) {
		return f.use(func() (int, error) { return f.File.ReadAt(part, from) })
	}, data, at)
}

func (f olderFile) Write(data []byte) (int, error) {
	data = slices.Clone(data) // the write may outlive the call
	return f.do(func() (int, error) { return f.File.Write(data) })
}

func (f olderFile) Sync() error {
	_, err := f.do(func() (int, error) { return 0, f.File.Sync() })
	return err
}

func (f olderFile) Uncache() {
	_, _ = f.do(func() (int, error) { f.File.Uncache(); return 0, nil }) // the next read fails too
}

func (f olderFile) Bypass() {
	_, _ = f.do(func() (int, error) { f.File.Bypass(); return 0, nil }) // the next read fails too
}

func (f olderFile) Cached(from, to int64) bool {
	cached, _ := f.do(func() (int, error) { // the next read fails too
		if f.File.Cached(from, to) {
			return 1, nil
		}
		return 0, nil
	})
	return cached > 0
}

func (f olderFile) Cache(spans ...Span) (int64, error) {
	read, err := f.do(func() (int, error) {
		read, err := f.File.Cache(spans...)
		return int(read), err
	})
	return int64(read), err
}

func (f olderFile) Close() error {
	return closeUntil(f.awake, func() error {
		f.inUse.Lock()
		defer f.inUse.Unlock()
		return f.File.Close()
	})
}
