package segment

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

// Disk is one flat directory: the seam between a segment and the file system.
// A new file survives a power cut only after both its own Sync and the Disk's.
type Disk interface {
	// Create makes a new file that will have size bytes. It fails if the name is taken.
	Create(name string, size int64) (File, error)
	Open(name string) (File, error)
	// Patch durably overwrites some bytes of a file, after making its length size in one step.
	Patch(name string, size int64, data []byte, at int64) error
	Remove(name string) error
	// Link gives a file another name. It fails if that is taken.
	Link(from, to string) error
	// Move renames a file, in place of any other.
	Move(from, to string) error
	Size(name string) (int64, error)
	// Walk visits the names in the directory, or in one inside it, without holding them all.
	Walk(dir string, visit func(name string)) error
	// Path returns where a file is for other libraries to open, or "" if it is in no file system.
	Path(name string) string
	Sync() error
	Space() (free, total int64, err error)
}

// File is a file being either written, from start to end, or read, by one
// goroutine at a time.
type File interface {
	io.WriteCloser
	io.ReaderAt
	Sync() error
	// InMemory reports whether there is no device, so that I/O is only copying.
	InMemory() bool
	// Uncache makes later reads come from the device.
	Uncache()
	// Bypass makes later reads ask the device for their own sectors alone. The page cache would fail many pages for one bad sector.
	Bypass()
	// Cached reports whether the page cache has all the bytes [from, to). If so, later reads go through it.
	Cached(from, to int64) bool
	// Cache asks the device for some spans all at once, and returns how many bytes the page cache lacked. Later reads go through it.
	Cache(spans ...Span) (read int64, err error)
}

// leastDirect is the least transfer that otherwise bypasses the page cache. Checksums
// and short reads are better served by the cache and its read-ahead.
const leastDirect = 128 << 10

// Dir returns the Disk for a directory. It does not make it: an absent one may be on a disk that is not mounted.
func Dir(path string) Disk { return dir(path) }

type dir string

func (d dir) Path(name string) string { return filepath.Join(string(d), name) }

func (d dir) Create(name string, size int64) (File, error) {
	f, err := os.OpenFile(d.Path(name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return newFile(f, size), nil
}

func (d dir) Open(name string) (File, error) {
	f, err := os.Open(d.Path(name))
	if err != nil {
		return nil, err
	}
	return newFile(f, 0), nil
}

func (d dir) Patch(name string, size int64, data []byte, at int64) error {
	f, err := os.OpenFile(d.Path(name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if err = f.Truncate(size); err == nil {
		_, err = f.WriteAt(data, at)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

func (d dir) Remove(name string) error { return os.Remove(d.Path(name)) }

func (d dir) Link(from, to string) error { return os.Link(d.Path(from), d.Path(to)) }

func (d dir) Move(from, to string) error { return os.Rename(d.Path(from), d.Path(to)) }

func (d dir) Size(name string) (int64, error) {
	info, err := os.Stat(d.Path(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (d dir) Walk(dir string, visit func(name string)) error {
	f, err := os.Open(d.Path(dir))
	if err != nil {
		return err
	}
	defer f.Close()
	for {
		names, err := f.Readdirnames(1024)
		for _, name := range names {
			visit(name)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (d dir) Sync() error { return disk.SyncDir(string(d)) }

func (d dir) Space() (free, total int64, err error) {
	if free, total, err = disk.Space(string(d)); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: string(d), Err: err}
	}
	return free, total, nil
}
