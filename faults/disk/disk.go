// Package disk lets one process cut the power to another's segment, or fill it,
// or fail it. A node built with Open in place of segment.Dir keeps, in a
// directory beside each segment's, a note of all that it has not yet synced.
package disk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Ailment is something wrong with a disk.
type Ailment string

// The ailments.
const (
	Failed Ailment = "failed" // every call gives an I/O error
	Full   Ailment = "full"   // it has no room, and says so
	Quota  Ailment = "quota"  // it claims to have room, and refuses writes
	Slow   Ailment = "slow"   // each sync of a file takes over a second
	Hung   Ailment = "hung"   // no call returns until it is cured
)

// The kinds of note, each a directory of files named as the segment's are.
const (
	newData  = "data"    // written since the file's last sync
	newEntry = "entry"   // made since the directory's last sync
	removed  = "removed" // the file itself, removed since the directory's last sync
)

// Notes is the directory of a segment, as seen from outside its node.
type Notes string

func (n Notes) path(elem ...string) string {
	return filepath.Join(append([]string{string(n) + ".notes"}, elem...)...)
}

func (n Notes) file(name string) string { return filepath.Join(string(n), name) }

func (n Notes) list(kind string) []fs.DirEntry {
	entries, _ := os.ReadDir(n.path(kind)) // there are none before the first start
	return entries
}

func (n Notes) has(a Ailment) bool {
	_, err := os.Stat(n.path(string(a)))
	return err == nil
}

// Afflict gives the disk an ailment.
func (n Notes) Afflict(a Ailment) error { return os.WriteFile(n.path(string(a)), nil, 0o600) }

// Cure takes an ailment away.
func (n Notes) Cure(a Ailment) error { return os.Remove(n.path(string(a))) }

// CutPower undoes what a node that has been killed had not synced.
func (n Notes) CutPower(r *rand.Rand) error {
	var failures []error
	note := func(err error) {
		if !errors.Is(err, fs.ErrNotExist) { // it died between a note and the deed
			failures = append(failures, err)
		}
	}
	for _, e := range n.list(removed) {
		note(os.Rename(n.path(removed, e.Name()), n.file(e.Name())))
	}
	for _, e := range n.list(newData) {
		note(tear(n.file(e.Name()), r))
	}
	for _, e := range n.list(newEntry) {
		note(os.Remove(n.file(e.Name())))
	}
	return errors.Join(failures...)
}

// tear cuts a file short, or leaves it its length with zeros for its end.
func tear(path string, r *rand.Rand) error {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return err
	}
	if err := os.Truncate(path, r.Int64N(info.Size())); err != nil || r.IntN(2) == 0 {
		return err
	}
	return os.Truncate(path, info.Size())
}

// Open is segment.Dir with notes. Whatever is on the disk now counts as synced.
func Open(dir string) segment.Disk {
	d := &disk{Disk: segment.Dir(dir), Notes: Notes(dir), spins: dir[len(dir)-1]%2 == 1}
	for _, kind := range []string{newData, newEntry, removed} {
		if err := errors.Join(os.RemoveAll(d.path(kind)), os.MkdirAll(d.path(kind), 0o700)); err != nil {
			panic(err) // a run without notes would prove nothing
		}
	}
	return d
}

type disk struct {
	segment.Disk
	Notes
	// spins says that each sync takes as long as a spinning disk's, so that jobs put theirs off. So it is for a directory with an odd number.
	spins bool
	// entries keeps a sync from taking a note whose file has yet to be made.
	entries sync.Mutex
}

func (d *disk) dawdle() {
	if d.has(Slow) {
		time.Sleep(1500 * time.Millisecond)
	} else if d.spins {
		time.Sleep(10 * time.Millisecond)
	}
}

// unless runs do if the disk has none of some ailments, and has not failed.
func (d *disk) unless(do func() error, ailments ...Ailment) error {
	for d.has(Hung) {
		time.Sleep(10 * time.Millisecond)
	}
	if d.has(Failed) {
		return syscall.EIO
	}
	for _, a := range ailments {
		if d.has(a) {
			return syscall.ENOSPC
		}
	}
	return do()
}

func (d *disk) Create(name string, size int64) (segment.File, error) {
	f := &file{disk: d, name: name}
	return f, d.unless(func() (err error) {
		d.entries.Lock()
		defer d.entries.Unlock()
		if _, err := d.Disk.Size(name); err == nil {
			return fs.ErrExist
		}
		if err := errors.Join(os.WriteFile(d.path(newEntry, name), nil, 0o600), os.WriteFile(d.path(newData, name), nil, 0o600)); err != nil {
			return err
		}
		f.File, err = d.Disk.Create(name, size)
		return err
	}, Full, Quota)
}

func (d *disk) Open(name string) (segment.File, error) {
	f := &file{disk: d, name: name}
	return f, d.unless(func() (err error) { f.File, err = d.Disk.Open(name); return err })
}

func (d *disk) Patch(name string, size int64, data []byte, at int64) error {
	d.dawdle()
	return d.unless(func() error { return d.Disk.Patch(name, size, data, at) }, Full, Quota)
}

func (d *disk) Link(from, to string) error {
	return d.unless(func() error {
		d.entries.Lock()
		defer d.entries.Unlock()
		if _, err := os.Stat(d.file(to)); err == nil {
			return fs.ErrExist
		}
		if err := os.WriteFile(d.path(newEntry, to), nil, 0o600); err != nil {
			return err
		}
		return d.Disk.Link(from, to)
	}, Full, Quota)
}

func (d *disk) Move(from, to string) error {
	return d.unless(func() error { return d.Disk.Move(from, to) })
}

func (d *disk) Remove(name string) error {
	return d.unless(func() error { return os.Rename(d.file(name), d.path(removed, name)) })
}

func (d *disk) Size(name string) (size int64, err error) {
	err = d.unless(func() error { size, err = d.Disk.Size(name); return err })
	return size, err
}

func (d *disk) Walk(dir string, visit func(name string)) error {
	return d.unless(func() error { return d.Disk.Walk(dir, visit) })
}

func (d *disk) Space() (free, total int64, err error) {
	err = d.unless(func() error { free, total, err = d.Disk.Space(); return err })
	if d.has(Full) {
		free = 0
	}
	return free, total, err
}

// Sync covers the changes made before it was called, and no later ones.
func (d *disk) Sync() error {
	d.entries.Lock()
	covered := map[string][]fs.DirEntry{newEntry: d.list(newEntry), removed: d.list(removed)}
	d.entries.Unlock()
	if err := d.unless(d.Disk.Sync); err != nil {
		return err
	}
	for kind, entries := range covered {
		for _, e := range entries {
			_ = os.Remove(d.path(kind, e.Name())) // another sync may have been quicker
		}
	}
	return nil
}

type file struct {
	segment.File
	disk *disk
	name string
}

func (f *file) Write(p []byte) (n int, err error) {
	err = f.disk.unless(func() error { n, err = f.File.Write(p); return err }, Full, Quota)
	return n, err
}

func (f *file) ReadAt(p []byte, at int64) (n int, err error) {
	err = f.disk.unless(func() error { n, err = f.File.ReadAt(p, at); return err })
	return n, err
}

func (f *file) Sync() error {
	f.disk.dawdle()
	if err := f.disk.unless(f.File.Sync); err != nil {
		return err
	}
	return os.Remove(f.disk.path(newData, f.name))
}
